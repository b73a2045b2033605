# A bulk write under many watchers stopped a cache's stream

- **Found by:** a model tester.
- **How it showed:** 3,000 watchers and five transactions of 10,000 rows got a key of another path refused for 4 s.
- **Cause:** the stream's goroutine added an event for each change and subscription.
- **Fix:** the stream only appends a segment to a backlog. Another goroutine collects the changes of each key or prefix once, and passes them to each queue together. See [the design](../watch-progress-and-memory.md).
- **Test:** `TestStreamDoesNotWaitForSubscribers` in `internal/stream/fanout`.
- **Cost:** one more switch of goroutines for each segment while there are watches, and up to 32 MiB of backlog for each stream, beyond which its watches are reset.

# Rows that Go watchers have received get other watches refused

- **Found by:** a model tester.
- **Promise:** the budget is for rows that a cache holds, and a slow watcher only skips to a later state.
- **Trigger:** 300 Go watches receive a 1 MiB row in full, and their loop bodies take 25 s. A new watch of a 20 KiB row, on another path, is then `overloaded` for over 10 s.
- **Repeats:** 2 of 2. The control and b923b30d pass.
- **Cause:** the charge ended at the next `ReadUpdate`, which follows the loop body. Until then, for up to 30 s, the cache charges rows that it has sent and freed.
  The same holds for `eventBytes`. The refusal blames "the unsent replies of all clients", whose budget is not full.
- **Fix:** `answerPolls` waits until the socket has taken a reply of over 4 KiB, and calls `ReleaseUpdate`. Ending the charge at the encoding would leave the connection's buffer unbounded.
  The refusal names the unsent watch rows.
- **Test:** `TestDeliveredUpdateIsReleasedBeforeTheNextPoll`, `TestWaitForWriteEndsWithItsReplyOrTheConnection`.
- **Cost:** one more wakeup for each such reply.

# A queued Redis reply keeps the old budget and view definition after `config apply`

- **Found by:** an independent test (model-labelled), from reading the queue of the Redis front end.
- **Promise:** P2, by which "a tightened budget holds once `config apply` has succeeded". Also "once the command succeeds, no read returns a row of the old definition" (docs/build/views.md).
- **Trigger:** no fault. A client reads the replies of a 12 MB pipeline steadily but slowly, while a budget goes from 10 min to 1 s and a view changes.
- **How it showed:** 12 s after the command had exited with 0, `GET` returned a value that was overwritten 18 s earlier. `FGET` called it `fresh` with `age_ms=17522` and `ttl_ms=582478`, and the view's row had the old definition.
  That age shows that the cache made the reply after the change. It shows in every run, and also on 681ca51c. Reads that are sent after the change, behind the same backlog, are right.
- **Cause:** a queued job keeps the answers of its first lookup, with their `Limits`. `needsRepeat` and `IsOutdated` (internal/frontend/resp/repeat.go, internal/frontend/service/repeat.go) classify them by those limits, and never compare `job.Catalog` with the current one.
  The queue holds up to 16 MiB of values for as long as the client keeps accepting output. `ComputeExpiry` gives output that is already made the old budget too.
- **Fix:** before a queued job is encoded under a later configuration, each answer takes the new limits. One whose status or definition changes is repeated. To repeat every answer with looser limits refused pages whose deadline had passed. A view's key takes the new definition if that needs no other access or floor. Otherwise it is refused, as is a page.
- **Open:** output that was encoded before the change, and waits in the socket, keeps its old expiry. A lease on it would reset every slow reader of a long budget.
- **Cost:** one comparison of pointers for each job.
- **Test:** `TestQueuedReadFollowsALaterConfiguration`.

# Large conditional writes get `UNAVAILABLE` long after their connection's pipeline (open)

- **Found by:** an independent test (model-labelled), area histories. It is a regression from dropped-segments-pass-for-drained-backlog.md.
- **How it shows:** without a fault, a connection sends three values of 1 MB and a short pipeline. It then sends one `FCOMMIT IFVERSION` of 500 KB at a time, to a key that another cache also writes.
  In three runs, 2 to 7 of about 230 got `UNAVAILABLE`. Without the pipeline, none did. After a longer pipeline, 2 of 456 commits of 100 KB did too.
- **Cause (from the code):** `LimitUnreadInput` lasts as long as the connection. If the kernel drops a segment of a large command, `mayAwaitRetransmission` holds for that command itself, and a conditional write has no byte for a probe.
- **What was tried:** the fix of drained-pipeline-refuses-conditional-writes.md ends the effect of an earlier command's drops. Before it, up to half were refused.
  Undoing the cause would restore a lost write. Avoiding the drops with `TCP_WINDOW_CLAMP`, or restoring the buffer of an idle connection, was not tried.
- **Script:** `test/knownbugs/testdata/history/large-conditional-writes-refused-after-pipeline/run`.

# A half-closed write that nothing has overtaken can be refused (open)

- **Found by:** the check of [a fix](slow-upload-is-dated-after-close.md).
- **How it shows:** a client uploads a `SET` for 7 s and half-closes, while another writes other keys. It gets `UNAVAILABLE`. So did 1 of 20 writes that directly followed a reply to 8 KB and another cache's change of their key.
- **Cause:** the leader remembers 3 to 6 s of writes, so an older write counts as overtaken. That is new with the [fix of a lost write](slow-upload-is-dated-after-close.md), which a limit on the send time would undo for such uploads. In the second case, the write cannot be told from the rest of a backlog.
- **Test:** `test/knownbugs/testdata/history/half-closed-write-is-dated-early-remainder`.

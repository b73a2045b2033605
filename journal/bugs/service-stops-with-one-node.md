# The systemd unit stopped every node when the kernel killed one

- **Found by:** an independent test (model-labelled), area operator's tools, from the file. It was not run under systemd.
- **Cause:** the unit had no `OOMPolicy`, and systemd's default is `stop`.
- **Fix:** `OOMPolicy=continue`. The supervisor restarts the node.
- **Test:** `TestServiceOutlivesANodeThatTheKernelKills` in `test/manual`, which reads the file.
- **Cost:** None.

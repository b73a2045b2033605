# Large conditional writes got `UNAVAILABLE` long after their connection's pipeline (narrowed)

- **Found by:** an independent test (model-labelled), area histories. It is a regression from dropped-segments-pass-for-drained-backlog.md.
- **How it showed:** without a fault, a connection sent three values of 1 MB and a short pipeline. It then sent one `FCOMMIT IFVERSION` of 500 KB at a time, to a key that another cache also wrote.
  In five runs, 2 to 11 of about 230 got `UNAVAILABLE`. Without the pipeline, none did.
- **Cause:** after `LimitUnreadInput`, every drop counted as a pending retransmission, and a conditional write has no byte for a probe. But the kernel also counts duplicates as dropped.
  In one run, `nstat` showed one overflow, and 15 duplicates from tail loss probes.
- **Fix:** `EndPipeline` clears `SO_BUF_LOCK`, so that the kernel grows a full buffer, as for a connection without a pipeline. It reserves the space of the advertised window, and drops then count only during a read.
  The script had no refusal in 266 commits. In another load, 0 of 829 were refused, against 4 of 814 before.
- **Test:** `TestDropAfterPipelineNeedsNoProbe` and `TestEndOfPipelineRestoresSpaceOfAdvertisedWindow` in `internal/transport/delivery`, and `TestLastReplyOfPipelineUnlocksReceiveBuffer` in `internal/frontend/resp`.
- **Cost:** between pipelines, each read of such a connection has four calls for socket options in place of one. A window that a short pipeline has not used up stays until a long one, which can then overflow it.
- **What remains:** large-conditional-writes-refused-after-pipeline-remainder.md.

## Options
| option | outcome |
| --- | --- |
| `TCP_WINDOW_CLAMP` | On a plain socket, 1 to 15 of 300 requests of 500 KB had a drop, against 1 to 6 without it. It prevents neither duplicates nor the first overflow. |
| Unlock the buffer during reads too | The kernel's tuning grew it, and each next pipeline shrank it again. Between values of 1 MB, 3 of 48 conditional pipelines had a refusal, against 0 of 60 before. |
| Lock it during each read (chosen) | 0 of 50 such pipelines had a refusal, and 1 of 340 in a longer run, against 3 of 335 before. |

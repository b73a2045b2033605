# A restore takes the place of `source init`

**Problem.** A cluster that was started to receive a backup was an ordinary empty one until `restore` began. Clients that reconnected to its addresses read every key as fresh and absent.

| option | result |
| --- | --- |
| A placeholder configuration without the application's paths (cd0fa5f) | Safe only if the operator remembers it. |
| A node flag that expects a restore | It would return with a reinstallation, and each member could differ. Not built. |
| `source init`, and then the fence | A crash between the two leaves an empty cluster that serves. Not built. |
| **The fence is in the source's first log entry** | No history of the cluster lacks it. |

The first settings take `Restore.IsRunning` from that entry, and no cache answers without settings. This deleted the check that a cluster is empty, and the two-step fence
that had to be undone if a client's write came first. A repeated run now overwrites the rows of an earlier one, because no client can have written any.

**Cost.** A restore into an initialized source is refused, even if that is empty. On a secured cluster the first run needs `--identity-dir`, because an uninitialized member cannot verify a token.
A first token that the original had revoked is found after the initialization, since only then can it be revoked. No row is written until it is.

**Test.** `TestNoKeyOfABackupIsEverAbsent` in `cmd/freshpath` replaces the script. It reads one key continuously, from before the initialization until the first answer.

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

## Changed set-up of the independent scripts

Four scripts started an initialized cluster for their restore. Their checks are unchanged.

```diff
--- a/operator/restore_setup.py
+++ b/operator/restore_setup.py
@@ -0,0 +1,12 @@
+"""Starts the cluster that receives a backup."""
+
+from harness import wait_until
+
+
+def start_uninitialized(cluster):
+    cluster.is_attended = False
+    with open(cluster.topology_file, "w") as file:
+        file.write("nodes:\n" + "".join(node.format_entry() for node in cluster.nodes.values()))
+    for node in cluster.nodes.values():
+        node.start_process()
+        wait_until(node.get_status, f"the status of node={node.name}")
--- a/operator/backup-omits-unlisted-table/run
+++ b/operator/backup-omits-unlisted-table/run
@@ -6,0 +7 @@
+from restore_setup import start_uninitialized
@@ -27 +28 @@
-    restored.start_nodes()
+    start_uninitialized(restored)
--- a/operator/empty-cache-commits-during-restore/run
+++ b/operator/empty-cache-commits-during-restore/run
@@ -8,0 +9 @@
+from restore_setup import start_uninitialized
@@ -23 +24 @@
-    restored.start_nodes()
+    start_uninitialized(restored)
--- a/operator/overlapping-restore-undoes-deletes/run
+++ b/operator/overlapping-restore-undoes-deletes/run
@@ -9,0 +10 @@
+from restore_setup import start_uninitialized
@@ -25 +26 @@
-    restored.start_nodes()
+    start_uninitialized(restored)
--- a/operator/seed-ignored-on-reused-directory/run
+++ b/operator/seed-ignored-on-reused-directory/run
@@ -8,0 +9 @@
+from restore_setup import start_uninitialized
@@ -18 +19 @@
-    restored.start_nodes()
+    start_uninitialized(restored)
```

# A drained and stopped node ends every `cluster restart` just before the leader

- **Found by:** an independent test (model-labelled).
- **Symptom:** every run restarted the fleet except the leader, and did not say so.
- **Cause:** a node that did not answer ended the command, and the leader comes last.
- **Fix:** such a node is skipped. The command names it at the end, and exits with 1. The check of the alternatives still protects the others.
- **Test:** `TestRestartSkipsAStoppedNodeAndNamesThoseWithoutAlternative`.
- **Cost:** a second run goes past the node that did not return in the first.

# `cluster restart` restarts a cache that has no alternative, and does not say so

- **Found by:** an independent test (model-labelled).
- **Symptom:** the manual promised a restart only while an alternative is ready, and the clients of a sole cache lost their connections.
- **Cause:** the wait for an empty list of alternatives passes at once. So does that for the other one of two source members.
- **Fix:** the command names each such node before it restarts it, and the manual says so. It does not refuse: no wait can give the topology an alternative, and a small cluster could then never be upgraded.
- **Test:** `TestRestartSkipsAStoppedNodeAndNamesThoseWithoutAlternative`.
- **Cost:** the interruption remains.

# A first member that has led alone keeps a rebooted majority waiting (open)

- **Found by:** an independent test (model-labelled) of [the declaration after a branch](second-old-copy-resets-later-head.md), which caused it. That fix stays, because it prevents lost writes.
- **How it shows:** after a power loss, the first member leads alone on a disk from before the growth, and takes no write. When the other two start, it sets its history aside, and all three wait for `declare-lost`. That command loses nothing here.
- **Cause:** its evidence says only that it has stopped on a branch, and every such mark now needs a declaration. Before, only a branch with the longer log did.
- **Fix:** none yet. Left to try: a separate mark for a member that has given way to a growth. The epoch that it would start by itself hides a later head if the other two are old copies as well.
- **Test:** the expected failure in `test/knownbugs`.

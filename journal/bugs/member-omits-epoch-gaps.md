# A member omitted the epoch's gaps after `cluster finalize`

- **Found by:** an independent test (model-labelled).
- **Promise:** a floor whose commit `declare-lost` has kept is met.
- **Trigger:** `declare-lost` before cluster version 5, and then `cluster finalize`. By the code, a member that reads the gaps together with a newer topology or credential is affected too.
- **How it showed:** the caches refused every floor from before the epoch as `unavailable`. In 2 of 4 runs that lasted through all 7 s of the test, and in the others it ended within 1.5 s.
- **Cause:** `mergeNewer` takes the gaps only with a newer configuration. A member reads each version of the row once, so it lacked them until the next change, as did the nodes that follow it.
- **Fix:** a member takes later gaps from its row whichever part is newer. No floor was then refused in 6 runs.
- **Test:** `TestMemberAdoptsEpochGapsBesideANewerTopology`.

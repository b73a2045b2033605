# Idle watches took more than a cache's spare memory

- **Found by:** a model tester.
- **How it showed:** 120,000 Go watches of one key grew a cache by up to 1,840 MiB.
- **Cause:** the only limit counted targets, and a watch takes about 13 KiB whatever its targets.
- **Fix:** a watch counts as 15 KiB and 1 KiB for each target, against a quarter of the spare memory and 768 MiB. The same cache grows by 735 MiB.
- **Test:** `TestIdleWatchesFitTheirShareOfSpareMemory` in `internal/role/cache`.
- **Cost:** a cache takes about 49,000 watches of one key, or 16,000 with 1 GiB of spare memory, and refuses the others as unavailable.

# A backup omits the gap of its epoch

- **Found by:** an independent test (model-labelled), from another's reading of the code.
- **Promise:** B3. A floor that `declare-lost` has given up is refused, also after a restore.
- **Trigger:** a backup opens its snapshot after the start of an epoch, and before the leader has stored the gap in the settings. That takes about 100 ms, or lasts if the source fails again meanwhile.
- **How it showed:** six `backup --allow-stale` commands were repeated during a `declare-lost`. The original cluster refused floor 6, and the restored one answered it with the older value. That repeated in 5 of 7 runs. One run without `--allow-stale` missed the interval.
- **Cause:** `Header.Gaps` comes from the settings row alone.
- **Fix:** if the rows are of an epoch that the settings omit, the backup lists every earlier index as lost. A refusal would prevent the last backup of a source that has failed again.
- **Test:** `test/knownbugs/testdata/operator/backup-omits-epoch-gap/regression`. Its first form could restore within the second by which an epoch is ahead of the clock, which `restore` refuses.
- **Cost:** a cluster that is restored from such a backup also refuses the kept floors from before the epoch.

# With `--dir`, commands tried only the first 16 nodes

- **Found by:** an independent test (model-labelled), area operator.
- **How it showed:** with the source and one of two regions down, `backup --allow-stale --dir D` failed, although the other region's heads ran.
- **Cause:** `fleet.FetchDocument` tried 16 addresses, which were all in the lost region.
- **Fix:** if none of those answers, it asks all the others concurrently.
- **Test:** `TestFetchDocumentTriesEveryAddress` in `internal/control/fleet`.
- **Cost:** where no node answers, the failure takes up to 2 s longer.

# A survivor's uncommitted write reuses a lost version (open)

- **Found by:** an independent test (model-labelled).
- **Promise:** W2, and that an epoch uses no index of the lost history again.
- **Trigger:** the member that survives a `declare-lost` was a cut-off leader. It and the lost majority have both written one key at the same commit index, as is likely for a counter.
- **How it showed:** `IFVERSION price:milk 18`, the version of the lost value `lost8`, committed over the value `uncommitted`. That repeated in 2 of 2 runs, and with 681ca51c.
- **Cause:** the uncommitted entries are applied before `StartEpoch`, so their rows keep versions inside the gap. The gap refuses floors, but no condition.
- **Suggested fix:** `StartEpoch` rewrites the rows whose version is above `keptIndex`, at the epoch's first index. A conflict for every version in a gap is not enough, because no condition could then replace those rows.
- **Test:** `test/knownbugs/testdata/history/uncommitted-entry-reuses-lost-version/run`, an expected failure.

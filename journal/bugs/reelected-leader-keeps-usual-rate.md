# A re-elected leader limited writes to the usual rate of its earlier term

- **Found by:** a review of the code (model-labelled), area write path.
- **How it showed:** in a test of the write path only. The load had grown between two terms of one member, and a lag then refused writes at their usual rate.
- **Cause:** a member measured the usual rate only once after its start.
- **Fix:** it measures it again in each term that it leads.
- **Test:** `TestReelectedLeaderMeasuresUsualRateAgain` in `internal/write`.
- **Cost:** interactive writes have no rate limit in the first 4 s of any term, as was documented.

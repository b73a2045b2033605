# A suspended replica completed the export of a revoked token

- **Found by:** an independent test of the fixes (model-labelled).
- **How it showed:** `credential revoke` said that the cut-off replica served no client, and a running export then got 999 of its 1,000 rows.
- **Cause:** a suspension refused only new requests.
- **Fix:** it also closes the connections of the tokens that the newer settings lack.
- **Test:** `TestCutOffNodesRefuseARevokedToken`.
- **Cost:** none.

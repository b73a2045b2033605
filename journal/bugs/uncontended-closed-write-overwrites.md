# Another client's hot key made a closed connection's write overwrite a newer one

- **Found by:** an independent test (model-labelled), area histories.
- **How it showed:** other clients wrote a hot key through two caches, one of them 100 ms from the source each way. A client set its own key through that cache, closed after 250 ms, and set a newer value through the other. The older value won in 5 of 5 rounds. a95a575 does not have the bug.
- **Cause:** the leader holds whole batches, and the later ones of their lane. The cache confirmed the write while its connection was open. The newer write overtook it while the confirmation was in flight, and the leader trusted that confirmation.
- **Fix:** the leader records which requests were overtaken before a challenge. If another one with an open connection is overtaken by the confirmation or the release, it challenges the cache again. A hot key was overtaken before, so it does not repeat the challenge.
- **Test:** `TestWriteOvertakenAfterConfirmationIsChallengedAgain` and `TestRandomKeysCommitThroughEveryCache` in `internal/write`.
- **Cost:** such a batch, and those behind it in its lane, take up to three more round trips. Throughput was not measured. No format changes.

## What remained
This fix repeated a challenge only for three round trips. [stock-retry-overwrites-remainder.md](stock-retry-overwrites-remainder.md) removes that limit.

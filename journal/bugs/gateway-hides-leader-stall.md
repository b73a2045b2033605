# Behind a gateway, a leader's stall went unnoticed, and a closed pipeline overwrote a newer write

- **Found by:** an independent test (model-labelled), area the fixes of late writes.
- **How it showed:** the leader was paused for 380 ms. A client closed a pipeline of 25,000 `SET`s and rewrote some keys elsewhere, which were lost in 10 of 10 rounds. A pause of both followers lost 1 of 10.
- **Cause:** the fix of long-tail-hides-closed-connection.md took a gateway's pongs for progress during the first 250 ms, and a leader's pongs for progress of its log.
- **Fix:** the leader reports how long its log has answered nothing, and a gateway adds the age of that report. The script now loses 0 of 5, and 0 of 10 with paused followers.
- **Test:** `TestStallOfSourceCountsThroughGateway` in `internal/write`.
- **Cost:** one field in each frame of replies. A slow disk now counts as a stall too.
- **Since replaced:** the probe of long-tail-hides-closed-connection-remainder.md has replaced the stall detector, with its costs. The script still passes.

# An earlier acceptance hid a promoted server that restarted in recovery

- **Found by:** an independent test (model-labelled) of the probes for a deposed primary.
- **Symptom:** the connectors returned to the deposed primary, and the old price was fresh.
- **Cause:** a standby that has replayed no commit reported 1970 as its last use, which precedes every acceptance. That report replaced the one of the promotion. So did any answer of another system at that address, and of a standby behind a sole address.
- **Fix:** a standby reports at least the time of its last checkpoint, and never lowers the known time of its timeline. The report of a later timeline is kept in the other two cases.
- **Test:** `TestLaterAnswerOfAnAddressKeepsThePromotion`.
- **Cost:** none.

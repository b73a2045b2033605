# A gateway's failure stalled the writes of a cache with shared keys

- **Found by:** an independent test (model-labelled), area the fixes of late writes.
- **How it showed:** with five shared keys, a paused gateway delayed writes by up to 2.4 s, and 4 to 11 got `UNKNOWN`, in 6 of 6 rounds. a95a575 fails none.
- **Cause:** a resent attempt's confirmation confirmed the first attempt only as of its own, lost challenge. The leader then challenged that attempt again through the failed gateway.
- **Fix:** the first attempt takes the time of the answered challenge, and the route of the confirmation. The script now fails no write, with at most 0.51 s.
- **Test:** `TestHotKeySurvivesPausedGateway` in `internal/write`.
- **Cost:** none.

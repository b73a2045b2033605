# A write whose upload took over 1 s overwrote what its client wrote after the close

- **Found by:** an independent test (model-labelled), area the fixes of late writes.
- **How it showed:** a client sent 180 KB at 1 Mbit/s, closed at once, and wrote the key elsewhere. The old value won in 10 of 10 rounds.
- **Cause:** nothing kept the time of a request's first segment, and a backlog dated a write by at most 1 s.
- **Fix:** unanswered input keeps its time until output is acknowledged, or nothing arrives for 1 s. The script then lost 0 of 10 rounds.
- **Test:** `TestSlowUploadHasSendTimeOfFirstSegment` in `internal/transport/delivery`.
- **Cost:** an upload of over 3 s whose client closes or half-closes [can be refused](half-closed-write-is-dated-early-remainder.md).

# One row that takes 30 s on the link stops the connector for good

- **Found by:** an independent test (model-labelled).
- Trigger: a row of a mapped table whose text takes over 30 s from PostgreSQL to the connector. The column need not be mapped. Here it is a `bytea` of 21 MB (42 MB as hex) at 10 Mbit/s. At 100 Mbit/s it would take about 190 MB, or a third of that if three connectors share the link (inferred).
- Cause: `receiveMessages` (internal/role/source/postgres/stream.go) sets one read deadline of `silenceTimeout` for a whole message, so it takes a message that keeps arriving for silence. The slot stays before that transaction.
- **Fix:** the stream uses the `silenceReader` of loads, which bounds each read and no message. The script's row then arrived after 35 s.
- **Test:** `TestRowMayTakeLongerThanTheSilenceTimeout`.

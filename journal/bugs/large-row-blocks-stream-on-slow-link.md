# One row that takes 30 s on the link stops the connector for good (open)

- **Found by:** an independent test (model-labelled).
- Trigger: a row of a mapped table whose text takes over 30 s from PostgreSQL to the connector. The column need not be mapped. Here it is a `bytea` of 21 MB (42 MB as hex) at 10 Mbit/s. At 100 Mbit/s it would take about 190 MB, or a third of that if three connectors share the link (inferred).
- Cause: `receiveMessages` (internal/role/source/postgres/stream.go) sets one read deadline of `silenceTimeout` for a whole message, so it takes a message that keeps arriving for silence. The slot stays before that transaction.
- Suggested fix: bound each read instead. `s.streamReader` is a `silenceReader` that already does so for the snapshot.
- **Test:** `test/knownbugs/testdata/postgres/large-row-blocks-stream-on-slow-link/run`, as an expected failure.

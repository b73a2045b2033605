# An enum label that was added and renamed between two inspections kept its first name

- **Found by:** an independent test (model-labelled) of the PostgreSQL source.
- **Symptom:** a key stayed fresh with `shiped`, while SQL had `shipped`. The label was added and written while a snapshot waited for its slot, and renamed after the row had been read.
  With the connectors down, a label that was added, written and renamed also kept its name if a second label then took that.
- **Cause:** shapes are compared only in the labels of the earlier one, and only the stream reported a label that a shape lacked. That report held only the name.
- **Fix:** a snapshot, a reload or a repair fails for a row whose label its shape lacks, and is repeated with a later shape. Before a record gains a label, the connector asks whether
  the label's row in `pg_enum` has an earlier version, and reloads the table if so. `currtid2` follows a dead row to its successor, and is called for each item of each page that is not full.
  The earlier version still exists: the slot needs it to decode the write, and no slot passes that write before a record has the label.
- **Replaced:** the first fix compared transaction IDs. It missed a name that a transaction with an earlier ID reused, or that was reused while the writer was open. It also reloaded
  the table after two plain `ADD VALUE` if an earlier transaction wrote one.
- **Rejected:** to read only the rows with the label again. A row that has since been overwritten proves nothing, a label can be part of a key, and the keys of an ordinary migration would be refused meanwhile.
- **Test:** `label_test.go`, with `VACUUM FREEZE` and `VACUUM FULL` of `pg_enum` after the rename.
- **Cost:** a table is read again if it gets a row with a new label during its load. An inspection that finds a new label takes one more statement, during which no heartbeat is sent. In three runs each on loopback, it took
  2-6 ms with one page, 66-90 ms with 100,000 labels in full pages, and 0.54 s with about 490 pages that were not full. Above 512 such pages the table is reloaded instead.
  `currtid2` is not in PostgreSQL's manual. If the call fails, the table is reloaded too.
- **Upgrade:** a row that the unreleased ef616db stored with the earlier name keeps it. That concerns no release: the upgrade from a95a575, the last one, takes a snapshot, which repairs the row.

# An enum label that was added and renamed between two inspections kept its first name

- **Found by:** an independent test (model-labelled) of the PostgreSQL source.
- **Symptom:** a key stayed fresh with `shiped`, while SQL had `shipped`. The label was added and written while a snapshot waited for its slot, and renamed after the row had been read.
  With the connectors down, a label that was added, written and renamed also kept its name if a second label then took that.
- **Cause:** shapes are compared only in the labels of the earlier one, and only the stream reported a label that a shape lacked. That report held only the name.
- **Fix:** a snapshot, a reload or a repair fails for a row whose label its shape lacks, and is repeated with a later shape. In the stream, a new name causes a reload if its type has gained
  several labels, and the one with that name got it in the writing transaction or one with a later ID.
- **Remainder (open):** the name is reused by a transaction with an earlier ID than the write's, or while the writing one is still open. In the first case the catalog and the stream are those of
  an ordinary migration that adds two labels and then writes one. A reload for every such migration would refuse a healthy table, so the comparison of transaction IDs stays.
  Left to try: read only the rows with that label again, which is safe in both executions.
- **Test:** `TestLabelThatIsAddedAndRenamedDuringTheSnapshot`, `TestOnlyReusedNameOfNewLabelCausesReload`, and the remainder's expected failure in `test/knownbugs`.
- **Cost:** a table is read again if it gets a row with a new label during its load. It is reloaded if two labels are added, and a transaction that had its ID before writes one, all between two inspections.

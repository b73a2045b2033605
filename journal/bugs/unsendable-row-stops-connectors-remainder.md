# A change that PostgreSQL cannot send causes a snapshot of every table

- **Found by:** an independent test (model-labelled), as the remainder of [unsendable rows](unsendable-row-stops-connectors.md).
- **Symptom:** all tables age for one snapshot.
- **Cause:** in one execution the failing change is the last of its transaction. In the other, changes of any other table follow it. The stream ends with the same error in both, so every table must be read again.
- **State:** open. Only a slot for each table would tell them apart, and each slot decodes all WAL.
- **Test:** the expected failure in `test/knownbugs`.

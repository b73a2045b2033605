# An inspection ages all tables

- **Found by:** an independent test (model-labelled), as the remainder of [a new partition among thousands](new-partition-refuses-other-tables.md).
- **Symptom:** with 8,000 partitions, DDL ages every table by about 0.5 s. A distant database adds [several round trips](distant-ddl-refuses-other-tables.md).
- **Cause:** one watermark covers all tables, and must wait until the inspection has shown whether the DDL altered a value. In a profile that took 420 to 790 ms, the version 16 to 26 ms, and the record 7 to 26 ms.
- **State:** open. To publish meanwhile would refuse the altered table for DDL that alters nothing. To inspect only the changed partitions needs a version for each that covers every row of the catalog on which
  its description depends, and an omission would be a wrong answer. Neither is built.
- **Test:** the expected failure in `test/knownbugs`.

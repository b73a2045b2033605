# A reload let a function of the table's owner write as the connector's role

- **Found by:** an independent test (model-labelled) of the PostgreSQL source.
- **Symptom:** a function in the predicate of an index committed a row to `freshpath.system_rows`.
- **Cause:** the planner evaluates it as the querying role, and a reload read in writable transactions.
- **Fix:** each statement runs in a read-only transaction that is rolled back. The loader then deallocates its prepared statements, which the function could replace despite the rollback.
- **Test:** `TestReloadLetsNoFunctionOfAnIndexWrite`.
- **Cost:** one round trip for each chunk or repaired row. The function [can still read](index-function-reads-other-tables.md).

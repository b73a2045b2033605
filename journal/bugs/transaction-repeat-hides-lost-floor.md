# The repeat of a `MULTI` met a lost floor

- **Found by:** an independent test (model-labelled), in 1 of 290,000 answers of a random run.
- **Promise:** B3. A floor that `declare-lost` has given up is refused as `invalid_floor`.
- **Trigger:** a `MULTI` has `FGET ... AFTER` with a lost floor, and another key that must be read again, as behind a pipelined write.
- **How it showed:** the lost floor was answered with the older value in 20 of 20 transactions. Without the write, a miss of the other key turned `invalid_floor` into `unavailable`.
- **Cause:** a repeat reads every key of the snapshot, also a refused one. The cache had raised that key's floor to the epoch's start, and the repeat raised it to the connection's.
- **Fix:** neither raises the floor of a refused key.
- **Test:** `test/knownbugs/testdata/history/transaction-repeat-hides-lost-floor/regression`.

# A held write of a closed connection overwrote a newer one

- **Found by:** an independent test (model-labelled), area the fixes of late writes.
- **How it showed:** a batch was held for another key. A `SET` in it, whose connection had closed, was overtaken during the hold and then committed.
- **Cause:** the leader decided what was overtaken when it sent the challenge.
- **Fix:** the confirmation reports every closed connection, and the leader decides when it releases the batch.
- **Test:** `TestAbandonedWriteIsWithdrawnIfOvertakenWhileHeld` in `internal/write`.
- **Cost:** one `poll` for each connection of a held batch.

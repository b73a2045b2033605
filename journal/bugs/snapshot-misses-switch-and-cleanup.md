# A builder's snapshot could miss a switch

- **Found by:** a model tester, in the code. It was not reproduced on processes.
- **Cause:** `OpenResolvedSnapshot` compared the values of the status rows before and after it opened a snapshot. A switch and its cleanup in between leave them equal, so staged rows would get their previous values.
- **Fix:** it compares the versions.
- **Test:** `TestSnapshotIsOpenedAgainIfItsStatusHasChangedAndReturned`.
- **Cost:** any change of a status row during the call opens the snapshot again.

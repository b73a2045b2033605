# A wiped member recovered from the report of a removed member whose name was reused

- **Found by:** an independent test (model-labelled), area source recovery.
- **How it showed:** the member ended its recovery at a lagging log, and an acknowledged key read fresh and absent.
- **Cause:** a member told a removed process from its successor by its own topology, which on an empty disk is the original file.
- **Fix:** each lane carries the source addresses and the version of its dialer's topology, before any report and again after a change. The latest topology of the member and its dialers decides which address has a name. A report counts only while its own lane is open and has that address.
  If the removed process has rebooted and reached the wiped member first, its generation can make the successor recover once more.
- **Test:** `TestRemovedMemberDoesNotReportForItsSuccessor` in `internal/store/consensus`.
- **Cost:** none.

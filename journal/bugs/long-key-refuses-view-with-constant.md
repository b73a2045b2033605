# One long key refuses a whole view whose pattern has a constant

- **Found by:** a model tester, by reading `keyPattern.dividesParts`.
- **Promise:** a key above 4 KiB refuses "that key and the view rows over it" (docs/build/postgresql.md).
- **Trigger:** a view from `file:{<owner>}:photo:<name>`, and a row with another `kind` and another owner whose `name` has 5,000 bytes.
- **How it shows:** every key of the view is refused with `row_failed` until that row is deleted. b923b30d answers them correctly.
- **Cause:** 584f0142. A constant is a segment with one piece, so the pattern counts as dividing a column, and `findMatchFailure` fails on a cut in any column.
- **Fix:** a stand-in fails the match only if the divided column is the cut one, and for a constant only if it starts with the kept text.
- **Test:** `TestStandInFailsNoRowThatItsKnownColumnsExclude`.

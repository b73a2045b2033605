# Stalled HTTP watchers get the watches of other paths refused

- **Found by:** a model tester.
- **Promise:** a client that accepts no output is reset after 1 s under memory pressure, and other paths stay fresh.
- **Trigger:** 300 HTTP watchers of a 1 MiB row stop reading. A prompt watcher of a computed row of 20 KiB, on another path, then has no state for the 20 s of the run.
- **Repeats:** 2 of 2. The control and b923b30d pass.
- **Cause:** unsent rows fill `watchRegistry.rowBudget`, and `delivery.Window.WaitForSpace` ignores memory pressure. Its 30 s timeout does not end a stall either:
  on loopback, the window of a client that never reads keeps opening by about 17 KB/s, and it was still connected after 42 s. b923b30d has that too.
- **Failed fix:** a reset after one wait of 1 s under pressure. Each wait is shorter, so the script still shows the bug.
- **Fix:** a watcher that holds over 16 KiB of a budget that is over half full, that of the rows or of the changes, is reset unless it accepts 64 KiB within 1 s of waiting.
- **Test:** `TestStalledPeerIsResetOnlyUnderPressure`, `TestOnlyEnoughProgressEndsAStall`, `TestUnsentRowsOfWatchesAreCharged`.
- **Cost:** under that pressure, a large update on a link below 0.5 Mbit/s is reset too.
- **Remainder, by reasoning:** watchers above that rate can still fill the budget, until they have received their updates.

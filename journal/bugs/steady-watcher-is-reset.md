# An HTTP watcher that reads above 64 KiB/s is reset

- **Found by:** an independent test (model-labelled). 8272c506 introduced it.
- **Promise:** under memory pressure, a watcher that accepts at least 64 KiB/s keeps its connection.
- **Trigger:** 300 HTTP clients on loopback watch a row of 1 MiB, and read every 50 ms at a constant rate.
- **Result:** 50 of 60 and 72 of 75 readers of 80 KiB/s were reset, and in one run 6 of 60 readers of 200 KiB/s. b923b30d and the control reset none.
- **Cause,** from reading the code: `Window.isTooSlow` requires 64 KiB in each single second. The peer's kernel opens its window in larger steps, which can be over a second apart.
- **Failed fix:** a second of credit for each 64 KiB of a step, up to 4 s. It still reset 57 of 75 and 47 of 60 readers of 80 KiB/s, and no faster one.
- **Fix:** no peer is reset before a reader of 64 KiB/s could have read all that its kernel has accepted, for at most 10 s. The credit of the steps adds up, and includes the first filling of the buffer. The script then reset none of 300.
- **Test:** `TestDrainingPeerIsNotResetUnderPressure`, `TestPeerGetsTimeToReadAcceptedOutput`.
- **Cost:** a watcher that stalls holds its memory for a second more for each 64 KiB in its receive buffer, and at most 10 s more. Until its window opens, the cache cannot tell it from a steady reader.
  Just after 300 watchers of 1 MiB had stalled, a new watch of a 20 kB row had its first state after 5.2 s in place of 1.6 s, in two runs each.

# One lost packet silenced an HTTP watch for 14 s

- **Found by:** a model tester.
- **How it showed:** a watcher filled its TCP window, and the packet that reopened it was dropped. The stream resumed with the next keep-alive probe.
- **Cause:** a watch keeps its output in the process until the window has space, and the kernel probes a closed window only while it has unsent output.
- **Fix:** after 50 ms of waiting, the connection's keep-alive probes follow each second of silence. Their answers state the window.
- **Test:** `TestClosedWindowIsProbedEachSecond` in `internal/transport/delivery`.
- **Rejected:** writing a comment into the closed window. None fits within an event, and the kernel's probes back off for as long as the pause lasts.
- **Cost:** one probe a second on a stalled connection. The silence can still last a second.

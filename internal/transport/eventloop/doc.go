// Package eventloop polls the sockets of a node's clients in place of the Go runtime.
//
// The runtime wakes a goroutine for each ready socket, and a second thread for each burst of them. A loop instead runs
// the callback of a waiting RawConn.Read itself, so a burst takes one thread and one stack, which stay in the
// processor's cache. Such a callback must not wait for a peer. journal/short-read-path.md has the measurements.
//
// With many clients that each send seldom, nearly every request would wake the loop. It then polls their sockets at an
// interval instead (journal/wakeup-coalescing.md).
//
// Invariants, each with the test that checks it:
//
//   - A Socket behaves as a net.TCPConn does (TestSocketIsConn, TestDeadlineAndCloseEndWaits).
//   - No event is lost while sockets move between loops (TestEchoWhileLoopCountChanges).
//   - A socket with slow callbacks leaves the loop to the others (TestSlowCallbackMovesToItsGoroutine).
//   - No event is lost while coalescing starts and stops (TestEchoWhileCoalescingChanges).
//   - A client that waits for each reply in turn is not delayed (TestCoalescingDelaysOnlySparseSockets).
//
// Only Linux has loops.
package eventloop

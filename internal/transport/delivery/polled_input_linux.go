package delivery

import (
	"sync"

	"golang.org/x/sys/unix"
)

// inputState passes the input of a polledConn between its event loop and the goroutine of Receive. The
// loop takes the turns that empty the socket. The goroutine takes over for a backlog, a full Receiver
// or the end of the input, so that none of these delays the loop's other connections.
type inputState struct {
	// inputMutex guards loopReceiver and hasEnded. The loop holds it during its turn.
	inputMutex sync.Mutex
	// loopReceiver is nil while the goroutine owns the fields below.
	loopReceiver Receiver
	// hasEnded says that the stream's end has had its event, so a short read has not emptied the socket.
	hasEnded bool

	turn   turn
	socket *socket
}

// beginLoopTurn reports whether the loop has read input, after which it must call endLoopTurn.
func (c *polledConn) beginLoopTurn(events uint32) bool {
	if c.isWriting.Load() && events&(unix.EPOLLOUT|endEvents) != 0 {
		c.output.signalReady()
	}
	if events&(unix.EPOLLIN|endEvents) == 0 {
		return false
	}
	c.inputMutex.Lock()
	if c.loopReceiver != nil && events&endEvents == 0 {
		c.readInput(c.loopReceiver)
		return true
	}
	c.loopReceiver, c.hasEnded = nil, c.hasEnded || events&endEvents != 0
	c.input.signalReady()
	c.inputMutex.Unlock()
	return false
}

func (c *polledConn) endLoopTurn() {
	if c.turn.finishInput(c.loopReceiver); !c.turn.isIdle() {
		c.loopReceiver = nil
		c.input.signalReady()
	}
	c.inputMutex.Unlock()
}

// readInput reads once. A short read has emptied the socket and new data raises a new event, so the read
// that would only return EAGAIN is omitted.
func (c *polledConn) readInput(receiver Receiver) {
	if c.turn.readInput(receiver, c.tryRead, c.socket.backlog.shedCount > 0); !c.turn.isBufferFull {
		c.socket.backlog.recordEmptySocket()
	}
}

func (c *polledConn) receiveInput(receiver Receiver) error {
	for {
		c.readInput(receiver)
		if c.turn.finishInput(receiver); c.turn.isIdle() {
			c.delegateToLoop(receiver)
		}
		if err := c.turn.waitForSpace(receiver); err != nil {
			return err
		}
		if c.turn.isBufferFull {
			c.socket.finishFullRead()
		}
	}
}

// delegateToLoop returns when the connection needs its goroutine again.
func (c *polledConn) delegateToLoop(receiver Receiver) {
	c.inputMutex.Lock()
	defer c.inputMutex.Unlock()
	if c.hasEnded && c.turn.byteCount > 0 {
		return
	}
	select {
	case <-c.input.ready:
		return // The event may be later than the read.
	default:
	}
	c.loopReceiver = receiver
	c.inputMutex.Unlock()
	select {
	case <-c.input.ready:
	case <-c.closed:
	}
	c.inputMutex.Lock()
	c.loopReceiver = nil
}

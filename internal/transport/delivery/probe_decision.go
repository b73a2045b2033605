package delivery

import "time"

// probeObservation is the state of a connection that may hide a close, at one iteration of ProbePeer.
type probeObservation struct {
	// elapsed counts from the start of the probe. responseTime is the result of measureResponseTime.
	elapsed, responseTime time.Duration
	// hasOutput says that a write has started since the probe did, or that the socket holds unsent output.
	hasOutput     bool
	hasPeerClosed bool
	// isOutputDeclined says that the probe is for the oldest write, and that the writer has no byte for it.
	isOutputDeclined bool
	// The other fields are the field and the results of the methods of Conn with the same names.
	isReceiverFull, hasBacklog, expectsInput, mayAwaitRetransmission bool
}

type probeAction uint8

const (
	// probePoll observes the connection again after probePollInterval.
	probePoll probeAction = iota
	// probeRequestOutput asks the writer for a byte, and then polls.
	probeRequestOutput
	// probeAwaitAcknowledgement succeeds if the peer acknowledges the output.
	probeAwaitAcknowledgement
	// probeCheckClose succeeds unless a close has arrived.
	probeCheckClose
	// probeFail reports that the peer may have closed.
	probeFail
)

func selectProbeAction(observed probeObservation, timeout time.Duration) probeAction {
	// The end of the backlog waits for the write that this probe delays, or for a retransmission.
	isInputBlocked := observed.isReceiverFull && observed.hasBacklog ||
		!observed.expectsInput && observed.mayAwaitRetransmission
	switch {
	case observed.hasOutput:
		return probeAwaitAcknowledgement
	case observed.elapsed >= timeout || observed.hasPeerClosed || observed.isOutputDeclined && isInputBlocked:
		return probeFail
	case observed.isOutputDeclined && !observed.expectsInput:
		// A slow sender nearly always has a partial request, so that alone must not fail its conditional writes.
		return probeCheckClose
	case observed.elapsed >= probeDelay && observed.hasBacklog || observed.elapsed > observed.responseTime:
		return probeRequestOutput
	default:
		return probePoll
	}
}

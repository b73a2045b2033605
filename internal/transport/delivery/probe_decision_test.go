package delivery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestSelectProbeAction(t *testing.T) {
	const timeout, responseTime = time.Second, 50 * time.Millisecond
	for _, test := range []struct {
		name     string
		observed probeObservation
		expected probeAction
	}{
		{"new probe", probeObservation{hasBacklog: true, expectsInput: true}, probePoll},
		{"backlog after the delay", probeObservation{elapsed: probeDelay, hasBacklog: true}, probeRequestOutput},
		{"input is due", probeObservation{elapsed: responseTime, expectsInput: true}, probePoll},
		{"input is overdue", probeObservation{elapsed: responseTime + 1}, probeRequestOutput},
		{"output", probeObservation{hasOutput: true}, probeAwaitAcknowledgement},
		{"output at the timeout", probeObservation{elapsed: timeout, hasOutput: true}, probeAwaitAcknowledgement},
		{"timeout", probeObservation{elapsed: timeout}, probeFail},
		{"close", probeObservation{hasPeerClosed: true}, probeFail},
		{"full receiver", probeObservation{isReceiverFull: true, hasBacklog: true}, probePoll},
		{"declined with a partial request", probeObservation{isOutputDeclined: true}, probeCheckClose},
		{"declined at the timeout", probeObservation{elapsed: timeout, isOutputDeclined: true}, probeFail},
		{
			"declined with a draining backlog",
			probeObservation{isOutputDeclined: true, hasBacklog: true, expectsInput: true},
			probePoll,
		},
		{
			"declined with a full receiver",
			probeObservation{isOutputDeclined: true, isReceiverFull: true, hasBacklog: true, expectsInput: true},
			probeFail,
		},
		{
			"declined before a retransmission",
			probeObservation{isOutputDeclined: true, mayAwaitRetransmission: true},
			probeFail,
		},
		{
			"declined after a drop while input is due",
			probeObservation{isOutputDeclined: true, mayAwaitRetransmission: true, expectsInput: true},
			probePoll,
		},
	} {
		test.observed.responseTime = responseTime
		assert.Equal(t, test.expected, selectProbeAction(test.observed, timeout), test.name)
	}
}

package delivery

import (
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/clock"
)

// maxInputMarks is also the number of reads for each system call on a connection without writes.
const maxInputMarks = 16

// inputMark says that the input from arrivedAt on was read before the output exceeded outputBytes.
type inputMark struct {
	outputBytes uint64
	arrivedAt   clock.Time
}

// unansweredInput dates the input that no acknowledged output follows. A slow link or the congestion window holds the
// rest of that input in the client's kernel, which also sends it after a close. A closed socket acknowledges no output.
// It belongs to the reader of a Conn.
type unansweredInput struct {
	// inputMarks ascend in outputBytes.
	inputMarks []inputMark
}

// recordUnansweredInput follows recordWait. previousReadAt is the readAt from before that call.
func (c *Conn) recordUnansweredInput(previousReadAt clock.Time) {
	arrivedAt := c.lastSegmentAt
	if arrivedAt.Sub(previousReadAt) >= backlogLifetime {
		c.inputMarks = c.inputMarks[:0]
	} else if c.hasPartialRequest {
		// The client can have acknowledged output and closed between the two reads.
		arrivedAt = min(arrivedAt, previousReadAt)
	}
	c.hasPartialRequest = true
	if c.socket != nil {
		c.addInputMark(arrivedAt)
	}
}

// addInputMark records the last read. A mark that covers several reads keeps the time of the first.
func (c *Conn) addInputMark(arrivedAt clock.Time) {
	if count := len(c.inputMarks); count > 0 && c.inputMarks[count-1].outputBytes >= c.lastReadOutputBytes {
		return
	}
	if len(c.inputMarks) == maxInputMarks {
		c.removeAnsweredMarks()
	}
	if len(c.inputMarks) == maxInputMarks {
		c.inputMarks[maxInputMarks-1].outputBytes = c.lastReadOutputBytes
		return
	}
	c.inputMarks = append(c.inputMarks, inputMark{outputBytes: c.lastReadOutputBytes, arrivedAt: arrivedAt})
}

// removeAnsweredMarks removes all marks if the client's window is full: a close with unread input discards unsent output.
func (c *Conn) removeAnsweredMarks() {
	acknowledgedBytes, isWindowFull := c.socket.readAcknowledgement()
	c.inputMarks = slices.DeleteFunc(c.inputMarks, func(mark inputMark) bool { return isWindowFull || acknowledgedBytes > mark.outputBytes })
}

// updateInputMarks leaves at least one mark, and the first is that of the earliest unanswered input.
func (c *Conn) updateInputMarks() {
	if c.removeAnsweredMarks(); len(c.inputMarks) == 0 {
		c.addInputMark(c.lastSegmentAt)
	}
}

package wire

import (
	"fmt"
	"io"
	"math"
	"sync/atomic"
	"time"
)

// MeasureFrameStall returns the time since a part of a frame above readBufferBytes has last arrived. It is
// math.MaxInt64 before the first.
func (c *Conn) MeasureFrameStall() time.Duration {
	if receivedAt := c.partReceivedAt.Load(); receivedAt != nil {
		return time.Since(*receivedAt)
	}
	return math.MaxInt64
}

// WrapLargeFrames makes c read each later frame above readBufferBytes through a new result of wrap.
func (c *Conn) WrapLargeFrames(wrap func(io.Reader) io.Reader) { c.wrapLargeFrame.Store(&wrap) }

// CloseOnStall precedes ReadFrame, and closes c once no part of the frame has arrived for timeout. A frame that
// makes progress may take any time. stop ends the check.
func (c *Conn) CloseOnStall(timeout time.Duration) (stop func()) {
	return c.closeOnStall(timeout, c.MeasureFrameStall)
}

// CloseOnStall precedes a call, and closes c once no reply and no part of one has arrived for timeout. The peer then
// stops sending. stop ends the check.
func (c *Caller) CloseOnStall(timeout time.Duration) (stop func()) {
	return c.closeOnStall(timeout, func() time.Duration { return min(c.MeasureFrameStall(), c.MeasureSilence()) })
}

func (c *Conn) closeOnStall(timeout time.Duration, measureStall func() time.Duration) (stop func()) {
	var isStopped atomic.Bool
	var check func()
	check = func() {
		switch stall := measureStall(); {
		case isStopped.Load():
		case stall >= timeout:
			c.CloseWithCause(fmt.Errorf("no input for %v", timeout))
		default:
			time.AfterFunc(timeout-stall, check)
		}
	}
	first := time.AfterFunc(timeout, check)
	return func() {
		isStopped.Store(true)
		first.Stop()
	}
}

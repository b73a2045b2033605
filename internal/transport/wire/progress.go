package wire

import (
	"context"
	"fmt"
	"io"
	"math"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/watch"
)

// MeasureFrameStall returns the time since a part of a frame above readBufferBytes has last arrived. It is
// math.MaxInt64 before the first.
func (c *Conn) MeasureFrameStall() time.Duration {
	if receivedAt := c.partReceivedAt.Load(); receivedAt != nil {
		return time.Since(*receivedAt)
	}
	return math.MaxInt64
}

// WithTransferTimeout returns a context that ends after timeout, with the cause context.DeadlineExceeded. For up to
// maxExtension longer, it waits until no part of a large frame has arrived for stallTimeout.
func (c *Conn) WithTransferTimeout(
	ctx context.Context, timeout, stallTimeout, maxExtension time.Duration,
) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(timeout, func() {
		for deadline := time.Now().Add(maxExtension); ; {
			if delay := min(stallTimeout-c.MeasureFrameStall(), time.Until(deadline)); delay <= 0 || !watch.Sleep(ctx, delay) {
				cancel(context.DeadlineExceeded)
				return
			}
		}
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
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

package delivery

import (
	"context"
	"math"
	"os"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/watch"
)

// The peer's window is polled at a delay that doubles between these. No event follows its opening without unsent
// output.
const minWindowDelay, maxWindowDelay = 200 * time.Microsecond, 50 * time.Millisecond

// Under memory pressure, a peer must accept minProgressBytes within maxProgressWait. Any progress would not do, because
// the kernel of a peer that never reads keeps opening its window by a few KiB.
const minProgressBytes, maxProgressWait = 64 << 10, time.Second

// maxDrainDuration bounds the time that a peer gets to read what its kernel has accepted. That kernel frees memory, and
// opens its window, in steps of up to about 600 KiB.
const maxDrainDuration = 10 * time.Second

// Window paces an endless reply by the peer's receive window. Output within that never waits in this host for a slow
// reader, so it does not expire there. Its zero value, with Conn, is ready for use.
type Window struct {
	Conn *Conn
	// IsUnderPressure, unless it is nil, reports whether other clients need the memory of the unsent output.
	IsUnderPressure func() bool
	// progressWait is the sum of the delays since Conn had written progressOffset bytes.
	progressWait   time.Duration
	progressOffset uint64
	// drainedAt is when a peer at the minimum rate has read the first drainOffset bytes of Conn.
	drainedAt   time.Time
	drainOffset uint64
	// endOffset is the end of the window that the peer last stated. It does not recede.
	endOffset         uint64
	hasShortKeepAlive bool
}

// GetFreeBytes returns how much plaintext is known to fit. It takes no system call.
func (w *Window) GetFreeBytes() int {
	if w.endOffset == math.MaxUint64 {
		return math.MaxInt
	}
	// The rest is for the records of TLS.
	freeBytes := int(w.endOffset) - int(w.Conn.writtenBytes.Load())
	return freeBytes - freeBytes/64 - 64
}

func (w *Window) isTooSlow() bool {
	if offset := w.Conn.writtenBytes.Load(); offset-w.progressOffset >= minProgressBytes {
		w.progressWait, w.progressOffset = 0, offset
	}
	return w.progressWait > maxProgressWait && w.IsUnderPressure != nil && w.IsUnderPressure()
}

// isDraining reports whether a peer at the minimum rate can still be reading the output so far.
func (w *Window) isDraining(now time.Time) bool {
	offset := w.Conn.writtenBytes.Load()
	addedSeconds := float64(offset-w.drainOffset) / minProgressBytes * maxProgressWait.Seconds()
	seconds := min(max(0, w.drainedAt.Sub(now).Seconds())+addedSeconds, maxDrainDuration.Seconds())
	w.drainedAt, w.drainOffset = now.Add(time.Duration(seconds*float64(time.Second))), offset
	return seconds > 0
}

// WaitForSpace returns once byteCount bytes fit, which must be a few KiB at most. It resets the connection after
// stallTimeout, or if the peer is too slow under memory pressure.
func (w *Window) WaitForSpace(ctx context.Context, byteCount int) error {
	startedAt := time.Now()
	for delay := time.Duration(0); w.GetFreeBytes() < byteCount; delay = min(max(2*delay, minWindowDelay), maxWindowDelay) {
		if time.Since(startedAt) > stallTimeout || !w.isDraining(time.Now()) && w.isTooSlow() {
			w.Conn.dropConnection(DropUnreadReply)
			return os.ErrDeadlineExceeded
		}
		// TCP repeats no window update, and the kernel probes a closed window only while it has unsent output.
		if delay == maxWindowDelay && !w.hasShortKeepAlive {
			w.Conn.socket.shortenKeepAlive()
			w.hasShortKeepAlive = true
		}
		if !watch.Sleep(ctx, delay) {
			return ctx.Err()
		}
		w.progressWait += delay
		var windowBytes, acknowledgedBytes uint64
		isOpen := w.Conn.socket != nil
		if isOpen {
			acknowledgedBytes, windowBytes, isOpen = w.Conn.socket.readPeerWindow()
		}
		// A new connection has a window, unless the kernel does not report it. The write to a closed one fails.
		if isUnknown := windowBytes == 0 && w.endOffset == 0; isUnknown || !isOpen {
			w.endOffset = math.MaxUint64
		} else {
			w.endOffset = acknowledgedBytes + windowBytes
		}
	}
	return nil
}

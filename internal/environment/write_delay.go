package environment

import (
	"sync/atomic"
	"time"
)

const (
	writeDelaySampleCount = 8
	// maxWriteDelaySample bounds the effect of a pause, or of a step of the wall clock that dates packets.
	maxWriteDelaySample = 200 * time.Millisecond
	// shortageDelay takes a lane to its lowest rate, also with the largest transactions.
	shortageDelay = 2 * time.Second
)

// WriteDelay is how long changes wait between their arrival at a host and the start of their
// processing. It contains no network delay. The leader limits the write rate by it.
type WriteDelay struct {
	own, subscribers atomic.Int64
	hasSpaceShortage atomic.Bool
}

// RecordWait adds a sample of this node. A lost update between two goroutines is harmless.
func (d *WriteDelay) RecordWait(wait time.Duration) {
	mean := d.GetOwn()
	d.own.Store(int64(mean + (min(wait, maxWriteDelaySample)-mean)/writeDelaySampleCount))
}

// GetOwn returns the mean of this node's recent samples.
func (d *WriteDelay) GetOwn() time.Duration { return time.Duration(d.own.Load()) }

// SetSubscribers records the delay that is typical of this node's subscribers.
func (d *WriteDelay) SetSubscribers(delay time.Duration) { d.subscribers.Store(int64(delay)) }

// SetSpaceShortage records whether a source member lacks the disk space for the writes during its snapshot transfer.
func (d *WriteDelay) SetSpaceShortage(isShort bool) { d.hasSpaceShortage.Store(isShort) }

// GetLongest returns the longer of this node's delay and its subscribers', or shortageDelay.
func (d *WriteDelay) GetLongest() time.Duration {
	if d.hasSpaceShortage.Load() {
		return shortageDelay
	}
	return time.Duration(max(d.own.Load(), d.subscribers.Load()))
}

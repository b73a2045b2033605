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
	// A bulk pause is the least time for each MiB of bulk transactions that a store's compactions allow, or zero.
	ownBulkPause, subscribersBulkPause, membersBulkPause atomic.Int64
}

// RecordWait adds a sample of this node. A lost update between two goroutines is harmless.
func (d *WriteDelay) RecordWait(wait time.Duration) {
	mean := d.GetOwn()
	d.own.Store(int64(mean + (min(wait, maxWriteDelaySample)-mean)/writeDelaySampleCount))
}

// GetOwn returns the mean of this node's recent samples.
func (d *WriteDelay) GetOwn() time.Duration { return time.Duration(d.own.Load()) }

// SetSubscribers records what is typical of this node's subscribers.
func (d *WriteDelay) SetSubscribers(delay, bulkPause time.Duration) {
	d.subscribers.Store(int64(delay))
	d.subscribersBulkPause.Store(int64(bulkPause))
}

// SetOwnBulkPause records the bulk pause of this node's store.
func (d *WriteDelay) SetOwnBulkPause(pause time.Duration) { d.ownBulkPause.Store(int64(pause)) }

// GetOwnBulkPause returns the last argument of SetOwnBulkPause.
func (d *WriteDelay) GetOwnBulkPause() time.Duration { return time.Duration(d.ownBulkPause.Load()) }

// SetMembersBulkPause records the longest bulk pause of a leader's followers.
func (d *WriteDelay) SetMembersBulkPause(pause time.Duration) { d.membersBulkPause.Store(int64(pause)) }

// GetLongestBulkPause returns the longest of this node, its subscribers and its followers.
func (d *WriteDelay) GetLongestBulkPause() time.Duration {
	return time.Duration(max(d.ownBulkPause.Load(), d.subscribersBulkPause.Load(), d.membersBulkPause.Load()))
}

// SetSpaceShortage records whether a source member lacks the disk space for the writes during its snapshot transfer.
func (d *WriteDelay) SetSpaceShortage(isShort bool) { d.hasSpaceShortage.Store(isShort) }

// GetLongest returns the longer of this node's delay and its subscribers', or shortageDelay.
func (d *WriteDelay) GetLongest() time.Duration {
	if d.hasSpaceShortage.Load() {
		return shortageDelay
	}
	return time.Duration(max(d.own.Load(), d.subscribers.Load()))
}

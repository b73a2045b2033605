package stream

import (
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// Revocations holds what a process knows of watermarks that the source has issued on a history which lacks
// acknowledged writes. The zero value is ready for concurrent use.
type Revocations struct {
	// RevokedPosition is nonzero only on a source member that waits on such a history. Subscribers through that commit
	// index can hold its watermarks. freshness.MaxCommitIndex includes those without a position.
	RevokedPosition atomic.Uint64

	latest freshness.Cutoff
	// revoked is closed and replaced by each RevokeWatermarks. It is nil until it is watched.
	revoked atomic.Pointer[chan struct{}]
}

// RevokeWatermarks voids every watermark from before now, in this process and in its subscribers.
func (r *Revocations) RevokeWatermarks(now clock.Time) {
	r.latest.Raise(now)
	if revoked := r.revoked.Swap(nil); revoked != nil {
		close(*revoked)
	}
}

// watchRevocation returns a channel that the next RevokeWatermarks closes.
func (r *Revocations) watchRevocation() <-chan struct{} {
	for {
		if revoked := r.revoked.Load(); revoked != nil {
			return *revoked
		}
		r.revoked.CompareAndSwap(nil, new(make(chan struct{})))
	}
}

// isRevoked reports whether a watermark of moment can predate the last RevokeWatermarks. Unlike one from before a
// freeze, it is not valid with a newly measured age either.
func (r *Revocations) isRevoked(moment freshness.Moment) bool {
	return moment.GetNominal() <= r.latest.Load()
}

// includesPosition reports whether a subscriber at position is within RevokedPosition.
func (r *Revocations) includesPosition(position freshness.CommitIndex) bool {
	revoked := freshness.CommitIndex(r.RevokedPosition.Load())
	return revoked == freshness.MaxCommitIndex || position != 0 && position <= revoked
}

// revokingError is the failure of a status call, which is all that a waiting source member sends to a subscriber. It
// revokes the watermarks from before the member's start.
type revokingError struct {
	wire.RemoteError
	uptime time.Duration
}

func (e revokingError) Unwrap() error { return e.RemoteError }

// sendRevocations waits neither for a tick nor for bandwidth.
func (s *publication) sendRevocations(revoked <-chan struct{}) {
	for {
		select {
		case <-s.conn.Closed():
			return
		case <-revoked:
			revoked = s.Validity.Revocations.watchRevocation()
			_ = s.conn.Send(kindRevocation, nil) // A failure closes the connection.
		}
	}
}

// receiveRevocation passes none on for a stream without an age, so that a cycle of subscriptions ends it.
func (s *subscription) receiveRevocation(now clock.Time) {
	if s.hasAge {
		s.host.Validity.Revocations.RevokeWatermarks(now)
		s.discardWatermarks(s.host.Validity.getCutoff())
	}
}

// applyRevokingError revokes once for each start of the member. A later watermark shows that other members work
// without it.
func (f *Follower) applyRevokingError(err revokingError) {
	now, revocations := f.host.Clock.Now(), &f.host.Validity.Revocations
	newest := max(f.Tracker.Load().GetNominalMoment(), f.host.SavedWatermarks.Load(BaseDataset).Moment)
	startedAt := now.Add(-err.uptime)
	if !revocations.isRevoked(freshness.NewMoment(startedAt)) && !newest.IsAfter(startedAt) {
		revocations.RevokeWatermarks(now)
	}
}

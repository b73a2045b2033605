package stream

import (
	"fmt"
	"strings"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// revocationSeparator precedes a duration at the end of the error of a status call. It is part of the protocol.
const revocationSeparator = "; it revokes the watermarks from before its start, uptime="

// sendRevocations waits neither for a tick nor for bandwidth.
func (s *publication) sendRevocations(revoked <-chan struct{}) {
	for {
		select {
		case <-s.conn.Closed():
			return
		case <-revoked:
			revoked = s.env.Freezes.WatchRevocation()
			_ = s.conn.Send(kindRevocation, nil) // A failure closes the connection.
		}
	}
}

// receiveRevocation passes none on for a stream without an age, so that a cycle of subscriptions ends it.
func (s *subscription) receiveRevocation(now clock.Time) {
	if s.hasAge {
		s.env.Freezes.RevokeWatermarks(now)
		s.discardWatermarks(s.env.Freezes.GetDetectionMoment(), now)
	}
}

// attachRevocation extends the error of a status call, which is all that a waiting source member sends to a subscriber at position.
func (p *Publisher) attachRevocation(err error, position freshness.CommitIndex) error {
	revoked := freshness.CommitIndex(p.env.Freezes.RevokedPosition.Load())
	if revoked != freshness.MaxCommitIndex && (position == 0 || position > revoked) {
		return err
	}
	return fmt.Errorf("%w%s%v", err, revocationSeparator, p.env.Clock.Now().Sub(p.startedAt).Truncate(time.Millisecond))
}

// applyAttachedRevocation revokes once for each start of the member. A later watermark shows that other members work without it.
func (f *Follower) applyAttachedRevocation(failure string) {
	_, suffix, _ := strings.Cut(failure, revocationSeparator)
	uptime, err := time.ParseDuration(suffix)
	if err != nil {
		return
	}
	now, newest := f.env.Clock.Now(), max(f.Tracker.Load().Newest.Moment, f.env.Freezes.Watermarks.Load(BaseDataset).Moment)
	if startedAt := now.Add(-uptime); !f.env.Freezes.IsRevoked(freshness.NewMoment(startedAt)) && !newest.IsAfter(startedAt) {
		f.env.Freezes.RevokeWatermarks(now)
	}
}

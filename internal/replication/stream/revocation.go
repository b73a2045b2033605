package stream

import "github.com/betterfield/freshpath/internal/protocol/clock"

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

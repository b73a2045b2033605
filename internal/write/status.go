package write

import "github.com/betterfield/freshpath/internal/protocol/commit"

// CanReachLeader reports whether a transaction could reach a leader before its deadline. Idle links are
// pinged, so it needs no traffic.
func (f *Forwarder) CanReachLeader() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.route.link != nil && f.route.computeLatency(f.env.Clock.Now()) < commit.MaxOrderingDelay
}

package stream

import (
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

const (
	// The interval factor grows by one for each nodesPerFactor nodes, up to maxIntervalFactor.
	nodesPerFactor    = 64
	maxIntervalFactor = 4
	// maxIdleInterval keeps a healthy stream below the age at which reads stop waiting for their floors.
	maxIdleInterval = 240 * time.Millisecond
	// stallMargin is how much later than expected a frame may arrive before the upstream counts as stalled.
	stallMargin = 80 * time.Millisecond
)

// ComputeLagThreshold returns the age above which a stream with this budget is lagging. It leaves
// time to switch before the budget runs out, and lies above the age that three regions cause.
func ComputeLagThreshold(budget time.Duration) time.Duration {
	return min(max(budget/4, 400*time.Millisecond), 10*time.Second)
}

// ComputeEjectionThreshold returns the age above which any stream looks for a younger upstream. It is
// that of the tightest path, because a session that has just written needs a recent index on every path.
func ComputeEjectionThreshold(configuration *config.Config) time.Duration {
	return ComputeLagThreshold(configuration.Paths[0].Limits.Budget)
}

// ComputeIdleInterval returns the Request.IdleInterval for a stream with this budget.
func ComputeIdleInterval(budget time.Duration) time.Duration {
	return min(max(budget/100, minIdleInterval), 100*time.Millisecond)
}

// IntervalFactor says how many times further apart the periodic messages of a cluster are than those of a
// small one. The fan-out of heads, builders and source members grows with its size (journal/stream-pacing.md).
type IntervalFactor int

// ComputeIntervalFactor returns a value from 1 to maxIntervalFactor.
func ComputeIntervalFactor(placement *topology.Map) IntervalFactor {
	return IntervalFactor(min(1+len(placement.Nodes)/nodesPerFactor, maxIntervalFactor))
}

// Multiply returns f times interval.
func (f IntervalFactor) Multiply(interval time.Duration) time.Duration {
	return time.Duration(f) * interval
}

// Intervals are the periods of one stream, and the ages that follow from them.
type Intervals struct {
	// Idle separates two watermarks of a stream without changes.
	Idle time.Duration
	// Two measurements of the candidates of a lagging stream are from minPoll to maxPoll apart.
	minPoll, maxPoll time.Duration
	// WarningAge is above the age of a healthy stream, and leaves time to prepare for EjectionAge.
	WarningAge, EjectionAge time.Duration
	// check separates two checks of the upstream, and probe two probes while it is healthy.
	check, probe time.Duration
	stallTimeout time.Duration
}

func computeIntervals(requestedIdle, ejectionThreshold time.Duration, factor IntervalFactor) Intervals {
	idle := max(requestedIdle, min(factor.Multiply(requestedIdle), maxIdleInterval))
	poll := pollInterval + 5*(idle-requestedIdle)
	// Each of the two hops below a head can hold a watermark for one idle interval.
	return Intervals{
		Idle:         idle,
		minPoll:      poll,
		maxPoll:      factor.Multiply(poll),
		WarningAge:   ejectionThreshold/2 + 2*(idle-requestedIdle),
		EjectionAge:  max(ejectionThreshold, ejectionThreshold/2+2*idle),
		check:        min(factor, 2).Multiply(pollInterval / 2),
		probe:        factor.Multiply(probeInterval),
		stallTimeout: stallMargin + max(3*requestedIdle, 3*idle/2),
	}
}

// ComputePollDelay returns the time between two measurements of the candidates of a stream of this age.
func (i Intervals) ComputePollDelay(age time.Duration) time.Duration {
	return min(max(age/2, i.minPoll), i.maxPoll)
}

// getIntervalFactor exempts the heads, which are few, and on which their whole region waits.
func (f *Follower) getIntervalFactor() IntervalFactor {
	if f.env.Self.IsHead {
		return 1
	}
	return ComputeIntervalFactor(f.env.Topology.Load())
}

// GetIntervals returns the Intervals for the current configuration and size of the cluster.
func (f *Follower) GetIntervals() Intervals {
	return computeIntervals(f.Request.IdleInterval, ComputeEjectionThreshold(f.env.Config.Load()), f.getIntervalFactor())
}

// getIntervals uses the size of the cluster at the start of the subscription, as its publisher does.
func (s *subscription) getIntervals() Intervals {
	return computeIntervals(s.Request.IdleInterval, ComputeEjectionThreshold(s.env.Config.Load()), s.intervalFactor)
}

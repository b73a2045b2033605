package forwarding

import (
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
)

const (
	// A feed may raise the mean route delay to twice the idle one, within these bounds (journal/bulk-feeds.md).
	minRouteDelayTarget = 3 * time.Millisecond
	maxRouteDelayTarget = 16 * time.Millisecond
	// maxRouteDelaySample keeps a few very slow caches from deciding the mean.
	maxRouteDelaySample   = 2 * maxRouteDelayTarget
	routeDelaySampleCount = 64
	idleDelayTimeConstant = 4 * time.Second
)

// congestionEstimator detects a feed that the Database can commit, but that saturates the caches, the gateways, the
// leader's processors or the network between them. Its input is the routeDelay of every attempt. It is a pure state machine.
type congestionEstimator struct {
	// idleDelay is the part of meanDelay that no feed causes, such as the network's jitter.
	meanDelay, idleDelay time.Duration
	updatedAt            clock.Time
}

// recordDelay takes one attempt's routeDelay. isBulkMinimal says that the bulk lane is idle or within computeIdleWindow.
func (e *congestionEstimator) recordDelay(routeDelay time.Duration, isBulkMinimal bool, now clock.Time) {
	e.meanDelay += (min(routeDelay, maxRouteDelaySample) - e.meanDelay) / routeDelaySampleCount
	if isBulkMinimal {
		weight := min(1, float64(now.Sub(e.updatedAt))/float64(idleDelayTimeConstant))
		// The bound keeps a feed's own backlog, which drains within a second, from raising the target.
		e.idleDelay += time.Duration(weight * float64(min(e.meanDelay, 2*e.computeTarget())-e.idleDelay))
	}
	e.updatedAt = now
}

// computeRatio returns the mean route delay as a multiple of its target.
func (e *congestionEstimator) computeRatio() float64 {
	return float64(e.meanDelay) / float64(e.computeTarget())
}

func (e *congestionEstimator) computeTarget() time.Duration {
	return min(max(minRouteDelayTarget, 2*e.idleDelay), maxRouteDelayTarget)
}

// computeIdleWindow returns the largest bulk window that causes no delay. It grows with the target, because a window
// that jitter holds down leaves its exact minimum as soon as the target nears the mean.
func (e *congestionEstimator) computeIdleWindow() int {
	return minWindow * int(e.computeTarget()/minRouteDelayTarget)
}

package consensus

import (
	"time"

	"go.etcd.io/raft/v3"

	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/store/consensus/recovery"
)

// steadyTicks share one wakeup while no timeout can end among them.
const steadyTicks = heartbeatTicks

// tickTimer runs a tick every tickInterval. A pause of the process counts only up to the scheduled wakeup.
type tickTimer struct {
	nodeName           string
	timer              *time.Timer
	nextTickAt, wakeAt time.Time
}

func newTickTimer(nodeName string) *tickTimer {
	delay := watch.ComputeTickDelay(nodeName, tickInterval)
	return &tickTimer{nodeName: nodeName, timer: time.NewTimer(delay), nextTickAt: time.Now().Add(delay)}
}

// scheduleWakeup sets the timer to the next tick or, if isSteady, to the one at which the node's other timers expire.
func (t *tickTimer) scheduleWakeup(isSteady bool) {
	wakeAt := t.nextTickAt
	if isSteady {
		if !t.wakeAt.Before(wakeAt) {
			return
		}
		sharedAt := time.Now().Add(watch.ComputeTickDelay(t.nodeName, steadyTicks*tickInterval))
		wakeAt = wakeAt.Add(min(max(sharedAt.Sub(wakeAt).Round(tickInterval), 0), (steadyTicks-1)*tickInterval))
	}
	if !wakeAt.Equal(t.wakeAt) {
		t.wakeAt = wakeAt
		t.timer.Reset(time.Until(wakeAt))
	}
}

func (t *tickTimer) runDueTicks(handleTick func()) {
	now := time.Now()
	for ; !t.nextTickAt.After(now) && !t.nextTickAt.After(t.wakeAt); t.nextTickAt = t.nextTickAt.Add(tickInterval) {
		handleTick()
	}
	if late := now.Sub(t.nextTickAt); late >= 0 {
		t.nextTickAt = t.nextTickAt.Add(late.Truncate(tickInterval) + tickInterval)
	}
}

// isSteady reports whether the next steadyTicks ticks can run late.
func (n *Node) isSteady() bool {
	return n.publishedState.leader != raft.None && n.election.leaseEndTick > n.tickCount+steadyTicks &&
		n.recovery.GetPhase() == recovery.PhaseTrusted && n.pendingRestart == nil
}

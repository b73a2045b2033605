package routing

import (
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/transport/admission"
)

const (
	// throttleFactor reads are refused in the client for each that a node has shed.
	throttleFactor = 3
	// That needs a lasting lookup.NodeState.Excess of minThrottleExcess, so that occasional refusals are not multiplied.
	minThrottleExcess = lookup.ExcessSteps * 15 / 16
	// The throttle ends when no read has come for idleFactor times their mean interval, or no refusal for
	// maxThrottleGap.
	idleFactor     = 8
	maxThrottleGap = time.Second
	// A refusal that takes maxThrottleLatency is from the backlog of the overload's start, and says nothing of its rate.
	maxThrottleLatency = 200 * time.Millisecond
)

// throttle refuses reads that an overloaded node would shed. With few reads in each packet, a refusal costs the node
// most of what an answer does. The throttle counts reads and not time, so it suits a client of any rate.
type throttle struct {
	mutex sync.Mutex
	// owedCounts holds the number of reads to refuse, for each lookup.ShedRank.
	owedCounts             [lookup.ShedRankCount]int
	lastReadAt, lastShedAt clock.Time
	meanInterval           time.Duration
}

// recordShedRead owes at most the reads of half a TargetDelay, so that the node's queue does not run empty.
func (t *throttle) recordShedRead(rank lookup.ShedRank, now clock.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maxCount := max(throttleFactor, int(admission.TargetDelay/2/max(t.meanInterval, time.Microsecond)))
	t.owedCounts[rank], t.lastShedAt = min(t.owedCounts[rank]+throttleFactor, maxCount), now
}

// admitRead must see every read of the node while that reports an excess.
func (t *throttle) admitRead(rank lookup.ShedRank, now clock.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	gap := min(max(0, now.Sub(t.lastReadAt)), maxThrottleGap)
	if now.Sub(t.lastShedAt) >= maxThrottleGap || gap > max(idleFactor*t.meanInterval, admission.TargetDelay) {
		clear(t.owedCounts[:])
	}
	t.lastReadAt, t.meanInterval = now, t.meanInterval+(gap-t.meanInterval)/16
	if t.owedCounts[rank] == 0 {
		return true
	}
	t.owedCounts[rank]--
	return false
}

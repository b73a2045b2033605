package admission

import (
	"time"

	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

const (
	// The protected ranks take at most protectedShare of the reads that the node serves. So if it has to shed all
	// the others, the last of them loses its protection.
	protectedShare = 7.0 / 8
	// countDecay is the weight that the counts keep in each interval.
	countDecay = 3.0 / 4
	// maxMissDelay is the queueing delay above which an overloaded node serves only the hits of the marginal rank.
	maxMissDelay = (TargetDelay + MaxOverloadDelay) / 2
	// Such a refusal wastes a lookup, so there are at most maxShedMissShare of them for each served read.
	maxShedMissShare = 1.0 / 16
)

// rankPolicy divides the ranks in an overload. Those below marginalRank are protected, and served however late they
// are. marginalRank gets the remaining capacity, and higher ranks what that leaves.
type rankPolicy struct {
	marginalRank lookup.ShedRank
	// isMarginalRankShed says that a read of marginalRank was refused in this interval or the previous one.
	isMarginalRankShed bool
	shedsMisses        bool
}

// isProtected has a bound for a single connection that exceeds what one processor can serve.
func (p rankPolicy) isProtected(delay time.Duration, rank lookup.ShedRank) bool {
	return rank < p.marginalRank && delay <= maxDeferral
}

// decideInOverload never returns DecisionDefer.
func (p rankPolicy) decideInOverload(delay time.Duration, rank lookup.ShedRank) Decision {
	switch {
	case p.isProtected(delay, rank):
		return DecisionServe
	case delay > MaxOverloadDelay || rank > p.marginalRank && (delay > TargetDelay || p.isMarginalRankShed):
		return DecisionRefuse
	case delay > maxMissDelay && p.shedsMisses:
		return DecisionServeHits
	}
	return DecisionServe
}

// rankCounts holds the recent reads, from which the rankPolicy follows. It is guarded by Controller.mutex.
type rankCounts struct {
	rankPolicy
	arrivedCounts              [lookup.ShedRankCount]float64
	servedCount, shedMissCount float64
	// hasShedMarginalRank belongs to the current interval.
	hasShedMarginalRank bool
}

func (r *rankCounts) recordRefusal(rank lookup.ShedRank) {
	if rank <= r.marginalRank {
		r.hasShedMarginalRank, r.isMarginalRankShed = true, true
	}
}

func (r *rankCounts) recordShedMisses(readCount int) {
	r.shedMissCount += float64(readCount)
	r.shedsMisses = r.shedMissCount < maxShedMissShare*r.servedCount
}

// selectMarginalRank protects the lowest ranks that fit.
func (r *rankCounts) selectMarginalRank() {
	var totalCount float64
	for _, count := range r.arrivedCounts {
		totalCount += count
	}
	remainingCount := protectedShare * min(r.servedCount, totalCount)
	for r.marginalRank = 0; r.marginalRank < lookup.ShedRankCount-1 && totalCount > 0; r.marginalRank++ {
		if remainingCount -= r.arrivedCounts[r.marginalRank]; remainingCount < 0 {
			return
		}
	}
}

// startShedding assumes twice the capacity. Until now every read was served, so the counts do not show the excess.
func (r *rankCounts) startShedding() {
	r.servedCount /= 2
	r.selectMarginalRank()
}

func (r *rankCounts) endInterval() {
	r.selectMarginalRank()
	for i := range r.arrivedCounts {
		r.arrivedCounts[i] *= countDecay
	}
	r.servedCount, r.shedMissCount = countDecay*r.servedCount, countDecay*r.shedMissCount
	r.recordShedMisses(0)
	r.isMarginalRankShed, r.hasShedMarginalRank = r.hasShedMarginalRank, false
}

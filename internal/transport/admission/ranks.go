package admission

import (
	"math/bits"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

const (
	// maxSpareDelay is the queueing delay up to which an overloaded node has capacity for more than the marginal rank.
	maxSpareDelay = TargetDelay / 2
	// Above maxMissDelay it serves only the hits of that rank. Such a refusal wastes a lookup, so there is at most one
	// for every shedMissDivisor reads.
	maxMissDelay    = (TargetDelay + MaxOverloadDelay) / 2
	shedMissDivisor = 32
	// The highest protected rank is demoted to the marginal one once their mean delay has exceeded maxProtectedDelay,
	// without falling, in lateIntervalCount intervals. That takes lastLateIntervalCount for the last of them, and one
	// interval for another that has just been promoted.
	maxProtectedDelay                        = 2 * MaxOverloadDelay
	lateIntervalCount, lastLateIntervalCount = 2, 6
	// The last one is also kept up to maxLowestRankDelay, because a longer queue makes each read cheaper to receive.
	maxLowestRankDelay = excessInterval
	// A promotion is considered every promotionIntervalCount, but not within demotionIntervalCount of a demotion.
	// It needs spareFactor served reads of higher ranks for each marginal refusal, because clients multiply those.
	promotionIntervalCount = 8
	demotionIntervalCount  = 60
	spareFactor            = 4
	// After idleIntervalCount intervals with neither a queue nor a marginal refusal, it happens at once.
	idleIntervalCount = 4
)

// rankPolicy divides the ranks in an overload. Those below marginalRank are protected, and served although they are
// late. marginalRank gets the remaining capacity, and the higher ranks what that leaves.
type rankPolicy struct {
	marginalRank lookup.ShedRank
	shedsMisses  bool
}

// decideInOverload never returns DecisionDefer.
func (p rankPolicy) decideInOverload(delay time.Duration, rank lookup.ShedRank) Decision {
	switch {
	case rank < p.marginalRank && delay <= maxDeferral:
		return DecisionServe
	case delay > MaxOverloadDelay || rank > p.marginalRank && delay > maxSpareDelay:
		return DecisionRefuse
	case delay > maxMissDelay && p.shedsMisses:
		return DecisionServeHits
	}
	return DecisionServe
}

// rankCounts sums some reads.
type rankCounts struct {
	// seenRanks has a bit for each lookup.ShedRank.
	seenRanks                  uint16
	readCount, shedMissCount   int32
	protectedCount, spareCount int32
	// marginalRefusalCount includes the protected ranks.
	marginalRefusalCount int32
	protectedDelay       time.Duration
}

func (c *rankCounts) countRead(policy rankPolicy, delay time.Duration, rank lookup.ShedRank, decision Decision) {
	c.seenRanks |= 1 << rank
	c.readCount++
	if rank < policy.marginalRank {
		c.protectedCount, c.protectedDelay = c.protectedCount+1, c.protectedDelay+delay
	}
	if rank <= policy.marginalRank && decision == DecisionRefuse {
		c.marginalRefusalCount++
	} else if rank > policy.marginalRank && decision == DecisionServe {
		c.spareCount++
	}
}

func (c *rankCounts) addCounts(other *rankCounts) {
	c.seenRanks |= other.seenRanks
	c.readCount += other.readCount
	c.shedMissCount += other.shedMissCount
	c.protectedCount += other.protectedCount
	c.spareCount += other.spareCount
	c.marginalRefusalCount += other.marginalRefusalCount
	c.protectedDelay += other.protectedDelay
}

// rankSelector keeps the rankPolicy at the rank that the capacity reaches. It is guarded by Controller.mutex.
type rankSelector struct {
	rankPolicy
	// current is of this interval, and earlier of those since the last decision.
	current, earlier                    rankCounts
	intervalCount, lateCount, idleCount int
	wasPromoted                         bool
	lastProtectedDelay                  time.Duration
}

func (s *rankSelector) setMarginalRank(rank lookup.ShedRank) {
	*s = rankSelector{rankPolicy: rankPolicy{rank, s.shedsMisses}, lastProtectedDelay: s.lastProtectedDelay}
}

// findRankBelow returns the highest rank in use that is below limit, or zero.
func (s *rankSelector) findRankBelow(limit lookup.ShedRank) lookup.ShedRank {
	return lookup.ShedRank(max(1, bits.Len(uint(s.current.seenRanks|s.earlier.seenRanks)&(1<<limit-1))) - 1)
}

func (s *rankSelector) limitShedMisses() {
	s.shedsMisses = shedMissDivisor*s.current.shedMissCount < s.current.readCount
}

// endInterval takes the mean delay of all ranks.
func (s *rankSelector) endInterval(meanDelay time.Duration) {
	delay := s.current.protectedDelay / time.Duration(max(1, s.current.protectedCount))
	if s.lateCount++; delay <= maxProtectedDelay || isDraining(s.lastProtectedDelay, delay) {
		s.lateCount = 0
	}
	if s.idleCount++; meanDelay > maxSpareDelay || s.current.marginalRefusalCount+s.current.shedMissCount > 0 {
		s.idleCount = 0
	}
	s.earlier.addCounts(&s.current)
	s.current, s.lastProtectedDelay = rankCounts{}, delay
	higherRanks := s.earlier.seenRanks >> s.marginalRank >> 1
	hasSpare := s.earlier.spareCount >= spareFactor*(s.earlier.marginalRefusalCount+s.earlier.shedMissCount)
	lowerRank, requiredCount, requiredDelay := s.findRankBelow(s.marginalRank), lateIntervalCount, maxProtectedDelay
	if s.earlier.seenRanks&(1<<lowerRank-1) == 0 {
		requiredCount, requiredDelay = lastLateIntervalCount, maxLowestRankDelay
	} else if s.wasPromoted {
		requiredCount = 1
	}
	switch s.intervalCount++; {
	case s.lateCount >= requiredCount && delay > requiredDelay:
		s.setMarginalRank(lowerRank)
		s.intervalCount -= demotionIntervalCount
	case higherRanks != 0 && (s.idleCount >= idleIntervalCount || s.intervalCount >= promotionIntervalCount && hasSpare):
		s.setMarginalRank(s.marginalRank + 1 + lookup.ShedRank(bits.TrailingZeros16(higherRanks)))
		s.wasPromoted = true
	case s.intervalCount >= promotionIntervalCount:
		s.earlier, s.intervalCount, s.wasPromoted = rankCounts{seenRanks: s.earlier.seenRanks}, 0, false
	}
}

// isDraining compares the mean delays of two consecutive intervals.
func isDraining(previous, delay time.Duration) bool {
	return delay < previous-min(previous/8, TargetDelay)
}

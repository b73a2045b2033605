package cache

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/client/routing"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/stream"
)

const (
	shareInterval = time.Second
	// A delegation or an escalation is late after lateReadLatency, when a Go client no longer waits for a retry.
	lateReadLatency = 450 * time.Millisecond
	// An interval is congested if at least minLateCount reads, and 1/lateShareDivisor of all, were late.
	minLateCount, lateShareDivisor = 2, 10
	// Reads whose values are below 1/streamBytesDivisor of the stream's bytes are not what delays it.
	streamBytesDivisor = 8
	// A congested interval divides the admitted share by shareDivisor. One with timely reads multiplies it by
	// shareFactor, but only after shareHoldDuration, because reads are timely long before the stream has recovered.
	shareHoldDuration                           = 15 * time.Second
	shareDivisor, shareFactor, minAdmittedShare = 16, 1.5, 1.0 / 32
	// The share does not fall in an interval in which the age of the stream falls by minAgeGain.
	minAgeGain = shareInterval / 2
	// The share falls after minCongestedCount congested intervals at whose end another region still sends, without an
	// uncongested one between them. A pause or a partition has fewer.
	minCongestedCount = 3
	// One suffices within maxHealedDuration of the end of a partition, when the stream's backlog begins to arrive.
	// In a partition, the survey finds no other region for minPartitionDuration.
	minPartitionDuration, maxHealedDuration = 2 * time.Second, 4 * time.Second
	// Without such a cache, the lag can be that of the source or of a partition, so the limit ends after maxPeerSilence.
	maxPeerSilence = 10 * time.Second
	// maxOwnLag is what a cache may add to the age of its upstream without being the cause of its lag.
	maxOwnLag = 200 * time.Millisecond
)

const reasonCongestedLink = "the link to this region is congested, and its stream must catch up first"

// linkShare makes the reads of a dataset that is past their budget yield the region's link to the stream. Their replies
// use many connections and the stream one, so they would otherwise keep it behind, and time out themselves.
// The refusal is final, because a client's retry in another region would use the same link (journal/recovery-load.md).
type linkShare struct {
	streamedBytes atomic.Int64
	// isLimited says that refusedShare is above zero.
	isLimited atomic.Bool

	mutex        sync.Mutex
	refusedShare float64
	// peerSeenAt is when the survey last found a current cache in another region.
	peerSeenAt time.Time
	// healedAt is the last time at which that followed a partition, and surveyedSince the start of the survey.
	healedAt, surveyedSince time.Time
	// lateCountSinceHealing counts the late reads that have started after healedAt.
	lateCountSinceHealing int
	// peers holds each that it has found.
	peers []*routing.Peer
	// These count the reads that have ended in the current interval.
	readCount, lateCount int
	// meanReplyBytes is the moving average of the answered reads, or zero before the first.
	meanReplyBytes int
}

func (s *linkShare) admitRead() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return rand.Float64() >= s.refusedShare
}

func (s *linkShare) recordRemotePeer(peer *routing.Peer) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if min(time.Since(s.peerSeenAt), time.Since(s.surveyedSince)) >= minPartitionDuration {
		s.healedAt, s.lateCountSinceHealing = time.Now(), 0
	}
	if s.peerSeenAt = time.Now(); !slices.Contains(s.peers, peer) {
		s.peers = append(s.peers, peer)
	}
}

func (s *linkShare) beginSurvey() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.surveyedSince = time.Now()
}

// followsPartition reports whether reads are still late just after a partition. After a stall, only earlier ones are.
func (s *linkShare) followsPartition() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Since(s.healedAt) <= maxHealedDuration && s.lateCountSinceHealing >= minLateCount
}

// isLinkAlive reports whether another region sends anything, also replies that are too late for a read or a survey.
func (s *linkShare) isLinkAlive() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.ContainsFunc(s.peers, func(peer *routing.Peer) bool { return peer.IsConnected() && !peer.IsSilent() })
}

// recordRead follows a delegation or an escalation.
func (s *linkShare) recordRead(batch *lookup.Batch, startedAt time.Time) {
	replyBytes, isLate := 0, time.Since(startedAt) >= lateReadLatency
	for i := range batch.Items {
		if item := &batch.Items[i]; item.State == lookup.StateAnswered {
			replyBytes += len(item.Key) + len(item.Value)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if replyBytes > 0 {
		s.meanReplyBytes += (replyBytes - s.meanReplyBytes + 7) / 8
	}
	if isLate {
		if s.lateCount++; startedAt.After(s.healedAt) {
			s.lateCountSinceHealing++
		}
	}
	if isLate || replyBytes > 0 {
		s.readCount++
	}
}

// endInterval reports whether the interval's reads were late and large enough to delay the stream, or else timely.
func (s *linkShare) endInterval() (isCongested, isTimely bool, peerSilence time.Duration) {
	streamedBytes := int(s.streamedBytes.Swap(0))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isSmall := s.meanReplyBytes > 0 && s.readCount*s.meanReplyBytes < streamedBytes/streamBytesDivisor
	isCongested = !isSmall && s.lateCount >= max(minLateCount, s.readCount/lateShareDivisor)
	isTimely = s.readCount > 0 && (isSmall || s.lateCount*lateShareDivisor < s.readCount)
	s.readCount, s.lateCount = 0, 0
	return isCongested, isTimely, time.Since(s.peerSeenAt)
}

func (s *linkShare) scaleAdmittedShare(factor float64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.refusedShare = 1 - min(1, max(minAdmittedShare, (1-s.refusedShare)*factor))
	s.isLimited.Store(s.refusedShare > 0)
}

// adjustLinkShare runs while the stream lags, and admits every read again when ctx ends.
func (d *dataset) adjustLinkShare(ctx context.Context) {
	share := &d.linkShare
	defer share.scaleAdmittedShare(math.Inf(1))
	share.endInterval()
	var congestedAt time.Time
	for previousAge, congestedCount := d.measureAge(), 0; watch.Sleep(ctx, shareInterval); {
		age := d.measureAge()
		isCongested, isTimely, peerSilence := share.endInterval()
		if !isCongested {
			congestedCount = 0
		} else if share.followsPartition() {
			congestedCount = minCongestedCount
		} else if share.isLinkAlive() {
			congestedCount++
		}
		switch {
		case peerSilence >= maxPeerSilence:
			share.scaleAdmittedShare(math.Inf(1))
		case isTimely && time.Since(congestedAt) >= shareHoldDuration:
			share.scaleAdmittedShare(shareFactor)
		case congestedCount >= minCongestedCount && previousAge-age < minAgeGain && d.isLagFromOutsideRegion(ctx):
			share.scaleAdmittedShare(1.0 / shareDivisor)
			congestedAt = time.Now()
		}
		previousAge = age
	}
}

func (d *dataset) measureAge() time.Duration {
	return d.rows.Tracker.Load().GetNominalMoment().ComputeAge(d.cache.env.Clock.Now())
}

// isLagFromOutsideRegion is false if this cache or its upstream is slow. Another region then serves their reads best.
func (d *dataset) isLagFromOutsideRegion(ctx context.Context) bool {
	peers, nodeClock := d.upstreams.Load().peers, d.cache.env.Clock
	if len(peers) == 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	status, err := stream.FetchStatus(ctx, nodeClock, peers[0], &d.request)
	return err == nil && status.IsPrompt() && status.Moment != freshness.UnknownMoment &&
		d.measureAge()-status.Moment.ComputeAge(nodeClock.Now()) <= maxOwnLag
}

// isLinkLimited reports whether the read is past its budget while the linkShare refuses some such reads.
func (s *tableState) isLinkLimited() bool {
	return s.route.dataset.linkShare.isLimited.Load() && !s.isOnTarget(s.progress.Newest.Moment)
}

// yieldsToStream reports whether t must omit the action next. It draws once for each read.
func (t *tableRead) yieldsToStream(next action) bool {
	return (next == actionDelegate || next == actionEscalate) && !t.hasDelegated && t.isLinkLimited() &&
		!t.route.dataset.linkShare.admitRead()
}

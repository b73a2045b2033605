package stream

import (
	"errors"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

const (
	// Two status calls are pollInterval apart. A search starts at minPollInterval. It slows down to
	// maxPollInterval while the preferred upstream still sends frames, because a lag then usually ends there.
	minPollInterval = 25 * time.Millisecond
	pollInterval    = 100 * time.Millisecond
	maxPollInterval = time.Second
	// idlePollInterval replaces that at freshness.PaceIdle, once no candidate has proved better.
	idlePollInterval = 2 * maxPollInterval
	// surveyTimeout is how long a decision that needs every candidate's status waits for one.
	surveyTimeout = 500 * time.Millisecond
	// failureBackoff excludes a candidate whose subscription has just failed.
	failureBackoff = 250 * time.Millisecond
)

// observation is what a selector knows about one candidate.
type observation struct {
	Candidate
	// Status is zero unless the candidate has answered the latest call of this search.
	Status
	comparisonState
	rank int
	// replyCount includes failed calls.
	replyCount int
	isPending  bool
	// wasYoung says that the last reply was within the lag threshold, and had the log.
	wasYoung bool
	// isStopped says that the last two replies had the same position.
	isStopped                    bool
	askedAt, repliedAt, failedAt time.Time
	// throttledIndex is the first index of the frame that waited for bandwidth when the stream left the candidate, or zero.
	throttledIndex freshness.CommitIndex
	// retryAt ends the failureBackoff.
	retryAt time.Time
	// acceptableSince is the first of the consecutive replies that were good enough to return to the candidate.
	acceptableSince time.Time
	// lastPosition has been reported since positionSince. Both outlast discardStatus.
	lastPosition  freshness.CommitIndex
	positionSince time.Time
}

func (o *observation) setStatus(status Status, now time.Time) {
	if o.Status = status; status.Position > 0 && status.Position != o.lastPosition {
		o.lastPosition, o.positionSince = status.Position, now
	}
}

func (o *observation) discardStatus() {
	o.Status, o.replyCount, o.isStopped, o.acceptableSince = Status{}, 0, false, time.Time{}
}

// setCandidates keeps what is known about those that remain.
func (s *selector) setCandidates(candidates []Candidate) {
	observations := make([]*observation, len(candidates))
	for rank, candidate := range candidates {
		if observations[rank] = s.findObservation(candidate.Node.Name); observations[rank] == nil {
			observations[rank] = &observation{}
		}
		observations[rank].Candidate, observations[rank].rank = candidate, rank
	}
	s.observations = observations
}

func (s *selector) findObservation(name string) *observation {
	if i := slices.IndexFunc(s.observations, func(o *observation) bool { return o.Node.Name == name }); i >= 0 {
		return s.observations[i]
	}
	return nil
}

// recordStatus takes the outcome of a call that selectPoll asked for. status is zero if the call failed.
func (s *selector) recordStatus(o *observation, status Status, now time.Time) {
	if status.Position == 0 && o.replyCount == 0 {
		s.polledAt = time.Time{}
	}
	o.isStopped = status.Position == o.Position
	if latency := status.receivedAt.Sub(status.echo.ProbeSentAt); status.Position > 0 {
		o.recordLatency(latency)
		s.checkProbation(o, latency)
	}
	isOutage := o.replyCount > 0 && s.now.Sub(s.searchStartedAt) > s.budget && !slices.ContainsFunc(s.observations, s.isYoung)
	o.setStatus(status, now)
	o.isPending, o.repliedAt = false, now
	if o.wasYoung = o.HasLog && s.isYoung(o); o.wasYoung && isOutage && s.self.Role != topology.RoleGateway {
		// The region's own upstreams are about to recover too, so only its gateways need to cross regions.
		s.searchStartedAt, s.catchUpEndsAt = now, now.Add(s.getThreshold())
	}
	o.replyCount++
}

// recordFailure ends the current subscription, and starts a new search. An upstream that only lacks the
// log gets no backoff, because it is often the best one to reset from.
func (s *selector) recordFailure(cause error, now time.Time) {
	if !errors.Is(cause, change.ErrTruncated) {
		s.current.retryAt = now.Add(failureBackoff)
	}
	s.current.failedAt, s.unhealthyAt = now, time.Time{}
	s.current = nil
}

// updateSearch starts a search when the stream becomes unhealthy. An age that oscillates around the
// threshold continues the previous one, so it does not repeat the fast first calls.
func (s *selector) updateSearch() {
	if s.isHealthy() {
		return
	}
	if s.now.Sub(s.unhealthyAt) > maxPollInterval {
		s.searchStartedAt = s.now
		for _, o := range s.observations {
			if o != s.current {
				o.discardStatus()
			}
		}
	}
	s.unhealthyAt = s.now
}

func (s *selector) mayPoll(o *observation) bool {
	return !s.isExcluded(o) && (!o.IsFallback || s.needsFallback) && !s.now.Before(o.retryAt)
}

// isConfirmingGap reports whether the survey precedes a reset that discards content. Every candidate must
// then answer after gapSince, even one in its failureBackoff, in case its log reaches the position.
func (s *selector) isConfirmingGap() bool { return s.position > 0 && !s.gapSince.IsZero() }

func (s *selector) restartSurvey() {
	for _, o := range s.observations {
		o.replyCount, o.askedAt = 0, s.now
	}
}

// isSurveyComplete reports whether every candidate but the fallbacks has had time to answer in this search.
func (s *selector) isSurveyComplete() bool {
	return !slices.ContainsFunc(s.observations, func(o *observation) bool {
		isRequired := s.mayPoll(o) || s.isConfirmingGap() && !s.isExcluded(o)
		return !o.IsFallback && isRequired && o.replyCount == 0 && (!o.isPending || s.now.Sub(o.askedAt) < surveyTimeout)
	})
}

// mayBeBetter is false for a candidate that is not polled, or that lagged at its last reply and had no later change.
func (s *selector) mayBeBetter(o *observation) bool {
	return s.mayPoll(o) && (o.wasYoung || o.replyCount == 0 || o.Position > s.position)
}

func (s *selector) computePollInterval() time.Duration {
	limit := pollInterval
	switch {
	case s.isHealthy() && slices.ContainsFunc(s.observations[:s.current.rank], s.isPassingProbation):
		return probationPollInterval
	case s.isHealthy():
		return pollInterval
	case (s.current == nil || !s.gapSince.IsZero()) && !s.isSurveyComplete():
		return minPollInterval
	case s.current != nil && s.current.rank == 0 && !s.isSilent && s.gapSince.IsZero():
		if s.isIdle && s.isSurveyComplete() && !slices.ContainsFunc(s.observations, s.mayBeBetter) {
			return idlePollInterval
		}
		limit = min(max(s.computeAge(s.current)/4, pollInterval), maxPollInterval)
	}
	return min(max(s.now.Sub(s.searchStartedAt)/4, minPollInterval), limit)
}

// selectPoll follows selectUpstream. It returns a candidate to ask for its status now, or nil, and the time
// until the next call is due. Each candidate is asked once, and then in inverse proportion to its rank.
func (s *selector) selectPoll() (selected *observation, delay time.Duration) {
	interval := s.computePollInterval()
	if elapsed := s.now.Sub(s.polledAt); elapsed < interval {
		return nil, interval - elapsed
	}
	observations := s.observations
	if s.isHealthy() {
		observations = observations[:s.current.rank]
	}
	computePriority := func(o *observation) time.Duration { return s.now.Sub(o.askedAt) / time.Duration(o.rank+1) }
	for _, o := range observations {
		if o.isPending || !s.mayPoll(o) || s.isHealthy() && s.isAvoided(o) {
			continue
		}
		// A second reply shows whether a higher position has stopped too.
		if o.replyCount == 0 || o.replyCount == 1 && s.isStopped() && o.Position > s.position {
			selected = o
			break
		}
		if selected == nil || computePriority(o) > computePriority(selected) {
			selected = o
		}
	}
	if selected != nil {
		selected.isPending, selected.askedAt, s.polledAt = true, s.now, s.now
	}
	return selected, interval
}

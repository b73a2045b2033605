package stream

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/watch"
)

const (
	// pollInterval is the time between two measurements of the candidates in a small cluster.
	pollInterval = 100 * time.Millisecond
	// pollStagger is how long a candidate may be silent before the next one is asked too.
	pollStagger = 15 * time.Millisecond
	// A measurement waits pollTimeout for a first reply, and pollGrace after it for a better one.
	pollTimeout = 2 * time.Second
	pollGrace   = 300 * time.Millisecond
	// A preferred candidate takes over once it has been healthy for the return delay, which starts at
	// minReturnDelay. It doubles, up to maxReturnDelay, if the previous return was within flapDuration.
	returnPollInterval = 150 * time.Millisecond
	minReturnDelay     = 150 * time.Millisecond
	maxReturnDelay     = 5 * time.Second
	flapDuration       = 10 * time.Second
	// failureBackoff excludes a candidate whose subscription has just failed. In a large cluster it doubles
	// while failures follow within repeatedFailureInterval.
	failureBackoff          = 250 * time.Millisecond
	repeatedFailureInterval = 10 * time.Second
	// silenceTimeout ends a subscription even if no other candidate is younger.
	silenceTimeout = 3 * time.Second
	// busyGrace is how long after a connect, a reset or a full queue an upstream's age is not judged.
	busyGrace = 300 * time.Millisecond
	// A bypass stream is compared with the other candidates above starvationFactor times the ejection threshold.
	starvationFactor = 4
	// strandedDuration is how long a position must stand still before any higher one is worth a switch.
	strandedDuration = 500 * time.Millisecond
	// An upstream is catching up for catchUpDuration after its age fell by the ejection threshold.
	catchUpDuration = time.Second
	// minImprovement is how much younger a healthy candidate must be than an unhealthy upstream.
	minImprovement = 50 * time.Millisecond
)

// measurement is a reachable candidate with its age.
type measurement struct {
	candidate Candidate
	rank      int
	Status
}

// selectCandidate returns the best reachable candidate, or nil.
func (f *Follower) selectCandidate(ctx context.Context) *Candidate {
	threshold := f.GetIntervals().EjectionAge
	candidates := f.ListCandidates()
	for _, isLastResort := range []bool{false, true} {
		tier := slices.DeleteFunc(slices.Clone(candidates), func(c Candidate) bool { return c.IsLastResort != isLastResort })
		if best := f.measureCandidates(ctx, tier, threshold); best != nil {
			return &best.candidate
		}
	}
	return nil
}

// measureCandidates returns the first candidate to report an age within threshold, asking them in
// order; otherwise the least bad one, or nil if none is reachable.
func (f *Follower) measureCandidates(ctx context.Context, candidates []Candidate, threshold time.Duration) *measurement {
	candidates = slices.DeleteFunc(slices.Clone(candidates), func(c Candidate) bool {
		return time.Since(f.failures[c.Node.Name].at) < f.failures[c.Node.Name].backoff
	})
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	results := make(chan *measurement, len(candidates))
	var best *measurement
	var graceEnded <-chan time.Time
	for startedCount, finishedCount := 0, 0; finishedCount < len(candidates); {
		var staggerEnded <-chan time.Time
		if startedCount < len(candidates) {
			go f.measureCandidate(ctx, measurement{candidate: candidates[startedCount], rank: startedCount}, results)
			startedCount++
			staggerEnded = time.After(pollStagger)
		}
		select {
		case <-staggerEnded:
		case <-graceEnded:
			return best
		case result := <-results:
			finishedCount++
			if result == nil {
				continue
			}
			now := f.env.Clock.Now()
			if result.Moment.ComputeAge(now) <= threshold {
				return result
			}
			if best == nil {
				best, graceEnded = result, time.After(pollGrace)
			} else {
				best = f.selectLessStale(best, result, now, threshold)
			}
		}
	}
	return best
}

func (f *Follower) measureCandidate(ctx context.Context, result measurement, results chan<- *measurement) {
	status, err := FetchStatus(ctx, f.env.Clock, f.Pool.GetPeer(result.candidate.Node.NodeAddress), &f.Request)
	if err != nil {
		results <- nil
		return
	}
	result.Status = status
	results <- &result
}

// selectLessStale returns the preferred of two lagging candidates unless the other is clearly younger,
// or has changes that a stranded Follower lacks.
func (f *Follower) selectLessStale(a, b *measurement, now clock.Time, threshold time.Duration) *measurement {
	if b.rank < a.rank {
		a, b = b, a
	}
	if isClearlyYounger(b.Moment.ComputeAge(now), a.Moment.ComputeAge(now), threshold) || b.Position > a.Position && f.isStrandedBelow(b.Position) {
		return b
	}
	return a
}

// isStrandedBelow reports whether a Follower that stores every row has stood still below position. When
// the source fails, its last changes have reached only some nodes, and sessions hold floors on them.
func (f *Follower) isStrandedBelow(position freshness.CommitIndex) bool {
	return f.Request.Reset == ResetToSnapshot && uint64(position) > f.sharedPosition.Load() &&
		f.env.Clock.Now().Sub(clock.Time(f.advancedAt.Load())) > strandedDuration
}

// isClearlyYounger is the hysteresis that keeps a Follower from flapping when every candidate lags.
func isClearlyYounger(age, otherAge, threshold time.Duration) bool {
	return age != freshness.UnknownAge && age < otherAge-max(threshold, otherAge/4)
}

// waitForBetterCandidate returns a candidate to switch to, an error if the upstream must be left
// without one, or neither when ctx ends.
func (s *subscription) waitForBetterCandidate(ctx context.Context) (*Candidate, error) {
	var healthySince, nextPoll, listedAt time.Time
	var candidates []Candidate
	nextReturnPoll, returnDelay := time.Now().Add(returnPollInterval), s.computeReturnDelay()
	for watch.Sleep(ctx, watch.ComputeTickDelay(s.env.Self.Name, s.getIntervals().check)) {
		intervals := s.getIntervals()
		// Listing scans the topology, which was a tenth of a large cluster's idle CPU time.
		if s.intervalFactor == 1 || time.Since(listedAt) >= intervals.probe || s.computeUpstreamAge(s.env.Clock.Now()) > intervals.WarningAge {
			candidates, listedAt = s.ListCandidates(), time.Now()
		}
		rank := slices.IndexFunc(candidates, func(c Candidate) bool { return c.Node.Name == s.candidate.Node.Name })
		if rank < 0 {
			return nil, errors.New("the upstream is no longer a candidate")
		}
		threshold := intervals.EjectionAge
		if unthrottled := s.findUnthrottledCandidate(ctx, candidates, threshold); unthrottled != nil {
			return unthrottled, nil
		}
		now := s.env.Clock.Now()
		silence := now.Sub(clock.Time(s.lastFrameAt.Load()))
		switch {
		case silence > silenceTimeout:
			return nil, fmt.Errorf("no frame for %v", silence.Round(time.Millisecond))
		case now.Sub(clock.Time(s.busyAt.Load())) < busyGrace || s.isResetting.Load():
		case silence > intervals.stallTimeout || s.computeUpstreamAge(now) > threshold:
			if time.Now().Before(nextPoll) {
				continue
			}
			if better := s.findYoungerCandidate(ctx, slices.Delete(slices.Clone(candidates), rank, rank+1), threshold); better != nil {
				return better, nil
			}
			nextPoll = time.Now().Add(intervals.ComputePollDelay(s.computeUpstreamAge(now)) - intervals.check)
		case rank == 0:
			s.peakAge, s.pollCount, nextPoll = 0, 0, time.Time{}
		case time.Now().After(nextReturnPoll):
			s.peakAge = 0
			preferred := s.findPreferredCandidate(ctx, candidates[:rank], threshold*4/5)
			switch nextReturnPoll = time.Now().Add(max(returnPollInterval, intervals.minPoll)); {
			case preferred == nil:
				healthySince = time.Time{}
				s.pollCount++
			case healthySince.IsZero():
				healthySince = time.Now()
			case time.Since(healthySince) >= returnDelay:
				s.lastReturnAt, s.lastReturnDelay = time.Now(), returnDelay
				return preferred, nil
			}
		}
	}
	return nil, nil
}

// findUnthrottledCandidate returns a candidate that needs no ticket, if a bypass stream that lacks
// bandwidth has fallen clearly behind it. The stream is then never much older than without the bypass.
func (s *subscription) findUnthrottledCandidate(ctx context.Context, candidates []Candidate, threshold time.Duration) *Candidate {
	age := s.Tracker.Load().ComputeAge(s.env.Clock.Now())
	if s.candidate.AcquireTicket == nil || age <= starvationFactor*threshold || age == freshness.UnknownAge {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, threshold)
	defer cancel()
	best := s.measureCandidates(ctx, slices.DeleteFunc(slices.Clone(candidates), func(c Candidate) bool { return c.AcquireTicket != nil }), threshold)
	if best == nil || !isClearlyYounger(best.Moment.ComputeAge(s.env.Clock.Now()), age, threshold) {
		return nil
	}
	return &best.candidate
}

func (f *Follower) computeReturnDelay() time.Duration {
	if time.Since(f.lastReturnAt) > flapDuration {
		return minReturnDelay
	}
	return min(2*f.lastReturnDelay, maxReturnDelay)
}

// findPreferredCandidate returns one of candidates that is at most maxAge old. To leave a last resort,
// any reachable one will do.
func (s *subscription) findPreferredCandidate(ctx context.Context, candidates []Candidate, maxAge time.Duration) *Candidate {
	// A silent candidate must not keep the caller from noticing a stall of the upstream.
	ctx, cancel := context.WithTimeout(ctx, maxAge)
	defer cancel()
	best := s.measureCandidates(ctx, s.sampleCandidates(excludeLastResorts(candidates)), maxAge)
	if best == nil || best.Moment.ComputeAge(s.env.Clock.Now()) > maxAge && !s.candidate.IsLastResort {
		return nil
	}
	return &best.candidate
}

func (s *subscription) computeUpstreamAge(now clock.Time) time.Duration {
	return freshness.Moment(s.upstreamMoment.Load()).ComputeAge(now)
}

// isCatchingUp samples the upstream's age, and reports whether it has recently fallen by threshold.
func (s *subscription) isCatchingUp(now clock.Time, threshold time.Duration) bool {
	age := s.computeUpstreamAge(now)
	if age == freshness.UnknownAge {
		return false
	}
	if s.peakAge = max(s.peakAge, age); age < s.peakAge-threshold {
		s.peakAge, s.catchUpEndsAt = age, time.Now().Add(catchUpDuration)
	}
	return time.Now().Before(s.catchUpEndsAt)
}

func (s *subscription) findYoungerCandidate(ctx context.Context, others []Candidate, threshold time.Duration) *Candidate {
	if !s.candidate.IsLastResort {
		others = excludeLastResorts(others)
	}
	best := s.measureCandidates(ctx, s.sampleCandidates(others), threshold)
	s.pollCount++
	now := s.env.Clock.Now()
	// After a fleet-wide lag, the first node to catch up would otherwise draw every region's streams and reads.
	if isCatchingUp := s.isCatchingUp(now, threshold); best == nil || isCatchingUp && best.candidate.Node.Region != s.env.Self.Region && s.candidate.Node.Region == s.env.Self.Region {
		return nil
	}
	age, upstreamAge := best.Moment.ComputeAge(now), s.computeUpstreamAge(now)
	if age <= threshold && age < upstreamAge-minImprovement-(s.getIntervals().Idle-s.Request.IdleInterval) || isClearlyYounger(age, upstreamAge, threshold) || s.isStrandedBelow(best.Position) {
		return &best.candidate
	}
	return nil
}

func excludeLastResorts(candidates []Candidate) []Candidate {
	return slices.DeleteFunc(slices.Clone(candidates), func(c Candidate) bool { return c.IsLastResort })
}

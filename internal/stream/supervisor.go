package stream

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
)

const (
	statusTimeout = 2 * time.Second
	// listInterval separates two calls of ListCandidates under one topology, which they scan.
	listInterval = time.Second
	// failureLogInterval is how long after a failed subscription the candidate's next one is logged only at the debug level.
	failureLogInterval = 10 * time.Second
)

// supervisor carries out the decisions of a selector: it makes the status calls and replaces the subscription.
type supervisor struct {
	*Follower
	selector selector
	// subscription is that of selector.current.
	subscription         *subscription
	replies              chan func()
	placement            *topology.Map
	listedAt, reportedAt time.Time
	pauses               watch.PauseDetector
	// leftHandshakeAt is when a subscription that had not connected was last replaced.
	leftHandshakeAt time.Time
	// throttleTimeout is the timeout of a frame that waits for bandwidth at throttledPosition, or zero.
	throttleTimeout   time.Duration
	throttledPosition freshness.CommitIndex
}

func (s *supervisor) run(ctx context.Context) error {
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer s.stopSubscription()
	timer := time.NewTimer(pollInterval)
	defer timer.Stop()
	for ctx.Err() == nil {
		s.updateCandidates()
		delay := watch.ComputeTickDelay(s.host.Self.Name, pollInterval)
		if state, isBusy := s.observeStream(); !isBusy {
			if err := s.updateSubscription(ctx, state); err != nil {
				return err
			}
			polled, pollDelay := s.selector.selectPoll()
			delay = min(delay, pollDelay)
			if polled != nil {
				candidate := polled.Node
				calls.Go(func() { s.pollCandidate(ctx, polled, candidate) })
			}
			if compared, isDue := s.selector.selectComparison(); isDue {
				s.startComparison(ctx, &calls, compared)
			}
		}
		var ended, wakeups <-chan struct{}
		timer.Reset(s.pauses.ExpectWakeup(delay))
		if s.subscription != nil {
			ended, wakeups = s.subscription.ended, s.subscription.wakeups
		}
		select {
		case <-ctx.Done():
		case <-timer.C:
		case <-wakeups:
		case recordStatus := <-s.replies:
			recordStatus()
		case <-ended:
			if ctx.Err() == nil {
				if conflict, isConflict := errors.AsType[conflictError](s.subscription.err); isConflict {
					s.reportConflict(ctx, &calls, conflict)
				}
				s.failSubscription(s.subscription.err)
			}
		}
	}
	return nil
}

func (s *supervisor) updateCandidates() {
	placement := s.host.Topology.Load()
	if s.subscription != nil && placement == s.placement && time.Since(s.listedAt) < listInterval {
		return
	}
	s.placement, s.listedAt = placement, time.Now()
	s.selector.setCandidates(s.ListCandidates())
	if current := s.selector.current; current != nil && s.selector.findObservation(current.Node.Name) == nil {
		s.failSubscription(errors.New("the upstream is no longer a candidate"))
	}
}

// observeStream also reports whether this node keeps watermarks from arriving, so that their age says
// nothing about the upstream.
func (s *supervisor) observeStream() (state streamState, isBusy bool) {
	state = streamState{now: time.Now(), reading: s.host.Clock.Now(), budget: s.host.GetTightestBudget()}
	if s.subscription != nil {
		received := s.subscription.receiverStatus.Load()
		silence := s.pauses.DiscountPauses(state.reading.Sub(received.lastFrameAt))
		state.watermark, state.isThrottled = received.watermark, s.subscription.isThrottled.Load()
		// After a pause of this node, the newer watermarks are still in the socket.
		if age := state.watermark.Moment.ComputeAge(state.reading); age != freshness.UnknownAge {
			state.watermark.Moment += freshness.Moment(age - s.pauses.DiscountPauses(age))
		}
		s.observeDemands(&state)
		state.isPrompt = s.subscription.isPrompt.Load()
		if age := freshness.Moment(s.receivedMoment.Load()).ComputeAge(state.reading); age != freshness.UnknownAge {
			state.backlog = s.pauses.DiscountPauses(age) - time.Duration(s.upstreamAge.Load())
		}
		state.isIdle = s.subscription.selectPace(state.reading) == freshness.PaceIdle
		if silence > stallTimeout {
			// A host that has rebooted resets the connection only when it receives something.
			watch.SendSignal(s.subscription.probeRequests)
		}
		// A large frame can take longer than any timeout.
		silence = min(silence, s.subscription.measureFrameStall())
		state.isSilent = silence > stallTimeout || state.isThrottled
		timeout, position := idleTimeout, s.getReceivedPosition()
		if state.isThrottled && position == s.throttledPosition {
			timeout = max(timeout, s.throttleTimeout)
		}
		if silence > timeout {
			if state.isThrottled {
				s.throttledPosition, s.throttleTimeout = position, min(2*timeout, maxThrottleTimeout)
			}
			s.failSubscription(fmt.Errorf("no frame for %v", silence.Round(time.Millisecond)))
		} else {
			state.hasSlowHandshake = !s.subscription.isConnected.Load() && silence > slowHandshakeDelay &&
				state.now.Sub(s.leftHandshakeAt) > handshakeBackoff
			isBusy = (state.reading < received.busyUntil || received.hasSpool) && !state.isThrottled && !state.hasSlowHandshake
		}
	}
	state.position = s.getReceivedPosition()
	// A stream on its first candidate has none to return to.
	state.feedsCandidate = s.selector.current != nil && s.selector.current.rank > 0 &&
		s.host.LocalPublisher.hasSubscriber(s.Request.Dataset, func(name string) bool { return s.selector.findObservation(name) != nil })
	return state, isBusy
}

func (s *supervisor) observeDemands(state *streamState) {
	state.lateness, state.isLimited = time.Duration(s.subscription.lateness.Load()), s.subscription.isLimited.Load()
	if oldest := s.subscription.oldestDemand.Load(); oldest != nil && oldest.IsOpenAt(s.getReceivedPosition()) {
		state.demandAge = s.pauses.DiscountPauses(oldest.ComputeAge())
		state.isBlocked = s.pauses.DiscountPauses(s.MeasureStall(state.reading)) > stallTimeout
	}
}

func (s *supervisor) startComparison(ctx context.Context, calls *sync.WaitGroup, compared *observation) {
	current := s.subscription
	current.lateness.Store(0)
	current.isLimited.Store(false)
	if compared == nil {
		return
	}
	upstream, candidate := s.selector.current.Node, compared.Node
	result := comparison{upstream: s.selector.current, candidate: compared, isLimited: s.selector.isLimited}
	calls.Go(func() {
		current.compareCandidate(current.ctx, upstream, candidate, &result)
		select {
		case s.replies <- func() { s.recordComparison(result) }:
		case <-ctx.Done():
		}
	})
}

func (s *supervisor) recordComparison(result comparison) {
	if s.selector.recordComparison(result, time.Now()); s.selector.winner != nil {
		s.host.Logger.Info("a candidate is faster than the upstream", "dataset", s.Request.Dataset,
			"upstream", result.upstream.Node.Name, "candidate", result.candidate.Node.Name, "lacks_bandwidth", result.isLimited)
	}
}

func (s *supervisor) updateSubscription(ctx context.Context, state streamState) error {
	// The budget of a request sets the interval of its watermarks, and the priority of a bypass stream.
	if !s.selector.selectUpstream(state) && (s.subscription == nil || s.subscription.budget == s.GetBudget()) {
		return nil
	}
	if state.hasSlowHandshake {
		s.leftHandshakeAt = state.now
	}
	s.stopSubscription()
	selected, request := *s.selector.current, s.buildRequest()
	if selected.HasLog {
		// If the log has been truncated meanwhile, the other candidates are asked before a reset.
		request.Reset = ResetNever
	} else if request.Reset == ResetNever {
		return change.ErrTruncated
	}
	s.host.Logger.Debug("subscription started", "dataset", request.Dataset, "upstream", selected.Node.Name,
		"from", request.From, "has_log", selected.HasLog)
	s.subscription = s.startSubscription(ctx, selected.Node, request, s.selector.getDisplacementEnd())
	return nil
}

func (s *supervisor) stopSubscription() {
	if s.subscription != nil {
		s.subscription.cancel()
		<-s.subscription.ended
		s.subscription = nil
	}
}

func (s *supervisor) failSubscription(cause error) {
	s.stopSubscription()
	failed, level := s.selector.current, slog.LevelDebug
	if time.Since(failed.failedAt) > failureLogInterval {
		level = slog.LevelInfo
	}
	s.host.Logger.Log(context.Background(), level, "subscription ended", "dataset", s.Request.Dataset,
		"upstream", failed.Node.Name, "error", cause)
	s.host.DecodeFailures.recordFailure(s.Follower, failed.Node.Name, cause)
	s.selector.recordFailure(cause, time.Now())
}

func (s *supervisor) pollCandidate(ctx context.Context, polled *observation, candidate topology.Node) {
	callCtx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	status, err := FetchStatus(callCtx, s.host.Clock, s.host.Dialer.GetCaller(candidate), new(s.buildRequest()))
	var failure *string
	if err != nil {
		if failure = new(err.Error()); s.GetUpstream() == nil {
			s.host.DecodeFailures.recordFailure(s.Follower, candidate.Name, err)
		}
	}
	if revoking, isRevoking := errors.AsType[revokingError](err); isRevoking {
		s.applyRevokingError(revoking)
	}
	s.statusFailure.Store(failure)
	recordStatus := func() {
		// The clock of the current upstream belongs to its subscription.
		if name := polled.Node.Name; err == nil && (s.selector.current == nil || s.selector.current.Node.Name != name) {
			observed := s.findUpstreamClock(name)
			observed.checkLocalClock(&s.host.Validity.Freezes, status.echo, status.receivedAt)
			observed.convertEcho(status.echo, status.receivedAt)
		}
		s.selector.recordStatus(polled, status, time.Now())
	}
	select {
	case s.replies <- recordStatus:
	case <-ctx.Done():
	}
}

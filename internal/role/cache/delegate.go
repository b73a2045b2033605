package cache

import (
	"time"

	"github.com/betterfield/freshpath/internal/client/routing"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/watch"
)

// delegationTimeout leaves a read the time for this cache's own actions if no peer answers.
const delegationTimeout = lookup.MaxDuration / 2

// needsDelegation reports whether a read whose own action would be next goes to a current peer first, or waits until
// the survey has found one.
func (s *tableState) needsDelegation(observed readConditions, next action) bool {
	d, isTooOld := s.route.dataset, !s.isOnTarget(s.progress.Newest.Moment)
	// The replicas can be out of reach for the same reason as the stream's upstream, so a failed fill counts too.
	needsNoPeer := !isTooOld && !observed.isAhead && next != actionEscalate && next != actionFinish
	if observed.isComplete || observed.isTerminated || observed.isDelegated || needsNoPeer ||
		!d.usesPeers() || d.computeLagMargin(s.now) >= 0 {
		return false
	}
	result := d.survey.result.Load()
	// A stream without an age is about to get one, so its reads do not go to the source meanwhile.
	mayWait := isTooOld && (next == actionFinish || !s.progress.Newest.Moment.IsVerified())
	// A cache that resumes from a pause can be within the budget, and yet far below a floor.
	mayWait = mayWait || next == actionFinish && observed.isAhead && !observed.hasWaited && !observed.isCutOff
	return len(result.peers) > 0 || mayWait && !result.isConclusive(s.now)
}

// delegateKeys takes the outcomes of all keys of t from a current peer, or else continues the read on this cache.
func (t *tableRead) delegateKeys() {
	t.hasDelegated = true
	if result := t.waitForSurvey(); len(result.peers) > 0 && t.readFromPeers(result) {
		t.parent.finishPart()
	} else {
		t.advanceRead()
	}
}

// waitForSurvey returns no peers if the stream becomes current, or the deadline passes, before the survey finds one.
func (t *tableRead) waitForSurvey() surveyResult {
	p, d := t.parent, t.route.dataset
	var deadline <-chan time.Time
	for {
		result, surveyed := d.survey.result.Watch()
		_, advanced := d.rows.Tracker.Watch()
		if now := p.cache.env.Clock.Now(); d.computeLagMargin(now) >= 0 {
			return surveyResult{}
		} else if result.isConclusive(now) {
			return result
		}
		if deadline == nil {
			deadline = time.After(min(p.computeTimeout(), delegationTimeout))
			watch.SendSignal(d.survey.requests)
		}
		select {
		case <-surveyed:
		case <-advanced:
		case <-deadline:
			return surveyResult{}
		case <-d.ctx.Done():
			return surveyResult{}
		}
	}
}

// readFromPeers reports whether it has given every key its outcome. It takes all of a reply or nothing, and stores
// none of it, so the peer's answers never meet this cache's window, which may be of another history.
func (t *tableRead) readFromPeers(result surveyResult) (isComplete bool) {
	p, batch := t.parent, &lookup.Batch{RequestHeader: t.parent.batch.RequestHeader}
	batch.IsDelegated, batch.IsForwarded = true, false
	batch.Timeout, batch.Settings = min(p.computeTimeout(), delegationTimeout), t.settings
	for i := range t.tasks {
		batch.AddRepeatedKey(t.tasks[i].item, t.tasks[i].item.Floor)
	}
	t.route.counters.add(0, counterDelegated, uint64(len(t.tasks)))
	isSufficient := func(item *lookup.Item) bool {
		// The peer may not have this cache's settings yet.
		item.Limits = item.Limits.Intersect(t.limits)
		status, _ := item.Classify(p.cache.env.Clock.Now(), batch.Reserve)
		return status == freshness.StatusFresh || batch.IsPinned
	}
	startedAt := time.Now()
	p.cache.pool.Read(p.cache.ctx, batch, listItemIndexes(batch), &routing.ReadOptions{
		Peers: result.peers, RemotePeerCount: result.remotePeerCount, HedgeDelay: forwardHedgeDelay,
		Timeout: batch.Timeout, MaxReplies: 2, IsFinal: isSufficient,
	})
	t.route.dataset.linkShare.recordRead(batch, startedAt)
	for i := range batch.Items {
		item := &batch.Items[i]
		if !holdsOnEveryCache(&item.Answer) && (item.State != lookup.StateAnswered || !isSufficient(item)) {
			return false
		}
	}
	for i := range t.tasks {
		if item, answer := t.tasks[i].item, &batch.Items[i].Answer; t.reserveValue(item, len(answer.Value)) {
			item.Answer = *answer
		} else if item.Code == lookup.CodeOverloaded {
			break
		}
	}
	return true
}

// holdsOnEveryCache reports whether answer is a refusal for the key, its row or its floor, and not for a cache's state.
func holdsOnEveryCache(answer *lookup.Answer) bool {
	switch answer.Code {
	case lookup.CodeInvalidFloor, lookup.CodeRowFailed, lookup.CodeTableUnavailable, lookup.CodeTooLarge:
		return true
	}
	return answer.State == lookup.StateInvalid
}

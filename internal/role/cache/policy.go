package cache

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/tablestatus"
)

// failure is why a fill or an escalation gave no answer. Its reason is empty if there is none.
type failure struct {
	code   lookup.Code
	reason string
}

// planAction adds the state of the stream to observed, and selects an action. An escalation that is known to
// fail is not started, so that a refusal costs no more than a hit; cause is then set.
func (s *tableState) planAction(current *layout, observed readConditions, cause *failure) action {
	age := s.progress.ComputeAge(s.now)
	observed.isStreamUsable = (s.isOnTarget(s.progress.Newest.Moment) || age <= s.limits.MaxStale) &&
		s.progress.Position > 0
	observed.isStreamCurrent = age <= current.currentAge
	observed.awaitsTightPace = observed.isStreamCurrent && s.awaitsTightPace()
	// A path whose budget is below the duration of a read must not take the wait from the others.
	observed.isStreamWithinBudgets = age <= max(current.config.Paths[0].Limits.Budget, min(s.route.Path.Limits.Budget, lookup.MaxDuration))
	if observed.isCutOff = observed.isAhead && s.route.dataset.isCutOff(s.now); observed.isCutOff && s.route.dataset.view == nil {
		observed.mayEscalate, cause.reason = false, reasonCutOff
	}
	observed.isCutOff = observed.isCutOff && !s.route.dataset.awaitsCutOffStream(observed.blocksReplies, s.now)
	if s.route.dataset.view != nil && observed.mayEscalate {
		// Computing a row from its inputs costs the source nothing, so a builder gets only minFloorWait.
		observed.isStreamCurrent = false
	}
	observed.lacksToken = cause.code == lookup.CodeNoToken
	next, d := selectAction(observed), s.route.dataset
	if next == actionEscalate && d.view == nil {
		if code, reason := d.cache.source.FindRefusal(s.route.Path); reason != "" {
			*cause, observed.mayEscalate, observed.lacksToken = failure{code, reason}, false, code == lookup.CodeNoToken
			next = selectAction(observed)
		}
	}
	if s.needsDelegation(observed, next) {
		return actionDelegate
	}
	return next
}

// mayEscalate lets a degrade path ask the source only if no layer has a value of known age that the session
// may see. A view's rows are computed from their inputs instead, to which the policy then applies.
func (s *tableState) mayEscalate(hasLabeledAnswer bool) bool {
	if view := s.route.dataset.view; view != nil {
		return view.CanEscalate
	}
	policy := s.route.Path.Policy
	return policy.MayEscalate() && !s.forbidsEscalation && (policy != freshness.PolicyDegrade || !hasLabeledAnswer)
}

// refusal is the input and the outcome of describeRefusal.
type refusal struct {
	moment freshness.Moment
	// floor is zero unless the key is refused for its floor.
	floor          freshness.CommitIndex
	cause, outcome failure
}

// applyPolicy keeps the item's answer if it is fresh or may be labeled, and refuses it otherwise.
func (s *tableState) applyPolicy(batch *lookup.Batch, item *lookup.Item, cause failure, stripeIndex int) {
	status, _ := item.Classify(s.now, batch.Reserve)
	if status == freshness.StatusFresh || status == freshness.StatusDegraded && !batch.RequiresFresh || batch.IsPinned && item.State == lookup.StateAnswered {
		if status == freshness.StatusDegraded && !batch.IsPinned {
			s.route.counters.add(stripeIndex, counterDegraded, 1)
		}
		return
	}
	if !cause.code.IsFinal() && s.isLinkLimited() {
		cause = failure{lookup.CodeNoToken, reasonCongestedLink}
	}
	next := refusal{moment: item.Moment, cause: cause, outcome: s.refusal.outcome}
	if item.State != lookup.StateAnswered {
		next.moment = s.progress.Newest.Moment
		if item.Floor > s.progress.Position {
			next.floor = item.Floor
		}
	}
	if next != s.refusal || next.outcome.reason == "" {
		next.outcome = s.describeRefusal(next)
		s.refusal = next
	}
	item.RefuseWithCode(next.outcome.code, next.outcome.reason)
	s.route.counters.add(stripeIndex, counterRefusals+int(next.outcome.code), 1)
}

func (s *tableState) describeRefusal(refused refusal) failure {
	age := "unknown"
	if refused.moment != freshness.UnknownMoment {
		age = refused.moment.ComputeAge(s.now).Round(time.Millisecond).String()
	}
	if refused.moment.IsUnverified() || refused.moment == freshness.UnknownMoment && s.isStreamUnverified {
		age = "unverified"
	}
	code, prefix, details := lookup.CodeBudgetExceeded, "freshness budget exceeded", ""
	if s.limits.MaxStale > 0 {
		details = " max_stale=" + s.limits.MaxStale.String()
	}
	if refused.floor != 0 {
		code, prefix = lookup.CodeFloorNotReached, "session floor not reached"
		details += fmt.Sprintf(" position=%d floor=%d", s.progress.Position, refused.floor)
	} else if s.isOnTarget(refused.moment) {
		code, prefix = lookup.CodeUnavailable, "value not fetched"
	}
	// Another cache may have the floor or the value without needing a token.
	if refused.cause.code == lookup.CodeOtherDefinition || refused.cause.code.IsFinal() && (refused.cause.code != lookup.CodeNoToken || code == lookup.CodeBudgetExceeded || !s.isOnTarget(refused.moment)) {
		code = refused.cause.code
	}
	return failure{code, prefix + ": path=" + s.route.Path.Name + " age=" + age + " budget=" + s.limits.Budget.String() +
		" policy=" + string(s.route.Path.Policy) + details + ": " + cmp.Or(refused.cause.reason, "no upstream is recent enough"+s.describeBuilderFailure())}
}

// describeBuilderFailure returns a suffix that says why a view has no stream, such as builder.max_memory.
func (s *tableState) describeBuilderFailure() string {
	if cause := s.route.dataset.follower.Load().DescribeFailure(); cause != "" && s.route.dataset.view != nil {
		return ": " + cause
	}
	return ""
}

// applyViewRefusal reports whether it has refused item, because the definition of its view does not compile.
func (r *tableRoute) applyViewRefusal(item *lookup.Item) bool {
	if r.View.AwaitsColumns {
		r.refuseItem(item, lookup.CodeTableUnavailable, r.View.Refusal)
	} else if r.View.Refusal != "" {
		r.refuseItem(item, lookup.CodeRowFailed, r.View.Refusal)
	}
	return r.View.Refusal != ""
}

func (r *tableRoute) refuseItem(item *lookup.Item, code lookup.Code, reason string) {
	item.RefuseWithCode(code, reason)
	r.counters.add(0, counterRefusals+int(code), 1)
}

// refuseFailedRow refuses an item whose value stands for a row that could not be computed or converted. It
// marks an absent one invalid if no row can have its key.
func (r *tableRoute) refuseFailedRow(item *lookup.Item) {
	if r.holdsJSON {
		r.checkJSONRow(item)
	}
}

func (r *tableRoute) checkJSONRow(item *lookup.Item) {
	// Each marker starts with a zero byte.
	if item.Found && len(item.Value) > 0 && item.Value[0] != 0 && (r.View == nil || item.ValidThrough >= r.View.MinIndex) {
		return
	}
	row, kind := tablestatus.DecodeRow(tablestatus.Row{Value: item.Value}, r.holdsJSON)
	if kind == tablestatus.KindData && len(row.Value) != len(item.Value) {
		// An upstream has resolved a staged row. A part of a borrowed value would not be copied.
		if item.Found, item.Value, item.Version = row.IsFound, slices.Clone(row.Value), row.Version; !row.IsFound {
			item.Value, item.Version = nil, 0
		}
	}
	if r.View != nil && item.ValidThrough < r.View.MinIndex && item.State == lookup.StateAnswered {
		// The settings have overtaken the stream, so the view has read rows of other types than its own.
		reason := lookup.DescribeTableRefusal(r.Name, "its stream has not reached a change of the type of a column")
		r.refuseItem(item, lookup.CodeTableUnavailable, reason)
	} else if kind != tablestatus.KindData {
		r.refuseItem(item, lookup.CodeRowFailed, string(row.Value))
	} else if !item.Found && item.State == lookup.StateAnswered {
		if err := r.CheckKey(item.Key); err != nil {
			item.Answer = lookup.Answer{State: lookup.StateInvalid, Reason: err.Error()}
		}
	}
}

package cache

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/replication/escalation"
	"github.com/betterfield/freshpath/internal/replication/stream"
	"github.com/betterfield/freshpath/internal/transport/routing"
)

const (
	// maxAgeToWait is the age above which a stream or a replica is not expected to reach a floor soon.
	maxAgeToWait = 750 * time.Millisecond
	// bypassStartDuration is how long after a stream starts to lag a bypass stream should have caught up.
	bypassStartDuration = 750 * time.Millisecond
	// One of these starts the reason of every refusal by policy.
	ageRefusalPrefix   = "freshness budget exceeded"
	floorRefusalPrefix = "session floor not reached"
	fetchRefusalPrefix = "value not fetched"
)

// step is one way to improve a key's answer. Each is taken at most once. The first are the fetch kinds.
type step uint8

const (
	stepWaitBriefly = step(fetchKindCount) + iota
	stepWaitLonger
	stepWaitForRecovery
	stepFinish
)

// keyTask is the work on one key that had no fresh resident answer. Its item holds the best answer so far.
type keyTask struct {
	item *lookup.Item
	hash uint64
	// takenSteps has a bit for each step.
	takenSteps uint16
	// hasValue says that the key has a resident entry.
	hasValue bool
	// isOverloaded says that a queue was full. The excess is refused, and never moves to the source.
	isOverloaded bool
	// cause is why the last fetch failed.
	cause string

	owner *routing.Peer
	lease *lease
	// isJoined says that lease belongs to another read. needsOwnLease says that such a lease did not suffice.
	isJoined, needsOwnLease bool
}

func (t *keyTask) canTake(next step) bool { return t.takenSteps&(1<<next) == 0 }

// selectStep returns the next step for a key of the node's slots whose answer is missing or off target.
func (r *readState) selectStep(state *tableState, task *keyTask) step {
	d, item := state.route.dataset, task.item
	leading := state.getLeadingProgress()
	leadingAge := leading.ComputeAge(r.now)
	isBelowFloor := item.State != lookup.StateAnswered && item.Floor > leading.Position
	mayWait := isBelowFloor && leadingAge <= maxAgeToWait
	upstreams, mayEscalate := d.loadSurvey(r.now), state.mayEscalate(item)
	if mayEscalate && leadingAge > maxAgeToWait && escalation.Health(d.cache.sourceHealth.Load()) == escalation.HealthUnreachable {
		// In an outage most reads are refused, so a refusal must cost no more than a hit.
		mayEscalate, task.cause = false, escalation.ReasonNoMember
	}
	if isBelowFloor && state.window == nil && leadingAge > stream.ComputeEjectionThreshold(r.layout.config)/2 {
		state.route.windowDemand.record(r.now)
	}

	// A fill is useful if its own age is acceptable, or if a stream that is on target will renew it.
	isFillUseful := upstreams.isWithin(r.now, max(state.limits.Budget, state.limits.MaxStale)) ||
		leadingAge <= state.targetAge && (state.window != nil || upstreams.isReachable())
	needsValue := !task.hasValue && (item.State != lookup.StateAnswered || leadingAge <= state.targetAge)
	expectsStream := d.cache.outage.isEnding.Load() && task.canTake(stepWaitForRecovery) && !d.prefersInputs.Load()
	switch {
	case task.isOverloaded:
		return stepFinish
	case expectsStream && isBelowFloor:
		return stepWaitForRecovery
	case expectsStream && task.hasValue && leadingAge > maxAgeToWait:
		task.cause = returningCause
		return stepFinish
	case d.prefersInputs.Load() && task.canTake(step(fetchInputs)):
		return step(fetchInputs)
	case !task.hasValue && isFillUseful && (!isBelowFloor || mayWait || upstreams.canImprove(state, item)) && task.canTake(step(fetchFill)):
		return step(fetchFill)
	case mayWait && task.canTake(stepWaitBriefly):
		return stepWaitBriefly
	case mayWait && r.canComputeRow(state, task):
		// The region's builder has just stalled, and its replicas are nearer than the next builder.
		return step(fetchInputs)
	case task.canTake(step(fetchRefill)) && upstreams.isReachable() &&
		(needsValue && isFillUseful && !isBelowFloor || upstreams.canImprove(state, item)):
		return step(fetchRefill)
	case r.canComputeRow(state, task):
		return step(fetchInputs)
	case mayWait && task.canTake(stepWaitLonger):
		return stepWaitLonger
	}
	if shortage := state.route.findShortage(r.now); shortage != nil && mayEscalate && task.canTake(step(fetchFromSource)) {
		// Past the cap most reads are refused, so this too must cost no more than a hit.
		task.takenSteps, task.cause = task.takenSteps|escalationSteps, shortage.cause
		state.route.counters.add(r.stripeIndex, counterEscalations, 1)
	}
	switch {
	case mayEscalate && task.canTake(step(fetchFromOwner)) && task.canTake(step(fetchFromSource)) && r.selectOwner(task):
		return step(fetchFromOwner)
	case mayEscalate && task.canTake(step(fetchFromSource)):
		return step(fetchFromSource)
	case isBelowFloor && task.canTake(stepWaitForRecovery) && (d.cache.expectsRecovery(r.layout.config, leadingAge) || r.expectsWindow(state, leadingAge)):
		return stepWaitForRecovery
	default:
		return stepFinish
	}
}

// canComputeRow reports whether the task's key is of a view whose row the replicas may have the inputs for.
func (r *readState) canComputeRow(state *tableState, task *keyTask) bool {
	view := state.route.dataset.view
	return view != nil && view.CanEscalate && task.canTake(step(fetchInputs)) && r.layout.getBaseDataset().loadSurvey(r.now).canImprove(state, task.item)
}

// selectOwner reports whether another cache escalates the task's key. The task keeps that peer, which
// can be ejected at any moment.
func (r *readState) selectOwner(task *keyTask) bool {
	if !r.batch.IsForwarded {
		task.owner = r.layout.findOwner(task.item.Key)
	}
	return task.owner != nil
}

// expectsRecovery reports whether a stream of this age is about to be current again, because the source
// is coming back, or because the lag has only just begun and a bypass stream is starting.
func (c *Cache) expectsRecovery(configuration *config.Config, age time.Duration) bool {
	health, threshold := escalation.Health(c.sourceHealth.Load()), stream.ComputeEjectionThreshold(configuration)
	return health == escalation.HealthRecovering ||
		health == escalation.HealthCurrent && configuration.Escalation.MaxBypassBandwidth > 0 && age > threshold/4 && age <= threshold+bypassStartDuration
}

// expectsWindow reports whether the window that a floor has asked for is about to open or to catch up.
// That of a loose path can start long after the lag did.
func (r *readState) expectsWindow(state *tableState, age time.Duration) bool {
	return state.route.dataset.canOpenWindows.Load() && age != freshness.UnknownAge &&
		(state.window == nil || r.now.Sub(state.window.openedAt) <= bypassStartDuration)
}

// mayEscalate lets a degrade path ask the source only if no layer has a value of known age that the
// session may see. Past max_stale such a value is refused, not replaced.
func (s *tableState) mayEscalate(item *lookup.Item) bool {
	policy := s.route.Path.Policy
	hasLabeledAnswer := item.State == lookup.StateAnswered && item.Moment != freshness.UnknownMoment
	return policy.MayEscalate() && s.route.dataset.canEscalate() && (policy != freshness.PolicyDegrade || !hasLabeledAnswer)
}

// refusal is the input and the text of a refusal's reason.
type refusal struct {
	moment freshness.Moment
	// floor is zero unless the key is refused for its floor.
	floor         freshness.CommitIndex
	cause, reason string
	lacksToken    bool
}

// applyPolicy keeps the task's answer if it is fresh or may be labeled, and refuses it otherwise.
func (r *readState) applyPolicy(state *tableState, task *keyTask) {
	item := task.item
	status, _ := item.Classify(r.now, r.batch.Reserve)
	if status == freshness.StatusFresh || status == freshness.StatusDegraded && !r.batch.RequiresFresh {
		return
	}
	next := refusal{moment: item.Moment, cause: task.cause, reason: state.refusal.reason, lacksToken: state.refusal.lacksToken}
	if leading := state.getLeadingProgress(); item.State != lookup.StateAnswered {
		if next.moment = leading.Newest.Moment; item.Floor > leading.Position {
			next.floor = item.Floor
		}
	}
	if next != state.refusal || next.reason == "" {
		next.reason, next.lacksToken = state.describeRefusal(next), isNoTokenRefusal(next.cause)
		state.refusal = next
	}
	item.Refuse(next.reason)
	if state.refusal.lacksToken {
		item.Code = lookup.CodeNoToken
	}
	state.route.counters.add(r.stripeIndex, counterRefusals, 1)
}

func isPolicyRefusal(reason string) bool {
	return strings.HasPrefix(reason, ageRefusalPrefix) || strings.HasPrefix(reason, floorRefusalPrefix) || strings.HasPrefix(reason, fetchRefusalPrefix)
}

func (s *tableState) describeRefusal(refused refusal) string {
	if isPolicyRefusal(refused.cause) {
		// The slot's owner has already described it.
		return refused.cause
	}
	age := "unknown"
	if refused.moment != freshness.UnknownMoment {
		age = refused.moment.ComputeAge(s.now).Round(time.Millisecond).String()
	}
	prefix, details := ageRefusalPrefix, fmt.Sprintf("path=%s age=%s budget=%v policy=%s", s.route.Path.Name, age, s.limits.Budget, s.route.Path.Policy)
	if s.limits.MaxStale > 0 {
		details += fmt.Sprintf(" max_stale=%v", s.limits.MaxStale)
	}
	if refused.floor != 0 {
		leading := s.getLeadingProgress()
		prefix, details = floorRefusalPrefix, fmt.Sprintf("%s position=%d floor=%d", details, leading.Position, refused.floor)
	} else if s.isOnTarget(refused.moment) {
		prefix = fetchRefusalPrefix
	}
	return fmt.Sprintf("%s: %s: %s", prefix, details, cmp.Or(refused.cause, "no upstream is recent enough"))
}

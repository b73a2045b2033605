package cache

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/rowcache/entrytable"
)

const (
	// minFloorWait is how long a read waits for a stream that lags, but is young enough for its path. It covers
	// the difference between the moments at which two nodes learn an index.
	minFloorWait = 150 * time.Millisecond
	// maxFillKeys is how many keys of one table and read are fetched at once. It bounds the values that are in
	// arena before the read is found to exceed keyspace.MaxReadBytes.
	maxFillKeys = 1024
	// maxPooledBytes bounds the memory that an unused tableRead keeps.
	maxPooledBytes = 256 << 10
)

// tableRead takes the keys of one table and of the node's slots to one as-of. It observes their conditions,
// and performs what selectAction says. While it is in a queue, it is guarded by the store's lock.
type tableRead struct {
	tableState
	parent *pendingRead
	tasks  []keyTask
	// arena holds copies of values, because the parts of a read run concurrently.
	arena lookup.Arena
	rows  rowComputation
	// replies are the last two that have answered a task, the later first.
	replies [2]*fillReply
	// pageParts are those of the last fill or escalation of a range read, which has one task.
	pageParts []pagePart
	// firstPart is the first of them as it arrived, which mergeParts may have replaced since.
	firstPart *pagePart

	// requiredIndex is the lowest position at which the keys can have a common as-of.
	requiredIndex freshness.CommitIndex
	openFillCount int
	hasEscalated  bool
	hasDelegated  bool
	// hasSeenOutdatedTable says that keyTask.isExhausted can be due to an outdated table.
	hasSeenOutdatedTable bool
	// statusRetryCount counts the waits that followed an upstream's refusal which the stream did not explain.
	statusRetryCount int
	// wasPostponed says that it has been in the warmQueue.
	wasPostponed bool
	// hasLargeValue says that a shared fill has no room for one of the keys.
	hasLargeValue bool
	// isCommonFillDue is the last result of needsCommonFill, and hasCommonFill says that the fill has been tried.
	isCommonFillDue, hasCommonFill bool
	cause                          failure
}

// keyTask is one key of a tableRead. Its item holds the best answer so far.
type keyTask struct {
	read *tableRead
	item *lookup.Item
	hash uint64
	// isExhausted says that a further fill would not help.
	isExhausted bool
	nextInLease *keyTask
}

// resumeRead follows a fill or an escalation, which usually completes the read without the lock.
func (t *tableRead) resumeRead() {
	t.now, t.onTargetMoment = t.parent.cache.env.Clock.Now(), math.MaxUint64
	if t.isSnapshotComplete(t.selectOpenTasks()) && !t.parent.batch.IsPinned {
		t.finish()
	} else {
		t.advanceRead()
	}
}

// advanceRead takes the next action. It does not block, and t must not be used afterwards.
func (t *tableRead) advanceRead() {
	d := t.route.dataset
	t.takeAction()
	d.sendFills()
}

// takeAction is advanceRead for a caller that sends the fills later.
func (t *tableRead) takeAction() {
	p, d := t.parent, t.route.dataset
	d.store.Lock()
	t.load(p.layout, t.route, p.batch, p.cache.env.Clock.Now())
	next := t.planAction(p.layout, t.observeKeys(), &t.cause)
	if t.yieldsToStream(next) {
		// A local fill can still give a degraded answer.
		t.hasDelegated, t.hasEscalated = true, true
		next = t.planAction(p.layout, t.observeKeys(), &t.cause)
	}
	if next == actionFill && t.isRange {
		d.store.Unlock()
		p.cache.startWork(t.fillPage)
		return
	} else if next == actionFill && t.isCommonFillDue {
		d.store.Unlock()
		p.cache.startWork(t.fillAtCommonIndex)
		return
	} else if next == actionFill && t.needsLargeFill() {
		d.store.Unlock()
		p.cache.startWork(t.fillLargeValues)
		return
	}
	switch next {
	case actionWait:
		p.hasWaitedForFloor.Store(true)
		d.floors.addRead(t)
		d.rows.Tracker.RequestPosition(t.requiredIndex)
	case actionWaitForPace:
		t.requiredIndex = freshness.MaxCommitIndex
		d.floors.addRead(t)
	case actionFill:
		if !d.postponeFill(t) && !d.queueFills(t) {
			next = actionFinish
		}
	}
	d.store.Unlock()
	switch next {
	case actionEscalate:
		p.cache.startWork(t.escalateKeys)
	case actionDelegate:
		p.cache.startWork(t.delegateKeys)
	case actionFinish:
		t.finish()
	}
}

// observeKeys brings every answer up to the stream's position. The caller holds the store's lock.
func (t *tableRead) observeKeys() readConditions {
	p, d := t.parent, t.route.dataset
	var observed readConditions
	var floor freshness.CommitIndex
	for i := range t.tasks {
		task := &t.tasks[i]
		if t.isRange {
			t.renewPage(task)
		} else {
			t.renewAnswer(task)
		}
		floor = max(floor, task.item.Floor)
	}
	if p.batch.IsPinned {
		t.rewindAnswers()
	}
	for i := 0; i < len(t.tasks) && !observed.needsFill; i++ {
		observed.needsFill = t.tasks[i].needsFill()
	}
	common, isAnswered := computeIntersection(t.selectOpenTasks())
	t.isCommonFillDue = common.IsEmpty() && t.needsCommonFill(floor)
	observed.needsFill = observed.needsFill || t.isCommonFillDue
	t.requiredIndex = max(floor, common.From)
	observed.isComplete = len(t.tasks) == 0 || isAnswered && t.isOnTarget(common.Moment)
	observed.isAhead = !isAnswered && t.requiredIndex > d.rows.GetPosition()
	observed.mayEscalate = !t.hasEscalated && t.mayEscalate(isAnswered && common.Moment != freshness.UnknownMoment)
	observed.isDelegated, observed.blocksReplies = t.hasDelegated || p.batch.IsDelegated, p.batch.IsBlocking()
	observed.hasWaited, observed.isFarAhead = t.now.Sub(p.startedAt) >= minFloorWait, t.progress.IsFarBehind(t.requiredIndex)
	switch {
	case t.now >= p.deadline:
		t.cause = failure{lookup.CodeDeadlineExceeded, cmp.Or(t.cause.reason, "the read's deadline has passed")}
	case d.ctx.Err() != nil && p.cache.layout.Load().hasReplaced(t.route):
		t.cause, observed.isTerminated = failure{lookup.CodeOtherDefinition, "the view's definition has changed"}, true
	case d.ctx.Err() != nil:
		t.cause, observed.isTerminated = failure{reason: "the cache is stopping or changing its settings"}, true
	case floor > d.rows.GetPosition() && t.progress.Newest.Moment.IsAfter(p.startedAt):
		t.cause = failure{lookup.CodeInvalidFloor, "the floor is invalid: the source had not reached it when the read arrived"}
	}
	observed.isTerminated = observed.isTerminated || t.cause.code.IsFinal() && t.cause.code != lookup.CodeNoToken
	t.observeOutdatedTable(&observed)
	return observed
}

// renewAnswer makes the task's answer valid through the stream's position, if the node can without a fill.
func (t *tableRead) renewAnswer(task *keyTask) {
	d, item := t.route.dataset, task.item
	entry, knownIndex := convertAnswer(&item.Answer), item.ValidThrough
	switch {
	case item.State == lookup.StateRefused || d.rows.FollowsUnseenStatus(&item.Answer) || t.hasCommonFill && t.isBeforeWindow(item):
		return
	case item.State == lookup.StateAnswered && !d.hasSwitchAfter(item.Key, knownIndex) &&
		d.rows.PatchEntry(task.hash, item.Key, knownIndex, &entry):
	case d.rows.PeekEntry(task.hash, item.Key, &entry):
		if !t.reserveValue(item, len(entry.Value)) {
			return
		}
		entry.Value, knownIndex = t.arena.CopyBytes(entry.Value), entry.AsOf
	default:
		return
	}
	t.answerItem(item, &entry, max(knownIndex, d.rows.GetPosition()))
}

// reserveValue is lookup.Arena.ReserveValue. An overload refuses all keys of t and frees their values, so that
// another read can complete.
func (t *tableRead) reserveValue(item *lookup.Item, byteCount int) bool {
	if t.arena.ReserveValue(&item.Answer, byteCount) {
		return true
	}
	if item.Code == lookup.CodeOverloaded {
		for i := range t.tasks {
			t.tasks[i].item.Answer = item.Answer
		}
		t.route.counters.add(0, counterRefusals+int(lookup.CodeOverloaded), uint64(len(t.tasks)))
		t.arena.Reset()
	}
	return false
}

// rewindAnswers answers each key of a pinned read with the version that it had at its floor. It changes nothing
// unless it can for all, so that they otherwise keep a common as-of at the stream's position.
func (t *tableRead) rewindAnswers() {
	// An element without ValidFrom leaves its answer unchanged.
	versions := make([]entrytable.Entry, len(t.tasks))
	for i := range t.tasks {
		if item := t.tasks[i].item; item.State == lookup.StatePending || item.ValidFrom > item.Floor {
			var isKnown bool
			versions[i], isKnown = t.route.dataset.rows.FindVersion(t.tasks[i].hash, item.Key, item.Floor)
			if !isKnown || item.Floor < t.status.Index || t.route.dataset.isTableOutdated(item.Key) {
				return
			}
		}
	}
	for i := range versions {
		if item := t.tasks[i].item; versions[i].ValidFrom != 0 {
			t.answerItem(item, &versions[i], item.Floor)
			if !t.route.dataset.rows.IsAbsentSince(t.tasks[i].hash, item.Key, item.Floor) {
				item.ValidThrough = min(item.ValidThrough, item.Floor)
			}
		}
	}
}

// needsFill is valid under the store's lock, after renewAnswer.
func (k *keyTask) needsFill() bool {
	return !k.isExhausted && k.item.State != lookup.StateRefused &&
		k.item.ValidThrough < k.read.route.dataset.rows.GetPosition()
}

// computeIntersection also reports whether every key that is not refused is answered within it.
func computeIntersection(tasks []keyTask) (common lookup.Intersection, isAnswered bool) {
	common, isAnswered = lookup.NewIntersection(), true
	for i := range tasks {
		common.AddInterval(tasks[i].item)
		isAnswered = isAnswered && tasks[i].item.State != lookup.StatePending
	}
	for i := range tasks {
		common.AddMoment(tasks[i].item)
	}
	return common, isAnswered && !common.IsEmpty()
}

// finish gives every key its outcome.
func (t *tableRead) finish() {
	for tasks := range slices.Chunk(t.tasks, t.getSnapshotLength()) {
		t.finishSnapshot(tasks)
	}
	t.parent.finishPart()
}

func (t *tableRead) finishSnapshot(tasks []keyTask) {
	common, _ := computeIntersection(tasks)
	isOnTarget := t.isOnTarget(common.Moment)
	for i := range tasks {
		item := tasks[i].item
		switch {
		case item.State != lookup.StateAnswered || t.route.isComputed:
			// The policy has judged the inputs of a computed row, and the batch as a whole aligns those rows.
		case common.IsEmpty():
			item.Answer = lookup.Answer{}
		default:
			item.AsOf, item.Moment = common.GetAsOf(), common.Moment
			if !isOnTarget {
				t.applyPolicy(t.parent.batch, item, t.cause, 0)
			}
		}
		if item.State == lookup.StatePending {
			t.applyPolicy(t.parent.batch, item, t.cause, 0)
		}
		t.route.refuseFailedRow(item)
	}
}

// moveValues lets the values outlive release.
func (t *tableRead) moveValues() {
	for i := 0; i < len(t.tasks) && len(t.arena.Storage) > 0; i++ {
		if item := t.tasks[i].item; item.Found {
			item.Value = t.parent.batch.Arena.CopyBytes(item.Value)
		}
	}
}

// release makes t reusable.
func (t *tableRead) release() {
	t.releaseReply()
	clear(t.tasks)
	t.pageParts, t.firstPart, t.hasCommonFill = nil, nil, false
	t.arena.Reset()
	if cap(t.arena.Storage)+cap(t.rows.inputs.Arena.Storage) > maxPooledBytes {
		t.arena, t.rows = lookup.Arena{}, rowComputation{}
	}
	t.hasDelegated, t.hasSeenOutdatedTable, t.wasPostponed, t.statusRetryCount = false, false, false, 0
	t.tableState, t.tasks, t.hasEscalated, t.hasLargeValue, t.cause = tableState{}, t.tasks[:0], false, false, failure{}
}

// acceptAnswer answers the task from entry, which is what coverAnswer returned for answer.
func (k *keyTask) acceptAnswer(answer *lookup.Answer, entry *entrytable.Entry, isCovered bool) {
	switch t := k.read; {
	case k.item.State == lookup.StateRefused:
		// reserveValue has refused the key since it was asked for.
	case answer.State != lookup.StateAnswered:
		t.cause = failure{answer.Code, cmp.Or(answer.Reason, "the upstream gave no answer")}
	case !t.reserveValue(k.item, max(0, len(answer.Value)-len(k.item.Value))):
		t.cause = failure{k.item.Code, k.item.Reason}
	case isCovered:
		t.answerItem(k.item, entry, max(answer.ValidThrough, t.route.dataset.rows.GetPosition()))
	case t.route.isViewBlocked(answer.BlockedViews):
		t.cause = failure{lookup.CodeRowFailed, t.route.describeBlockedView()}
	case answer.Moment >= k.item.Moment:
		k.item.Answer = *answer
		k.item.Limits, k.item.BlockedViews, k.item.IsOutdated = t.limits, nil, false
	}
}

// coverAnswer returns the entry of an upstream's answer, and reports whether it is valid through the
// stream's position. Otherwise the answer may be used only with its own stamp. The caller holds the store's lock.
func (d *dataset) coverAnswer(hash uint64, item *lookup.Item) (entry entrytable.Entry, isCovered bool) {
	entry = convertAnswer(&item.Answer)
	if item.State != lookup.StateAnswered {
		return entry, false
	}
	if d.rows.RecordBlockedViews(&item.Answer); d.rows.FollowsUnseenStatus(&item.Answer) {
		return entry, false
	}
	if isCovered = d.rows.PatchEntry(hash, item.Key, item.ValidThrough, &entry); !isCovered {
		d.cache.metrics.uncoveredFills.Inc()
	}
	return entry, isCovered
}

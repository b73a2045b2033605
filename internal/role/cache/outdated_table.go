package cache

import (
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/tablestatus"
	"github.com/betterfield/freshpath/internal/rowcache/entrytable"
)

// An outdated table keeps its rows while the stream goes on. Its answers have the as-of and the age of the last index
// at which it was valid, so the policy of its path applies to them.

// maxOutdatedWait is the age of an outdated table up to which a read that it cannot answer waits for its next state.
const maxOutdatedWait = 2 * time.Second

func (s *tableState) isOutdated() bool { return s.status.LastValid.IsSet() }

// answerThroughStatus is answerItem for a table whose status says what its entries mean.
func (s *tableState) answerThroughStatus(
	item *lookup.Item, stored *entrytable.Entry, knownIndex freshness.CommitIndex,
) {
	// own is the interval of the entry's table, which can be one of the inputs of a view.
	entry, valid, own := *stored, s.status.LastValid, s.status.LastValid
	if status := s.statuses.FindRow(keyspace.GetTable(item.Key)); status != nil {
		row := status.ResolveRow(tablestatus.Row{Value: entry.Value, IsFound: entry.Found, Version: entry.ValidFrom})
		if tablestatus.IsStaged(entry.Value) {
			// A part of a borrowed value would not be copied.
			row.Value = slices.Clone(row.Value)
		}
		entry.Value, entry.Found, entry.ValidFrom, own = row.Value, row.IsFound, row.Version, status.LastValid
	}
	// The status covers only an entry that was looked up after it, and is no later than the position.
	if own.IsIntact && max(stored.ValidFrom, s.status.IntactSince) <= s.progress.Position {
		entry.ValidFrom = min(entry.ValidFrom, own.Through)
	}
	s.stampEntry(item, &entry, knownIndex)
	// The entry can have been replaced between its lookup and the index of its resolved row.
	item.ValidThrough = max(knownIndex, stored.ValidFrom, s.progress.Position)
	if s.isOutdated() && item.ValidThrough > valid.Through {
		item.ValidThrough, item.AsOf, item.Moment =
			valid.Through, max(item.ValidFrom, item.Floor), freshness.UnknownMoment
		s.stampOutdated(item)
	}
}

// hasSwitchAfter reports whether staged rows of the table of key have taken their next values after index. The window
// has no change for that, so it cannot renew an answer that has the previous value.
func (d *dataset) hasSwitchAfter(key []byte, index freshness.CommitIndex) bool {
	if statuses := d.rows.LoadStatuses(); statuses != nil {
		status := statuses.FindRow(keyspace.GetTable(key))
		return status != nil && status.SwitchIndex > index
	}
	return false
}

// isTableOutdated reports whether key belongs to an outdated base table. A cleanup or a further load can have changed
// that table's status after its last valid index, so the status resolves only the newest stored rows.
func (d *dataset) isTableOutdated(key []byte) bool {
	if statuses := d.rows.LoadStatuses(); statuses != nil {
		status := statuses.FindRow(keyspace.GetTable(key))
		return status != nil && status.LastValid.IsSet()
	}
	return false
}

// stampOutdated gives an answer of an outdated table the stamp of a watermark from before that.
func (s *tableState) stampOutdated(item *lookup.Item) {
	last := &s.status.Watermark
	if s.mayUseMoment(last.Moment) && last.Index <= item.ValidThrough && s.settings.Covers(last.Settings) &&
		item.ValidThrough <= s.status.LastValid.Through {
		item.AsOf, item.Moment = max(last.Index, item.ValidFrom, item.Floor), last.Moment
	}
}

// describeOutdatedTable returns the cause for refusing a key at floor, or the zero value if the table is current.
func (s *tableState) describeOutdatedTable(floor freshness.CommitIndex) failure {
	switch {
	case !s.isOutdated():
		return failure{}
	case floor > s.status.LastValid.Through:
		return failure{lookup.CodeFloorNotReached, s.status.Reason}
	default:
		return failure{lookup.CodeTableUnavailable, s.status.Reason}
	}
}

// observeOutdatedTable corrects the conditions of a read of an outdated table. A key without an answer waits while the
// table has only just become outdated, as it does for any DDL.
func (t *tableRead) observeOutdatedTable(observed *readConditions) {
	d := t.route.dataset
	if statuses := d.rows.LoadStatuses(); statuses != nil {
		t.combineStatuses(statuses)
	}
	if !t.isOutdated() && t.cause.code == lookup.CodeTableUnavailable && !observed.isComplete && !t.isRange &&
		!t.status.IsRefused() && t.statusRetryCount < maxStatusRetries {
		// The upstream is in a moment of DDL that the stream has left or not reached.
		t.cause, t.hasSeenOutdatedTable, t.statusRetryCount = failure{}, true, t.statusRetryCount+1
		observed.isTerminated, observed.mayEscalate = false, false
		observed.isAhead, t.requiredIndex = true, d.rows.GetPosition()+1
		return
	} else if !t.isOutdated() {
		// The fills that have failed or been skipped meanwhile are worth sending.
		for i := 0; i < len(t.tasks) && t.hasSeenOutdatedTable; i++ {
			t.tasks[i].isExhausted = false
			observed.needsFill = observed.needsFill || t.tasks[i].needsFill()
		}
		t.hasSeenOutdatedTable = false
		return
	}
	observed.needsFill, t.hasSeenOutdatedTable = false, true
	var lacksAnswer, lacksFill bool
	for i := range t.tasks {
		task := &t.tasks[i]
		if item := task.item; item.State == lookup.StateAnswered {
			task.isExhausted = true
			t.stampOutdated(item)
		}
		hasLaterFloor := task.item.Floor > t.status.LastValid.Through
		task.isExhausted = task.isExhausted || hasLaterFloor
		lacksFill = lacksFill || task.item.State == lookup.StatePending && !hasLaterFloor
		observed.needsFill = observed.needsFill || task.needsFill()
		lacksAnswer = lacksAnswer || task.item.State == lookup.StatePending || task.item.AsOf > task.item.ValidThrough
	}
	if t.cause.code == lookup.CodeTableUnavailable {
		t.cause, observed.isTerminated, lacksFill = failure{}, false, false
	}
	// The source has no later answer either, so it only replaces a replica that fails or a stream that lags.
	moment := t.status.Watermark.Moment
	isUsable := t.isOnTarget(moment) || t.limits.MaxStale > 0
	observed.mayEscalate = observed.mayEscalate && (lacksFill && isUsable || !t.isOnTarget(t.progress.Newest.Moment))
	switch {
	case observed.isComplete || observed.isTerminated || observed.isAhead || observed.needsFill || observed.mayEscalate:
	case lacksAnswer && moment.ComputeAge(t.now) <= maxOutdatedWait && t.isOnTarget(t.progress.Newest.Moment):
		observed.isAhead, t.requiredIndex = true, d.rows.GetPosition()+1
	default:
		observed.isTerminated = true
		t.refuseOutdatedKeys()
	}
}

// refuseOutdatedKeys refuses each key that has changed since its table was valid, or whose floor is later.
func (t *tableRead) refuseOutdatedKeys() {
	t.cause = t.describeOutdatedTable(0)
	for i := range t.tasks {
		if item := t.tasks[i].item; item.State == lookup.StatePending || item.AsOf > item.ValidThrough {
			cause := t.describeOutdatedTable(item.Floor)
			t.route.refuseItem(item, cause.code, cause.reason)
		}
	}
}

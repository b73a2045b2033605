package cache

import (
	"fmt"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/tablestatus"
	"github.com/betterfield/freshpath/internal/rowcache"
	"github.com/betterfield/freshpath/internal/rowcache/entrytable"
)

// pagePart is an upstream's page. The parts of a read cover adjacent parts of its range, each at its own index.
type pagePart struct {
	selected lookup.Range
	isFill   bool
	// extent is set by mergeParts.
	extent rowcache.PageExtent
	lookup.Answer
}

func (p *pagePart) isMerged() bool { return p.extent.LastSuffix != nil }

func (p *pagePart) findLastSuffix() []byte {
	if p.isMerged() {
		return p.extent.LastSuffix
	}
	_, _, last := lookup.Page(p.Value).MeasureRows()
	return last
}

func (p *pagePart) visitPatchedRows(rows *rowcache.Dataset, prefix []byte, visit rowcache.RowVisitor) (needsMore bool) {
	return rows.PatchPage(prefix, &p.selected, p.Value, p.extent, p.ValidThrough, visit)
}

// pageAssembly turns stored rows and deletes into the entry of a page.
type pageAssembly struct {
	lookup.PageBuilder
	route  *tableRoute
	prefix []byte
	// status resolves the rows, unless it is nil.
	status *tablestatus.Status
	// lastValid is set if the base tables of route are outdated.
	lastValid tablestatus.Interval
	position  freshness.CommitIndex
	validFrom freshness.CommitIndex
	// failure is the value that stands for the page, if one of its rows has failed.
	failure []byte
}

// newPageAssembly requires the store's lock.
func (t *tableRead) newPageAssembly(prefix []byte, usesStatus bool) *pageAssembly {
	rows := t.route.dataset.rows
	a := &pageAssembly{route: t.route, prefix: prefix, position: rows.GetPosition()}
	if statuses := rows.LoadStatuses(); statuses != nil && usesStatus {
		a.status = statuses.FindRow(keyspace.GetTable(prefix))
		a.lastValid = statuses.CombineTables(t.route.BaseTables).LastValid
	}
	a.Reset(&t.parent.batch.Range)
	return a
}

// addRow is a rowcache.RowVisitor. It does for one row what answerThroughStatus and refuseFailedRow do for a key.
func (a *pageAssembly) addRow(suffix []byte, row tablestatus.Row) bool {
	isIntact := a.lastValid.IsIntact && row.Version <= a.position
	if a.status != nil {
		row = a.status.ResolveRow(row)
	}
	a.validFrom = max(a.validFrom, row.Version)
	row, kind := tablestatus.DecodeRow(row, a.route.holdsJSON)
	if isIntact {
		row.Version = min(row.Version, a.lastValid.Through)
	}
	if kind != tablestatus.KindData && !a.IsFull() {
		key := append([]byte(string(a.prefix)), suffix...)
		if a.route.IsOrdered() {
			key = keyspace.AppendPrintableKey(nil, key)
		}
		a.failure = lookup.EncodeRowFailure(fmt.Sprintf("the page has the failed row %.200q: %s", key, row.Value))
		return false
	}
	return !row.IsFound || a.AddRow(suffix, row.Value, row.Version)
}

func (a *pageAssembly) buildEntry() entrytable.Entry {
	entry := entrytable.Entry{Value: a.failure, ValidFrom: a.validFrom, Found: true}
	if a.failure == nil {
		entry.Value = a.GetPage()
	}
	return entry
}

// partsOutcome says what the parts of a read give at the stream's position.
type partsOutcome uint8

const (
	partsComplete partsOutcome = iota
	// partsShort says that the page needs rows after the last part.
	partsShort
	// partsUncovered says that the window does not lead from a part to the position, or to an index of the others.
	partsUncovered
)

// patchParts returns the page that t.pageParts and the window give, and an index through which it is valid. It
// requires the store's lock.
func (t *tableRead) patchParts(prefix []byte) (_ entrytable.Entry, knownIndex freshness.CommitIndex, _ partsOutcome) {
	rows, a := t.route.dataset.rows, t.newPageAssembly(prefix, true)
	outcome := partsUncovered
	knownIndex = freshness.MaxCommitIndex
	for i := range t.pageParts {
		part := &t.pageParts[i]
		if !rows.CanPatch(part.ValidThrough) || rows.FollowsUnseenStatus(&part.Answer) {
			return entrytable.Entry{}, 0, partsUncovered
		}
		a.validFrom, knownIndex = max(a.validFrom, part.Version), min(knownIndex, max(part.ValidThrough, a.position))
		if outcome = partsShort; !part.visitPatchedRows(rows, prefix, a.addRow) || !lookup.Page(part.Value).HasMore() {
			outcome = partsComplete
			break
		}
		if a.IsFull() && part.ValidThrough >= a.position && !part.isMerged() {
			// The stream has no later delete of the row that the upstream has seen.
			a.MarkMore()
			outcome = partsComplete
			break
		}
	}
	entry := a.buildEntry()
	if len(t.pageParts) == 1 {
		entry.AsOf, entry.Moment = t.pageParts[0].AsOf, t.pageParts[0].Moment
	} else if entry.ValidFrom > knownIndex {
		outcome = partsUncovered
	}
	return entry, knownIndex, outcome
}

// renewPage is renewAnswer for a page.
func (t *tableRead) renewPage(task *keyTask) {
	rows, item := t.route.dataset.rows, task.item
	if item.State == lookup.StateRefused {
		return
	}
	if len(t.pageParts) > 0 {
		if entry, knownIndex, outcome := t.patchParts(item.Key); outcome == partsComplete {
			t.answerPage(item, &entry, knownIndex)
			return
		}
	}
	if item.ValidThrough > rows.GetPosition() {
		return
	}
	a := t.newPageAssembly(item.Key, true)
	if lastDelete, isComplete := rows.ScanPartition(item.Key, &t.parent.batch.Range, a.addRow); isComplete {
		a.validFrom = max(a.validFrom, lastDelete)
		entry := a.buildEntry()
		t.answerPage(item, &entry, a.position)
	}
}

func (t *tableRead) answerPage(item *lookup.Item, entry *entrytable.Entry, knownIndex freshness.CommitIndex) {
	if t.reserveValue(item, max(0, len(entry.Value)-len(item.Value))) {
		t.answerItem(item, entry, knownIndex)
	}
}

// acceptPart is coverAnswer and acceptAnswer for a page. It adds part to t.pageParts, and leaves the task unchanged if
// they are short and mayFetchMore. It requires the store's lock.
func (t *tableRead) acceptPart(task *keyTask, part pagePart, mayFetchMore bool) partsOutcome {
	if part.State != lookup.StateAnswered {
		task.acceptAnswer(&part.Answer, nil, false)
		return partsUncovered
	}
	t.route.dataset.rows.RecordBlockedViews(&part.Answer)
	if t.pageParts = append(t.pageParts, part); len(t.pageParts) == 1 {
		t.firstPart = &t.pageParts[0]
	}
	entry, knownIndex, outcome := t.patchParts(task.item.Key)
	switch {
	case outcome == partsComplete && task.item.State != lookup.StateRefused:
		t.answerPage(task.item, &entry, knownIndex)
	case outcome == partsShort && mayFetchMore:
	case outcome != partsComplete:
		t.route.dataset.cache.metrics.uncoveredFills.Inc()
		t.acceptUnpatchedPart(task, t.firstPart)
		return partsUncovered
	}
	return outcome
}

// acceptUnpatchedPart answers the task with the stamp of part, and with none of the rows that follow it.
func (t *tableRead) acceptUnpatchedPart(task *keyTask, part *pagePart) {
	answer := part.Answer
	if part.isFill {
		t.route.dataset.stampUncoveredFill(&answer)
	}
	a, page := t.newPageAssembly(task.item.Key, false), lookup.Page(answer.Value)
	for row := range page.IterateRows {
		if !a.addRow(row.Suffix, tablestatus.Row{Value: row.Value, IsFound: true, Version: row.Version}) {
			break
		}
	}
	if page.HasMore() {
		a.MarkMore()
	}
	if answer.Value = a.buildEntry().Value; a.failure == nil && a.RowCount == 0 && page.HasMore() {
		answer.Refuse("the first rows of the range belong only to a mapping that is being loaded")
	}
	task.acceptAnswer(&answer, nil, false)
}

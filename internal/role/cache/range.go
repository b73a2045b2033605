package cache

import (
	"fmt"

	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/version"
	"github.com/betterfield/freshpath/internal/rowcache"
	"github.com/betterfield/freshpath/internal/rowcache/entrytable"
)

// A page is an entry that is never stored: its key is the prefix, and its value is built for each read. Everything
// that stamps, decides, forwards and refuses treats it as it does a key (journal/range-reads.md).

// readResidentPages is readItems for a range read.
func (c *Cache) readResidentPages(r *readState) bool {
	isComplete, isOversize := true, false
	for items := range r.batch.IterateRequests() {
		for i := range items {
			if item := &items[i]; item.State != lookup.StatePending {
				continue
			} else if err := c.checkRangeRead(r.batch, len(items)); err != nil {
				item.Answer = lookup.Answer{State: lookup.StateInvalid, Reason: err.Error()}
			} else if isOversize {
				// A page is copied before its size is known. The front end reads such requests again, one at a time.
				item.RefuseWithCode(lookup.CodeTooLarge, lookup.TooLargeReason)
			} else {
				isComplete = r.readPage(item) && isComplete
				isOversize = item.Code == lookup.CodeTooLarge
				if r.layout.findStandInPrefix(item) != nil {
					item.Answer, isComplete = lookup.Answer{}, false
				}
			}
		}
	}
	if cap(r.page.GetPage()) > maxPooledBytes {
		r.page = lookup.PageBuilder{}
	}
	return isComplete
}

func (c *Cache) checkRangeRead(batch *lookup.Batch, prefixCount int) error {
	switch {
	case !c.env.Endpoint.ClusterVersion.IsActive(version.Ranges):
		return lookup.ErrNoRanges
	case prefixCount != 1 || batch.Range.Limit > lookup.MaxPageRows || batch.Range.MaxBytes > lookup.MaxPageBytes:
		return fmt.Errorf("a range read has prefix_count=%d limit=%d max_bytes=%d, expected 1, at most %d and at most %d",
			prefixCount, batch.Range.Limit, batch.Range.MaxBytes, lookup.MaxPageRows, lookup.MaxPageBytes)
	}
	return nil
}

// countRepeatedPrefixBytes returns what the keys of a reply add to the page of item, or zero for a read of keys.
func countRepeatedPrefixBytes(batch *lookup.Batch, item *lookup.Item) int {
	if !batch.Range.IsSet() {
		return 0
	}
	rowCount, _, _ := lookup.Page(item.Value).MeasureRows()
	return rowCount * len(item.Key)
}

// readPage reports whether item has its outcome.
func (r *readState) readPage(item *lookup.Item) (isComplete bool) {
	state := r.findTableState(item)
	if state == nil {
		return true
	}
	table := state.route.Table
	if r.batch.InputsOf != "" {
		// The route is that of the view.
		table = r.layout.config.FindTable(keyspace.GetTable(item.Key))
	}
	if err := table.CheckPrefix(item.Key); err != nil {
		item.Answer = lookup.Answer{State: lookup.StateInvalid, Reason: err.Error()}
		return true
	}
	if item.Group = state.group; !item.BindDefinition(state.route.definitionID) {
		state.route.counters.add(r.stripeIndex, counterRefusals+int(lookup.CodeUnavailable), 1)
		return true
	}
	if state.route.isComputed {
		// An ordered view is computed only to refuse its definition.
		return state.route.applyViewRefusal(item)
	}
	rows := state.route.dataset.rows
	if state.refuseIfUnavailable(item) {
		return true
	}
	loaded := rowcache.State{Progress: state.progress, Generation: state.generation}
	validFrom, isResident := rows.CopyPage(loaded, item.Key, &r.batch.Range, &r.page)
	if isResident {
		page := r.page.GetPage()
		isAnswered := state.answerWithoutLock(item, &entrytable.Entry{Value: page, ValidFrom: validFrom, Found: true})
		// Rows that a status resolves, and failed ones, are left to buildPage.
		if !isAnswered || state.status.NeedsRow || state.route.holdsJSON && r.page.HasFailedRow {
			item.Answer = lookup.Answer{}
			return false
		}
		// A reply repeats the prefix for each row.
		if !r.batch.Arena.ReserveValue(&item.Answer, len(page)+r.page.RowCount*len(item.Key)) {
			return true
		}
		item.Value = r.batch.Arena.CopyBytes(page)
	}
	if isResident && item.AsOf <= item.ValidThrough && state.isOnTarget(item.Moment) {
		state.hitCount++
		return true
	}
	if !r.finishMiss(state, item, isResident) {
		return false
	}
	state.route.refuseFailedRow(item)
	return true
}

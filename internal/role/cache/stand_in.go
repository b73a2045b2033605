package cache

import (
	"context"
	"fmt"
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

// The failed row of a key that is too long is stored under a stand-in key, which lacks a long prefix of the true one.
// A page of such a prefix is therefore followed by a read of the stand-ins.

var standInRefusal = lookup.Answer{
	State: lookup.StateRefused, Code: lookup.CodeRowFailed, Reason: "the key of an input row is too long",
}

// findStandInPrefix returns nil unless page is answered, and a stand-in outside its range can belong to it.
func (l *layout) findStandInPrefix(page *lookup.Item) []byte {
	if page.State != lookup.StateAnswered || l.config.Postgres == nil {
		return nil
	}
	if table := l.config.FindTable(keyspace.GetTable(page.Key)); table != nil {
		return table.FindStandInPrefix(page.Key)
	}
	return nil
}

func (p *pendingRead) needsStandInCheck() bool {
	return p.batch.Range.IsSet() &&
		slices.ContainsFunc(p.items, func(page lookup.Item) bool { return p.layout.findStandInPrefix(&page) != nil })
}

// checkStandIns gives each page the refusal of its stand-ins, and completes the read. It blocks.
func (p *pendingRead) checkStandIns() {
	for i := range p.items {
		page := &p.items[i]
		prefix := p.layout.findStandInPrefix(page)
		if prefix == nil {
			continue
		}
		nested := &lookup.Batch{RequestHeader: p.batch.RequestHeader}
		nested.Range = lookup.Range{Limit: 1}
		nested.AddKey(prefix, page.AsOf)
		if !p.cache.ReadResident(nested) {
			p.readNested(nested)
		}
		if answer := &nested.Items[0].Answer; answer.State != lookup.StateAnswered {
			page.Answer = *answer
		} else if rowCount, _, _ := lookup.Page(answer.Value).MeasureRows(); rowCount > 0 {
			// A page of a view's inputs lists failed rows.
			page.Answer = standInRefusal
		} else {
			p.alignWithAbsence(page, prefix, answer)
		}
		nested.Arena.ReleaseValues()
	}
	p.complete()
}

// alignWithAbsence narrows the interval of page to indexes at which prefix has no stand-in, or refuses page. absence is
// the empty page of prefix, at page.AsOf or later. It blocks.
func (p *pendingRead) alignWithAbsence(page *lookup.Item, prefix []byte, absence *lookup.Answer) {
	if absence.ValidFrom > page.ValidThrough {
		if !p.layout.holdsKey(page.Key) {
			// The cache of that slot has aligned the page.
			return
		}
		if refusal := p.findDeletedStandIn(page, prefix, absence.ValidFrom); refusal != nil {
			page.Answer = *refusal
			return
		}
	}
	page.ValidFrom = max(page.ValidFrom, min(absence.ValidFrom, page.ValidThrough))
	page.AsOf, page.ValidThrough = max(page.AsOf, page.ValidFrom), min(page.ValidThrough, absence.ValidThrough)
}

// findDeletedStandIn returns a refusal, unless the window has no change of prefix from page.ValidThrough through
// absentFrom. An upstream dates an absence by the deletes of other keys too. It blocks.
func (p *pendingRead) findDeletedStandIn(page *lookup.Item, prefix []byte, absentFrom freshness.CommitIndex) *lookup.Answer {
	d := p.layout.findTableRoute(p.batch, page).dataset
	ctx, cancel := context.WithTimeout(d.ctx, p.computeTimeout()/2)
	defer cancel()
	d.rows.Tracker.RequestPosition(absentFrom)
	d.rows.Tracker.WaitForPosition(ctx, absentFrom)
	d.rows.LockForPatch(prefix, page.ValidThrough)
	defer d.store.Unlock()
	switch {
	case d.rows.GetPosition() < absentFrom || !d.rows.CanPatch(page.ValidThrough) || d.hasSwitchAfter(prefix, page.ValidThrough):
		return &lookup.Answer{State: lookup.StateRefused, Code: lookup.CodeNoSnapshot, Reason: fmt.Sprintf(
			"no common as-of: the page is known through index=%d, and the absence of too long keys from index=%d",
			page.ValidThrough, absentFrom)}
	case d.rows.HasChangeAfter(prefix, page.ValidThrough):
		return &standInRefusal
	}
	return nil
}

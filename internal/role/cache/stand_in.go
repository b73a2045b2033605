package cache

import (
	"slices"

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
		}
		nested.Arena.ReleaseValues()
	}
	p.complete()
}

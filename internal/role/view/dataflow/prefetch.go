package dataflow

import (
	"bytes"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/role/view/rowtable"
)

// prefetchLength is how many changes are prefetched together. With many more, the first rows miss again (journal/view-speed.md).
const prefetchLength = 32

// prefetcher loads the stored rows that a batch of changes or reads will look up. It changes no result.
type prefetcher struct {
	rowtable.Prefetcher
	fromKey, joinedKey []byte
	deltas             []delta
}

// addFromRow schedules the row at fromKey and the joined rows whose keys follow from it.
func (p *prefetcher) addFromRow(tables *stageTables, fromKey []byte) {
	p.AddKey(tables.rows, fromKey)
	for _, join := range tables.view.Joins {
		if join.Mapping != nil {
			p.joinedKey = join.Mapping.AppendMappedKey(p.joinedKey[:0], fromKey)
			p.AddKey(tables.rows, p.joinedKey)
		}
	}
}

func (p *prefetcher) addInput(s *stage, key []byte) {
	if s.evaluator.MatchKey(key) {
		p.addFromRow(&s.stageTables, key)
		return
	}
	for _, join := range s.view.Joins {
		if join.Mapping == nil {
			continue
		}
		var isMapped bool
		if p.fromKey, isMapped = join.Mapping.AppendFromKey(p.fromKey[:0], key); isMapped {
			p.addFromRow(&s.stageTables, p.fromKey)
		}
	}
}

// loadContributions loads the rows that pending changes of a stage without joins replace, then the groups
// that those leave or enter, and then their ordered entries.
func (p *prefetcher) loadContributions(s *stage, pending []change.Change) {
	for i := range pending {
		p.AddKey(s.rows, pending[i].Key)
	}
	p.Flush()
	if s.groups == nil {
		return
	}
	for i := range pending {
		if stored := s.rows.Get(pending[i].Key).Value; !bytes.Equal(stored, pending[i].Value) {
			p.deltas = appendDelta(appendDelta(p.deltas, pending[i].Key, stored, true), pending[i].Key, pending[i].Value, false)
		}
	}
	for i := range p.deltas {
		if startsGroup(p.deltas, i) {
			p.AddKey(s.outputs, p.deltas[i].outputKey)
		}
	}
	p.Flush()
	s.groups.prefetchEntries(p.deltas)
	clear(p.deltas)
	p.deltas = p.deltas[:0]
}

func startsGroup(deltas []delta, index int) bool {
	return index == 0 || !bytes.Equal(deltas[index].outputKey, deltas[index-1].outputKey)
}

// prefetchEntries consumes the terms of deltas.
func (g *groupSet) prefetchEntries(deltas []delta) {
	aggregates, groupID := g.stage.view.Aggregates, uint64(0)
	for i := 0; i < len(deltas) && g.entries.GetMemoryBytes() > 0; i++ {
		if startsGroup(deltas, i) {
			groupID = decodeGroup(g.stage.outputs.Get(deltas[i].outputKey).Value).id
		}
		for number := range max(1, len(aggregates)) {
			if rank, value := deltas[i].terms.ReadNext(); len(value) > 0 && groupID != 0 {
				g.entries.PrefetchKey(g.buildEntryKey(groupID, &deltas[i], number, rank))
			}
		}
	}
	g.entries.FlushPrefetch()
}

// prefetchInputs covers the stages with joins.
func (p *Pipeline) prefetchInputs(changes []change.Change) {
	for _, s := range p.stages {
		for i := range changes {
			if len(s.view.Joins) > 0 && s.readsBaseTable(changes[i].Key) {
				p.prefetcher.addInput(s, changes[i].Key)
			}
		}
	}
	p.prefetcher.Flush()
}

// PrefetchRows makes a ReadRow of each key faster. It counts as a read.
func (p *Pipeline) PrefetchRows(keys [][]byte) {
	var loader prefetcher
	tables := &p.getLastStage().stageTables
	for _, key := range keys {
		var isMapped bool
		if tables.outputs != nil {
			loader.AddKey(tables.outputs, key)
		} else if loader.fromKey, isMapped = tables.view.OutputMapping.AppendFromKey(loader.fromKey[:0], key); isMapped {
			loader.addFromRow(tables, loader.fromKey)
		}
	}
	loader.Flush()
}

package dataflow

import (
	"bytes"
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/role/view/rowtable"
	"github.com/betterfield/freshpath/internal/role/view/sortedmap"
	"github.com/betterfield/freshpath/internal/role/view/tiered"
)

// prefetchLength is how many changes are prefetched together. With many more, the first rows miss again (journal/view-speed.md).
const prefetchLength = 32

// diskPrefetchLength replaces it where a disk can find neighboring keys in one pass.
const diskPrefetchLength = 512

// prefetcher loads the stored rows that a batch of changes or reads will look up. It changes no result.
type prefetcher struct {
	tiered.Prefetcher
	fromKey, joinedKey []byte
}

// addFromRow schedules the row at fromKey and the joined rows whose keys follow from it.
func (p *prefetcher) addFromRow(tables *stageTables, fromKey []byte) {
	p.AddKey(tables.rows, fromKey, tiered.AllTiers)
	for _, join := range tables.view.Joins {
		if join.Mapping != nil {
			p.joinedKey = join.Mapping.AppendMappedKey(p.joinedKey[:0], fromKey)
			p.AddKey(tables.rows, p.joinedKey, tiered.AllTiers)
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

func startsGroup(deltas []delta, index int) bool {
	return index == 0 || !bytes.Equal(deltas[index].outputKey, deltas[index-1].outputKey)
}

// prefetchGroups sets the outputHash of the new deltas. It loads their groups, and then their shared entries.
func (g *groupSet) prefetchGroups() {
	loader := &g.stage.pipeline.prefetcher
	for deltas := range slices.Chunk(g.deltas[g.prefetchedCount:], 2*prefetchLength) {
		for i := range deltas {
			if startsGroup(deltas, i) {
				deltas[i].outputHash = loader.AddKey(g.stage.outputs, deltas[i].outputKey, tiered.AllTiers)
			} else {
				deltas[i].outputHash = deltas[i-1].outputHash
			}
		}
		loader.Flush()
		if entries := g.entries.shared.GetResidentMap(); entries != nil && entries.GetMemoryBytes() > 0 {
			g.prefetchEntries(entries, deltas)
		}
	}
	g.prefetchedCount = len(g.deltas)
}

func (g *groupSet) prefetchEntries(entries *sortedmap.Map, deltas []delta) {
	var row rowtable.Cursor
	var stored group
	for i := range deltas {
		if startsGroup(deltas, i) {
			g.stage.outputs.Seek(&row, deltas[i].outputKey, deltas[i].outputHash, tiered.AllTiers)
			stored.hasSharedEntries = false
			stored.decode(row.Value)
		}
		terms := deltas[i].terms
		for number := 0; stored.hasSharedEntries && number < max(1, len(g.stage.view.Aggregates)); number++ {
			if rank, value := terms.ReadNext(); len(value) > 0 {
				entries.PrefetchKey(g.buildEntryKey(stored.id, &deltas[i], number, rank))
			}
		}
	}
	entries.FlushPrefetch()
}

// prefetchInputs covers the stages with joins. The rows of more than a chunk would be evicted before their use.
func (p *Pipeline) prefetchInputs(changes []change.Change) {
	changes = changes[:min(len(changes), p.ChunkLength)]
	for _, s := range p.stages {
		for i := 0; i < len(changes) && len(s.view.Joins) > 0; i++ {
			if s.readsBaseTable(changes[i].Key) {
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
			loader.AddKey(tables.outputs, key, tiered.AllTiers)
		} else if loader.fromKey, isMapped = tables.view.OutputMapping.AppendFromKey(loader.fromKey[:0], key); isMapped {
			loader.addFromRow(tables, loader.fromKey)
		}
	}
	loader.Flush()
}

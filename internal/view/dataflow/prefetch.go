package dataflow

import (
	"github.com/betterfield/freshpath/internal/change"
	"github.com/betterfield/freshpath/internal/view/rowtable"
)

// prefetcher loads the stored rows that a batch of changes or reads will look up. It changes no result.
type prefetcher struct {
	rowtable.Prefetcher
	fromKey, joinedKey []byte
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
	if len(s.view.Joins) == 0 {
		p.AddKey(s.rows, key)
		return
	}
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

func (p *Pipeline) prefetchInputs(changes []change.Change) {
	for _, s := range p.stages {
		for i := range changes {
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
			loader.AddKey(tables.outputs, key)
		} else if loader.fromKey, isMapped = tables.view.OutputMapping.AppendFromKey(loader.fromKey[:0], key); isMapped {
			loader.addFromRow(tables, loader.fromKey)
		}
	}
	loader.Flush()
}

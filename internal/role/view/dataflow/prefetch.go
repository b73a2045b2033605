package dataflow

import (
	"github.com/betterfield/freshpath/internal/config/viewdef"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/role/view/rowtable"
)

// prefetchLength is how many changes are prefetched together. Their rows fit in the processor's cache.
const prefetchLength = 128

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

// loadContributions loads the rows that pending changes of a stage without joins replace, and then the
// groups that those leave or enter.
func (p *prefetcher) loadContributions(s *stage, pending []change.Change) {
	for i := range pending {
		p.AddKey(s.rows, pending[i].Key)
		p.addGroup(s, pending[i].Value)
	}
	p.Flush()
	for i := 0; i < len(pending) && s.outputs != nil; i++ {
		p.addGroup(s, s.rows.Get(pending[i].Key).Value)
	}
	p.Flush()
}

func (p *prefetcher) addGroup(s *stage, contribution viewdef.Contribution) {
	if len(contribution) > 0 && s.outputs != nil {
		outputKey, _ := contribution.Split()
		p.AddKey(s.outputs, outputKey)
	}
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

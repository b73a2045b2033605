package service

import (
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/transport/admission"
)

// AdmitRead reports whether to look up keys, which are one request of turn.
func (s *Service) AdmitRead(turn *admission.Turn, keys [][]byte) bool {
	if !turn.IsMeasured() {
		return true
	}
	finder := lookup.RankFinder{FindTableRank: s.Env.FindShedRank}
	for _, key := range keys {
		finder.AddKey(key)
	}
	return turn.AdmitRead(finder.Rank)
}

// ShedMisses follows a ReadResident that has left keys pending. It refuses the requests that may not wait in turn,
// and reports whether no key is pending any more.
func (s *Service) ShedMisses(turn *admission.Turn, read *Read) (isComplete bool) {
	if !turn.IsMeasured() {
		return false
	}
	for items := range read.Batch.IterateRequests() {
		if !lookup.HasPendingItem(items) {
			continue
		}
		finder := lookup.RankFinder{FindTableRank: s.Env.FindShedRank}
		for i := range items {
			finder.AddKey(items[i].Key)
		}
		if turn.ShedMiss(finder.Rank) {
			lookup.RefuseRequest(items, lookup.CodeOverloaded, admission.RefusalReason)
		}
	}
	return !lookup.HasPendingItem(read.Batch.Items)
}

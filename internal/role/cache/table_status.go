package cache

import (
	"cmp"
	"maps"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

// tableStatuses holds the last change of each status row (keyspace.AppendTableStatusKey) that a stream has carried
// since its generation began. It is immutable. A table without one needs no check: upstreams refuse the keys of an
// unavailable table, and window.minKnownIndex keeps an answer from before the generation from becoming an entry.
type tableStatuses struct {
	tables map[string]tableStatus
	// An upstream does not know from which of its answers the cache computes a view, so it reports the blocked views
	// with each. reported holds those of the answers in this generation that no status row in the stream has followed.
	streamed, reported blockedViews
}

// blockedViews holds the views of the status rows at index.
type blockedViews struct {
	views *keyspace.ViewSet
	index freshness.CommitIndex
}

type tableStatus struct {
	// reason is empty if the table is available from index on.
	reason string
	index  freshness.CommitIndex
}

// applyTableStatus must precede the later changes of the segment, because hits take no lock.
func (d *dataset) applyTableStatus(table []byte, committed *change.Change) {
	if string(table) == keyspace.AllTables {
		// A restore writes no row before every cache has the settings that hide it.
		return
	}
	cause, views := keyspace.ParseTableStatus(string(committed.Value))
	status := tableStatus{index: committed.Index}
	if cause != "" {
		status.reason = lookup.DescribeTableRefusal(string(table), cause)
	}
	previous := d.getStatuses()
	next := tableStatuses{tables: map[string]tableStatus{}, streamed: blockedViews{views, committed.Index}}
	maps.Copy(next.tables, previous.tables)
	next.tables[string(table)] = status
	if previous.reported.index > committed.Index {
		next.reported = previous.reported
	}
	d.statuses.Store(&next)
}

func (d *dataset) getStatuses() tableStatuses {
	if statuses := d.statuses.Load(); statuses != nil {
		return *statuses
	}
	return tableStatuses{}
}

// recordBlockedViews must precede the entry of answer. The caller holds store.mutex.
func (d *dataset) recordBlockedViews(answer *lookup.Answer) {
	if answer.BlockedViews == nil || answer.AsOf < d.window.minKnownIndex {
		return
	}
	next := d.getStatuses()
	isReported := next.reported.views.ContainsAll(answer.BlockedViews)
	if answer.AsOf <= next.streamed.index || isReported && answer.AsOf <= next.reported.index {
		return
	}
	if next.reported.index = max(next.reported.index, answer.AsOf); !isReported {
		next.reported.views = next.reported.views.ComputeUnion(answer.BlockedViews)
	}
	d.statuses.Store(&next)
}

// describeBlockedView returns "" unless the route is that of a view among views, or of its inputs.
func (r *tableRoute) describeBlockedView(views *keyspace.ViewSet) string {
	if r.View == nil || !views.Contains(r.View.Fingerprint) {
		return ""
	}
	return lookup.DescribeTableRefusal(r.Name, "this view, or one below it, does not fit the types of its columns; `freshpath status` names them")
}

// refuseIfUnavailable reports whether it has refused item, and updates s.status. It must follow the lookup of
// the item's entry, which can be later than s.progress.
func (s *tableState) refuseIfUnavailable(item *lookup.Item) bool {
	statuses := s.route.dataset.statuses.Load()
	return statuses != nil && s.applyStatuses(statuses, item)
}

func (s *tableState) applyStatuses(statuses *tableStatuses, item *lookup.Item) bool {
	if statuses != s.statuses {
		s.statuses, s.status = statuses, tableStatus{index: s.status.index}
		for _, name := range s.route.BaseTables {
			s.status = tableStatus{reason: cmp.Or(s.status.reason, statuses.tables[name].reason), index: max(s.status.index, statuses.tables[name].index)}
		}
		s.status.reason = cmp.Or(s.status.reason,
			s.route.describeBlockedView(statuses.streamed.views), s.route.describeBlockedView(statuses.reported.views))
	}
	if s.status.reason == "" {
		return false
	}
	item.RefuseWithCode(lookup.CodeRowFailed, s.status.reason)
	s.route.counters.add(0, counterRefusals+int(lookup.CodeRowFailed), 1)
	return true
}

// followsUnseenStatus reports whether the answer became valid, after its version, at an index that the stream has
// not reached. An entry keeps only the version, so it would hide that. The caller holds store.mutex.
func (d *dataset) followsUnseenStatus(answer *lookup.Answer) bool {
	return answer.Found && answer.ValidFrom > max(answer.Version, d.window.through)
}

package rowcache

import (
	"cmp"
	"maps"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

// TableStatuses holds the last change of each status row (keyspace.AppendTableStatusKey) that a stream has carried
// since its generation began. It is immutable. A table without one needs no check: upstreams refuse the keys of an
// unavailable table, and window.minKnownIndex keeps an answer from before the generation from becoming an entry.
type TableStatuses struct {
	tables map[string]TableStatus
	// An upstream does not know from which of its answers the cache computes a view, so it reports the blocked views
	// with each. reported holds those of the answers in this generation that no status row in the stream has followed.
	streamed, reported blockedViews
}

// blockedViews holds the views of the status rows at index.
type blockedViews struct {
	views *keyspace.ViewSet
	index freshness.CommitIndex
}

// TableStatus says whether a table is available.
type TableStatus struct {
	// Reason is empty if the table is available from Index on.
	Reason string
	Index  freshness.CommitIndex
}

// applyTableStatus must precede the later changes of the segment, because hits take no lock.
func (d *Dataset) applyTableStatus(table []byte, committed *change.Change) {
	if string(table) == keyspace.AllTables {
		// A restore writes no row before every cache has the settings that hide it.
		return
	}
	cause, views := keyspace.ParseTableStatus(string(committed.Value))
	status := TableStatus{Index: committed.Index}
	if cause != "" {
		status.Reason = lookup.DescribeTableRefusal(string(table), cause)
		d.dropPartitions(string(table) + ":")
	}
	previous := d.getStatuses()
	next := TableStatuses{tables: map[string]TableStatus{}, streamed: blockedViews{views, committed.Index}}
	maps.Copy(next.tables, previous.tables)
	next.tables[string(table)] = status
	if previous.reported.index > committed.Index {
		next.reported = previous.reported
	}
	d.statuses.Store(&next)
}

func (d *Dataset) getStatuses() TableStatuses {
	if statuses := d.statuses.Load(); statuses != nil {
		return *statuses
	}
	return TableStatuses{}
}

// RecordBlockedViews must precede the entry of answer. The caller holds the lock.
func (d *Dataset) RecordBlockedViews(answer *lookup.Answer) {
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

// FollowsUnseenStatus reports whether the answer became valid, after its version, at an index that the stream has
// not reached. An entry keeps only the version, so it would hide that. The caller holds the lock.
func (d *Dataset) FollowsUnseenStatus(answer *lookup.Answer) bool {
	return answer.Found && answer.ValidFrom > max(answer.Version, d.window.through)
}

// LoadStatuses returns nil until the stream carries a status row or an answer names a blocked view. It must follow the
// lookup of an entry, which can be later than the State.
func (d *Dataset) LoadStatuses() *TableStatuses { return d.statuses.Load() }

// CombineTables returns the status of a row that depends on the base tables with names.
func (s *TableStatuses) CombineTables(names []string) (combined TableStatus) {
	for _, name := range names {
		status := s.tables[name]
		combined = TableStatus{Reason: cmp.Or(combined.Reason, status.Reason), Index: max(combined.Index, status.Index)}
	}
	return combined
}

// BlocksView reports whether the view with fingerprint must not be computed.
func (s *TableStatuses) BlocksView(fingerprint string) bool {
	return s.streamed.views.Contains(fingerprint) || s.reported.views.Contains(fingerprint)
}

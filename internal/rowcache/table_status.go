package rowcache

import (
	"maps"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/tablestatus"
)

// maxOutdatedHoldBack exceeds the time between the heartbeats at which two healthy connectors notice DDL.
const maxOutdatedHoldBack = 150 * time.Millisecond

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
	// Reason is empty if the table is current. Its answers are valid from Index on.
	Reason string
	Index  freshness.CommitIndex
	// LastValid is set if the table is outdated. Watermark is then one of the last before its end, or zero.
	LastValid tablestatus.Interval
	Watermark freshness.Watermark
	// IntactSince is the index of the first status row that had LastValid, if that is intact.
	IntactSince freshness.CommitIndex
	// NeedsRow says that the table is outdated, or that its entries need TableStatuses.FindRow.
	NeedsRow bool
	row      *tablestatus.Status
}

// IsRefused reports whether no entry of the table may be used.
func (s *TableStatus) IsRefused() bool { return s.Reason != "" && !s.LastValid.IsSet() }

// applyTableStatus must precede the later changes of the segment, because hits take no lock.
func (d *Dataset) applyTableStatus(table []byte, committed *change.Change) {
	if string(table) == keyspace.AllTables {
		// A restore writes no row before every cache has the settings that hide it.
		return
	}
	row, previous := tablestatus.Decode(committed.Value), d.getStatuses()
	status := TableStatus{Index: committed.Index, LastValid: row.LastValid}
	if row.Cause != "" {
		status.Reason = lookup.DescribeTableRefusal(string(table), row.Cause)
	}
	if row.IsRefused() {
		d.dropPartitions(string(table) + ":")
	} else if row.LastValid.IsSet() || row.AltersRows() {
		status.NeedsRow, status.row = true, &row
	}
	if row.LastValid.IsSet() {
		kept := previous.tables[string(table)]
		// The Tracker keeps fewer watermarks as they age.
		status.Index, status.Watermark = row.LastValid.From, kept.Watermark
		if kept.Watermark.Moment == freshness.UnknownMoment || kept.Watermark.Index > row.LastValid.Through {
			status.Watermark = d.findHeldBackWatermark(row.LastValid.Through)
		}
		if status.IntactSince = committed.Index; kept.LastValid == row.LastValid {
			status.IntactSince = kept.IntactSince
		}
	}
	next := TableStatuses{tables: map[string]TableStatus{}, streamed: blockedViews{row.BlockedViews, committed.Index}}
	maps.Copy(next.tables, previous.tables)
	next.tables[string(table)] = status
	if previous.reported.index > committed.Index {
		next.reported = previous.reported
	}
	d.statuses.Store(&next)
}

// findHeldBackWatermark keeps the floors of sessions below the end of the interval that another connector has stated.
func (d *Dataset) findHeldBackWatermark(index freshness.CommitIndex) freshness.Watermark {
	last := d.Tracker.FindWatermark(index)
	for found := last; ; {
		earlier := d.Tracker.FindWatermark(max(1, found.Index) - 1)
		if earlier.Moment == freshness.UnknownMoment || earlier.Index == found.Index ||
			time.Duration(last.Moment-earlier.Moment) > maxOutdatedHoldBack {
			return found
		}
		found = earlier
	}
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

// HasStatuses reports whether statuses, which LoadStatuses returned after the State of generation, still are those of
// d. An entry that was looked up in between then belongs to them. The generation tells two nil values apart.
func (d *Dataset) HasStatuses(statuses *TableStatuses, generation uint32) bool {
	return d.statuses.Load() == statuses && d.generation.Load() == generation
}

// CombineTables returns the status of a row that depends on the base tables with names.
func (s *TableStatuses) CombineTables(names []string) (combined TableStatus) {
	if len(names) == 1 {
		return s.tables[names[0]]
	}
	for _, name := range names {
		status := s.tables[name]
		if status.IsRefused() {
			return status
		}
		combined.NeedsRow, combined.IntactSince = combined.NeedsRow ||
			status.NeedsRow, max(combined.IntactSince, status.IntactSince)
		combined.Index, combined.LastValid = max(combined.Index, status.Index),
			combined.LastValid.Intersect(status.LastValid)
		if status.LastValid.IsSet() && status.LastValid.Through == combined.LastValid.Through {
			combined.Reason, combined.Watermark = status.Reason, status.Watermark
		}
	}
	return combined
}

// FindRow returns the status row that resolves the entries of a base table, or nil if they need none.
func (s *TableStatuses) FindRow(table []byte) *tablestatus.Status { return s.tables[string(table)].row }

// BlocksView reports whether the view with fingerprint must not be computed.
func (s *TableStatuses) BlocksView(fingerprint string) bool {
	return s.streamed.views.Contains(fingerprint) || s.reported.views.Contains(fingerprint)
}

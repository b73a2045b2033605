package postgres

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/tablestatus"
)

// outdatedRepeatInterval is how soon a cache whose stream has just begun learns that a table is outdated.
const outdatedRepeatInterval = 250 * time.Millisecond

// statusRow is the last status of one table that the connector has written.
type statusRow struct {
	tablestatus.Status
	encoded []byte
	// version is zero if there is none.
	version   freshness.CommitIndex
	writtenAt time.Time
	// isDue says that the next commit repeats the row.
	isDue bool
	// No row that readers see has changed after changedAt. replacedAt is the last such change that no patch can undo.
	changedAt, replacedAt freshness.CommitIndex
	// restoration is nil unless the table is outdated, and it has every row that was overwritten since.
	restoration *restoration
}

func (r *statusRow) markReplaced(index freshness.CommitIndex) {
	r.changedAt, r.replacedAt = index, index
}

// loadStatuses reads the status rows from the Store.
func (g *gate) loadStatuses() {
	for name := range g.tableStates {
		// An error fails the Store, and so the session.
		encoded, version, _ := g.Get(keyspace.AppendTableStatusKey(nil, name))
		row := &statusRow{Status: tablestatus.Decode(encoded), encoded: encoded, version: version}
		if g.statuses[name] = row; !row.LastValid.IsIntact {
			row.changedAt = g.GetPosition()
		}
	}
}

func (g *gate) getStatus(table string) *statusRow {
	if g.statuses[table] == nil {
		g.statuses[table] = &statusRow{}
	}
	return g.statuses[table]
}

// computeStatus returns the status of a table during the pending commits, without its blocked views. newest is its
// record after them. isAhead says that the stream has yet to reach a record that follows DDL.
func (g *gate) computeStatus(name string, newest *record) (status tablestatus.Status, isAhead bool) {
	reached, previous := g.tableStates[name], g.getStatus(name)
	status.Cause = reached.describeRefusal()
	if isAhead = reached == nil || newest.Token != reached.Token || newest.Revision != reached.Revision; isAhead {
		status.Cause = cmp.Or(newest.describeRefusal(), "the connector has not reached its last change")
	}
	if reached == nil {
		return status, isAhead
	}
	status.SwitchIndex, status.AddedFields = reached.start.Switch, reached.start.AddedFields
	status.IsStaging = reached.start.Earlier != nil
	// Only the record that names an earlier mapping blocks the views which do not fit its rows.
	keepsRows := (reached.keepsRows(newest.Mapping) || reached.keepsRows(reached.Mapping) &&
		newest.EarlierToken == reached.Token) && (!reached.start.HasEarlierRows || reached.Earlier != nil)
	if status.Cause == "" || !keepsRows || previous.version == 0 || previous.IsRefused() {
		return status, isAhead
	}
	if status.LastValid = previous.LastValid; previous.Cause == "" {
		status.LastValid = tablestatus.Interval{From: previous.version, Through: g.GetPosition()}
	}
	// In any other state, a later commit from another connector can change a row without a new status.
	status.LastValid.IsIntact = previous.changedAt <= status.LastValid.Through &&
		(reached.start.IsStaging && !status.IsStaging || reached.Shape == nil)
	return status, isAhead
}

// addStatuses returns g.pending with the status rows. If the stream has not reached a table's record in records, any
// pending commit can follow the DDL. Connectors notice that at different commits, and a subscriber may change between
// them at any, so each commit repeats the status until the new record arrives.
func (g *gate) addStatuses(records map[string]*record) change.Batch {
	var changed, repeated []string
	blockedViews, hasUnreachedBlock := g.listBlockedViews(records)
	for name, newest := range records {
		status, isAhead := g.computeStatus(name, newest)
		status.BlockedViews = keyspace.NewViewSet(blockedViews...)
		row, encoded := g.getStatus(name), status.Encode()
		if !status.LastValid.IsSet() || status.LastValid.IsIntact || row.replacedAt > status.LastValid.Through {
			row.restoration = nil
		} else if row.Cause == "" && !g.isBehindPeer(status.LastValid.Through) {
			row.restoration = newRestoration(status.LastValid)
		}
		switch {
		case isAhead || hasUnreachedBlock:
			repeated, row.version = append(repeated, name), g.pendingCommits[len(g.pendingCommits)-1].index
		case row.isDue || row.version == 0 || !bytes.Equal(row.encoded, encoded) ||
			(status.LastValid.IsSet() || status.IsStaging) && time.Since(row.writtenAt) >= outdatedRepeatInterval:
			changed, row.version = append(changed, name), g.pendingCommits[0].index
		default:
			continue
		}
		row.Status, row.encoded, row.writtenAt, row.isDue = status, encoded, time.Now(), false
	}
	if changed == nil && repeated == nil {
		return g.pending
	}
	changes := make(change.Batch, 0, len(g.pending)+statusReserveBytes)
	names, copiedLength := append(changed, repeated...), 0
	for _, next := range g.pendingCommits {
		changes, copiedLength = append(changes, g.pending[copiedLength:next.offset]...), next.offset
		for _, name := range names {
			changes = changes.AppendSet(next.index, keyspace.AppendTableStatusKey(nil, name), g.statuses[name].encoded)
		}
		names = repeated
	}
	return append(changes, g.pending[copiedLength:]...)
}

// statusReserveBytes usually spares a large segment a second copy for its statuses and its checkpoint.
const statusReserveBytes = 512

// listBlockedViews returns the views that records or the stream's own block, and reports whether only records block
// one.
func (g *gate) listBlockedViews(records map[string]*record) (fingerprints []string, hasUnreachedBlock bool) {
	var reached, newest []string
	for name, known := range records {
		newest = known.BlockedViews
		if state := g.tableStates[name]; state != nil {
			reached = state.BlockedViews
		}
	}
	fingerprints = slices.Compact(slices.Sorted(slices.Values(slices.Concat(reached, newest))))
	return fingerprints, len(fingerprints) > len(reached)
}

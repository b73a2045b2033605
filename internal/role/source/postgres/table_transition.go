package postgres

import (
	"bytes"
	"cmp"
	"encoding/json"
	"maps"
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/tablestatus"
)

// maxTombstoneCleanupCount bounds the stall at the end of a load. Remaining tombstones only take space.
const maxTombstoneCleanupCount = 100_000

// applyRecord follows the record of the table called name, which is deleted if encoded is nil. A record that no
// connector has written says nothing about the rows in the Store.
func (d *decoder) applyRecord(index freshness.CommitIndex, name string, encoded []byte) error {
	previous := d.tableStates[name]
	if previous != nil && bytes.Equal(previous.encoded, encoded) {
		return nil
	}
	next, err := decodeRecord(slices.Clone(encoded))
	if err != nil || next.Sequence != previous.getRecord().getSequence()+1 {
		return &invalidation{offset: d.offset, reason: "the record of table " + name +
			" in system_rows was restored, deleted or edited"}
	}
	if !slices.Equal(previous.getRecord().getBlockedViews(), next.BlockedViews) {
		for table := range d.tableStates {
			d.getStatus(table).isDue = true
		}
	}
	if previous == nil || previous.Token != next.Token {
		return d.beginLoad(index, name, previous, next)
	}
	state := previous.clone()
	if state.record = next; next.Shape == nil {
		return d.replaceState(index, state)
	}
	if next.Earlier == nil {
		state.start.Earlier = nil
	}
	for oid := range next.Shape.Leaves {
		if !previous.Shape.HasLeaf(oid) {
			state.start.Leaves[oid] = index
		}
	}
	_, removedOIDs := previous.Shape.RemoveLeaves(next.Shape)
	for _, oid := range removedOIDs {
		state.start.RemovedLeaves[oid] = index
	}
	addedColumns := next.Shape.Columns[len(previous.Shape.Columns):]
	for i, column := range addedColumns {
		if state.start.Columns[column.Name] = index; !previous.isLoading() {
			field := tablestatus.AddedField{Index: index, Name: column.Name, Member: next.AddedMembers[i]}
			state.start.AddedFields = append(state.start.AddedFields, field)
		}
	}
	if next.LeafLoadCount != previous.LeafLoadCount {
		begun := backlog{Cause: describeFilledLeaf(next.Shape), AwaitsWriters: true}
		begun.AddedLeaves = previous.UnconfirmedLeaves
		return d.beginBacklog(index, state, begun, nil)
	} else if removedOIDs == nil && len(addedColumns) == 0 {
		return d.replaceState(index, state)
	} else if previous.isLoading() {
		return d.beginBacklog(index, state, backlog{Cause: "its columns or partitions changed during a backlog"}, nil)
	}
	d.getStatus(name).markReplaced(index)
	if err := d.replaceState(index, state); err != nil {
		return err
	}
	return d.removeLeaves(index, state, removedOIDs)
}

// beginLoad follows a record with a new token. previous may be nil.
func (d *decoder) beginLoad(index freshness.CommitIndex, name string, previous *tableState, next *record) error {
	state := &tableState{name: name, record: next, start: startIndexes{Load: index}}
	if previous != nil {
		state.start.AddedFields, state.start.Switch = previous.start.AddedFields, previous.start.Switch
		state.start.HasEarlierRows = previous.start.HasEarlierRows || next.Earlier != nil
		if next.Earlier != nil && !previous.isLoading() {
			state.start.Earlier = &previous.start
		}
	}
	state.start.IsStaging = next.IsStaged && next.isLoading()
	switch {
	case next.IsUnmapped:
		d.env.Logger.Info("the rows of a table without a mapping are deleted", "table", name)
	case next.Shape == nil:
		d.env.Logger.Error("a table is not followed until its problem is repaired", "table", name, "cause", next.Cause)
	case next.isLoading():
		d.reportLoad(state, next.Cause)
	}
	return d.replaceState(index, state)
}

// beginBacklog starts a load of table without a new token, because the changes of the commit at index cannot be
// published with it. log may be nil, or holds those changes.
func (d *decoder) beginBacklog(index freshness.CommitIndex, table *tableState, begun backlog, log *changeLog) error {
	state := table.clone()
	if table.isLoading() {
		// More rows are outdated than those of this commit.
		begun.Leaves, begun.AddedLeaves, log = nil, nil, nil
		begun.AwaitsWriters = begun.AwaitsWriters || table.start.Backlog.AwaitsWriters
	} else {
		state.start.IsStaging = true
	}
	begun.Index, state.start.Earlier = index, nil
	state.start.Backlog, state.backlogLog = begun, make(chan *changeLog, 1)
	if log != nil && d.hasMemoryForBacklog(log) {
		state.backlogBytes = log.byteCount
		state.backlogLog <- log.takeEntries()
	}
	d.reportLoad(state, begun.Cause)
	return d.replaceState(index, state)
}

// hasMemoryForBacklog bounds the logs that wait for a loader, with those that the commit has yet to load. Without its
// log, a loader reads the table with SQL.
func (d *decoder) hasMemoryForBacklog(log *changeLog) bool {
	otherBytes := log.laterBytes
	for _, table := range d.tableStates {
		otherBytes += len(table.backlogLog) * table.backlogBytes
	}
	return otherBytes+min(log.byteCount, maxLogBytes) <= maxResidentBytes
}

// restartLoad voids the patches that loaders of table have yet to commit. It leaves a backlog, because such a loader
// can still mark the record as loaded.
func (d *decoder) restartLoad(index freshness.CommitIndex, table *tableState) error {
	next := table.clone()
	restarted := &next.start.Backlog
	restarted.Index, restarted.Cause = index, cmp.Or(restarted.Cause, table.Cause)
	restarted.Leaves, next.backlogLog = nil, nil
	return d.replaceState(index, next)
}

func (d *decoder) reportLoad(table *tableState, cause string) {
	if table.start.Earlier != nil {
		d.env.Logger.Info("a new mapping is loaded beside the earlier one", "table", table.name)
	} else if table.start.IsStaging {
		d.env.Logger.Warn("a table ages while it is loaded", "table", table.name, "cause", cause)
	} else {
		d.env.Logger.Warn("a table is refused while it is loaded", "table", table.name, "cause", cause)
	}
	d.metrics.reloadCount.WithLabelValues(table.name).Inc()
}

// replaceState makes next the state of its table from index on, and completes a load that it has ended.
func (d *decoder) replaceState(index freshness.CommitIndex, next *tableState) error {
	previous, status := d.tableStates[next.name], d.getStatus(next.name)
	isSameLoad := previous != nil && previous.Token == next.Token
	if isSameLoad && previous.isLoading() && !next.isLoading() {
		status.markReplaced(index)
		if err := d.completeLoad(index, next); err != nil {
			return err
		}
	}
	// Every connector writes the status here, whatever it has written before.
	status.isDue = status.isDue || !isSameLoad || previous.getLoadID() != next.getLoadID() ||
		previous.Revision != next.Revision ||
		previous.isLoading() != next.isLoading() || previous.start.Switch != next.start.Switch
	d.tableStates = maps.Clone(d.tableStates)
	d.tableStates[next.name] = next
	d.tablesVersion++
	start, err := json.Marshal(next.start)
	d.pending = d.pending.AppendSet(index, []byte(startKeyPrefix+next.name), start)
	return err
}

// completeLoad switches the staged rows of table to their next values. Any other load has replaced them all.
func (d *decoder) completeLoad(index freshness.CommitIndex, table *tableState) error {
	d.env.Logger.Info("a table is loaded", "table", table.name)
	start := &table.start
	if start.Switch, start.HasEarlierRows = 0, false; start.IsStaging {
		start.IsStaging, start.Switch = false, index
	}
	start.AddedFields = slices.DeleteFunc(start.AddedFields,
		func(field tablestatus.AddedField) bool { return field.Index < start.Load })
	remainingCount := maxTombstoneCleanupCount
	return d.ScanPrefix([]byte(tombstoneKeyPrefix+table.name+":"), func(key, _ []byte, _ freshness.CommitIndex) bool {
		d.pending = d.pending.AppendDelete(index, key)
		remainingCount--
		return remainingCount > 0
	})
}

package view

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/memory"
	"github.com/betterfield/freshpath/internal/protocol/tablestatus"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/stream"
)

// snapshotRetryDelay follows a snapshot from before the index that a rebuild needs.
const snapshotRetryDelay = logInterval

var (
	errRebuilt       = errors.New("the view has been rebuilt")
	errEarlySnapshot = errors.New("the snapshot precedes the change of a table")
)

// rebuildError says that a status row has changed rows at index which the view does not have.
type rebuildError struct{ index freshness.CommitIndex }

func (e rebuildError) Error() string {
	return fmt.Sprintf("the view needs a snapshot at index=%d", e.index)
}

// stagingSink is the stream.Sink of a view over PostgreSQL tables. It holds their staged rows back, and applies those
// of a table in one transaction at its switch.
type stagingSink struct {
	*dataset
	// staged holds the next values of each table of which the sink has all. It is nil before the first segment.
	staged map[string]change.Batch
}

// BeginReset implements stream.Sink.
func (s *stagingSink) BeginReset(index freshness.CommitIndex) (change.Restore, error) {
	s.staged = nil
	return s.dataset.BeginReset(index)
}

// findCurrentTables sets s.staged. No row of a table without a cause waits for a switch, unless it is staging.
func (s *stagingSink) findCurrentTables() error {
	s.staged = map[string]change.Batch{}
	var keys [][]byte
	for _, table := range s.view.BaseTables {
		keys = append(keys, keyspace.AppendTableStatusKey(nil, table))
	}
	_, err := s.ReadRows(keys, func(keyIndex int, value []byte, _ freshness.CommitIndex) {
		if status := tablestatus.Decode(value); status.Cause == "" && !status.IsStaging {
			s.staged[s.view.BaseTables[keyIndex]] = nil
		}
	})
	return err
}

// ApplySegment implements stream.Sink.
func (s *stagingSink) ApplySegment(segment change.Segment) (err error) {
	if s.staged == nil {
		if err := s.findCurrentTables(); err != nil {
			return err
		}
	}
	// segment.Changes[copiedLength:] is not in output yet.
	var output change.Batch
	copiedLength, maxStagedBytes := 0, s.computeRecentLimit()
	for remaining := segment.Changes; len(remaining) > 0 && err == nil; {
		start := len(segment.Changes) - len(remaining)
		var next change.Change
		next, remaining = remaining.CutFirst()
		if tablestatus.IsStaged(next.Value) {
			output, copiedLength = append(output, segment.Changes[copiedLength:start]...),
				len(segment.Changes)-len(remaining)
			output = s.stageRow(output, next, maxStagedBytes)
		} else if table, isStatus := keyspace.CutTableStatusKey(next.Key); isStatus {
			output, copiedLength = append(output, segment.Changes[copiedLength:start]...), start
			output, err = s.followStatus(output, string(table), &next)
		} else if table := keyspace.GetTable(next.Key); len(s.staged[string(table)]) > 0 {
			// A load without staging has replaced the staged one, and this row may have a held value.
			delete(s.staged, string(table))
		}
	}
	if err != nil {
		return err
	} else if copiedLength > 0 || output != nil {
		segment.Changes = append(output, segment.Changes[copiedLength:]...)
	}
	return s.dataset.ApplySegment(segment)
}

// stageRow appends the previous value if next has set it.
func (s *stagingSink) stageRow(output change.Batch, next change.Change, maxBytes int) change.Batch {
	appendValue := func(changes change.Batch, value []byte, isFound bool) change.Batch {
		if next.Value, next.Kind = value, change.KindSet; !isFound {
			next.Kind = change.KindDelete
		}
		return memory.GrowByDoubling(changes, len(next.Key)+len(value)).Append(next)
	}
	table := string(keyspace.GetTable(next.Key))
	row, _ := tablestatus.DecodeStagedRow(next.Value)
	switch changes, hasAll := s.staged[table]; {
	case !hasAll || len(changes) > maxBytes:
		delete(s.staged, table)
	// Any next value that is held back may be an earlier one of this key.
	case len(changes) > 0 || !row.Previous.IsFound || row.Next == nil ||
		dependsOnDifference(s.view, table, row.Previous.Value, row.Next):
		s.staged[table] = appendValue(changes, row.Next, row.Next != nil)
	}
	if row.ReplacesPrevious {
		return appendValue(output, row.Previous.Value, row.Previous.IsFound)
	}
	return output
}

// followStatus appends the changes that a status row of table stands for.
func (s *stagingSink) followStatus(output change.Batch, table string, row *change.Change) (change.Batch, error) {
	status := tablestatus.Decode(row.Value)
	changes, hasAll := s.staged[table]
	isSwitch := status.SwitchIndex == row.Index
	if isSwitch && !hasAll || slices.ContainsFunc(status.AddedFields, func(field tablestatus.AddedField) bool {
		return field.Index == row.Index && dependsOnField(s.view, table, field.Name)
	}) {
		return nil, rebuildError{index: row.Index}
	}
	if isSwitch {
		output = appendLastChanges(output, changes, row.Index)
	}
	if isSwitch || status.Cause == "" && !status.IsStaging {
		s.staged[table] = nil
	}
	return output, nil
}

// appendLastChanges appends the last of changes for each key, at index and in key order. Patches have left them almost
// in that order, which a view with joins needs.
func appendLastChanges(output, changes change.Batch, index freshness.CommitIndex) change.Batch {
	// The garbage collector would scan a pointer for each change.
	type keyLocation struct{ changeOffset, keyStart, keyEnd int }
	var locations []keyLocation
	for remaining := changes; len(remaining) > 0; {
		offset := len(changes) - len(remaining)
		var next change.Change
		next, remaining = remaining.CutFirst()
		keyStart := offset + bytes.Index(changes[offset:], next.Key)
		locations = append(memory.GrowByDoubling(locations, 1), keyLocation{offset, keyStart, keyStart + len(next.Key)})
	}
	compareKeys := func(a, b keyLocation) int {
		return bytes.Compare(changes[a.keyStart:a.keyEnd], changes[b.keyStart:b.keyEnd])
	}
	slices.SortFunc(locations, func(a, b keyLocation) int {
		return cmp.Or(compareKeys(a, b), b.changeOffset-a.changeOffset)
	})
	output = slices.Grow(output, len(changes))
	locations = slices.CompactFunc(locations, func(a, b keyLocation) bool { return compareKeys(a, b) == 0 })
	for _, location := range locations {
		next, _ := changes[location.changeOffset:].CutFirst()
		next.Index = index
		output = output.Append(next)
	}
	return output
}

func dependsOnField(view *config.View, table, field string) bool {
	return view.DependsOnField(table, field) ||
		slices.ContainsFunc(view.InputViews, func(input *config.View) bool {
			return dependsOnField(input, table, field)
		})
}

func dependsOnDifference(view *config.View, table string, previous, next []byte) bool {
	return view.DependsOnDifference(table, previous, next) ||
		slices.ContainsFunc(view.InputViews, func(input *config.View) bool {
			return dependsOnDifference(input, table, previous, next)
		})
}

// followInputs passes the view's stream to follow. It replaces the view by a snapshot whenever that stream cannot
// continue it, and the earlier rows are served meanwhile.
func (d *dataset) followInputs(ctx context.Context, follow func(stream.Sink, *freshness.Tracker) error) error {
	if !d.view.CanBaseRowsFail {
		return follow(d, d.tracker)
	}
	for {
		err := follow(&stagingSink{dataset: d}, d.tracker)
		needed, needsRebuild := errors.AsType[rebuildError](err)
		if !needsRebuild {
			return err
		}
		for err = errEarlySnapshot; errors.Is(err, errEarlySnapshot); {
			sink := &rebuildSink{dataset: d, minIndex: needed.index, emptyTracker: freshness.NewTracker(0)}
			sink.emptyTracker.SetLineage(d.tracker.GetLineage())
			if err = follow(sink, sink.emptyTracker); errors.Is(err, errEarlySnapshot) {
				watch.Sleep(ctx, snapshotRetryDelay)
			}
		}
		if !errors.Is(err, errRebuilt) {
			return err
		}
	}
}

// rebuildSink takes one snapshot, and then ends its stream with errRebuilt.
type rebuildSink struct {
	*dataset
	change.Restore
	minIndex, index freshness.CommitIndex
	// emptyTracker is that of the stream.
	emptyTracker *freshness.Tracker
}

// BeginReset implements stream.Sink.
func (s *rebuildSink) BeginReset(index freshness.CommitIndex) (_ change.Restore, err error) {
	if index < s.minIndex {
		return nil, errEarlySnapshot
	}
	s.index = index
	s.Restore, err = s.dataset.BeginReset(index)
	return s, err
}

// Commit implements change.Restore.
func (s *rebuildSink) Commit() error {
	s.tracker.SetLineage(s.emptyTracker.GetLineage())
	if err := s.Restore.Commit(); err != nil {
		return err
	}
	s.tracker.Advance(s.index, freshness.Watermark{})
	return errRebuilt
}

package verify

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/tablestatus"
	"github.com/betterfield/freshpath/internal/role/view/dataflow"
)

// positionTimeout bounds how long an answer waits for the reference to reach its as-of.
const positionTimeout = 5 * time.Second

// These end a sample. Its stream has not advanced past the cause.
var (
	errMemoryLimit   = errors.New("the sample exceeds its share of the memory limit")
	errDiscontinuity = errors.New("the rows have changed without a list of changes")
)

// sample is the stream.Sink that fills the reference of some slots of one table, from one snapshot on.
type sample struct {
	*reference
	table    *config.Table
	slots    keyspace.SlotRange
	maxBytes int
	// isPostgres says that the base tables have status rows.
	isPostgres bool
	clock      clock.Clock
	commits    *timeline
	tracker    *freshness.Tracker
	// loaded is closed at the end of the snapshot. The next three fields are constant from then on.
	loaded        chan struct{}
	startIndex    freshness.CommitIndex
	loadStartedAt time.Time
	// incomparableCause is empty unless a status row says that the stored rows are not those that caches answer.
	incomparableCause string
	usedBytes         atomic.Int64

	// The remaining fields belong to the stream's goroutine. pipeline is nil for a base table.
	pipeline                   *dataflow.Pipeline
	snapshotBytes, statusCount int
	newestVersion              freshness.CommitIndex
}

func (s *sample) buildFilter() change.Filter {
	filter := change.Filter{Slots: s.slots, Tables: s.table.BaseTables}
	if s.table.View != nil {
		filter = (&dataflow.Options{View: s.table.View, Slots: s.slots}).BuildInputFilter()
	}
	filter.ResolvesRows = s.isPostgres
	return filter
}

// BeginReset implements stream.Sink.
func (s *sample) BeginReset(index freshness.CommitIndex) (change.Restore, error) {
	if s.startIndex != 0 {
		return nil, errDiscontinuity
	}
	if s.startIndex, s.loadStartedAt = index, time.Now(); s.table.View != nil {
		s.pipeline = dataflow.New(dataflow.Options{
			View: s.table.View, Slots: s.slots, Index: index, CheckProgress: s.checkMemory,
		})
	}
	return s, nil
}

// checkMemory also bounds the size of the snapshot, of which a view can discard most rows.
func (s *sample) checkMemory(pipelineBytes int) error {
	_, referenceBytes := s.getSize()
	usedBytes := max(s.snapshotBytes, referenceBytes+pipelineBytes)
	if s.usedBytes.Store(int64(usedBytes)); usedBytes > s.maxBytes {
		return errMemoryLimit
	}
	return nil
}

func (s *sample) checkState() error {
	if s.pipeline == nil {
		return s.checkMemory(0)
	} else if err := s.pipeline.GetError(); err != nil {
		return err
	}
	return s.checkMemory(s.pipeline.GetMemoryBytes())
}

func isStatusKey(key []byte) bool {
	_, isStatus := keyspace.CutTableStatusKey(key)
	return isStatus
}

// AddRows implements change.Restore.
func (s *sample) AddRows(rows change.Batch) error {
	s.snapshotBytes += len(rows)
	for row := range rows.All() {
		if isStatusKey(row.Key) {
			s.readStatus(&row)
		} else if s.newestVersion = max(s.newestVersion, row.Index); s.pipeline == nil {
			s.addVersion(row.Key, rowVersion{row.Index, string(row.Value), true}, 0)
		}
	}
	if s.pipeline != nil {
		s.pipeline.LoadRows(rows)
	}
	return s.checkState()
}

func (s *sample) readStatus(row *change.Change) {
	table, _ := keyspace.CutTableStatusKey(row.Key)
	switch status := tablestatus.Decode(row.Value); {
	case string(table) == keyspace.AllTables:
		s.incomparableCause = config.RestoringReason
	case status.Cause != "":
		s.incomparableCause = fmt.Sprintf("table=%s is outdated: %s", table, status.Cause)
	case status.IsStaging || status.SwitchIndex != 0:
		s.incomparableCause = fmt.Sprintf("table=%s has staged rows", table)
	}
	s.statusCount++
}

// Commit implements change.Restore.
func (s *sample) Commit() error {
	s.commits.recordCommit(uint64(s.newestVersion), s.clock.Now())
	if s.isPostgres && s.statusCount < len(s.table.BaseTables) {
		s.incomparableCause = "a base table is not loaded yet"
	}
	if s.pipeline != nil {
		if err := s.loadViewRows(); err != nil {
			return err
		}
	}
	close(s.loaded)
	return nil
}

// Abort implements change.Restore. The next BeginReset ends the sample.
func (s *sample) Abort() {}

func (s *sample) loadViewRows() error {
	s.pipeline.FinishLoad()
	if err := s.checkState(); err != nil {
		return err
	}
	var buffer []byte
	rows, pipelineBytes := s.pipeline.TakeSnapshot(), s.pipeline.GetMemoryBytes()
	for key := range rows.ListKeys() {
		if value, version := rows.ReadRow(&buffer, key); !isStatusKey(key) {
			s.addVersion(key, rowVersion{s.startIndex, string(value), version != 0}, 0)
		}
		if err := s.checkMemory(pipelineBytes); err != nil {
			return err
		}
	}
	return nil
}

// ApplySegment implements stream.Sink.
func (s *sample) ApplySegment(segment change.Segment) error {
	changes, receivedAt := slices.Collect(segment.Changes.All()), s.clock.Now()
	if len(changes) == 0 {
		return nil
	}
	if slices.ContainsFunc(changes, func(next change.Change) bool { return isStatusKey(next.Key) }) {
		return errDiscontinuity
	}
	s.commits.recordCommit(uint64(changes[len(changes)-1].Index), receivedAt)
	output := segment.Changes
	if s.pipeline != nil {
		result := s.pipeline.ApplyChanges(changes)
		if output = result.Output; result.NeedsReset && s.pipeline.GetError() == nil {
			return errDiscontinuity
		}
	}
	for next := range output.All() {
		s.addVersion(next.Key, rowVersion{next.Index, string(next.Value), next.Kind == change.KindSet}, receivedAt)
	}
	return s.checkState()
}

// waitUntilDecidable reports whether the reference has the rows at index. ctx must end with the sample.
func (s *sample) waitUntilDecidable(ctx context.Context, index freshness.CommitIndex) bool {
	if s.incomparableCause != "" || index < s.startIndex {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, positionTimeout)
	defer cancel()
	return s.tracker.WaitForPosition(ctx, index)
}

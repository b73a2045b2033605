package storage

import (
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/betterfield/freshpath/internal/change"
	"github.com/betterfield/freshpath/internal/freshness"
)

const (
	// The writer waits while Pebble has more than maxMemtableCount full write buffers, or more than
	// maxSublevelCount sorted runs in level 0.
	maxMemtableCount     = 4
	maxSublevelCount     = 24
	capacityPollInterval = 2 * time.Millisecond
)

// ApplySegment implements stream.Sink. Readers see all of the segment or none of it. It does not
// sync. An invalid segment is refused without effect; any other error is a failure of the Store.
func (s *Store) ApplySegment(segment change.Segment) error {
	g, err := s.acquireGeneration()
	if err != nil {
		return err
	}
	defer g.release()
	if err := validateSegment(segment, g.getPosition()); err != nil || segment.Through == segment.From {
		return err
	}
	return s.failure.record(g.applySegment(segment))
}

func validateSegment(segment change.Segment, position freshness.CommitIndex) error {
	if segment.From != position || segment.Through > freshness.MaxCommitIndex {
		return fmt.Errorf("segment from=%d through=%d does not continue position=%d", segment.From, segment.Through, position)
	}
	if len(segment.Changes) > maxRecordBytes {
		return fmt.Errorf("segment of length=%d exceeds the limit of %d bytes", len(segment.Changes), maxRecordBytes)
	}
	for next := range segment.Changes.All() {
		if err := validateChange(&next); err != nil {
			return err
		}
	}
	return segment.Validate()
}

func (g *generation) applySegment(segment change.Segment) error {
	isFileComplete, err := g.log.append(segment)
	if err != nil {
		return fmt.Errorf("append to the change log: %w", err)
	}
	g.rowCache.applyChanges(segment.Changes)
	// A position without changes reaches Pebble once per file, so that every file can be trimmed.
	if len(segment.Changes) > 0 || isFileComplete {
		if err := g.commitRows(segment); err != nil {
			return err
		}
	}
	g.tail.Append(segment)
	g.position.Store(uint64(segment.Through))
	if isFileComplete {
		return g.trimLog()
	}
	return nil
}

func (g *generation) replaySegment(segment change.Segment) error {
	if err := validateSegment(segment, segment.From); err != nil {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return g.commitRows(segment)
}

// commitRows writes the changes and their position to Pebble as one batch.
func (g *generation) commitRows(segment change.Segment) error {
	if err := g.waitForCapacity(len(segment.Changes)); err != nil {
		return err
	}
	batch := g.db.NewBatch()
	defer func() { _ = batch.Close() }()
	var versionBuffer [10]byte
	for next := range segment.Changes.All() {
		if next.Kind == change.KindDelete {
			_ = batch.Delete(next.Key, nil) // Only an indexed batch can fail.
			continue
		}
		version := appendRow(versionBuffer[:0], next.Index, nil)
		operation := batch.SetDeferred(len(next.Key), len(version)+len(next.Value))
		copy(operation.Key, next.Key)
		copy(operation.Value[copy(operation.Value, version):], next.Value)
		_ = operation.Finish()
	}
	_ = batch.Set(positionKey, appendRow(versionBuffer[:0], segment.Through, nil), nil)
	// Pebble can flush and compact a batch before it publishes the batch's sequence number. Without a
	// snapshot, that drops the versions that readers still see (journal/simulation.md).
	snapshot := g.db.NewSnapshot()
	return errors.Join(batch.Commit(pebble.NoSync), snapshot.Close())
}

// waitForCapacity blocks while flushes or compactions are too far behind, until the Store fails.
func (g *generation) waitForCapacity(byteCount int) error {
	if g.uncheckedBytes += int64(byteCount); g.uncheckedBytes < g.options.MemtableBytes/4 {
		return nil
	}
	g.uncheckedBytes = 0
	for {
		metrics := g.db.Metrics()
		if int64(metrics.MemTable.Size) <= maxMemtableCount*g.options.MemtableBytes && metrics.Levels[0].Sublevels <= maxSublevelCount {
			return nil
		}
		// With a single write buffer and no compaction in progress, waiting would not end.
		if metrics.MemTable.Count == 1 && metrics.Compact.NumInProgress == 0 {
			return nil
		}
		select {
		case <-g.failure.done:
			return g.failure.getCause()
		case <-time.After(capacityPollInterval):
		}
	}
}

func (g *generation) trimLog() error {
	flushedPosition, err := g.readFlushedPosition()
	if err != nil {
		return err
	}
	needsFlush, err := g.log.trim(flushedPosition)
	if err == nil && needsFlush {
		_, err = g.db.AsyncFlush()
	}
	return err
}

// flush waits until every row is in a durable table, or the Store fails.
func (g *generation) flush() error {
	flushed, err := g.db.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
	case <-g.failure.done:
	}
	return g.failure.getCause()
}

package storage

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/threads"
)

const (
	// maxMemtableGrowth is the factor by which a memtable may pass its size while the previous one is flushed.
	maxMemtableGrowth = 2
	// A flush waits while level 0 has more than maxSublevelCount sorted runs.
	maxSublevelCount     = 40
	capacityPollInterval = 10 * time.Millisecond
	// logSyncBytes bounds the dirty pages of the change log. The kernel would otherwise write gigabytes
	// at once, in front of the Raft log's syncs (journal/bulk-feeds.md).
	logSyncBytes = 4 << 20
)

// startBackgroundWork starts what is due after a segment. It blocks while the memtables are at their limit.
func (g *generation) startBackgroundWork(segmentBytes int, isLogFileComplete bool) error {
	if g.unsyncedBytes += segmentBytes; g.unsyncedBytes >= logSyncBytes && len(g.syncSemaphore) == 0 {
		g.unsyncedBytes = 0
		g.syncSemaphore <- struct{}{}
		g.runInBackground(g.log.sync, g.syncSemaphore)
	}
	isLogFull := isLogFileComplete && g.trimLog()
	active := g.getActiveMemtable()
	g.options.SetBulkPause(computeBulkPause(g.sublevelCount.Load(), active.byteCount, g.flushBytes))
	if isDue := isLogFull || active.byteCount >= g.flushBytes; isDue && len(g.flushSemaphore) == 0 || active.byteCount >= maxMemtableGrowth*g.flushBytes {
		return g.startFlush(active)
	}
	return nil
}

// trimLog reports whether the retention needs a flush. Files are removed in the background,
// because that frees their pages and can wait for the disk.
func (g *generation) trimLog() (needsFlush bool) {
	removed, needsFlush := g.log.trim(freshness.CommitIndex(g.flushedPosition.Load()), g.log.retentionBytes)
	if len(removed) > 0 {
		g.removalSemaphore <- struct{}{}
		g.runInBackground(func() error { return g.log.removeFiles(removed) }, g.removalSemaphore)
	}
	return needsFlush
}

// runInBackground calls work, whose error fails the Store, and then releases semaphore, if any.
// g must not be closed during the call.
func (g *generation) runInBackground(work func() error, semaphore chan struct{}) {
	g.userCount.Add(1)
	go func() {
		defer g.release()
		_ = g.failure.record(work())
		if semaphore != nil {
			<-semaphore
		}
	}()
}

// startFlush waits for the previous flush, and replaces the active memtable.
func (g *generation) startFlush(frozen *memtable) error {
	// A store that has stopped must not slow the cluster for as long as its disk hangs.
	if len(g.flushSemaphore) > 0 {
		g.options.SetBulkPause(0)
	}
	g.flushSemaphore <- struct{}{}
	// After an interrupted flush, the state still needs that flush's memtable.
	if g.isEnding() {
		<-g.flushSemaphore
		return g.failure.getCause()
	}
	next := frozen.newSuccessor()
	g.publishState(next, frozen)
	g.runInBackground(func() error {
		if !g.waitForCompactions() {
			return nil
		}
		g.enforceSnapshotQuota()
		err := g.flushMemtables(frozen)
		if err == nil {
			g.publishState(next)
		}
		if len(g.trackingSemaphore) == 0 {
			g.trackingSemaphore <- struct{}{}
			g.runInBackground(g.trackSublevels, g.trackingSemaphore)
		}
		return err
	}, g.flushSemaphore)
	return nil
}

// isEnding reports whether g has failed or is closing. That interrupts a flush, which the log makes unnecessary.
func (g *generation) isEnding() bool {
	return g.userCount.Load()&closingBit != 0 || g.failure.getCause() != nil
}

// flushMemtables gives Pebble the position of memtables, which are newest first, and the last change of
// each of their keys. Any error is a failure of the Store.
func (g *generation) flushMemtables(memtables ...*memtable) error {
	threads.Expand()
	position := memtables[0].getPosition()
	changes := newSortedChanges(memtables, position, selectEveryChange)
	for changes.sortNextRun() {
		if err := g.failure.getCause(); err != nil {
			return err
		}
	}
	writer := g.newTableWriter(g.directory)
	err := writer.writeChange(&change.Change{Key: positionKey, Index: position})
	if err == nil {
		err = writeChunks(writer, changes, g.db.EstimateDiskUsage)
	}
	if err = errors.Join(err, writer.finishTable()); err == nil {
		err = g.db.Ingest(context.Background(), writer.paths)
	}
	if err != nil {
		err = fmt.Errorf("flush the rows through index=%d: %w", position, err)
	}
	// Ingest returns no error after Fatalf, so the Store can have failed regardless.
	if err = g.failure.record(err); err == nil {
		g.flushedPosition.Store(uint64(position))
	}
	return err
}

// waitForCompactions blocks while level 0 is too deep. It returns false if g is ending.
func (g *generation) waitForCompactions() bool {
	for ; !g.isEnding(); time.Sleep(capacityPollInterval) {
		// With no compaction in progress, waiting would not end.
		if metrics := g.db.Metrics(); g.computeDepth(metrics) <= maxSublevelCount || metrics.Compact.NumInProgress == 0 {
			return true
		}
	}
	return false
}

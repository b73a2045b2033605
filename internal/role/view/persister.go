package view

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/threads"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/role/view/checkpoint"
	"github.com/betterfield/freshpath/internal/role/view/dataflow"
	"github.com/betterfield/freshpath/internal/role/view/tiered"
)

const (
	logInterval       = 200 * time.Millisecond
	diskRetryInterval = 10 * time.Second
	// A checkpoint is due when the log exceeds both minCheckpointLogBytes and checkpointLogFactor times the size of the
	// state. It also makes each row move at its next write. maxCheckpointLogBytes bounds the time of a restart.
	checkpointLogFactor   = 4
	minCheckpointLogBytes = 4 << 20
	maxCheckpointLogBytes = 32 << 20
	checkpointBatchBytes  = 256 << 10
	maxSpareBytes         = 8 << 20
)

// persister copies a dataset's state to disk in the background. The state can be recomputed, so a
// disk error is counted and retried, and a view in memory keeps serving.
type persister struct {
	dataset   *dataset
	directory *checkpoint.Directory
	logger    *slog.Logger
	// spare is the memory of the last segment written, which the next but one reuses.
	spare change.Batch
	// syncedDisk has replaced the checkpoint.
	syncedDisk *tiered.Disk
}

// recovery is a checkpoint.Loader. Replaying the log refills the tail, so subscribers can resume.
type recovery struct {
	dataset  *dataset
	pipeline *dataflow.Pipeline
}

func (r *recovery) BeginLoad(index freshness.CommitIndex) {
	r.pipeline = r.dataset.newPipeline(index)
	r.dataset.tail.Reset(index)
}

func (r *recovery) LoadRows(rows change.Batch) { r.pipeline.LoadState(rows) }

// ReplaySegment leaves its errors to the context of the recovery and to the disk, which are their only causes.
func (r *recovery) ReplaySegment(segment change.Segment) {
	r.pipeline.FinishLoad()
	_ = r.dataset.splitSegment(segment, func(from, through freshness.CommitIndex, changes []change.Change) error {
		result := r.pipeline.ReplayChanges(changes)
		if err := r.dataset.spillDuringLoad(r.pipeline); err != nil {
			return err
		} else if err := r.dataset.recordLoadingBytes(r.pipeline.GetMemoryBytes()); err != nil {
			return err
		}
		r.dataset.publishOutput(from, through, result)
		return nil
	})
}

// recoverState fills the dataset from its checkpoint, or else opens its disk with diskMemoryBytes. If that fails, it
// stays empty and is backfilled. It returns the disk that it has opened, or nil.
func (p *persister) recoverState(ctx context.Context, diskMemoryBytes int) *tiered.Disk {
	disk, err := p.dataset.disks.recoverDisk(!p.directory.HasCheckpoint(), diskMemoryBytes)
	if err = errors.Join(err, p.recoverCheckpoint(ctx)); disk != nil {
		err = p.openDisk(disk)
	}
	if err != nil && ctx.Err() == nil {
		p.dataset.metrics.diskErrors.Inc()
		p.logger.Warn("the stored view state is unreadable and will be rebuilt", "error", err)
	}
	return disk
}

func (p *persister) recoverCheckpoint(ctx context.Context) error {
	loader := &recovery{dataset: p.dataset}
	position, err := p.directory.Recover(ctx, loader)
	if err == nil && position > 0 {
		loader.pipeline.FinishLoad()
		err = loader.pipeline.GetError()
	}
	if p.dataset.metrics.loadingBytes.Store(0); err == nil && position > 0 {
		p.serveRecovered(loader.pipeline, position, p.directory.ReadLineage())
	} else if loader.pipeline != nil {
		p.dataset.disks.removeDisk(loader.pipeline.GetDisk())
	}
	return err
}

func (p *persister) openDisk(disk *tiered.Disk) error {
	pipeline, lineage, err := p.dataset.openPipeline(disk)
	if err != nil {
		p.dataset.disks.removeDisk(disk)
		return err
	}
	p.dataset.tail.Reset(pipeline.Index)
	p.serveRecovered(pipeline, pipeline.Index, lineage)
	return nil
}

func (p *persister) serveRecovered(
	pipeline *dataflow.Pipeline, position freshness.CommitIndex, lineage freshness.Lineage,
) {
	p.dataset.tracker.SetLineage(lineage)
	p.dataset.replacePipeline(pipeline, position, pipeline.GetDisk() != nil)
	p.dataset.tracker.Advance(position, freshness.Watermark{})
}

// run persists until ctx ends, and then writes the rest of the log.
func (p *persister) run(ctx context.Context, nodeName string) {
	defer p.directory.CloseLog()
	for watch.WaitForTick(ctx, nodeName, logInterval) {
		if err := p.persistState(ctx); err != nil && ctx.Err() == nil {
			p.dataset.metrics.diskErrors.Inc()
			p.logger.Warn("cannot write the view state", "error", err, "retry_after", diskRetryInterval)
			p.markLogGap()
			watch.Sleep(ctx, diskRetryInterval)
		}
	}
	if d := p.dataset; d.lockPipeline() {
		if d.pipeline.GetDisk() != nil {
			d.spillServingTables(true)
		}
		d.writeMutex.Unlock()
	}
	if err := p.flushLog(); err != nil {
		p.logger.Warn("cannot write the view state", "error", err)
	}
}

func (p *persister) markLogGap() {
	p.dataset.writeMutex.Lock()
	defer p.dataset.writeMutex.Unlock()
	p.dataset.hasLogGap = true
}

func (p *persister) persistState(ctx context.Context) error {
	d := p.dataset
	if !d.lockPipeline() {
		return errStopped
	}
	rowCount, stateBytes := d.pipeline.GetSize()
	d.spillServingTables(true)
	d.shrinkDisk(d.pipeline, true)
	d.recordSize()
	disk := d.pipeline.GetDisk()
	isDue := d.hasLogGap || p.directory.GetLogBytes() > min(max(minCheckpointLogBytes, checkpointLogFactor*stateBytes), maxCheckpointLogBytes)
	d.writeMutex.Unlock()
	d.metrics.stateRows.Set(float64(rowCount))
	d.metrics.stateBytes.Set(float64(stateBytes))
	switch {
	case disk != nil:
		return p.replaceCheckpoint(disk)
	case isDue:
		return p.writeCheckpoint(ctx)
	default:
		return p.flushLog()
	}
}

// replaceCheckpoint makes a restart use disk.
func (p *persister) replaceCheckpoint(disk *tiered.Disk) (err error) {
	if err = disk.GetError(); err != nil {
		return p.dataset.stopForDisk(err)
	}
	if disk != p.syncedDisk {
		if err = disk.Sync(); err == nil {
			err = p.directory.RemoveAll()
		}
	}
	if err == nil {
		p.syncedDisk = disk
	}
	return err
}

// takeUnlogged returns the segment that continues the log, which is empty after a gap. The caller
// holds the dataset's writeMutex.
func (p *persister) takeUnlogged() change.Segment {
	d := p.dataset
	segment := d.unlogged
	d.unlogged = change.Segment{From: d.position, Through: d.position, Changes: p.spare[:0]}
	if p.spare = segment.Changes; cap(p.spare) > maxSpareBytes {
		p.spare = nil
	}
	if d.hasLogGap {
		return change.Segment{}
	}
	return segment
}

func (p *persister) flushLog() error {
	p.dataset.writeMutex.Lock()
	segment := p.takeUnlogged()
	p.dataset.writeMutex.Unlock()
	return p.appendSegment(segment)
}

// saveLineage follows the taking of the state that is to be written.
func (p *persister) saveLineage() error {
	return p.directory.SaveLineage(p.dataset.tracker.GetLineage())
}

func (p *persister) appendSegment(segment change.Segment) error {
	if segment.From == segment.Through {
		return nil
	}
	if err := p.saveLineage(); err != nil {
		return err
	}
	return p.directory.AppendSegment(segment)
}

func (p *persister) writeCheckpoint(ctx context.Context) error {
	d := p.dataset
	if !d.lockPipeline() {
		return errStopped
	} else if d.pipeline.GetDisk() != nil {
		d.writeMutex.Unlock()
		return nil
	}
	segment, snapshot, index := p.takeUnlogged(), d.pipeline.TakeSnapshot(), d.position
	d.hasLogGap = false
	d.writeMutex.Unlock()
	if err := errors.Join(p.saveLineage(), p.appendSegment(segment)); err != nil {
		return err
	}
	threads.Expand()
	writer, err := p.directory.BeginCheckpoint(index)
	if err != nil {
		return err
	}
	if err := p.writeRows(ctx, writer, snapshot); err != nil {
		writer.Abort()
		return err
	}
	if err := writer.Commit(); err != nil {
		return err
	}
	d.metrics.checkpoints.Inc()
	return nil
}

// writeRows also keeps the log flowing, which would otherwise overflow during a long checkpoint.
func (p *persister) writeRows(ctx context.Context, writer *checkpoint.Writer, snapshot *dataflow.Snapshot) error {
	var rows change.Batch
	for row := range snapshot.ListState() {
		if rows = rows.Append(row); len(rows) < checkpointBatchBytes {
			continue
		}
		if err := errors.Join(ctx.Err(), writer.AddRows(rows), p.flushLog()); err != nil {
			return err
		}
		rows = rows[:0]
	}
	return writer.AddRows(rows)
}

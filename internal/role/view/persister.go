package view

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/role/view/checkpoint"
	"github.com/betterfield/freshpath/internal/role/view/dataflow"
)

const (
	logInterval       = 200 * time.Millisecond
	diskRetryInterval = 10 * time.Second
	// A checkpoint is due when the log exceeds both minCheckpointLogBytes and the size of the state.
	// That bounds the disk writes, and the time of a restart, to about twice the minimum.
	minCheckpointLogBytes = 4 << 20
	checkpointBatchBytes  = 256 << 10
	maxSpareBytes         = 8 << 20
)

// persister copies a dataset's state to disk in the background. The state can be recomputed, so a
// disk error is counted and retried, and the view keeps serving.
type persister struct {
	dataset   *dataset
	directory *checkpoint.Directory
	logger    *slog.Logger
	// spare is the memory of the last segment written, which the next but one reuses.
	spare change.Batch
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

// ReplaySegment leaves its errors to the context of the recovery, whose end is their only cause.
func (r *recovery) ReplaySegment(segment change.Segment) {
	r.pipeline.FinishLoad()
	_ = r.dataset.splitSegment(segment, func(from, through freshness.CommitIndex, changes []change.Change) error {
		result := r.pipeline.ReplayChanges(changes)
		if err := r.dataset.recordLoadingBytes(r.pipeline.GetMemoryBytes()); err != nil {
			return err
		}
		r.dataset.publishOutput(from, through, result)
		return nil
	})
}

// recoverState fills the dataset from disk. If that fails, it stays empty and is backfilled.
func (p *persister) recoverState(ctx context.Context) {
	loader := &recovery{dataset: p.dataset}
	position, err := p.directory.Recover(ctx, loader)
	if err == nil && position > 0 {
		loader.pipeline.FinishLoad()
		err = loader.pipeline.GetError()
	}
	p.dataset.metrics.loadingBytes.Store(0)
	if err == nil && position > 0 {
		p.dataset.tracker.SetLineage(p.directory.ReadLineage())
		p.dataset.replacePipeline(loader.pipeline, position, false)
		p.dataset.tracker.Advance(position, freshness.Watermark{})
	} else if err != nil && ctx.Err() == nil {
		p.dataset.metrics.diskErrors.Inc()
		p.logger.Warn("the stored view state is unreadable and will be rebuilt", "error", err)
	}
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
	isDue := d.hasLogGap || p.directory.GetLogBytes() > max(minCheckpointLogBytes, stateBytes)
	d.writeMutex.Unlock()
	d.metrics.stateRows.Set(float64(rowCount))
	d.metrics.stateBytes.Set(float64(stateBytes))
	if isDue {
		return p.writeCheckpoint(ctx)
	}
	return p.flushLog()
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
	}
	segment, snapshot, index := p.takeUnlogged(), d.pipeline.TakeSnapshot(), d.position
	d.hasLogGap = false
	d.writeMutex.Unlock()
	if err := errors.Join(p.saveLineage(), p.appendSegment(segment)); err != nil {
		return err
	}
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

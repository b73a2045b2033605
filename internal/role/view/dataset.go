package view

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/memory"
	"github.com/betterfield/freshpath/internal/protocol/threads"
	"github.com/betterfield/freshpath/internal/role/view/dataflow"
	"github.com/betterfield/freshpath/internal/role/view/tiered"
)

const (
	// maxRecentBytes bounds the output changes that a subscriber can resume from, and again the state changes that wait for
	// the disk. Past it those are dropped, and the next checkpoint replaces them, so a slow disk never ages the view.
	maxRecentBytes = 64 << 20
	// maxLockedChangeCount is how many changes are applied, up to a transaction boundary, before
	// readers get a turn.
	maxLockedChangeCount = 256
	// diskCostFactor divides that for a view on disk, whose changes take longer.
	diskCostFactor = 4
	// maxRetainedSegmentBytes is the size up to which scratch memory may keep pointing into a segment.
	maxRetainedSegmentBytes = 1 << 20
)

var errStopped = errors.New("the view is no longer built by this node")

// dataset is one view's rows and change log. It is a stream.Sink and a serving.CachedDataset.
type dataset struct {
	view    *config.View
	slots   keyspace.SlotRange
	options dataflow.Options
	metrics *viewMetrics
	// tracker stays at zero until recovery or the first backfill has ended.
	tracker *freshness.Tracker
	tail    *change.Tail
	// lastDeletes is that of pipeline. Its reads take no lock.
	lastDeletes atomic.Pointer[dataflow.DeleteIndex]
	// decoded is the scratch memory of splitSegment.
	decoded []change.Change
	// checkMemory is called after each change of the memory in metrics. Its error says that the view has been stopped.
	checkMemory func(isBetweenTransactions bool) error
	// computeRecentLimit returns what replaces maxRecentBytes at present.
	computeRecentLimit func() int
	// planDisk returns the memory of the disk to which tables of this size must move, or zero.
	planDisk func(tableBytes int) int
	// limitDiskMemory returns the memory that a disk with memoryBytes may keep.
	limitDiskMemory func(memoryBytes int) int
	// stopForDisk ends the view after a failure of its disk, and returns an error. The caller holds no lock.
	stopForDisk  func(cause error) error
	disks        *diskSet
	spillRetryAt atomic.Pointer[time.Time]
	// isLoadOnDisk says that the pipeline of the last load had a disk at its last chance to spill.
	isLoadOnDisk atomic.Bool

	// writeMutex guards the fields below, and is held for whole transactions. A change of pipeline's rows,
	// or of the next three fields, also takes readMutex, after writeMutex. Reads take only readMutex.
	writeMutex sync.Mutex
	readMutex  sync.RWMutex
	// pipeline is nil after release, and after the view was stopped in the middle of a transaction.
	pipeline *dataflow.Pipeline
	// previousRows is set during a large change, which does not hold readMutex. Reads then use it.
	previousRows *dataflow.Snapshot
	position     freshness.CommitIndex
	// unlogged holds the state changes that the persister has not taken, unless hasLogGap.
	unlogged change.Segment
	// hasLogGap says that the log on disk cannot be continued, so a checkpoint is due.
	hasLogGap bool
	// spilledPosition is that of the header of the pipeline's disk, or zero.
	spilledPosition freshness.CommitIndex
}

func newDataset(view *config.View, slots keyspace.SlotRange, metrics *viewMetrics) *dataset {
	d := &dataset{view: view, slots: slots, metrics: metrics, tracker: freshness.NewTracker(0), tail: change.NewTail(0, maxRecentBytes)}
	d.options = dataflow.Options{View: view, Slots: slots, ReportError: metrics.reportRowError, BeginLargeChange: d.servePreviousRows}
	d.checkMemory, d.computeRecentLimit = func(bool) error { return nil }, func() int { return maxRecentBytes }
	d.planDisk, d.stopForDisk = func(int) int { return 0 }, func(cause error) error { return cause }
	d.limitDiskMemory = func(memoryBytes int) int { return memoryBytes }
	d.pipeline = d.newPipeline(0)
	d.pipeline.CheckProgress = d.recordServingBytes
	return d
}

func (d *dataset) newPipeline(index freshness.CommitIndex) *dataflow.Pipeline {
	options := d.options
	options.Index, options.CheckProgress, options.SpillDuringLoad = index, d.recordLoadingBytes, d.spillDuringLoad
	return dataflow.New(options)
}

// ApplySegment implements stream.Sink.
func (d *dataset) ApplySegment(segment change.Segment) error {
	maxUnloggedBytes := d.limitTail()
	return d.splitSegment(segment, func(from, through freshness.CommitIndex, changes []change.Change) error {
		d.writeMutex.Lock()
		d.readMutex.Lock()
		result := d.pipeline.ApplyChanges(changes)
		if d.previousRows != nil {
			d.readMutex.Lock()
		}
		if pipeline := d.pipeline; pipeline.GetError() != nil {
			d.pipeline, d.previousRows = nil, nil
			d.readMutex.Unlock()
			d.writeMutex.Unlock()
			return d.checkPipeline(pipeline)
		}
		d.previousRows, d.position, d.unlogged.Through = nil, through, through
		d.readMutex.Unlock()
		// The persister moves a smaller view, if it must move at all.
		if d.metrics.servingBytes.Load() > minDiskMemoryBytes/2 || d.pipeline.GetDisk() != nil {
			d.spillServingTables(false)
		}
		d.recordSize()
		if d.hasLogGap = d.hasLogGap || len(d.unlogged.Changes)+len(result.StateChanges) > maxUnloggedBytes; d.hasLogGap {
			d.unlogged.Changes = nil
		} else {
			d.unlogged.Changes = append(d.unlogged.Changes, result.StateChanges...)
		}
		d.writeMutex.Unlock()
		d.publishOutput(from, through, result)
		d.metrics.inputChanges.Add(float64(len(changes)))
		return nil
	})
}

// limitTail applies and returns the present limit of recent changes.
func (d *dataset) limitTail() int {
	maxBytes := d.computeRecentLimit()
	d.tail.SetMaxBytes(maxBytes)
	return maxBytes
}

// lockPipeline takes writeMutex, unless the view has been stopped.
func (d *dataset) lockPipeline() bool {
	d.writeMutex.Lock()
	if d.pipeline == nil {
		d.writeMutex.Unlock()
		return false
	}
	return true
}

// servePreviousRows releases readMutex, which ApplySegment takes again.
func (d *dataset) servePreviousRows(rows *dataflow.Snapshot, appliedIndex freshness.CommitIndex) {
	threads.Expand()
	d.previousRows, d.position = rows, max(d.position, appliedIndex)
	d.readMutex.Unlock()
}

// recordSize requires writeMutex.
func (d *dataset) recordSize() {
	d.metrics.failedRowCount.Store(int64(d.pipeline.GetFailureCount()))
	d.metrics.memberPresence.Store(d.pipeline.GetMemberPresence())
	d.metrics.diskMemoryBytes.Store(int64(d.pipeline.GetDisk().GetMemoryBytes()))
	if memoryBytes := int64(d.pipeline.GetMemoryBytes()); d.metrics.servingBytes.Swap(memoryBytes) < memoryBytes {
		_ = d.checkMemory(true) // Between transactions, a stopped view has nothing to abandon.
	}
}

func (d *dataset) recordServingBytes(memoryBytes int) error {
	d.metrics.servingBytes.Store(int64(memoryBytes))
	return d.checkMemory(false)
}

func (d *dataset) recordLoadingBytes(memoryBytes int) error {
	threads.Expand()
	d.metrics.loadingBytes.Store(int64(memoryBytes))
	return d.checkMemory(false)
}

// splitSegment passes consecutive runs of whole transactions to apply.
func (d *dataset) splitSegment(segment change.Segment, apply func(from, through freshness.CommitIndex, changes []change.Change) error) error {
	from, changes, maxCount := segment.From, d.decoded[:0], maxLockedChangeCount
	if d.metrics.diskMemoryBytes.Load() > 0 {
		maxCount = max(1, maxCount/diskCostFactor)
		defer threads.ExpandIfSlow(time.Now())
	}
	for input := range segment.Changes.All() {
		if count := len(changes); count >= maxCount && input.Index != changes[count-1].Index {
			if err := apply(from, changes[count-1].Index, changes); err != nil {
				return err
			}
			from, changes = changes[count-1].Index, changes[:0]
		}
		changes = memory.GrowByDoubling(changes, 1)
		changes = append(changes, input)
	}
	err := apply(from, segment.Through, changes)
	// After a large transaction the slice would keep its memory, and that of the segment.
	if d.decoded = changes; cap(changes) > 16*maxLockedChangeCount || len(segment.Changes) > maxRetainedSegmentBytes {
		d.decoded = nil
	}
	return err
}

// publishOutput appends result to the tail. Output that no frame could carry truncates
// the tail instead, which makes subscribers start again from the rows.
func (d *dataset) publishOutput(from, through freshness.CommitIndex, result dataflow.Result) {
	if result.NeedsReset {
		d.tail.Reset(through)
		return
	}
	d.tail.Append(change.Segment{From: from, Through: through, Changes: append(change.Batch(nil), result.Output...)})
}

// BeginReset implements stream.Sink.
func (d *dataset) BeginReset(index freshness.CommitIndex) (change.Restore, error) {
	d.metrics.backfills.Inc()
	return &backfill{dataset: d, pipeline: d.newPipeline(index)}, nil
}

// replacePipeline serves pipeline, which is at position, from now on. It returns the disk of the previous one, or nil.
func (d *dataset) replacePipeline(
	pipeline *dataflow.Pipeline, position freshness.CommitIndex, hasLogGap bool,
) (previousDisk *tiered.Disk) {
	d.writeMutex.Lock()
	defer d.writeMutex.Unlock()
	d.readMutex.Lock()
	defer d.readMutex.Unlock()
	if d.pipeline != nil {
		previousDisk = d.pipeline.GetDisk()
	}
	d.pipeline, d.position, d.hasLogGap, d.spilledPosition = pipeline, position, hasLogGap, 0
	d.unlogged = change.Segment{From: position, Through: position}
	d.metrics.loadingBytes.Store(0)
	if pipeline != nil {
		pipeline.CheckProgress = d.recordServingBytes
		d.lastDeletes.Store(pipeline.GetLastDeletes())
		d.metrics.outOfMemory.Set(0)
		d.recordSize()
	}
	return previousDisk
}

// release frees the rows, which subscriptions would keep alive, and truncates the log of those.
func (d *dataset) release() {
	d.replacePipeline(nil, 0, true)
	d.tail.Reset(freshness.MaxCommitIndex)
	d.disks.closeAll()
}

// backfill builds a new pipeline from a snapshot, one frame at a time.
type backfill struct {
	dataset  *dataset
	pipeline *dataflow.Pipeline
}

func (b *backfill) AddRows(rows change.Batch) error {
	b.dataset.shrinkDisk(b.pipeline, false)
	b.pipeline.LoadRows(rows)
	return b.dataset.checkPipeline(b.pipeline)
}

func (b *backfill) Commit() error {
	if b.pipeline.FinishLoad(); b.pipeline.GetError() != nil {
		return b.dataset.checkPipeline(b.pipeline)
	}
	previousDisk := b.dataset.replacePipeline(b.pipeline, b.pipeline.Index, true)
	b.dataset.tail.Reset(b.pipeline.Index)
	b.dataset.disks.removeDisk(previousDisk)
	return nil
}

func (b *backfill) Abort() {
	b.dataset.metrics.loadingBytes.Store(0)
	b.dataset.disks.removeDisk(b.pipeline.GetDisk())
}

package view

import (
	"errors"
	"fmt"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/threads"
	"github.com/betterfield/freshpath/internal/role/view/dataflow"
	"github.com/betterfield/freshpath/internal/role/view/tiered"
)

// A view on disk spills when its writes reach maxUnspilledBytes or the memory of the disk divided by unspilledDivisor.
const (
	maxUnspilledBytes = 8 << 20
	unspilledDivisor  = 8
)

// isSpillDue returns the memory of the disk that pipeline needs if it has none yet.
func (d *dataset) isSpillDue(pipeline *dataflow.Pipeline) (diskMemoryBytes int, isDue bool) {
	tableBytes := pipeline.GetTableBytes()
	if disk := pipeline.GetDisk(); disk != nil {
		return 0, tableBytes >= min(maxUnspilledBytes, disk.GetMemoryBytes()/unspilledDivisor)
	}
	if diskMemoryBytes = d.planDisk(tableBytes); diskMemoryBytes == 0 {
		return 0, false
	}
	retryAt := d.spillRetryAt.Load()
	return diskMemoryBytes, retryAt == nil || time.Now().After(*retryAt)
}

// spillTables moves the tables of pipeline to its disk, or else to a new one with diskMemoryBytes. If that one fails,
// they stay in memory. Any other error stays in the disk.
func (d *dataset) spillTables(pipeline *dataflow.Pipeline, diskMemoryBytes int, header []byte) {
	var err error
	disk := pipeline.GetDisk()
	defer threads.ExpandIfSlow(time.Now())
	if disk == nil {
		disk, err = d.disks.createDisk(diskMemoryBytes)
	}
	if err == nil {
		pipeline.WriteTables(disk)
		err = disk.Commit(header)
	}
	if err == nil {
		d.readMutex.Lock()
		pipeline.SetDisk(disk)
		d.readMutex.Unlock()
	} else if pipeline.GetDisk() == nil {
		d.disks.removeDisk(disk)
		d.spillRetryAt.Store(new(time.Now().Add(diskRetryInterval)))
		d.metrics.diskErrors.Inc()
		d.metrics.logger.Warn("cannot move the view to disk", "error", err, "retry_after", diskRetryInterval)
	}
}

// shrinkDisk gives the disk of pipeline the memory that limitDiskMemory returns, if it has one. It requires that no
// table is being scanned.
func (d *dataset) shrinkDisk(pipeline *dataflow.Pipeline, isServing bool) {
	disk := pipeline.GetDisk()
	if disk == nil {
		return
	}
	if memoryBytes := d.limitDiskMemory(disk.GetMemoryBytes()); memoryBytes < disk.GetMemoryBytes() {
		threads.Expand()
		if isServing {
			d.readMutex.Lock()
			defer d.readMutex.Unlock()
		}
		disk.Resize(memoryBytes)
	}
}

// spillDuringLoad is a dataflow.Options.SpillDuringLoad.
func (d *dataset) spillDuringLoad(pipeline *dataflow.Pipeline) error {
	if diskMemoryBytes, isDue := d.isSpillDue(pipeline); isDue {
		d.spillTables(pipeline, diskMemoryBytes, nil)
	}
	d.isLoadOnDisk.Store(pipeline.GetDisk() != nil)
	return pipeline.GetError()
}

// spillServingTables requires writeMutex. isPeriodic saves the position of a view on disk, however few its writes.
func (d *dataset) spillServingTables(isPeriodic bool) {
	diskMemoryBytes, isDue := d.isSpillDue(d.pipeline)
	if isDue || isPeriodic && d.pipeline.GetDisk() != nil && d.spilledPosition != d.position {
		header := codec.AppendBytes(codec.AppendUint(nil, d.position), d.tracker.GetLineage().AppendTo(nil))
		d.spillTables(d.pipeline, diskMemoryBytes, d.pipeline.AppendVariables(header))
		d.spilledPosition = d.position
	}
	// A log cannot continue, because the pipeline lists no state changes.
	d.hasLogGap = d.hasLogGap || d.pipeline.GetDisk() != nil
}

// openPipeline reverses spillServingTables.
func (d *dataset) openPipeline(disk *tiered.Disk) (*dataflow.Pipeline, freshness.Lineage, error) {
	decoder, options := codec.NewDecoder(disk.ReadHeader()), d.options
	options.Index = freshness.ReadIndex(&decoder)
	lineage, lineageErr := freshness.DecodeLineage(decoder.ReadBytes())
	pipeline, err := dataflow.Open(options, disk, decoder.ReadRemaining())
	if err = errors.Join(err, lineageErr, decoder.Finish()); err != nil {
		return nil, nil, fmt.Errorf("read the header of the tables: %w", err)
	}
	return pipeline, lineage, nil
}

// checkPipeline returns the error of pipeline. If that is of its disk, it first stops the view.
func (d *dataset) checkPipeline(pipeline *dataflow.Pipeline) error {
	if err := pipeline.GetDisk().GetError(); err != nil {
		return d.stopForDisk(err)
	}
	return pipeline.GetError()
}

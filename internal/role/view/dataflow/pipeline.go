// Package dataflow maintains the rows of one view incrementally, in tables of package tiered.
//
// A Pipeline has one stage for the view and one for each view below it, all fed by a single stream of
// base tables. So the inputs of a stage are always at one index, whichever shards they belong to.
//
// A stage's state is what it keeps of its base table rows: the rows themselves if it has joins, and
// otherwise only their contributions. Groups, join indexes and the rows of lower stages are derived
// from that state, so only the state is checkpointed. A spill writes all tables to disk instead.
//
// Invariant: after each transaction the rows equal an evaluation from scratch, and the output changes
// turn the previous rows into them (TestPipelineMatchesEvaluationFromScratch, TestViewsMatchReferenceEvaluator).
package dataflow

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync/atomic"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/memory"
	"github.com/betterfield/freshpath/internal/role/view/tiered"
	"github.com/betterfield/freshpath/internal/viewlang"
)

const (
	// MaxOutputBytes bounds the output changes of one call, well below the size of a stream frame.
	MaxOutputBytes = 128 << 20
	// maxOutputCount bounds their number. A cache applies them under the lock of all its tables, at a few
	// million a second, whereas a reset takes it no time.
	maxOutputCount = 1 << 17
	// A chunk ends after defaultChunkLength rows, or once their contributions exceed maxChunkBytes.
	defaultChunkLength = 4096
	maxChunkBytes      = 8 << 20
	// uncountedScratchBytes is what a transaction can hold beyond the rows without counting toward GetMemoryBytes.
	uncountedScratchBytes = 128 << 20
	// maxRetainedLength bounds the scratch slices that are kept after a large transaction.
	maxRetainedLength = 1 << 18
	// A change is large if it has minLargeChangeCount rows, which take about 10 ms, and one for each
	// storedRowsPerLargeChange rows of the view. It then costs more than the copy of the indexes that
	// follows a snapshot. From maxSmallChangeCount rows on it would block reads for too long in any view.
	minLargeChangeCount      = 4096
	storedRowsPerLargeChange = 512
	maxSmallChangeCount      = 1 << 16
	// Copying listEntriesPerChange entries of a top-k takes as long as a change of one row.
	listEntriesPerChange = 64
)

// Options configure a Pipeline.
type Options struct {
	View *config.View
	// Slots selects the output keys.
	Slots keyspace.SlotRange
	// Index is the commit index of the rows or the state that will be loaded.
	Index freshness.CommitIndex
	// ChunkLength is how many rows of a transaction a stage applies at a time. Zero selects the default.
	ChunkLength int
	// ReportError, if set, is called for each evaluation that fails. key is valid during the call.
	ReportError func(key []byte, rowError *viewlang.RowError)
	// BeginLargeChange, if set, is called at most once during ApplyChanges, with the view's rows after
	// the transaction at appliedIndex, or before the first one if that is zero.
	BeginLargeChange func(rows *Snapshot, appliedIndex freshness.CommitIndex)
	// CheckProgress, if set, is called with GetMemoryBytes between the chunks of a transaction or a load. An error
	// abandons the Pipeline, of which only GetError may then be used.
	CheckProgress func(memoryBytes int) error
	// SpillDuringLoad, if set, is called during a load whenever the tables may be spilled. An error abandons the Pipeline.
	SpillDuringLoad func(*Pipeline) error
}

// BuildInputFilter returns the filter of the rows and changes that the Pipeline needs.
func (o *Options) BuildInputFilter() change.Filter {
	filter := change.Filter{Slots: keyspace.AllSlots, Tables: o.View.BaseTables, Partition: change.Partition{Slots: o.Slots}}
	for _, table := range o.View.BaseTables {
		if o.View.IsPartitionedBy(table) {
			filter.Partition.Tables = append(filter.Partition.Tables, table)
		}
	}
	return filter
}

// Result is the effect of some transactions. Its batches are valid until the Pipeline's next write.
type Result struct {
	// Output holds the changes of the view's rows. It is incomplete if NeedsReset.
	Output change.Batch
	// NeedsReset says that the changed rows cannot be listed, or would exceed MaxOutputBytes or maxOutputCount.
	NeedsReset bool
	// StateChanges is the input of ReplayChanges. The Slot of each change is the number of its stage.
	StateChanges change.Batch
}

// Pipeline holds one view. Reads may run concurrently with each other, but with no other call.
type Pipeline struct {
	Options
	// stages are in evaluation order, so the view itself is the last.
	stages []*stage
	// tables holds those of the stageCount stages that have been created. disk is nil before the first spill.
	tables       []table
	stageCount   int
	disk         *tiered.Disk
	result       Result
	outputCount  int
	failureCount int
	// err is the first error of CheckProgress, SpillDuringLoad or disk.
	err error
	// appliedIndex is that of the last transaction that the current ApplyChanges has completed, or zero.
	appliedIndex        freshness.CommitIndex
	canBeginLargeChange bool
	// appliedChangeCount is the work of the current ApplyChanges so far, in changed rows.
	appliedChangeCount int
	// scopeChanges and pendingStatuses belong to the transaction after appliedIndex. If there is a scopeChange,
	// appliedMinVersion is the minVersion before it.
	scopeChanges       []scopeChange
	appliedMinVersion  freshness.CommitIndex
	pendingStatuses    []change.Change
	memberPresence     *viewlang.MemberPresence
	hasPresenceChanged bool
	maxReadSteps       atomic.Int64
	// prefetcher belongs to writes.
	prefetcher prefetcher
	// isLoading discards the Result. isRestoring says that the input is state, already evaluated once.
	isLoading, isRestoring bool
}

// New returns an empty Pipeline. Fill it with LoadRows or LoadState, and then call FinishLoad.
func New(options Options) *Pipeline {
	options.ChunkLength = cmp.Or(options.ChunkLength, defaultChunkLength)
	p := &Pipeline{Options: options, memberPresence: options.View.NewMemberPresence()}
	var isNeeded func(outputKey []byte) bool
	if options.Slots != keyspace.AllSlots {
		isNeeded = func(outputKey []byte) bool { return options.Slots.Contains(keyspace.ComputeSlot(outputKey)) }
	}
	last := p.addStage(options.View, viewlang.Consumer{}, isNeeded, p.appendOutput)
	last.failedScopes, last.tableStatuses = failedScopes{}, map[string]change.Change{}
	return p
}

func (p *Pipeline) addStage(
	view *config.View, consumer viewlang.Consumer, isNeeded func([]byte) bool, emit func(*change.Change),
) *stage {
	s := newStage(p, view, isNeeded, emit)
	if s.evaluator.Consumer = consumer; isNeeded != nil {
		isNeeded = s.needsInput
	}
	for _, input := range view.InputViews {
		p.addStage(input, view.DescribeUse(input.Name, consumer), isNeeded, s.receiveChange).consumer = s
	}
	s.number = keyspace.Slot(len(p.stages))
	p.stages = append(p.stages, s)
	return s
}

func (p *Pipeline) getLastStage() *stage { return p.stages[len(p.stages)-1] }

func (p *Pipeline) appendOutput(output *change.Change) {
	// A read of an ordered view finds the failure of its group, whatever a subscriber has received.
	last := p.getLastStage()
	if p.isLoading || p.result.NeedsReset || last.ordered == nil && last.failedScopes.containsKey(output.Key) {
		return
	}
	p.result.Output = appendChange(p.result.Output, output, keyspace.ComputeSlot(output.Key))
	p.outputCount++
	p.result.NeedsReset = len(p.result.Output) > MaxOutputBytes || p.outputCount > maxOutputCount
}

// LoadRows adds base table rows from a snapshot at Options.Index.
func (p *Pipeline) LoadRows(rows change.Batch) { p.loadBatch(rows, false) }

// LoadState adds rows from the Snapshot.ListState of a Pipeline with the same view and slots.
func (p *Pipeline) LoadState(rows change.Batch) { p.loadBatch(rows, true) }

// loadBatch treats a whole load as one transaction. Groups emit their rows and joins are evaluated only at its end,
// so no row is evaluated again for each row that it joins.
func (p *Pipeline) loadBatch(rows change.Batch, isState bool) {
	p.isLoading, p.isRestoring, p.canBeginLargeChange = true, isState, false
	for row := range rows.All() {
		p.routeChange(&row)
	}
	for _, s := range p.stages {
		s.applyChunk()
	}
	p.applyStatuses()
	p.offerSpill()
}

// FinishLoad computes the rows of the view. It does nothing unless it follows LoadRows or LoadState.
func (p *Pipeline) FinishLoad() {
	if !p.isLoading {
		return
	}
	for _, s := range p.stages {
		if len(s.view.Joins) > 0 {
			s.evaluateLoadedRows()
		}
		s.applyChunk()
		if s.finishTransaction(); s.groups != nil && s.consumer != nil {
			s.groups.emitLoadedRows()
		}
		p.offerSpill()
	}
	p.isLoading, p.hasPresenceChanged, p.scopeChanges = false, false, nil
}

// GetError returns the error that has abandoned the Pipeline, or nil. That of a disk also voids the results of reads.
func (p *Pipeline) GetError() error { return cmp.Or(p.err, p.disk.GetError()) }

func (p *Pipeline) checkProgress() {
	if p.err = p.GetError(); p.err == nil && p.CheckProgress != nil {
		p.err = p.CheckProgress(p.GetMemoryBytes())
	}
}

// ApplyChanges applies whole transactions of the view's base tables.
func (p *Pipeline) ApplyChanges(changes []change.Change) Result { return p.applyBatch(changes, false) }

// ReplayChanges applies the Result.StateChanges of a Pipeline with the same view and slots.
func (p *Pipeline) ReplayChanges(changes []change.Change) Result { return p.applyBatch(changes, true) }

func (p *Pipeline) applyBatch(changes []change.Change, isState bool) Result {
	p.isRestoring, p.outputCount, p.appliedChangeCount = isState, 0, 0
	p.result = Result{Output: resetSlice(p.result.Output), StateChanges: resetSlice(p.result.StateChanges)}
	p.appliedIndex, p.canBeginLargeChange = 0, !isState && p.BeginLargeChange != nil
	// Without joins the stages form a chain. Each then takes all transactions at once, and overlaps their cache misses.
	isChain, costPerChange := !slices.ContainsFunc(changes, func(input change.Change) bool { return isStatusKey(input.Key) }), 1
	for _, s := range p.stages {
		isChain, costPerChange = isChain && len(s.view.Joins) == 0, costPerChange+s.view.Limit/listEntriesPerChange
	}
	p.checkChangeCount(len(changes) * costPerChange)
	p.prefetchInputs(changes)
	var index freshness.CommitIndex
	for i := range changes {
		input := &changes[i]
		if input.Index != index && !isChain {
			p.applyPending(index)
			p.checkChangeCount(0)
		}
		index = input.Index
		p.routeChange(input)
	}
	p.applyPending(index)
	p.saveMemberPresence(index)
	for _, s := range p.stages {
		s.evaluator.ReleaseInputs()
	}
	return p.result
}

func (p *Pipeline) routeChange(input *change.Change) {
	if isStatusKey(input.Key) {
		p.pendingStatuses = append(p.pendingStatuses, *input)
		return
	}
	if p.isRestoring && string(input.Key) == memberPresenceKey {
		p.memberPresence.MergeStates(input.Value)
		return
	}
	for _, s := range p.stages {
		switch {
		case p.isRestoring && input.Slot == s.number:
			s.addPending(input, input.Kind, input.Value)
		case !p.isRestoring && s.readsBaseTable(input.Key):
			s.receiveChange(input)
		}
	}
}

func (p *Pipeline) applyPending(index freshness.CommitIndex) {
	for _, s := range p.stages {
		if len(s.pending) > 0 && p.err == nil {
			s.applyPending(index)
		}
	}
	for _, s := range p.stages {
		s.scratch = resetSlice(s.scratch)
	}
	p.applyStatuses()
	p.appliedIndex, p.scopeChanges = index, resetSlice(p.scopeChanges)
}

func (p *Pipeline) applyStatuses() {
	for _, status := range p.pendingStatuses {
		p.copyTableStatus(status)
	}
	p.pendingStatuses = nil
}

// checkChangeCount takes the number of rows that are about to change. It requires that the last stage has written no row since appliedIndex.
func (p *Pipeline) checkChangeCount(changeCount int) {
	if changeCount += p.appliedChangeCount; changeCount < minLargeChangeCount || !p.canBeginLargeChange {
		return
	}
	last := p.getLastStage()
	if rowCount, _ := last.rows.GetSize(); changeCount >= min(rowCount/storedRowsPerLargeChange, maxSmallChangeCount) {
		p.canBeginLargeChange = false
		p.BeginLargeChange(&Snapshot{stages: []stageTables{p.cloneAppliedTables()}}, p.appliedIndex)
	}
}

// ReadRow returns the view's row at key, and version 0 if it is absent. The value may be in buffer,
// which the caller can reuse for the next call.
func (p *Pipeline) ReadRow(buffer *[]byte, key []byte) (value []byte, version freshness.CommitIndex) {
	return p.getLastStage().readRow(buffer, key)
}

// GetMaxReadSteps returns the most steps that a row has taken, if each read evaluates its row. It may be called at any time.
func (p *Pipeline) GetMaxReadSteps() int64 { return p.maxReadSteps.Load() }

// GetSize returns the number of rows in memory in all stages, and their size.
func (p *Pipeline) GetSize() (rowCount, byteCount int) {
	for _, s := range p.stages {
		for _, table := range s.listTables() {
			tableRowCount, tableBytes := table.GetSize()
			rowCount, byteCount = rowCount+tableRowCount, byteCount+tableBytes
		}
	}
	return rowCount, byteCount
}

// GetMemoryBytes returns the memory of the tables and of their disk, and of a large transaction in progress.
func (p *Pipeline) GetMemoryBytes() int {
	byteCount, scratchBytes := p.GetTableBytes()+p.disk.GetMemoryBytes(), 0
	for _, s := range p.stages {
		if scratchBytes += s.pendingBytes; s.groups != nil {
			byteCount, scratchBytes = byteCount+s.groups.entries.headBytes, scratchBytes+s.groups.initialOutputBytes
		}
	}
	return byteCount + max(0, scratchBytes-uncountedScratchBytes)
}

// resetSlice empties a scratch slice, and drops it if it is large.
func resetSlice[S ~[]E, E any](slice S) S {
	if cap(slice) > maxRetainedLength {
		return nil
	}
	return slice[:0]
}

// replaceBuffer returns an empty buffer for about as much as the previous one, which results still alias.
func replaceBuffer(previous []byte) []byte { return make([]byte, 0, len(previous)+len(previous)/8) }

func appendChange(batch change.Batch, next *change.Change, slot keyspace.Slot) change.Batch {
	batch = memory.GrowByDoubling(batch, 4*binary.MaxVarintLen64+len(next.Key)+len(next.Value))
	return batch.AppendFields(next.Index, slot, next.Kind, next.Key, next.Value)
}

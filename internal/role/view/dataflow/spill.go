package dataflow

import (
	"fmt"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/role/view/tiered"
)

// The tables of a stage, in the order of their IDs.
const (
	rowsTable = iota
	outputsTable
	entriesTable
	dependentsTable
	orderedTable
	tablesPerStage
)

// headMemoryDivisor gives the heads of all terms their memory, relative to that of the disk.
const headMemoryDivisor = 16

// table is a tiered.Rows or a tiered.Sorted.
type table interface {
	GetMemoryBytes() int
	WriteTo(*tiered.Disk)
	SetDisk(*tiered.Disk)
}

// addTable gives the next stage the result of create.
func addTable[T table](p *Pipeline, kind int, create func(tiered.TableID) T) T {
	added := create(tiered.TableID(p.stageCount*tablesPerStage + kind))
	p.tables = append(p.tables, added)
	return added
}

func addSortedTable(p *Pipeline, kind int, getPartition func([]byte) []byte) *tiered.Sorted {
	return addTable(p, kind, func(id tiered.TableID) *tiered.Sorted { return tiered.NewSorted(id, getPartition) })
}

// GetDisk returns nil while all tables are in memory.
func (p *Pipeline) GetDisk() *tiered.Disk { return p.disk }

// GetTableBytes returns the memory that a spill frees.
func (p *Pipeline) GetTableBytes() (byteCount int) {
	for _, t := range p.tables {
		byteCount += t.GetMemoryBytes()
	}
	return byteCount
}

// WriteTables begins a spill, which the caller completes with disk.Commit and SetDisk. It counts as a read, and must
// not be called during ApplyChanges. If the Pipeline has a disk, every Snapshot becomes invalid.
func (p *Pipeline) WriteTables(disk *tiered.Disk) {
	for _, t := range p.tables {
		t.WriteTo(disk)
	}
}

// SetDisk frees the memory of the tables, which disk must have. There are no Result.StateChanges from then on.
func (p *Pipeline) SetDisk(disk *tiered.Disk) {
	p.disk = disk
	for _, t := range p.tables {
		t.SetDisk(disk)
	}
	for _, s := range p.stages {
		if s.groups != nil {
			s.groups.entries.maxHeadBytes = disk.GetMemoryBytes() / headMemoryDivisor / len(p.stages)
		}
	}
}

// offerSpill requires that no other goroutine reads the tables.
func (p *Pipeline) offerSpill() {
	if p.err == nil && p.SpillDuringLoad != nil {
		p.err = p.SpillDuringLoad(p)
	}
	p.checkProgress()
}

// AppendVariables appends what the Pipeline holds besides its tables, between two transactions.
func (p *Pipeline) AppendVariables(buffer []byte) []byte {
	buffer = codec.AppendBytes(codec.AppendUint(buffer, p.failureCount), p.memberPresence.EncodeStates())
	for _, s := range p.stages {
		if buffer = codec.AppendUint(codec.AppendUint(buffer, s.minVersion), s.lastDeleteIndex); s.groups != nil {
			buffer = codec.AppendUint(buffer, s.groups.lastID)
		}
	}
	last := p.getLastStage()
	buffer = codec.AppendUint(buffer, len(last.failedScopes))
	for scope, count := range last.failedScopes {
		buffer = codec.AppendUint(codec.AppendBytes(codec.AppendBytes(buffer, scope.prefix), scope.hashTag), count)
	}
	for _, status := range last.tableStatuses {
		buffer = change.Batch(buffer).Append(status)
	}
	return buffer
}

// Open returns the Pipeline whose tables are on disk, and whose AppendVariables gave variables at options.Index.
func Open(options Options, disk *tiered.Disk, variables []byte) (*Pipeline, error) {
	p, decoder := New(options), codec.NewDecoder(variables)
	p.SetDisk(disk)
	p.failureCount = int(decoder.ReadUint())
	p.memberPresence.MergeStates(decoder.ReadBytes())
	for _, s := range p.stages {
		s.minVersion, s.lastDeleteIndex = freshness.ReadIndex(&decoder), freshness.ReadIndex(&decoder)
		if s.groups != nil {
			s.groups.lastID = decoder.ReadUint()
		}
	}
	last := p.getLastStage()
	for range decoder.ReadCount() {
		scope := keyScope{prefix: decoder.ReadString(), hashTag: decoder.ReadString()}
		last.failedScopes[scope] = int(decoder.ReadUint())
	}
	statuses := change.Batch(decoder.ReadRemaining())
	if decoder.IsMalformed() || statuses.Validate() != nil {
		return nil, fmt.Errorf("%w: the variables of view=%s", codec.ErrMalformed, options.View.Name)
	}
	for status := range statuses.All() {
		last.tableStatuses[string(status.Key)] = status
	}
	return p, nil
}

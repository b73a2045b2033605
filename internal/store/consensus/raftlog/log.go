package raftlog

import (
	"fmt"
	"slices"
	"sort"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// entryOverheadBytes approximates the memory of a decoded entry beyond its data.
const entryOverheadBytes = 160

// Log indexes the durable entries and caches the recent ones. Entries, Term, FirstIndex and
// LastIndex are those of raft.Storage. Except for RemoveSegments it is not safe for concurrent use.
type Log struct {
	directory directory
	hardState HardState
	base      Base
	// baseSegment holds the record that set base.
	baseSegment uint64

	// firstIndex is that of slots[0]. Once Open has returned it is base.Index+1.
	firstIndex uint64
	slots      []slot
	// The last cachedCount slots hold their entries.
	cachedCount, cacheBytes, maxCacheBytes int

	lastReadLocation Location
	lastReadRecord   *Record
}

type slot struct {
	term     uint64
	location Location
	// cumulativeBytes is the size of the entries through this one, from an arbitrary origin.
	cumulativeBytes int64
	isConfChange    bool
	entry           *raftpb.Entry
}

func computeEntryBytes(entry *raftpb.Entry) int { return len(entry.GetData()) + entryOverheadBytes }

// Add applies a record that is durable at location.
func (l *Log) Add(record *Record, location Location) {
	l.hardState = record.HardState
	if record.IsReset {
		l.discardSuffix(0)
	}
	if record.IsReset || record.Base.Index > l.base.Index {
		l.discardThrough(record.Base)
		l.baseSegment = location.segmentNumber
	}
	if len(record.Entries) == 0 {
		return
	}
	if index := record.Entries[0].GetIndex(); index >= l.firstIndex && index <= l.getLastIndex()+1 {
		l.discardSuffix(int(index - l.firstIndex))
	} else { // Open reads entries whose predecessors were in removed segments.
		l.discardSuffix(0)
		l.firstIndex = index
	}
	var cumulativeBytes int64
	if len(l.slots) > 0 {
		cumulativeBytes = l.slots[len(l.slots)-1].cumulativeBytes
	}
	for _, entry := range record.Entries {
		cumulativeBytes += int64(computeEntryBytes(entry))
		l.cacheBytes += computeEntryBytes(entry)
		l.slots = append(l.slots, slot{
			term: entry.GetTerm(), location: location, cumulativeBytes: cumulativeBytes,
			isConfChange: entry.GetType() != raftpb.EntryNormal, entry: entry,
		})
	}
	l.cachedCount += len(record.Entries)
	for l.cacheBytes > l.maxCacheBytes {
		l.evictEntry(&l.slots[len(l.slots)-l.cachedCount])
	}
}

func (l *Log) evictEntry(s *slot) {
	if s.entry != nil {
		l.cacheBytes -= computeEntryBytes(s.entry)
		l.cachedCount--
		s.entry = nil
	}
}

func (l *Log) discardSuffix(keptCount int) {
	for i := keptCount; i < len(l.slots); i++ {
		l.evictEntry(&l.slots[i])
	}
	l.slots = l.slots[:keptCount]
}

func (l *Log) discardThrough(base Base) {
	for ; len(l.slots) > 0 && l.firstIndex <= base.Index; l.firstIndex++ {
		l.evictEntry(&l.slots[0])
		l.slots = l.slots[1:]
	}
	if len(l.slots) == 0 {
		l.firstIndex = base.Index + 1
	}
	l.base = Base{Position: base.Position, Membership: slices.Clone(base.Membership)}
}

func (l *Log) getLastIndex() uint64 { return l.firstIndex + uint64(len(l.slots)) - 1 }

// GetHardState returns the HardState of the last record.
func (l *Log) GetHardState() HardState { return l.hardState }

// GetBase returns what precedes the first entry.
func (l *Log) GetBase() Base { return l.base }

// GetLastPosition returns the position of the last entry, or that of the base.
func (l *Log) GetLastPosition() Position {
	if len(l.slots) == 0 {
		return l.base.Position
	}
	return Position{Term: l.slots[len(l.slots)-1].term, Index: l.getLastIndex()}
}

// FirstIndex implements raft.Storage.
func (l *Log) FirstIndex() (uint64, error) { return l.firstIndex, nil }

// LastIndex implements raft.Storage.
func (l *Log) LastIndex() (uint64, error) { return l.getLastIndex(), nil }

// Term implements raft.Storage.
func (l *Log) Term(index uint64) (uint64, error) {
	switch {
	case index == l.base.Index:
		return l.base.Term, nil
	case index < l.firstIndex:
		return 0, raft.ErrCompacted
	case index > l.getLastIndex():
		return 0, raft.ErrUnavailable
	}
	return l.slots[index-l.firstIndex].term, nil
}

// Entries implements raft.Storage.
func (l *Log) Entries(start, end, maxBytes uint64) ([]*raftpb.Entry, error) {
	if start < l.firstIndex {
		return nil, raft.ErrCompacted
	}
	if end > l.getLastIndex()+1 {
		return nil, raft.ErrUnavailable
	}
	var entries []*raftpb.Entry
	var totalBytes uint64
	for index := start; index < end; index++ {
		entry, err := l.readEntry(index)
		if err != nil {
			return nil, err
		}
		if totalBytes += uint64(proto.Size(entry)); totalBytes > maxBytes && len(entries) > 0 {
			break
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

func (l *Log) readEntry(index uint64) (*raftpb.Entry, error) {
	s := &l.slots[index-l.firstIndex]
	if s.entry != nil {
		return s.entry, nil
	}
	if s.location != l.lastReadLocation {
		record, err := l.directory.readRecord(s.location)
		if err != nil {
			return nil, err
		}
		l.lastReadLocation, l.lastReadRecord = s.location, record
	}
	entries := l.lastReadRecord.Entries
	if len(entries) == 0 || index-entries[0].GetIndex() >= uint64(len(entries)) {
		return nil, fmt.Errorf("%w: file=%s lacks index=%d", ErrCorrupted, l.directory.getSegmentPath(s.location.segmentNumber), index)
	}
	return entries[index-entries[0].GetIndex()], nil
}

// FindLastConfChange returns the last membership entry at or before index, or nil if the log has none.
func (l *Log) FindLastConfChange(index uint64) (*raftpb.Entry, error) {
	for ; index >= l.firstIndex; index-- {
		if l.slots[index-l.firstIndex].isConfChange {
			return l.readEntry(index)
		}
	}
	return nil, nil
}

// MayChangeMembership reports whether an entry in (after, through] is a membership change or is no
// longer in the log.
func (l *Log) MayChangeMembership(after, through uint64) bool {
	if after < l.base.Index {
		return true
	}
	for index := after + 1; index <= through; index++ {
		if l.slots[index-l.firstIndex].isConfChange {
			return true
		}
	}
	return false
}

// FindTruncationIndex returns the highest index that at least retainedBytes of entries follow, or the
// index of the base.
func (l *Log) FindTruncationIndex(retainedBytes int64) uint64 {
	return l.base.Index + uint64(sort.Search(len(l.slots), func(i int) bool {
		return l.slots[len(l.slots)-1].cumulativeBytes-l.slots[i].cumulativeBytes < retainedBytes
	}))
}

// CountBytes returns the size of the entries with after < index <= through, except for the log's first entry.
func (l *Log) CountBytes(after, through uint64) int64 {
	after, through = max(after, l.firstIndex), min(through, l.getLastIndex())
	if after >= through {
		return 0
	}
	return l.slots[through-l.firstIndex].cumulativeBytes - l.slots[after-l.firstIndex].cumulativeBytes
}

// GetFirstRequiredSegment returns the number of the oldest segment that the log still depends on.
func (l *Log) GetFirstRequiredSegment() uint64 {
	if len(l.slots) == 0 {
		return l.baseSegment
	}
	return min(l.baseSegment, l.slots[0].location.segmentNumber)
}

// RemoveSegments deletes the files before a result of GetFirstRequiredSegment. It goes oldest first
// and syncs each removal, so that a crash leaves no gap.
func (l *Log) RemoveSegments(firstRequiredSegment uint64) error {
	numbers, err := l.directory.listSegments()
	for _, number := range numbers {
		if err != nil || number >= firstRequiredSegment {
			break
		}
		if err = l.directory.fileSystem.Remove(l.directory.getSegmentPath(number)); err == nil {
			err = l.directory.syncPath(l.directory.path)
		}
	}
	return err
}

package partition

import (
	"errors"
	"iter"
	"math/rand/v2"
	"sync/atomic"
	"unsafe"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/rowcache/entrytable"
	"github.com/betterfield/freshpath/internal/rowcache/offheap"
)

// MaxBytes bounds a partition, so that its transfer is one message and its compaction takes milliseconds.
const MaxBytes = 32 << 20

// A slot of the index holds a tag above a record's offset in units of recordAlignment. Zero is an empty slot.
const (
	slotBytes    = 4
	tagShift     = 24
	offsetMask   = 1<<tagShift - 1
	minSlotCount = 16
	// garbageDivisor is the share of a region that replaced records and tombstones may take.
	garbageDivisor = 8
	// maxReadAttempts bounds the retries of a reader during a write.
	maxReadAttempts = 64
)

// ErrTooLarge reports a partition above MaxBytes, or one with a value that a record cannot hold.
var ErrTooLarge = errors.New("the partition or one of its values is too large")

// Rows is the content of a complete partition. Get and the methods that return addresses are safe at any time. The
// caller serializes all others.
type Rows struct {
	// sequence is odd during a write, and from Free on.
	sequence atomic.Uint32
	// generation is that of every entry that Get returns.
	generation uint32
	slots      []uint32
	// multiplier is random, so that a client cannot choose keys with adjacent slots.
	multiplier uint64
	// absentFrom is an index since which each key without a record has been absent.
	absentFrom freshness.CommitIndex
	prefix     string
	// meanRecordBytes is that of the last compaction.
	meanRecordBytes int
	template        template
	region
	// order is nil unless ranges of the partition are read.
	order atomic.Pointer[keyOrder]

	allocator *Allocator
	// end is the offset of the next record. recordCount omits the replaced records.
	end, garbageBytes, recordCount int
}

func computeSlotCount(recordCount int) int { return max(minSlotCount, recordCount*4/3) }

func roundUpToPages(byteCount int) int { return (byteCount + pageBytes - 1) &^ (pageBytes - 1) }

// Size sums up rows, to the memory that Rows needs for them.
type Size struct {
	recordCount, recordBytes int
}

// AddRow counts row. A value that a record cannot hold makes the size exceed MaxBytes.
func (s *Size) AddRow(row *Row) {
	s.recordCount, s.recordBytes = s.recordCount+1, s.recordBytes+row.computeRecordBytes()
	if !row.isStorable() {
		s.recordBytes += MaxBytes
	}
}

// GetBytes returns what Rows.GetBytes would without compression.
func (s *Size) GetBytes() int {
	return roundUpToPages(computeSlotCount(s.recordCount)*slotBytes + s.recordBytes)
}

// build gives r a region with rows, which size counts. It compresses those that are not, with r.template.
func (r *Rows) build(size Size, rows iter.Seq[*Row]) (err error) {
	if size.GetBytes() > MaxBytes {
		return ErrTooLarge
	}
	if r.region, err = r.allocator.allocateRegion(size.GetBytes() + 2*size.GetBytes()/garbageDivisor); err != nil {
		return err
	}
	r.slots = offheap.GetArray[uint32](r.mapping, r.start, computeSlotCount(size.recordCount))
	clear(r.slots)
	r.end, r.multiplier = len(r.slots)*slotBytes, rand.Uint64()|1
	key, value := []byte(r.prefix), []byte(nil)
	for row := range rows {
		key = append(key[:len(r.prefix)], row.Suffix...)
		hash := change.ComputeKeyHash(key)
		position, _ := r.findRecord(hash, row.Suffix, new(Row))
		stored := *row
		r.template.compressRow(&stored, &value)
		r.appendRecord(hash, position, &stored)
	}
	r.meanRecordBytes = len(r.getRecords()) / max(1, r.recordCount)
	return nil
}

// GetExpandedBytes is at least the size of a Transfer of r.
func (r *Rows) GetExpandedBytes() int {
	return r.GetBytes() + roundUpToPages(r.recordCount*r.template.getMaxSavedBytes())
}

// GetBytes returns the resident memory of r.
func (r *Rows) GetBytes() int {
	if r.IsOrdered() {
		return roundUpToPages(r.end) + orderBytesPerRow*r.recordCount
	}
	return roundUpToPages(r.end)
}

// GetMeanRecordBytes is safe at any time.
func (r *Rows) GetMeanRecordBytes() int { return r.meanRecordBytes }

// ComputeMeanRowBytes returns about the mean length of a key and its value.
func (r *Rows) ComputeMeanRowBytes() int {
	recordBytes := r.end - len(r.slots)*slotBytes - r.garbageBytes
	return len(r.prefix) + max(0, recordBytes/max(1, r.recordCount)-headerBytes) + r.template.textBytes
}

// Free returns the memory. Afterwards Get has no result, and no other method may be called.
func (r *Rows) Free() {
	r.beginWrite()
	r.allocator.freeRegion(r.region)
}

// beginWrite makes the sequence number odd. The load keeps later plain stores from becoming visible first on
// processors with weak ordering.
func (r *Rows) beginWrite() {
	r.sequence.Add(1)
	r.sequence.Load()
}

// locateSlot returns the first position that can hold hash, and the tag of its slot.
func (r *Rows) locateSlot(hash uint64) (position int, tag uint32) {
	mixed := hash * r.multiplier
	return int(mixed >> 32 * uint64(len(r.slots)) >> 32), uint32(mixed) &^ offsetMask
}

// findTag returns the first slot from position on that is empty or has tag. After arbitrary bytes it can be any.
func (r *Rows) findTag(position int, tag uint32) (_ int, slot uint32) {
	for range r.slots {
		if position >= len(r.slots) {
			position = 0
		}
		if slot = r.slots[position]; slot == 0 || slot&^offsetMask == tag {
			return position, slot
		}
		position++
	}
	return 0, 0
}

// findRecord returns the slot's position and the size of the record of suffix, which it decodes into row. Without
// one, it returns the position for a new slot and zero.
func (r *Rows) findRecord(hash uint64, suffix []byte, row *Row) (position, recordBytes int) {
	position, tag := r.locateSlot(hash)
	for range r.slots {
		var slot uint32
		if position, slot = r.findTag(position, tag); slot == 0 {
			break
		}
		recordBytes = row.decodeRecord(r.bytes, getOffset(slot))
		if recordBytes > 0 && string(row.Suffix) == string(suffix) {
			return position, recordBytes
		}
		position++
	}
	return position, 0
}

func getOffset(slot uint32) int { return int(slot&offsetMask) * recordAlignment }

// GetSlotAddress returns the address at which the search for hash starts. It serves only for a prefetch.
func (r *Rows) GetSlotAddress(hash uint64) int {
	position, _ := r.locateSlot(hash)
	return r.getAddress(position * slotBytes)
}

// LocateRecord returns the position of the slot that hash probably has, and the address of its record.
func (r *Rows) LocateRecord(hash uint64) (position, address int) {
	position, slot := r.findTag(r.locateSlot(hash))
	return position, r.getAddress(getOffset(slot))
}

func (r *Rows) getAddress(offset int) int {
	return int(uintptr(unsafe.Pointer(unsafe.SliceData(r.bytes)))) + offset
}

// Peek sets entry to the value or the absence of key. Its Value is valid until the next write or, with
// Allocator.CompressesValues, the next Peek.
func (r *Rows) Peek(hash uint64, key []byte, entry *entrytable.Entry) {
	position, _ := r.locateSlot(hash)
	r.PeekAt(hash, position, key, entry)
}

// PeekAt is Peek with a position from LocateRecord.
func (r *Rows) PeekAt(hash uint64, position int, key []byte, entry *entrytable.Entry) {
	r.peekAt(hash, position, key[len(r.prefix):], entry, &r.allocator.peekedValue)
}

// peekAt tries the slot at position first. It expands a compressed value into buffer.
func (r *Rows) peekAt(hash uint64, position int, suffix []byte, entry *entrytable.Entry, buffer *[]byte) {
	slot := r.slots[position]
	version, storedSuffix, value, _ := cutRecord(r.bytes, getOffset(slot))
	if slot == 0 || string(storedSuffix) != string(suffix) {
		version, value = uint64(r.absentFrom)|specialFlag, nil
		if position, recordBytes := r.findRecord(hash, suffix, new(Row)); recordBytes > 0 {
			version, _, value, _ = cutRecord(r.bytes, getOffset(r.slots[position]))
		}
	}
	validFrom, isDeleted, isCompressed := decodeVersion(version, value)
	if isCompressed {
		// Beside a write, the expansion can exceed maxValueBytes. A copyValue would then pin it in the entry table.
		value = r.template.expandValue(value, buffer)
		value = value[:min(len(value), maxValueBytes)]
	}
	entry.Value, entry.ValidFrom, entry.Found = value, validFrom, !isDeleted
	entry.Generation, entry.AsOf, entry.Moment = r.generation, 0, freshness.UnknownMoment
}

// Get is Peek beside the writer, with a Value that copyValue returned. position is a result of LocateRecord. It
// reports false if r is freed or a write lasts. copyValue can run more than once, and must not retain its argument.
// buffer is scratch memory.
func (r *Rows) Get(
	hash uint64, position int, key []byte, entry *entrytable.Entry, buffer *[]byte, copyValue func([]byte) []byte,
) bool {
	for range maxReadAttempts {
		before := r.sequence.Load()
		if before%2 != 0 {
			continue
		}
		if r.peekAt(hash, position, key[len(r.prefix):], entry, buffer); entry.Found {
			entry.Value = copyValue(entry.Value)
		}
		offheap.OrderEarlierLoads()
		if r.sequence.Load() == before {
			return true
		}
	}
	return false
}

// ApplyChange applies the next change of the partition. It returns r, or a compacted copy that replaces r, which the
// caller then frees. After an error r lacks the change.
func (r *Rows) ApplyChange(hash uint64, key []byte, entry *entrytable.Entry) (*Rows, error) {
	row := Row{Suffix: key[len(r.prefix):], Version: entry.ValidFrom, IsDeleted: !entry.Found}
	if entry.Found {
		row.Value = entry.Value
	}
	if !row.isStorable() {
		return r, ErrTooLarge
	}
	if r.template.compressRow(&row, &r.allocator.writtenValue); r.putRow(hash, &row) {
		return r, nil
	}
	compacted, err := r.compactRecords(new(row)) // The copy keeps row on the stack.
	if err != nil {
		return r, err
	}
	return compacted, nil
}

// putRow reports false, and changes nothing, if r must be compacted.
func (r *Rows) putRow(hash uint64, row *Row) bool {
	var previous Row
	position, previousBytes := r.findRecord(hash, row.Suffix, &previous)
	recordBytes := row.computeRecordBytes()
	isInPlace := recordBytes <= previousBytes && previousBytes-recordBytes <= maxSlackBytes
	switch {
	case previousBytes == 0 && row.IsDeleted:
		return true
	case r.garbageBytes > max(pageBytes, r.end/garbageDivisor):
		return false
	case !isInPlace && (r.end+recordBytes > len(r.bytes) || 8*r.recordCount >= 7*len(r.slots)):
		return false
	}
	r.beginWrite()
	defer r.sequence.Add(1)
	record := r.bytes[getOffset(r.slots[position]):][:previousBytes]
	if previousBytes > 0 && previous.IsDeleted {
		r.garbageBytes = max(0, r.garbageBytes-previousBytes)
	}
	if isInPlace {
		row.encodeRecord(record)
		recordBytes = previousBytes
	} else {
		if previousBytes > 0 {
			clear(record[:8])
			r.garbageBytes, r.recordCount = r.garbageBytes+previousBytes, r.recordCount-1
		}
		r.appendRecord(hash, position, row)
	}
	if row.IsDeleted {
		r.garbageBytes += recordBytes
	}
	if wasFound := previousBytes > 0 && !previous.IsDeleted; r.IsOrdered() && (!isInPlace || !wasFound || row.IsDeleted) {
		r.updateOrder(row, getOffset(r.slots[position]), wasFound)
	}
	return true
}

func (r *Rows) appendRecord(hash uint64, position int, row *Row) {
	_, tag := r.locateSlot(hash)
	row.encodeRecord(r.bytes[r.end:][:row.computeRecordBytes()])
	r.slots[position] = tag | uint32(r.end/recordAlignment)
	r.end, r.recordCount = r.end+row.computeRecordBytes(), r.recordCount+1
}

func (r *Rows) getRecords() []byte { return r.bytes[len(r.slots)*slotBytes : r.end] }

// iterateSlots yields the stored rows and tombstones in the order of their hashes. The Row is reused.
func (r *Rows) iterateSlots(yield func(*Row) bool) {
	var row Row
	for _, slot := range r.slots {
		if slot != 0 && row.decodeRecord(r.bytes, getOffset(slot)) > 0 && !yield(&row) {
			return
		}
	}
}

// compactRecords returns a copy of r with next, which is in the stored form. It keeps the tombstones of the
// transaction of next: at that index, a key that the transaction has yet to add is not absent.
func (r *Rows) compactRecords(next *Row) (*Rows, error) {
	compacted, isOrdered := r.prepareCopy(), r.IsOrdered()
	keptRows := func(yield func(*Row) bool) {
		hasNext := true
		for row := range r.iterateRows() {
			if isOrdered && hasNext && string(row.Suffix) > string(next.Suffix) {
				if hasNext = false; !yield(next) {
					return
				}
			}
			if row.IsDeleted && row.Version < next.Version {
				compacted.absentFrom = max(compacted.absentFrom, row.Version)
			} else if string(row.Suffix) != string(next.Suffix) && !yield(row) {
				return
			}
		}
		if hasNext {
			yield(next)
		}
	}
	return compacted, r.buildCopy(compacted, keptRows)
}

// Compress returns a copy that replaces r, which the caller then frees. It returns r if no better template is found, or
// no memory.
func (r *Rows) Compress() *Rows {
	if compressed := r.prepareCopy(); compressed.template != r.template && r.buildCopy(compressed, r.iterateRows()) == nil {
		return compressed
	}
	return r
}

// prepareCopy returns the target of buildCopy, with the template that the rows of r should have.
func (r *Rows) prepareCopy() *Rows {
	target := &Rows{generation: r.generation, absentFrom: r.absentFrom, prefix: r.prefix, allocator: r.allocator}
	if r.allocator.CompressesValues.Load() {
		target.template = selectTemplate(r.template, r.iterateSlots, 1)
	}
	return target
}

// buildCopy gives target rows, which are in the stored form of r.
func (r *Rows) buildCopy(target *Rows, rows iter.Seq[*Row]) error {
	if target.template != r.template {
		rows = r.template.expandRows(rows)
	}
	var size Size
	for row := range rows {
		size.AddRow(row)
	}
	err := target.build(size, rows)
	if err == nil && r.IsOrdered() {
		target.BuildOrder()
	}
	return err
}

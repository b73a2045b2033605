package entrytable

import (
	"encoding/binary"
	"math"
	"unsafe"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// Entry is a value or an absence, with the indexes that bound its validity.
type Entry struct {
	Value []byte
	// ValidFrom is the version of a value, or an index at which the key was absent.
	ValidFrom freshness.CommitIndex
	// AsOf and Moment are the stamp of the read that returned the entry. They are stored, at a cost of
	// 16 bytes, only if AsOf is not zero.
	AsOf   freshness.CommitIndex
	Moment freshness.Moment
	// Generation identifies the unbroken stream that keeps the entry up to date.
	Generation uint32
	Found      bool
	// IsCostly says that a miss of the key costs costlyWeight times as much as another. Only Put reads it.
	IsCostly bool
}

// GetKnownIndex returns the highest index at which e is known to be valid without any stream.
func (e *Entry) GetKnownIndex() freshness.CommitIndex { return max(e.ValidFrom, e.AsOf) }

// header starts a record. The key, the value and the optional stamp follow it, over its padding.
type header struct {
	validFrom  freshness.CommitIndex
	layout     layout
	generation uint32
}

// layout holds, from the top: the distance to the next record of the page, the length of the value,
// the length of the key, and the flags.
type layout uint64

const (
	flagFound layout = 1 << iota
	flagStamped
	// flagRemoved marks a record that no slot refers to.
	flagRemoved
	// flagMainQueue marks a record in a page of the main queue.
	flagMainQueue
	// flagCostly marks a record of Entry.IsCostly.
	flagCostly

	keyLengthShift   = iota
	valueLengthShift = keyLengthShift + 16
	recordBytesShift = valueLengthShift + 21
)

func (l layout) getKeyLength() int   { return int(uint16(l >> keyLengthShift)) }
func (l layout) getValueLength() int { return int(l>>valueLengthShift) & (maxPageBytes - 1) }
func (l layout) getRecordBytes() int { return int(l >> recordBytesShift) }

// getWeightedBytes returns the size of the record for each unit of the cost of its miss.
func (l layout) getWeightedBytes() int {
	if l&flagCostly != 0 {
		return l.getRecordBytes() / costlyWeight
	}
	return l.getRecordBytes()
}

const (
	headerBytes     = int(unsafe.Offsetof(header{}.generation)) + 4
	stampBytes      = 16
	recordAlignment = 8
	// maxReadBytes is the most that decodeRecord reads after a header.
	maxReadBytes = math.MaxUint16 + maxPageBytes + stampBytes
)

func computeRecordBytes(key []byte, entry *Entry) int {
	byteCount := headerBytes + len(key) + len(entry.Value)
	if entry.AsOf != 0 {
		byteCount += stampBytes
	}
	return (byteCount + recordAlignment - 1) &^ (recordAlignment - 1)
}

func (t *Table) getHeader(offset int) *header { return (*header)(unsafe.Pointer(&t.records[offset])) }

func (t *Table) getKey(offset int) []byte {
	return t.records[offset+headerBytes:][:t.getHeader(offset).layout.getKeyLength()]
}

// decodeRecord reports whether the record holds key. If so, entry is set, with a Value that aliases the
// table, and otherwise it is undefined. A reader can see arbitrary bytes here, so the mapping extends
// past the last page by the largest lengths.
func (t *Table) decodeRecord(offset int, key []byte, entry *Entry) bool {
	h := t.getHeader(offset)
	flags := h.layout
	if flags.getKeyLength() != len(key) {
		return false
	}
	record, valueLength := (*[maxReadBytes]byte)(unsafe.Add(unsafe.Pointer(h), headerBytes)), flags.getValueLength()
	entry.Value = record[len(key) : len(key)+valueLength]
	entry.ValidFrom, entry.Generation = h.validFrom, h.generation
	entry.Found = flags&flagFound != 0
	entry.AsOf, entry.Moment = 0, freshness.UnknownMoment
	if flags&flagStamped != 0 {
		stamp := record[len(key)+valueLength:]
		entry.AsOf = freshness.CommitIndex(binary.NativeEndian.Uint64(stamp))
		entry.Moment = freshness.Moment(binary.NativeEndian.Uint64(stamp[8:]))
	}
	return string(record[:len(key)]) == string(key)
}

// encodeRecord overwrites a record whose size, flagMainQueue and flagCostly are already set.
func (t *Table) encodeRecord(offset int, key []byte, entry *Entry) {
	h := t.getHeader(offset)
	flags, recordBytes := h.layout&(flagMainQueue|flagCostly), h.layout.getRecordBytes()
	body := t.records[offset+headerBytes : offset+recordBytes]
	body = body[copy(body, key):]
	body = body[copy(body, entry.Value):]
	if entry.AsOf != 0 {
		flags |= flagStamped
		binary.NativeEndian.PutUint64(body, uint64(entry.AsOf))
		binary.NativeEndian.PutUint64(body[8:], uint64(entry.Moment))
	}
	if entry.Found {
		flags |= flagFound
	}
	h.validFrom, h.generation = entry.ValidFrom, entry.Generation
	h.layout = flags | layout(len(key))<<keyLengthShift | layout(len(entry.Value))<<valueLengthShift | layout(recordBytes)<<recordBytesShift
}

package partition

import (
	"encoding/binary"
	"iter"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// A record is a version, a layout, the suffix of the key, the value, and slack that a later value can use. The layout
// holds, from the top: the slack in units of recordAlignment, the length of the suffix, and the length of the value.
// A replaced record has version zero.
const (
	headerBytes     = 12
	recordAlignment = 4
	// specialFlag, in the version, marks a tombstone if the value is empty, and otherwise a compressed value.
	specialFlag = 1 << 63
	suffixShift = 16
	slackShift  = 28

	// maxValueBytes is below entrytable.MinPinnedBytes. A partition with a larger value is held by key.
	maxValueBytes  = 1<<suffixShift - 1
	maxSuffixBytes = 1<<(slackShift-suffixShift) - 1
	maxSlackBytes  = (1<<(32-slackShift) - 1) * recordAlignment
)

// Row is a value or a tombstone.
type Row struct {
	// Suffix is the part of the key that follows the partition's prefix.
	Suffix, Value []byte
	Version       freshness.CommitIndex
	IsDeleted     bool
	// isCompressed says that Value needs the partition's template. No such Row leaves the package.
	isCompressed bool
}

func (r *Row) isStorable() bool {
	return len(r.Value) <= maxValueBytes && len(r.Suffix) <= maxSuffixBytes
}

// computeRecordBytes omits slack.
func (r *Row) computeRecordBytes() int {
	return alignRecordBytes(headerBytes + len(r.Suffix) + len(r.Value))
}

func alignRecordBytes(byteCount int) int {
	return (byteCount + recordAlignment - 1) &^ (recordAlignment - 1)
}

// cutRecord returns the fields of the record at offset. A reader can see arbitrary bytes here, so they are all zero for
// a record that exceeds memory.
func cutRecord(memory []byte, offset int) (version uint64, suffix, value []byte, recordBytes int) {
	if offset+headerBytes > len(memory) {
		return 0, nil, nil, 0
	}
	header, body := (*[headerBytes]byte)(memory[offset:]), memory[offset+headerBytes:]
	layout := binary.LittleEndian.Uint32(header[8:])
	suffixEnd := int(layout >> suffixShift & maxSuffixBytes)
	valueEnd := suffixEnd + int(layout&maxValueBytes)
	if valueEnd > len(body) {
		return 0, nil, nil, 0
	}
	recordBytes = alignRecordBytes(headerBytes+valueEnd) + int(layout>>slackShift)*recordAlignment
	return binary.LittleEndian.Uint64(header[:]), body[:suffixEnd], body[suffixEnd:valueEnd], recordBytes
}

// decodeVersion takes results of cutRecord.
func decodeVersion(version uint64, value []byte) (_ freshness.CommitIndex, isDeleted, isCompressed bool) {
	isSpecial := version&specialFlag != 0
	return freshness.CommitIndex(version &^ specialFlag), isSpecial && len(value) == 0, isSpecial && len(value) > 0
}

// decodeRecord sets r to alias the record at offset, and returns its size as cutRecord does.
func (r *Row) decodeRecord(memory []byte, offset int) (recordBytes int) {
	var version uint64
	version, r.Suffix, r.Value, recordBytes = cutRecord(memory, offset)
	r.Version, r.IsDeleted, r.isCompressed = decodeVersion(version, r.Value)
	return recordBytes
}

// encodeRecord fills record, whose slack is at most maxSlackBytes.
func (r *Row) encodeRecord(record []byte) {
	version, slack := uint64(r.Version), (len(record)-r.computeRecordBytes())/recordAlignment
	if r.IsDeleted || r.isCompressed {
		version |= specialFlag
	}
	binary.LittleEndian.PutUint64(record, version)
	binary.LittleEndian.PutUint32(record[8:], uint32(slack<<slackShift|len(r.Suffix)<<suffixShift|len(r.Value)))
	copy(record[headerBytes+copy(record[headerBytes:], r.Suffix):], r.Value)
}

// iterateRecords yields each record that has not been replaced, with its offset. The Row is reused.
func iterateRecords(records []byte) iter.Seq2[int, *Row] {
	return func(yield func(int, *Row) bool) {
		var row Row
		for offset := 0; offset < len(records); {
			recordBytes := row.decodeRecord(records, offset)
			if row.Version != 0 && !yield(offset, &row) {
				return
			}
			offset += recordBytes
		}
	}
}

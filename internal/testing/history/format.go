package history

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"time"
)

// ErrMalformed reports a history that cannot be decoded.
var ErrMalformed = errors.New("malformed history")

// A history is magic, one byte of formatVersion, and blocks. A block is a kind, a lane, the payload's
// length and its CRC-32C (both 32 bits, little endian), and the payload.
const (
	magic         = "freshpath-history"
	formatVersion = 3
	// minFormatVersion lacks only recordPage.
	minFormatVersion = 2
	blockHeaderBytes = 10
	maxBlockBytes    = 64 << 20
)

type blockKind uint8

const (
	// blockHeader is first and holds the Header as JSON.
	blockHeader blockKind = iota + 1
	// blockSessions holds the reads and commit marks of one lane's sessions, in session order.
	blockSessions
	blockWrites
	blockSamples
	// blockFooter is last and holds a footer as JSON.
	blockFooter
	// blockCommits holds the index and times of committed writes, without their rows. Only a log has it.
	blockCommits
)

type footer struct {
	// BlockCount includes the header, and excludes the footer.
	BlockCount      int `json:"block_count"`
	UnfinishedCount int `json:"unfinished_count"`
	// KnownStateIndex is nil unless Recorder.DeclareKnownState was called.
	KnownStateIndex *uint64 `json:"known_state_index,omitempty"`
}

// The kinds of record in blockSessions.
const (
	recordRead = iota
	recordReadBack
	recordCommit
	// recordPage is a recordRead that ends with a Page.
	recordPage
)

// The flags of an answer. The low two bits are its Status.
const (
	flagStatusMask = 3
	flagFound      = 1 << 2
	flagHasVersion = 1 << 3
	// flagNewTable and flagNewStamp say that the table, or the as-of and age, differ from those of
	// the previous answer of the request.
	flagNewTable = 1 << 4
	flagNewStamp = 1 << 5
)

// The forms of a mutation.
const (
	formDelete = iota
	formChecksum
	// formValue is for the inputs of views, which Check must evaluate.
	formValue
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoliTable) }

// hashKey returns the 64-bit FNV-1a hash of key. hash/fnv would copy the string.
func hashKey(key string) uint64 {
	hash := uint64(14695981039346656037)
	for i := range len(key) {
		hash = (hash ^ uint64(key[i])) * 1099511628211
	}
	return hash
}

func appendBytes[T string | []byte](buffer []byte, data T) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(data))), data...)
}

func appendInterval(buffer []byte, start, end time.Duration) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(start)), uint64(end-start))
}

// decoder consumes a payload. After the first error it is empty and returns zeros.
type decoder struct {
	data      []byte
	hasFailed bool
}

func (d *decoder) fail() { d.data, d.hasFailed = nil, true }

func (d *decoder) readUvarint() uint64 {
	value, length := binary.Uvarint(d.data)
	if length <= 0 {
		d.fail()
		return 0
	}
	d.data = d.data[length:]
	return value
}

// readCount reads the length of a list whose elements take at least one byte each.
func (d *decoder) readCount() int {
	count := d.readUvarint()
	if count > uint64(len(d.data)) {
		d.fail()
		return 0
	}
	return int(count)
}

var zeroBytes [8]byte

// readFixed reads at most 8 bytes.
func (d *decoder) readFixed(length int) []byte {
	if len(d.data) < length {
		d.fail()
		return zeroBytes[:length]
	}
	field := d.data[:length]
	d.data = d.data[length:]
	return field
}

func (d *decoder) readByte() byte     { return d.readFixed(1)[0] }
func (d *decoder) readUint32() uint32 { return binary.LittleEndian.Uint32(d.readFixed(4)) }
func (d *decoder) readUint64() uint64 { return binary.LittleEndian.Uint64(d.readFixed(8)) }

func (d *decoder) readBytes() []byte {
	length := d.readCount()
	field := d.data[:length]
	d.data = d.data[length:]
	return field
}

// maxRunDuration keeps sums of times far from overflow.
const maxRunDuration = 10 * 365 * 24 * time.Hour

// readInterval returns the start and end of an operation, each plus offset.
func (d *decoder) readInterval(offset time.Duration) (start, end time.Duration) {
	begin, length := d.readUvarint(), d.readUvarint()
	if begin > uint64(maxRunDuration) || length > uint64(maxRunDuration) {
		d.fail()
		return 0, 0
	}
	return offset + time.Duration(begin), offset + time.Duration(begin+length)
}

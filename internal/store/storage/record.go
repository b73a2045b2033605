package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// A record is a header and a change.Batch. The header's fields are little-endian, at these offsets.
// Its own checksum keeps a damaged length from causing a large allocation.
const (
	headerChecksumOffset  = 0
	changesChecksumOffset = 4
	lengthOffset          = 8
	fromOffset            = 12
	throughOffset         = 20
	recordHeaderBytes     = 28
	// maxRecordBytes bounds the changes of one segment.
	maxRecordBytes = 1 << 30
)

// errInvalidRecord reports a record that is missing, torn or damaged.
var errInvalidRecord = errors.New("invalid change log record")

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoliTable) }

func appendRecord(buffer []byte, segment change.Segment) []byte {
	return append(appendRecordHeader(buffer, segment), segment.Changes...)
}

func appendRecordHeader(buffer []byte, segment change.Segment) []byte {
	var header [recordHeaderBytes]byte
	binary.LittleEndian.PutUint32(header[changesChecksumOffset:], computeChecksum(segment.Changes))
	binary.LittleEndian.PutUint32(header[lengthOffset:], uint32(len(segment.Changes)))
	binary.LittleEndian.PutUint64(header[fromOffset:], uint64(segment.From))
	binary.LittleEndian.PutUint64(header[throughOffset:], uint64(segment.Through))
	binary.LittleEndian.PutUint32(header[headerChecksumOffset:], computeChecksum(header[changesChecksumOffset:]))
	return append(buffer, header[:]...)
}

// readRecord returns the next segment of input, in new memory. An error that does not wrap
// errInvalidRecord is one of input.
func readRecord(input io.Reader) (change.Segment, error) {
	var header [recordHeaderBytes]byte
	if err := readFull(input, header[:]); err != nil {
		return change.Segment{}, err
	}
	length := binary.LittleEndian.Uint32(header[lengthOffset:])
	if binary.LittleEndian.Uint32(header[headerChecksumOffset:]) != computeChecksum(header[changesChecksumOffset:]) || length > maxRecordBytes {
		return change.Segment{}, fmt.Errorf("%w: header checksum mismatch", errInvalidRecord)
	}
	segment := change.Segment{
		From:    freshness.CommitIndex(binary.LittleEndian.Uint64(header[fromOffset:])),
		Through: freshness.CommitIndex(binary.LittleEndian.Uint64(header[throughOffset:])),
		Changes: make(change.Batch, length),
	}
	if err := readFull(input, segment.Changes); err != nil {
		return change.Segment{}, err
	}
	if binary.LittleEndian.Uint32(header[changesChecksumOffset:]) != computeChecksum(segment.Changes) {
		return change.Segment{}, fmt.Errorf("%w: checksum mismatch", errInvalidRecord)
	}
	return segment, nil
}

func readFull(input io.Reader, buffer []byte) error {
	_, err := io.ReadFull(input, buffer)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: the file ends early", errInvalidRecord)
	}
	return err
}

package storage

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

var (
	// positionKey holds a row whose version is the index of the state in Pebble. Every batch sets it.
	positionKey = []byte{keyspace.PrivatePrefix}
	// firstKey is the lowest key that callers can use.
	firstKey = []byte{keyspace.PrivatePrefix, 0}
)

func isReserved(key []byte) bool { return len(key) == 0 || bytes.Equal(key, positionKey) }

// appendRow appends the stored form of a row, which is its version as a varint and then its value.
func appendRow(buffer []byte, version freshness.CommitIndex, value []byte) []byte {
	return append(codec.AppendUint(buffer, version), value...)
}

// decodeRow returns a value that aliases stored.
func decodeRow(stored []byte) (value []byte, version freshness.CommitIndex, err error) {
	number, size := binary.Uvarint(stored)
	if size <= 0 || number > uint64(freshness.MaxCommitIndex) {
		return nil, 0, fmt.Errorf("%w: a row of length=%d has no valid version", ErrCorrupt, len(stored))
	}
	return stored[size:], freshness.CommitIndex(number), nil
}

func validateChange(next *change.Change) error {
	if isReserved(next.Key) {
		return fmt.Errorf("cannot store a change of kind=%d key=%.80q", next.Kind, next.Key)
	}
	return nil
}

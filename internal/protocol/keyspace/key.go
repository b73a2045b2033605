// Package keyspace defines the structure of keys, their slots, and the size limits of requests.
package keyspace

import (
	"bytes"
	"fmt"
)

// The size limits. Input past one is refused before anything is read or written.
const (
	MaxKeyBytes   = 4 << 10
	MaxValueBytes = 4 << 20
	// MaxBatchKeys bounds the keys of one read, and the conditions plus writes of one transaction.
	MaxBatchKeys = 10_000
	// MaxTransactionBytes bounds the sum of the keys and values of one transaction.
	MaxTransactionBytes = 16 << 20
	// MaxReadBytes bounds the sum of the values that one read returns.
	MaxReadBytes = 48 << 20
)

// PrivatePrefix starts the keys in which a role stores its own state. No table name starts with it.
const PrivatePrefix = 0x00

// SlotCount is the number of Redis Cluster slots.
const SlotCount = 16384

// Slot is a Redis Cluster slot.
type Slot uint16

// SlotRange holds the slots from Start up to, but not including, End.
type SlotRange struct {
	Start Slot `json:"start" yaml:"start"`
	End   Slot `json:"end" yaml:"end"`
}

// AllSlots is the range of every slot.
var AllSlots = SlotRange{End: SlotCount}

// Contains reports whether slot is in r.
func (r SlotRange) Contains(slot Slot) bool { return r.Start <= slot && slot < r.End }

// Covers reports whether every slot of other is in r.
func (r SlotRange) Covers(other SlotRange) bool { return r.Start <= other.Start && other.End <= r.End }

// GetPart returns part number index of r, split into partCount nearly equal ranges.
func (r SlotRange) GetPart(index, partCount int) SlotRange {
	width := int(r.End - r.Start)
	return SlotRange{Start: r.Start + Slot(width*index/partCount), End: r.Start + Slot(width*(index+1)/partCount)}
}

// String returns the inclusive form, such as "0-16383".
func (r SlotRange) String() string { return fmt.Sprintf("%d-%d", r.Start, int(r.End)-1) }

// GetTable returns the part of key before its first colon, or nil if it has none.
func GetTable(key []byte) []byte {
	if colonIndex := bytes.IndexByte(key, ':'); colonIndex >= 0 {
		return key[:colonIndex]
	}
	return nil
}

// IsPrivate reports whether key holds a role's own state and not a row.
func IsPrivate(key []byte) bool { return len(key) > 0 && key[0] == PrivatePrefix }

// ComputeSlot returns the CRC16 of the key's non-empty {hash tag}, or else of the key, modulo SlotCount.
func ComputeSlot(key []byte) Slot {
	if tag := GetHashTag(key); tag != nil {
		key = tag
	}
	var checksum uint16
	for _, b := range key {
		checksum = checksum<<8 ^ crc16Table[byte(checksum>>8)^b]
	}
	return Slot(checksum % SlotCount)
}

// crc16Table is for CRC-16/XMODEM, polynomial 0x1021.
var crc16Table = func() (table [256]uint16) {
	for i := range table {
		checksum := uint16(i) << 8
		for range 8 {
			checksum = checksum<<1 ^ checksum>>15*0x1021
		}
		table[i] = checksum
	}
	return table
}()

// Overlaps reports whether r and other have a slot in common.
func (r SlotRange) Overlaps(other SlotRange) bool { return r.Start < other.End && other.Start < r.End }

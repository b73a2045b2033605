package lookup

import (
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

// ShedRank orders the paths of a configuration. An overload refuses the reads of the highest rank first.
type ShedRank uint8

// ShedRankCount bounds every ShedRank. Further paths share the highest.
const ShedRankCount = 16

// RankFinder computes the ShedRank of one read, which is the lowest of its keys.
type RankFinder struct {
	// FindTableRank returns zero for an unknown table.
	FindTableRank func(tableName []byte) ShedRank

	tableName []byte
	// Rank is that of the keys so far.
	Rank ShedRank
}

// AddKey looks up the table of key, unless it is that of the previous key.
func (f *RankFinder) AddKey(key []byte) {
	length := len(f.tableName)
	if length > 0 && len(key) > length && key[length] == ':' && string(key[:length]) == string(f.tableName) {
		return
	}
	f.tableName = keyspace.GetTable(key)
	if rank := f.FindTableRank(f.tableName); length == 0 || rank < f.Rank {
		f.Rank = rank
	}
}

// AddRequest adds the keys of an encoded request.
func (f *RankFinder) AddRequest(payload []byte) (keyCount int) {
	decoder := codec.NewDecoder(payload)
	_, keyCount = ReadRequestHeader(&decoder)
	for i := 0; i < keyCount && !decoder.IsMalformed(); i++ {
		if !decoder.SkipZeroPair() {
			_, _ = decoder.ReadUint(), decoder.ReadUint()
		}
		f.AddKey(decoder.ReadBytes())
	}
	return keyCount
}

// RefuseRequest refuses every valid item of one request.
func RefuseRequest(items []Item, code Code, reason string) {
	for i := range items {
		if items[i].State != StateInvalid {
			items[i].RefuseWithCode(code, reason)
		}
	}
}

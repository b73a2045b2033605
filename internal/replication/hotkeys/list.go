// Package hotkeys moves the names of what a cache holds to a cache that starts: from a peer, or from the checkpoint
// that a replica keeps for it. A list is only a hint. It has no value, index or age, so no answer depends on it.
package hotkeys

import (
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/rowcache"
)

const (
	// TierCount is the number of levels of popularity. Tier zero has the most used keys.
	TierCount = 3
	// MaxKeyBytes bounds the keys of a List, to about 1.5 million.
	MaxKeyBytes   = 32 << 20
	formatVersion = 1
)

// List holds the names of partitions, and those of keys by popularity. The zero value is empty.
type List struct {
	// Partitions are the complete ones, the highest score first.
	Partitions []rowcache.PartitionInfo
	// tiers hold length-prefixed keys in no order.
	tiers [TierCount][]byte
}

func (l *List) countKeyBytes() (byteCount int) {
	for _, keys := range l.tiers {
		byteCount += len(keys)
	}
	return byteCount
}

// IsEmpty reports whether l names nothing.
func (l *List) IsEmpty() bool { return l.countKeyBytes() == 0 && len(l.Partitions) == 0 }

// AddKey copies key. At MaxKeyBytes it discards half of a less popular tier, or else omits key.
func (l *List) AddKey(tier int, key []byte) {
	for last := TierCount - 1; l.countKeyBytes()+len(key) >= MaxKeyBytes; {
		if last == tier {
			return
		} else if len(l.tiers[last]) == 0 {
			last--
		} else {
			l.halveTier(last)
		}
	}
	if keys := l.tiers[tier]; cap(keys)-len(keys) <= len(key) {
		// The smaller steps of append would touch five times the final size.
		l.tiers[tier] = slices.Grow(keys, min(len(keys), MaxKeyBytes-len(keys)))
	}
	l.tiers[tier] = codec.AppendBytes(l.tiers[tier], key)
}

func (l *List) halveTier(tier int) {
	keys := l.tiers[tier]
	for len(keys) > len(l.tiers[tier])/2 {
		_, keys = codec.CutBytes(keys)
	}
	l.tiers[tier] = append([]byte(nil), keys...)
}

// IterateKeys yields the keys of tier, which alias l. It ends at a malformed one.
func (l *List) IterateKeys(tier int) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for decoder := codec.NewDecoder(l.tiers[tier]); len(decoder.GetRemaining()) > 0; {
			if key := decoder.ReadBytes(); decoder.IsMalformed() || !yield(key) {
				return
			}
		}
	}
}

// SelectSlots returns the part of l in slots. It can be l.
func (l *List) SelectSlots(slots keyspace.SlotRange) *List {
	if slots == keyspace.AllSlots {
		return l
	}
	selected := &List{}
	for _, info := range l.Partitions {
		if slots.Contains(keyspace.ComputeSlot([]byte(info.Prefix))) {
			selected.Partitions = append(selected.Partitions, info)
		}
	}
	for tier := range l.tiers {
		for key := range l.IterateKeys(tier) {
			if slots.Contains(keyspace.ComputeSlot(key)) {
				selected.AddKey(tier, key)
			}
		}
	}
	return selected
}

// Encode returns the form that is sent and stored.
func (l *List) Encode() []byte {
	encoded := codec.AppendUint(nil, formatVersion)
	for _, keys := range l.tiers {
		encoded = codec.AppendBytes(encoded, s2.Encode(nil, keys))
	}
	encoded = codec.AppendUint(encoded, len(l.Partitions))
	for _, info := range l.Partitions {
		encoded = codec.AppendUint(codec.AppendBytes(encoded, info.Prefix), info.ByteCount)
		encoded = codec.AppendUint(encoded, math.Float64bits(info.Score))
	}
	return codec.EndFields(encoded)
}

// DecodeList reads the result of Encode.
func DecodeList(encoded []byte) (*List, error) {
	l, decoder := &List{}, codec.NewDecoder(encoded)
	if version := decoder.ReadUint(); version != formatVersion {
		return nil, fmt.Errorf("a list of hot keys has format version=%d, expected %d", version, formatVersion)
	}
	for tier := range l.tiers {
		compressed := decoder.ReadBytes()
		byteCount, err := s2.DecodedLen(compressed)
		if err != nil || byteCount > 2*MaxKeyBytes-l.countKeyBytes() {
			return nil, codec.ErrMalformed
		}
		if l.tiers[tier], err = s2.Decode(nil, compressed); err != nil {
			return nil, err
		}
	}
	for range decoder.ReadCount() {
		l.Partitions = append(l.Partitions, rowcache.PartitionInfo{
			Prefix: decoder.ReadString(), ByteCount: int(decoder.ReadBoundedUint(math.MaxInt32)),
			Score: math.Float64frombits(decoder.ReadUint()),
		})
	}
	decoder.SkipFields()
	return l, decoder.Finish()
}

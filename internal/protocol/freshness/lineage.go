package freshness

import (
	"sort"

	"github.com/betterfield/freshpath/internal/protocol/codec"
)

// InitialLineageID is the embedded source's ID at index zero and at the start of an epoch.
const InitialLineageID = 1

// LineagePoint says that a history has ID at Index. The ID identifies every commit through Index.
type LineagePoint struct {
	Index CommitIndex `json:"index"`
	ID    uint64      `json:"id"`
}

// Lineage identifies a history of the source, which an index alone does not once the source has committed on
// an old disk. It is an immutable list of the committed indexes at which the ID changes, in ascending order. It
// is complete from its first index through its holder's position or its last index, whichever is higher.
// It is nil where it is unknown, as in the data of earlier releases.
type Lineage []LineagePoint

// GetStart returns the lowest index that has a known ID, or zero.
func (l Lineage) GetStart() CommitIndex {
	if len(l) == 0 {
		return 0
	}
	return l[0].Index
}

// MinEpochJump is the least distance of a new epoch from the commit indexes that the source has seen.
const MinEpochJump = 1_000_000

// GetEpochStart returns the start of l if that is the start of an epoch, and otherwise zero.
func (l Lineage) GetEpochStart() CommitIndex {
	if len(l) == 0 || l[0].ID != InitialLineageID {
		return 0
	}
	return l[0].Index
}

// ComputeMinValidFrom returns the lowest index at which an answer that was read at asOf may claim to be valid. Below the start
// of l, another node can have a lost history. It is zero during a reset, in which l precedes its rows.
func (l Lineage) ComputeMinValidFrom(asOf CommitIndex) CommitIndex {
	if start := l.GetStart(); start <= asOf {
		return start
	}
	return 0
}

// GetLast returns the last point, which identifies l, or the zero value.
func (l Lineage) GetLast() LineagePoint {
	if len(l) == 0 {
		return LineagePoint{}
	}
	return l[len(l)-1]
}

// findPoint requires an index of at least GetStart.
func (l Lineage) findPoint(index CommitIndex) LineagePoint {
	count := sort.Search(len(l), func(i int) bool { return l[i].Index > index })
	return LineagePoint{Index: index, ID: l[count-1].ID}
}

// Contradicts reports whether l, whose holder is at position, is known to have another ID than point.
func (l Lineage) Contradicts(position CommitIndex, point LineagePoint) bool {
	return len(l) > 0 && l.GetStart() <= point.Index && point.Index <= max(position, l.GetLast().Index) && l.findPoint(point.Index) != point
}

// FindConflict returns a point of l that upstream contradicts, or its first one if upstream has not reached that.
// Each Lineage is followed by the position of its holder.
func (l Lineage) FindConflict(position CommitIndex, upstream Lineage, upstreamPosition CommitIndex) (_ LineagePoint, hasConflict bool) {
	if len(l) == 0 || len(upstream) == 0 || l.GetLast() == upstream.GetLast() {
		return LineagePoint{}, false
	}
	commonIndex := min(max(position, l.GetLast().Index), max(upstreamPosition, upstream.GetLast().Index))
	if commonIndex < l.GetStart() {
		return l[0], true
	}
	point := l.findPoint(commonIndex)
	return point, upstream.Contradicts(upstreamPosition, point)
}

// EncodeRange returns the part of l that covers the indexes from start through position, for DivergesFrom. It is "" for nil.
func (l Lineage) EncodeRange(start, position CommitIndex) string {
	if len(l) == 0 {
		return ""
	}
	count := sort.Search(len(l), func(i int) bool { return l[i].Index > start })
	return string(l[max(0, count-1):].AppendTo(codec.AppendUint(make([]byte, 0, 32), position)))
}

// DivergesFrom reports whether l, whose holder is at position, contradicts a result of EncodeRange.
func (l Lineage) DivergesFrom(position CommitIndex, encodedRange string) bool {
	decoder := codec.NewDecoder([]byte(encodedRange))
	otherPosition := ReadIndex(&decoder)
	other, _ := DecodeLineage(decoder.ReadRemaining())
	point, hasConflict := l.FindConflict(position, other, otherPosition)
	return hasConflict && other.Contradicts(otherPosition, point)
}

// HasEpochAfter reports whether l starts with an epoch that a result of EncodeRange has not reached. Its holder does not
// know which floors that epoch has lost.
func (l Lineage) HasEpochAfter(encodedRange string) bool {
	return ReadIndex(new(codec.NewDecoder([]byte(encodedRange)))) < l.GetEpochStart()
}

// AppendTo appends the encoding of l.
func (l Lineage) AppendTo(buffer []byte) []byte {
	for _, point := range l {
		buffer = codec.AppendUint(codec.AppendUint(buffer, point.Index), point.ID)
	}
	return buffer
}

// DecodeLineage returns nil for empty input.
func DecodeLineage(encoded []byte) (decoded Lineage, err error) {
	decoder := codec.NewDecoder(encoded)
	for len(decoder.GetRemaining()) > 0 {
		point := LineagePoint{Index: ReadIndex(&decoder), ID: decoder.ReadUint()}
		if len(decoded) > 0 && point.Index <= decoded.GetLast().Index {
			decoder.MarkMalformed()
		}
		decoded = append(decoded, point)
	}
	if err := decoder.Finish(); err != nil {
		return nil, err
	}
	return decoded, nil
}

package history

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"
)

const (
	noTime  = time.Duration(math.MaxInt64)
	noIndex = uint64(math.MaxUint64)
)

// commitOrder relates the commit indexes of the acknowledged writes to time. Each of its answers
// holds however the clocks differ within the uncertainty.
type commitOrder struct {
	// indexes is ascending.
	indexes []uint64
	// firstAcknowledgements[i] is the earliest time by which one of indexes[i:] was acknowledged.
	firstAcknowledgements []time.Duration
	// lastStarts[i] is the latest time before which one of indexes[:i+1] had not been sent.
	lastStarts []time.Duration
}

// commitMark is an acknowledged write without its rows.
type commitMark struct {
	index      uint64
	start, end time.Duration
}

func listCommitMarks(transactions []*transaction) (marks []commitMark) {
	for _, t := range transactions {
		if t.outcome == OutcomeCommitted {
			marks = append(marks, commitMark{t.index, t.start, t.end})
		}
	}
	return marks
}

// newCommitOrder sorts acknowledged.
func newCommitOrder(acknowledged []commitMark, uncertainty time.Duration) *commitOrder {
	slices.SortFunc(acknowledged, func(a, b commitMark) int { return cmp.Compare(a.index, b.index) })
	count := len(acknowledged)
	o := &commitOrder{make([]uint64, count), make([]time.Duration, count), make([]time.Duration, count)}
	lastStart, firstAcknowledgement := -noTime, noTime
	for i, t := range acknowledged {
		lastStart = max(lastStart, t.start-uncertainty)
		o.indexes[i], o.lastStarts[i] = t.index, lastStart
	}
	for i, t := range slices.Backward(acknowledged) {
		firstAcknowledgement = min(firstAcknowledgement, t.end+uncertainty)
		o.firstAcknowledgements[i] = firstAcknowledgement
	}
	return o
}

// findValidity returns the interval in which asOf was the newest state, as far as the writes tell:
// it did not exist before createdAt, and from supersededAt on it lacked an acknowledged write.
func (o *commitOrder) findValidity(asOf uint64) (createdAt, supersededAt time.Duration) {
	includedCount := sort.Search(len(o.indexes), func(i int) bool { return o.indexes[i] > asOf })
	createdAt, supersededAt = -noTime, noTime
	if includedCount > 0 {
		createdAt = o.lastStarts[includedCount-1]
	}
	if includedCount < len(o.indexes) {
		supersededAt = o.firstAcknowledgements[includedCount]
	}
	return createdAt, supersededAt
}

// findAcknowledgedBefore returns the largest index that was acknowledged before moment, or zero.
func (o *commitOrder) findAcknowledgedBefore(moment time.Duration) uint64 {
	count := sort.Search(len(o.indexes), func(i int) bool { return o.firstAcknowledgements[i] >= moment })
	if count == 0 {
		return 0
	}
	return o.indexes[count-1]
}

// findStartedAfter returns the smallest index of a write that was sent after moment, or noIndex.
func (o *commitOrder) findStartedAfter(moment time.Duration) uint64 {
	if i := sort.Search(len(o.indexes), func(i int) bool { return o.lastStarts[i] > moment }); i < len(o.indexes) {
		return o.indexes[i]
	}
	return noIndex
}

package rowcache

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/rowcache/entrytable"
)

const longWindowBytes = 20_000 * changeOverheadBytes

type longWindowOwner struct{ countingOwner }

func (*longWindowOwner) ComputeWindowLimit() int { return longWindowBytes }

// fillLongWindow applies segments of distinct keys until well past the limit, and calls check after each.
func fillLongWindow(t *testing.T, check func(d *Dataset)) {
	store, err := NewStore(1 << 20)
	require.NoError(t, err)
	defer store.Close()
	owner := &longWindowOwner{}
	d := NewDataset(store, owner)
	for range 400 {
		segment := change.Segment{From: d.GetPosition(), Through: d.GetPosition() + 1}
		for i := range 100 {
			segment.Changes = segment.Changes.AppendSet(segment.Through, fmt.Appendf(nil, "price:{s1}:%d-%d", segment.Through, i), []byte("1"))
		}
		require.NoError(t, d.ApplySegment(segment))
		check(d)
	}
	require.Positive(t, owner.truncationCount)
}

func TestSegmentCompactsBoundedPartOfWindow(t *testing.T) {
	previousEnd := 0
	fillLongWindow(t, func(d *Dataset) {
		require.Less(t, d.window.compactedEnd-previousEnd, 500)
		previousEnd = d.window.compactedEnd
	})
	require.Positive(t, previousEnd)
}

type exhaustedOwner struct{ countingOwner }

func (*exhaustedOwner) ComputeWindowLimit() int { return -1 << 20 }

func TestNegativeLimitEmptiesWindow(t *testing.T) {
	store, err := NewStore(1 << 20)
	require.NoError(t, err)
	defer store.Close()
	d := NewDataset(store, &exhaustedOwner{})
	require.NoError(t, d.ApplySegment(change.Segment{Through: 1, Changes: change.Batch{}.AppendSet(1, []byte("price:a"), []byte("1"))}))
	require.Zero(t, d.window.byteCount)
}

func TestOrderOfWindowCountsTowardItsLimit(t *testing.T) {
	fillLongWindow(t, func(d *Dataset) {
		keyCount := 0
		if d.windowOrder != nil {
			keyCount = d.getOrderClass([]byte("price:{s1}:")).keys.Len()
		}
		require.LessOrEqual(t, d.GetWindowBytes()+keyCount*orderKeyOverheadBytes, longWindowBytes)
		d.LockForPatch([]byte("price:{s1}:"), d.GetWindowStart())
		d.store.Unlock()
	})
}

// Large values put the versions of a key into different buffers, and the limit compacts and discards them.
func TestWindowRetainsOnlyTheBuffersOfItsChanges(t *testing.T) {
	const valueBytes = logBlockBytes / 16
	store, err := NewStore(16 << 20)
	require.NoError(t, err)
	defer store.Close()
	owner := &longWindowOwner{}
	d := NewDataset(store, owner)
	buildValue := func(index freshness.CommitIndex) []byte { return fmt.Appendf(nil, "%*d", valueBytes, index) }
	countRetainedBytes := func() (byteCount int) {
		for _, buffer := range slices.Concat(d.window.segments.buffers, d.window.replacedValues.buffers, d.window.compacted.buffers) {
			byteCount += len(buffer)
		}
		return byteCount
	}
	for index := freshness.CommitIndex(1); index <= 3000; index++ {
		key := fmt.Appendf(nil, "price:%d", index/2)
		hash := entrytable.ComputeHash(key)
		changes := change.Batch(nil).AppendSet(index, key, buildValue(index))
		require.NoError(t, d.ApplySegment(change.Segment{From: index - 1, Through: index, Changes: changes}))
		d.StoreEntry(hash, key, entrytable.Entry{Value: buildValue(index), Found: true, ValidFrom: index})
		if index%2 == 1 && index > 1 {
			version, isKnown := d.FindVersion(hash, key, index-1)
			require.True(t, isKnown)
			require.Equal(t, buildValue(index-1), version.Value)
		}
		require.LessOrEqual(t, countRetainedBytes(), d.GetWindowBytes()+2*logBlockBytes)
	}
	require.Positive(t, min(owner.truncationCount, d.window.compactedEnd-d.window.first))
	require.True(t, d.TrimWindow(d.GetPosition()))
	require.Zero(t, countRetainedBytes())
}

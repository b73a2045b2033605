package rowcache

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/change"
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

package cache

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/store/entrytable"
)

// fillDuringSegment applies segment, and fills the key from the window while ApplySegment has released
// the lock after the key's change. It reports whether it got the lock in time.
func (s *fillScript) fillDuringSegment(segment change.Segment) (isInterleaved bool) {
	applied := make(chan error)
	go func() { applied <- s.ApplySegment(segment) }()
	hash := entrytable.ComputeHash(s.key)
	for isApplied := false; !isApplied; runtime.Gosched() {
		s.store.mutex.Lock()
		if isApplied = s.lastChanges[hash%changeBucketCount] == segment.Through; isApplied && s.position < segment.Through {
			s.fillFromWindow(&lease{key: s.key, hash: hash})
			isInterleaved = true
		}
		s.store.mutex.Unlock()
	}
	if err := <-applied; err != nil {
		panic(err)
	}
	return isInterleaved
}

func TestWindowDoesNotFillValueThatCatchUpHasReplaced(t *testing.T) {
	for range 1000 {
		s := newFillScript(t)
		values, err := entrytable.New(1 << 20)
		require.NoError(t, err)
		w := &window{path: "order_status", tables: []string{"order"}, values: values, maxChangeCount: 100}
		s.addWindow(w)
		changes := change.Batch{}.AppendSet(11, s.key, []byte("old"))
		require.NoError(t, w.ApplySegment(change.Segment{From: 10, Through: 11, Changes: changes}))

		// The stream overtakes the window within one segment.
		changes = change.Batch{}.AppendSet(11, s.key, []byte("old")).AppendSet(12, s.key, []byte("new"))
		for i := range 40 * catchUpChunkCount {
			changes = changes.AppendDelete(12, fmt.Appendf(nil, "order:other%d", i))
		}
		isInterleaved := s.fillDuringSegment(change.Segment{From: 10, Through: 12, Changes: changes})
		s.publishPosition()
		s.removeWindow(w)
		if isInterleaved {
			require.Equal(t, "miss", s.describeResident())
			return
		}
	}
	t.Fatal("no fill ran between two chunks of a segment")
}

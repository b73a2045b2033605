package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/betterfield/freshpath/internal/protocol/clock"
)

func TestAppendTimeCoversEveryEarlierTerm(t *testing.T) {
	var times appendTimes
	for _, step := range []struct {
		terms         []uint64
		now, expected clock.Time
	}{{nil, 10, 10}, {[]uint64{2}, 20, 20}, {[]uint64{2, 2}, 30, 30}, {[]uint64{3}, 40, 30}, {[]uint64{3}, 50, 30}, {[]uint64{2, 3}, 60, 60}} {
		var entries []*raftpb.Entry
		for _, term := range step.terms {
			entries = append(entries, &raftpb.Entry{Term: &term})
		}
		times.recordAppend(entries, step.now)
		require.Equal(t, step.expected, times.findTimeBefore(3), "now=%d", step.now)
	}
}

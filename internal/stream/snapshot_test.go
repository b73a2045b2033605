package stream_test

import (
	"io"
	"math"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/stream"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

const snapshotDuration = 10 * time.Second

// slowFeed has snapshots without rows that take snapshotDuration.
type slowFeed struct{ stream.Feed }

func (f slowFeed) OpenSnapshot(change.Filter) (change.Snapshot, error) {
	return slowSnapshot{index: f.GetTracker().Load().Position, endsAt: time.Now().Add(snapshotDuration)}, nil
}

type slowSnapshot struct {
	index  freshness.CommitIndex
	endsAt time.Time
}

func (s slowSnapshot) GetIndex() freshness.CommitIndex { return s.index }
func (slowSnapshot) Close() error                      { return nil }

func (s slowSnapshot) ReadRows(int) (change.Batch, error) {
	time.Sleep(50 * time.Millisecond)
	if time.Now().After(s.endsAt) {
		return nil, io.EOF
	}
	return nil, nil
}

// startSlowSource returns a source whose log holds one second of changes.
func startSlowSource(t *testing.T) *tree {
	c := startSource(t, func(feed stream.Feed) stream.Feed { return slowFeed{feed} })
	c.valueBytes.Store(20 << 10)
	return c
}

func TestSnapshotOutlastsUpstreamLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startSlowSource(t)
		r := c.newRelay("empty", 0)
		// Applying the spooled changes exceeds the log too.
		r.applyDelay.Store(int64(200 * time.Millisecond))
		testenv.Serve(t, r.env, c.newFollower(r, stream.ResetToSnapshot, c.source).Run)
		time.Sleep(3 * snapshotDuration)
		synctest.Wait()
		require.Less(t, r.computeAge(), 500*time.Millisecond)
		require.EqualValues(t, 1, r.resetCount.Load())
		require.EqualValues(t, r.tracker.Load().Position-r.resetIndex, r.changeCount.Load())
		names, err := r.env.FileSystem.List(r.env.DataDirectory)
		require.NoError(t, err)
		require.Empty(t, names)
	})
}

// startWithFullDisk returns a follower whose disk takes writeCount writes.
func startWithFullDisk(t *testing.T, c *tree, writeCount *atomic.Int64) *relay {
	r := c.newRelay("empty", 0)
	r.env.FileSystem = errorfs.Wrap(r.env.FileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite && writeCount.Add(-1) < 0 {
			return syscall.ENOSPC
		}
		return nil
	}))
	testenv.Serve(t, r.env, c.newFollower(r, stream.ResetToSnapshot, c.source).Run)
	return r
}

func TestSnapshotOutlastsFullDisk(t *testing.T) {
	for _, initialCount := range []int64{0, 2} {
		synctest.Test(t, func(t *testing.T) {
			var writeCount atomic.Int64
			writeCount.Store(initialCount)
			r := startWithFullDisk(t, startSlowSource(t), &writeCount)
			time.Sleep(snapshotDuration + time.Second)
			synctest.Wait()
			require.Negative(t, writeCount.Load())
			require.Less(t, r.computeAge(), 100*time.Millisecond)
			require.EqualValues(t, r.tracker.Load().Position-r.resetIndex, r.changeCount.Load())
		})
	}
}

func TestFullDiskRestartsSnapshotPastMemoryLimit(t *testing.T) {
	defer stream.SetMaxSpoolMemory(0)()
	synctest.Test(t, func(t *testing.T) {
		var writeCount atomic.Int64
		r := startWithFullDisk(t, startSlowSource(t), &writeCount)
		time.Sleep(2 * snapshotDuration)
		require.Zero(t, r.tracker.Load().Position)
		writeCount.Store(math.MaxInt64)
		time.Sleep(snapshotDuration + time.Second)
		require.Less(t, r.computeAge(), 100*time.Millisecond)
	})
}

// largeRowFeed has snapshots of one row of keyspace.MaxValueBytes.
type largeRowFeed struct{ stream.Feed }

func (f largeRowFeed) OpenSnapshot(change.Filter) (change.Snapshot, error) {
	index := f.GetTracker().Load().Position
	rows := change.Batch(nil).AppendSet(index, []byte("a:b"), make([]byte, keyspace.MaxValueBytes))
	return &largeRowSnapshot{slowSnapshot: slowSnapshot{index: index}, rows: rows}, nil
}

type largeRowSnapshot struct {
	slowSnapshot
	rows change.Batch
}

func (s *largeRowSnapshot) ReadRows(int) (rows change.Batch, err error) {
	if rows, s.rows = s.rows, nil; rows == nil {
		return nil, io.EOF
	}
	return rows, nil
}

func TestLargeRowCrossesSlowLinkOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const transferSeconds = 40
		c := startSource(t, func(feed stream.Feed) stream.Feed { return largeRowFeed{feed} })
		other, r := c.startRelay("other", c.source), c.newRelay("empty", 0)
		other.publisher.FindFeed = func(*stream.Request) (stream.Feed, error) { return largeRowFeed{other}, nil }
		link := testenv.NewSharedLink(keyspace.MaxValueBytes / transferSeconds)
		link.LimitInput(r.env, c.source.env.Self, other.env.Self)
		follower := c.newFollower(r, stream.ResetToSnapshot)
		follower.ListCandidates = func() []stream.Candidate {
			return stream.NewCandidates([]topology.Node{c.source.env.Self, other.env.Self})
		}
		testenv.Serve(t, r.env, follower.Run)
		time.Sleep((transferSeconds + 5) * time.Second)
		require.Less(t, r.computeAge(), 500*time.Millisecond)
		require.InEpsilon(t, keyspace.MaxValueBytes, link.ByteCount.Load(), 0.1)
	})
}

package freshpath_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

const testEpochStart = 1_800_000_000_000_000

func (c fakeCache) ComputeEpochLimit(described *config.Config) (limit freshness.CommitIndex) {
	// Some tests embed a fakeCache that has no cluster.
	if c.fakeCluster == nil {
		return 0
	}
	c.update(func() {
		if c.hasEpochs {
			limit = described.Restore.EpochGaps.GetLimit() + freshness.MinEpochJump
		}
	})
	return limit
}

// runWithEpochs passes a session whose floor on the path of order:1 is 10, and whose commits have result.
func runWithEpochs(t *testing.T, result commit.Result, test func(t *testing.T, cluster *fakeCluster, session *freshpath.Session, path string)) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster, client *freshpath.Client) {
		cluster.update(func() { cluster.hasEpochs, cluster.results = true, []commit.Result{result} })
		time.Sleep(time.Minute)
		session := client.NewSession()
		_, err := session.Get(t.Context(), "order:1")
		require.NoError(t, err)
		test(t, cluster, session, config.Default().FindTable([]byte("order")).Path.Name)
	})
}

func TestCommitDoesNotHideLostFloor(t *testing.T) {
	for expectedErr, result := range map[error]commit.Result{
		nil:                   {Outcome: commit.OutcomeCommitted, Index: testEpochStart},
		freshpath.ErrConflict: {Outcome: commit.OutcomeConflict, Index: testEpochStart, Conflicts: []commit.Condition{{Key: []byte("order:2")}}},
	} {
		for keptIndex, expectedFloor := range map[freshness.CommitIndex]freshness.CommitIndex{9: freshness.MaxCommitIndex, 10: testEpochStart} {
			runWithEpochs(t, result, func(t *testing.T, cluster *fakeCluster, session *freshpath.Session, path string) {
				time.AfterFunc(time.Second, func() {
					for _, env := range cluster.environments {
						listed := *env.Config.Load()
						listed.Restore.EpochGaps = config.IndexGaps{{After: keptIndex, Before: testEpochStart}}
						env.Config.Store(&listed)
					}
				})
				_, err := session.Commit(t.Context(), freshpath.IfVersion("order:2", 1), freshpath.Delete("order:2"))
				require.ErrorIs(t, err, expectedErr)
				require.EqualValues(t, expectedFloor, session.GetFloor(path))
			})
		}
	}
}

func TestCommitSucceedsWithoutTheGapOfItsEpoch(t *testing.T) {
	for _, test := range []struct {
		floor, index, expectedFloor freshness.CommitIndex
		maxDuration                 time.Duration
	}{
		{10, 1 << 40, 1 << 40, 10 * time.Millisecond},
		{10, testEpochStart, freshness.MaxCommitIndex, 4 * time.Second},
		{testEpochStart, testEpochStart + 1, testEpochStart + 1, 10 * time.Millisecond},
		{testEpochStart, testEpochStart + 1e8, testEpochStart + 1e8, 4 * time.Second},
	} {
		runWithEpochs(t, commit.Result{Outcome: commit.OutcomeCommitted, Index: test.index}, func(t *testing.T, _ *fakeCluster, session *freshpath.Session, path string) {
			require.NoError(t, session.RaiseFloor(path, uint64(test.floor)))
			start := time.Now()
			_, err := session.Commit(t.Context(), freshpath.Delete("order:2"))
			require.NoError(t, err)
			require.Less(t, time.Since(start), test.maxDuration)
			require.EqualValues(t, test.expectedFloor, session.GetFloor(path))
		})
	}
}

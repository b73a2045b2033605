package backup

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/role/source/embedded"
	"github.com/betterfield/freshpath/internal/testing/simnet"
	"github.com/betterfield/freshpath/internal/testing/testenv"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// restoreTarget is a source of one member.
type restoreTarget struct {
	*embedded.Database
	t   *testing.T
	env *environment.Environment
}

func startRestoreTarget(t *testing.T, systemRows []commit.Write) *restoreTarget {
	network, placement := simnet.New(), &topology.Map{Nodes: []topology.Node{testenv.NewNode("source", topology.RoleSource)}}
	env := testenv.New(t, network, placement, "source", config.Default())
	env.Endpoint = &wire.Endpoint{Network: network, Self: env.Self}
	env.Server = wire.NewServer(env.Endpoint)
	database, err := embedded.Open(env)
	require.NoError(t, err)
	testenv.Serve(t, env, database.Run)
	poller := testenv.Poller{Timeout: time.Minute, Interval: 10 * time.Millisecond}
	poller.WaitUntil(t, "the initialization", func() bool { return database.Initialize(true, systemRows) == nil })
	poller.WaitUntil(t, "the member is ready", func() bool { return database.GetWaitingFor() == "" })
	return &restoreTarget{Database: database, t: t, env: env}
}

func (r *restoreTarget) commitClientRow() error {
	return settings.CommitSystemRows(r.t.Context(), r, &commit.Request{Writes: []commit.Write{{Key: []byte("price:a"), Value: []byte("1")}}})
}

func newState(runID string, isComplete bool) RestoreState {
	return RestoreState{ClusterID: "original", AsOf: 10, FirstIndex: 1000, RunID: runID, IsComplete: isComplete}
}

func (r *restoreTarget) storeRun(runID string, isComplete bool) (bool, error) {
	verifyAdmin := func(context.Context) error { return nil }
	return storeState(r.t.Context(), r.env, r, verifyAdmin, newState(runID, isComplete))
}

func TestRestoreRefusesAnEmptyInitializedSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		target := startRestoreTarget(t, nil)
		_, err := target.storeRun("first", false)
		require.ErrorContains(t, err, "already initialized")
		require.NoError(t, target.commitClientRow())
	})
}

func TestLeaderKeepsOnlyTheNewestMarkers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		target := startRestoreTarget(t, nil)
		// The older markers are last in key order.
		for _, chainID := range []string{"OLD", "NEW"} {
			request := &commit.Request{}
			for i := range uint64(maxMarkerCount) {
				request.Writes = append(request.Writes, commit.Write{Key: []byte(commit.FormatMarkerKey("price", chainID, i))})
			}
			require.NoError(t, settings.CommitSystemRows(t.Context(), target, request))
		}
		require.NoError(t, deleteOldestMarkers(t.Context(), target))
		markers, err := listMarkers(target)
		require.NoError(t, err)
		require.Len(t, markers, maxMarkerCount)
		require.Contains(t, string(markers[maxMarkerCount-1].Key), ":NEW:")
	})
}

func TestClientsCannotCommitFromFirstStateUntilCompletion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		target := startRestoreTarget(t, newState("first", false).ListSystemRows())
		require.Error(t, target.commitClientRow())
		marker := commit.Write{Key: []byte(commit.FormatMarkerKey("price", "A", 1))}
		require.Error(t, settings.CommitSystemRows(t.Context(), target, &commit.Request{Writes: []commit.Write{marker}}))
		for _, runID := range []string{"first", "second"} {
			_, err := target.storeRun(runID, false)
			require.NoError(t, err)
			require.Error(t, target.commitClientRow())
		}
		_, err := target.storeRun("first", true)
		require.ErrorContains(t, err, "taken over")
		_, err = target.storeRun("second", true)
		require.NoError(t, err)
		require.NoError(t, target.commitClientRow())

		// The second run was interrupted before it stored the end of the restore in the settings.
		running := *target.env.Config.Load()
		running.Restore.IsRunning = true
		target.env.Config.Store(&running)
		isComplete, err := target.storeRun("third", false)
		require.NoError(t, err)
		require.True(t, isComplete)
		require.NoError(t, target.commitClientRow())
	})
}

func TestGapsIncludeEarlierRestoresAndLaggingShards(t *testing.T) {
	header := Header{AsOf: 108, LowestAsOf: 106, Gaps: config.IndexGaps{{After: 10, Before: 100}}}
	gaps := header.ListGaps(config.IndexGap{After: header.AsOf, Before: 1000})
	for floor, isLost := range map[freshness.CommitIndex]bool{0: false, 10: false, 11: true, 100: false, 106: false, 107: true, 999: true, 1000: false} {
		require.Equal(t, isLost, gaps.Contains(floor), "floor=%d", floor)
	}
}

func TestLeaderOfEarlierReleaseGetsNoGaps(t *testing.T) {
	header := Header{AsOf: 108, Gaps: config.IndexGaps{{After: 10, Before: 100}}}
	require.Empty(t, header.ListGaps(config.IndexGap{}))
}

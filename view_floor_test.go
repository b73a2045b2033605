package freshpath_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

// setViewInput defines the view "copy" over table on every cache.
func (c *fakeCluster) setViewInput(t *testing.T, table string) {
	for _, env := range c.environments {
		env.Config.Store(testenv.NewConfigWithView(t, table))
	}
}

func TestSessionReadsItsWriteInViewThatClientDidNotKnow(t *testing.T) {
	for name, isRedefined := range map[string]bool{"new view": false, "new input": true} {
		t.Run(name, func(t *testing.T) {
			runWithOptions(t, freshpath.Options{LocalCacheBytes: 1 << 20}, func(t *testing.T, cluster *fakeCluster, client *freshpath.Client) {
				cluster.update(func() {
					cluster.results, cluster.reachesFloors = []commit.Result{{Outcome: commit.OutcomeCommitted, Index: 20}}, true
				})
				readAsOf := func(token string) uint64 {
					time.Sleep(110 * time.Millisecond)
					session, err := client.ResumeSession(token)
					require.NoError(t, err)
					result, err := session.Get(t.Context(), "copy:1")
					require.NoError(t, err)
					return result.AsOf
				}
				commitKey := func(key string) (token string) {
					session := client.NewSession()
					_, err := session.Commit(t.Context(), freshpath.Set(key, nil))
					require.NoError(t, err)
					return session.EncodeToken()
				}
				if isRedefined {
					cluster.setViewInput(t, "rec")
					require.EqualValues(t, 10, readAsOf(""))
				}
				cluster.setViewInput(t, "order")
				unrelatedToken, inputToken := commitKey("rec:1"), commitKey("order:1")
				require.EqualValues(t, 10, readAsOf(""))
				require.EqualValues(t, 20, readAsOf(inputToken))
				if !isRedefined {
					time.Sleep(time.Minute)
					require.EqualValues(t, 10, readAsOf(unrelatedToken))
				}
			})
		})
	}
}

func TestRaiseFloorCoversViewsOnOtherPaths(t *testing.T) {
	runWithOptions(t, freshpath.Options{}, func(t *testing.T, cluster *fakeCluster, client *freshpath.Client) {
		cluster.update(func() { cluster.reachesFloors = true })
		cluster.setViewInput(t, "order")
		time.Sleep(time.Second)
		session := client.NewSession()
		require.NoError(t, session.RaiseFloor("order_status", 20))
		result, err := session.Get(t.Context(), "copy:1")
		require.NoError(t, err)
		require.EqualValues(t, 20, result.AsOf)
		require.ErrorIs(t, session.RaiseFloor("order", 30), freshpath.ErrInvalid)
	})
}

func TestViewIsReadableRightAfterItWasUnknown(t *testing.T) {
	runWithOptions(t, freshpath.Options{}, func(t *testing.T, cluster *fakeCluster, client *freshpath.Client) {
		_, err := client.NewSession().Get(t.Context(), "copy:1")
		require.ErrorIs(t, err, freshpath.ErrInvalid)
		cluster.setViewInput(t, "order")
		_, err = client.NewSession().Get(t.Context(), "copy:1")
		require.NoError(t, err)
	})
}

func TestFailedRefreshDoesNotMakeNewViewInvalid(t *testing.T) {
	runWithOptions(t, freshpath.Options{}, func(t *testing.T, cluster *fakeCluster, client *freshpath.Client) {
		cluster.setViewInput(t, "order")
		cluster.update(func() { cluster.replyDelay = 50 * time.Millisecond })
		// The first read starts its refresh after 100 ms, and abandons it while the second read waits for it.
		ctx, cancel := context.WithTimeout(t.Context(), 120*time.Millisecond)
		defer cancel()
		go func() { _, _ = client.NewSession().Get(ctx, "copy:1") }()
		time.Sleep(time.Millisecond)
		_, err := client.NewSession().Get(t.Context(), "copy:1")
		require.NoError(t, err)
	})
}

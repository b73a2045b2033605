package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/control/settings"
)

func (c *testCluster) sendNotice(name string, change settings.Change) (isSuspended bool) {
	document, err := c.submitChange(change)
	require.NoError(c.T, err)
	member, _ := c.Placement.FindNode(name)
	isSuspended, err = settings.SendNotice(c.T.Context(), c.Network, member, settings.NewNotice(document))
	require.NoError(c.T, err)
	return isSuspended
}

func TestCutOffCacheIsSuspendedByATighterBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		c.startNodesWithFaults("source", "head", "cache")
		c.waitForVersions(firstVersions, "source", "head", "cache")
		session := c.dialSession("cache")
		c.writePrice(session)
		c.waitForVersions(c.applyChange(newBudgetChange("1h")), "head", "cache")
		c.requireBudget(session, time.Hour)
		c.PartitionNodes("head", "cache")
		require.False(t, c.sendNotice("cache", newBudgetChange("2h")))
		c.requireBudget(session, time.Hour)

		require.True(t, c.sendNotice("cache", newBudgetChange("30m")))
		// Neither the head, which is as far behind, nor a restart ends the suspension.
		for _, delay := range []time.Duration{0, 5 * time.Second} {
			for range 2 {
				time.Sleep(delay)
				_, err := c.dialSession("cache").Get(t.Context(), "price:a")
				require.ErrorIs(t, err, freshpath.ErrStale)
				require.ErrorContains(t, err, "settings not confirmed")
			}
			c.stopNodes("cache")
			c.startNodesWithFaults("cache")
			time.Sleep(time.Second)
		}

		c.HealFaults()
		time.Sleep(5 * time.Second)
		c.requireBudget(c.dialSession("cache"), 30*time.Minute)
	})
}

// The sender of a notice can have a token that the cluster has revoked.
func TestNoticeOfSettingsThatWereNeverStoredHasNoLastingEffect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t)
		session := c.dialSession("cache")
		c.writePrice(session)
		stored, err := c.submitChange(newBudgetChange("1h"))
		require.NoError(t, err)
		c.waitForVersions(stored.GetVersions(), "cache")
		invented := *stored
		invented.ConfigVersion, invented.ConfigText = 99, *newBudgetChange("1m").ConfigText
		member, _ := c.Placement.FindNode("cache")
		isSuspended, err := settings.SendNotice(t.Context(), c.Network, member, settings.NewNotice(&invented))
		require.NoError(t, err)
		require.True(t, isSuspended)
		time.Sleep(2 * time.Second)
		c.requireBudget(session, time.Hour)
		require.Equal(t, stored.GetVersions(), c.fetchStatus("source").Versions)
	})
}

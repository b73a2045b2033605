package node

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/store/atomicfile"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

func newBudgetChange(budget string) settings.Change {
	return settings.Change{ConfigText: new(strings.Replace(testConfigText, "5s", budget, 1))}
}

func (c *testCluster) requireBudget(session *freshpath.Session, expected time.Duration) {
	c.T.Helper()
	result, err := session.Get(c.T.Context(), "price:a")
	require.NoError(c.T, err)
	require.InDelta(c.T, expected, result.Age+result.TTL, float64(2*time.Millisecond))
}

func TestTightenedBudgetAppliesToCachedEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t)
		session := c.dialSession("cache")
		c.writePrice(session)
		c.requireBudget(session, 5*time.Second)
		c.waitForVersions(c.applyChange(newBudgetChange("1s")), "source", "head", "cache")
		require.EqualValues(t, 1, c.fetchStatus("cache").Details["entry_count"])
		c.requireBudget(session, time.Second)

		c.stopNodes("source", "head")
		time.Sleep(1100 * time.Millisecond)
		_, err := session.Get(t.Context(), "price:a")
		require.ErrorIs(t, err, freshpath.ErrStale)
	})
}

func TestClientsCannotReachTheSettingsRow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t)
		session := c.dialSession("cache")
		_, err := session.Get(t.Context(), settings.Key)
		require.ErrorIs(t, err, freshpath.ErrInvalid)
		_, err = session.Commit(t.Context(), freshpath.Delete(settings.Key))
		require.ErrorIs(t, err, freshpath.ErrInvalid)
		_, body := c.fetchPage("cache", "/v1/keys/"+settings.Key)
		require.Contains(t, body, "unknown table")

		_, err = c.submitChange(settings.Change{ConfigText: new("paths: {p: {tables: [_system], budget: 1s}}"), IsForced: true})
		require.ErrorContains(t, err, "reserved for system rows")
	})
}

func TestRestartedNodeUsesStoredSettings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t)
		c.writePrice(c.dialSession("cache"))
		// The files list only the head that is now replaced, and another budget.
		filePlacement, change := c.Placement, newBudgetChange("1m")
		c.Placement = c.Placement.Clone()
		newHead := testenv.NewNode("new-head", topology.RoleReplica)
		newHead.IsHead = true
		c.Placement.AddNode(newHead)
		c.startNodes("new-head")
		change.Topology = c.Placement
		c.waitForVersions(c.applyChange(change), "new-head")
		versions := c.applyChange(settings.Change{Remove: []string{"head"}})
		c.waitForVersions(versions, "cache", "head")
		require.Equal(t, StateUnlisted, c.fetchStatus("head").State)

		c.stopNodes("source", "head", "cache")
		c.Placement = filePlacement
		c.startNodes("cache")
		c.waitForVersions(versions, "cache")
		c.requireBudget(c.dialSession("cache"), time.Minute)
		_, err := c.submitChange(newBudgetChange("2m"))
		require.ErrorContains(t, err, "no source member has confirmed")
	})
}

func TestEmptyNodeNeverServesWithTheBudgetOfItsFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t)
		c.stopNodes("cache")
		versions := c.applyChange(newBudgetChange("1s"))
		c.waitForVersions(versions, "head")
		delete(c.disks, "cache")
		c.startNodes("cache")
		status := c.fetchStatus("cache")
		for ; !status.IsReady; status = c.fetchStatus("cache") {
			time.Sleep(time.Millisecond)
		}
		require.Equal(t, versions, status.Versions)
	})
}

func TestEmptyCacheRefusesUntilItHasTheSettings(t *testing.T) {
	for outage := time.Second; outage < 2*time.Second; outage += 250 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			c := startTestCluster(t)
			c.waitForVersions(c.applyChange(newBudgetChange("1s")), "source", "head", "cache")
			c.stopNodes("source", "head", "cache")
			require.NoError(t, c.disks["cache"].Remove("/data/settings.json.gz"))
			require.NoError(t, c.disks["head"].Remove("/data/settings.json.gz"))
			c.startNodes("cache", "head")
			time.Sleep(outage)
			session := c.dialSession("cache")
			c.startNodes("source")
			for deadline := time.Now().Add(5 * time.Second); ; time.Sleep(time.Millisecond) {
				result, err := session.Get(t.Context(), "price:a")
				if err == nil {
					require.LessOrEqual(t, result.Age+result.TTL, time.Second)
					return
				}
				require.True(t, time.Now().Before(deadline), "still refused: %v", err)
			}
		})
	}
}

func TestDamagedSettingsAreFetchedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t)
		c.stopNodes("cache")
		require.NoError(t, atomicfile.Write(c.disks["cache"], "/data/settings.json.gz", []byte("damaged")))
		c.startNodes("cache")
		c.waitForVersions(firstVersions, "cache")
		saved, err := settings.ReadFile(c.disks["cache"], "/data")
		require.NoError(t, err)
		require.Equal(t, firstVersions, saved.GetVersions())
	})
}

func TestSettingsReachANodeWithoutHeads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t)
		c.stopNodes("head")
		c.waitForVersions(c.applyChange(newBudgetChange("1s")), "cache")
	})
}

func TestForcedTopologyMovesAStoppedCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t)
		c.writePrice(c.dialSession("cache"))
		c.waitForVersions(c.applyChange(newBudgetChange("1m")), "source", "head", "cache")
		c.stopNodes("source", "head", "cache")
		c.Placement = c.Placement.Clone()
		c.Placement.Version = 3
		for i := range c.Placement.Nodes {
			c.Placement.Nodes[i].NodeAddress = c.Placement.Nodes[i].Name + ":9"
		}
		for _, member := range c.Placement.Nodes {
			options := c.newOptions(member.Name)
			options.ForcesTopology = true
			c.startNode(member.Name, options)
		}
		c.waitForVersions(newVersions(2, 3), "source", "head", "cache")
		c.requireBudget(c.dialSession("cache"), time.Minute)
		require.Equal(t, newVersions(3, 3), c.applyChange(newBudgetChange("2m")))
	})
}

func TestConcurrentJoinsAllTakeEffect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const joinCount = 20
		c := startTestCluster(t)
		var joins sync.WaitGroup
		for i := range joinCount {
			joining := testenv.NewNode(fmt.Sprint("added-", i), topology.RoleCache)
			for range 2 {
				joins.Go(func() {
					_, err := c.submitChange(settings.Change{Join: &joining})
					assert.NoError(t, err)
				})
			}
		}
		joins.Wait()
		document, err := c.submitChange(settings.Change{IsForced: true})
		require.NoError(t, err)
		require.Len(t, document.Topology.Standby, joinCount)

		c.Placement = document.Topology
		c.startNodes("added-3")
		c.waitForVersions(newVersions(1, 1+joinCount+1), "added-3", "cache")
		require.Equal(t, StateActive, c.fetchStatus("added-3").State)
	})
}

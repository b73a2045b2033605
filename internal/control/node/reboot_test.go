package node

import (
	"maps"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/store/consensus/recovery"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

// The replica follows a gateway, so it never dials a member.
func TestRebootedMajorityWaitsForReplicas(t *testing.T) {
	memberNames := []string{"first", "second", "third"}
	for name, test := range map[string]struct {
		hasOldDisks bool
		endWait     func(c *testCluster)
		expected    recovery.State
	}{
		"old disks":    {true, func(c *testCluster) { c.startNodes("replica") }, recovery.AwaitsNewerDirectory},
		"latest disks": {false, func(c *testCluster) { c.startNodes("replica") }, recovery.Recovered},
		"an emptied replica": {false, func(c *testCluster) {
			delete(c.disks, "replica")
			c.startNodes("replica")
		}, recovery.Recovered},
		"source resume": {false, func(c *testCluster) {
			for _, name := range memberNames[:2] {
				require.Equal(c.T, http.StatusOK, c.callRoute(c.T.Context(), http.MethodPost, name, ResumeRoute))
			}
		}, recovery.Recovered},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newTestCluster(t)
				c.Placement.Nodes = []topology.Node{
					testenv.NewNode("gateway", topology.RoleGateway), testenv.NewNode("replica", topology.RoleReplica),
					testenv.NewNode("cache", topology.RoleCache),
				}
				for _, name := range memberNames {
					c.Placement.Nodes = append(c.Placement.Nodes, testenv.NewNode(name, topology.RoleSource))
				}
				requireState := func(expected recovery.State) {
					t.Helper()
					time.Sleep(20 * time.Second)
					for _, name := range memberNames {
						require.Equal(t, expected, c.fetchStatus(name).GetRecoveryState(), name)
					}
				}
				c.startNodes(append(memberNames, "gateway", "replica", "cache")...)
				requireState(recovery.Recovered)
				c.stopNodes(memberNames...)
				rebootDisks := c.copyMemberDirectories(memberNames)
				c.startNodes(memberNames...)
				session := c.dialSession("cache")
				for range 5 {
					c.commitValue(session, "price:a", "later")
				}
				time.Sleep(time.Second)
				c.stopNodes(append(memberNames, "gateway", "replica", "cache")...)
				if !test.hasOldDisks {
					rebootDisks = c.copyMemberDirectories(memberNames)
				}
				maps.Copy(c.disks, rebootDisks)

				c.isUnattended = true
				c.startNodes(append(memberNames, "gateway")...)
				requireState(recovery.AwaitsReplicas)
				test.endWait(c)
				requireState(test.expected)
			})
		})
	}
}

// copyMemberDirectories returns disks without volatile directories, as after a reboot.
func (c *testCluster) copyMemberDirectories(names []string) map[string]vfs.FS {
	disks := map[string]vfs.FS{}
	for _, name := range names {
		disks[name] = c.copyDataDirectory(name)
	}
	return disks
}

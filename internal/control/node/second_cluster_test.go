package node

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

// startSourceMembers starts the members called names with a topology file whose source members are sourceNames.
func (c *testCluster) startSourceMembers(sourceNames []string, names ...string) {
	c.Placement = c.Placement.Clone()
	c.Placement.Nodes = c.Placement.SelectNodes(func(node *topology.Node) bool { return node.Role != topology.RoleSource })
	for _, name := range sourceNames {
		c.Placement.Nodes = append(c.Placement.Nodes, testenv.NewNode(name, topology.RoleSource))
	}
	for _, name := range names {
		c.startNodeWithRestarts(name, c.newOptions(name), isRestartRequired)
	}
}

func (c *testCluster) waitForReadyMembers(names ...string) {
	c.waitForVersions(firstVersions, names...)
	for _, name := range names {
		recoveryPoller.WaitUntil(c.T, "the readiness of member="+name, func() bool { return c.fetchStatus(name).IsReady })
	}
}

func TestOnlyMajorityOfFirstClusterStopsSecondClusterOfSeveralMembers(t *testing.T) {
	for name, test := range map[string]struct{ erasedNames, removedNames, intactNames []string }{
		"two of three replaced": {[]string{"a"}, []string{"b", "c"}, []string{"d", "e"}},
		"two of five":           {[]string{"a", "b"}, nil, []string{"c", "d", "e"}},
		"three of seven":        {[]string{"a", "b", "c"}, nil, []string{"d", "e", "f", "g"}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newTestCluster(t)
				firstNames, secondNames := slices.Concat(test.erasedNames, test.intactNames), slices.Concat(test.erasedNames, test.removedNames)
				c.startSourceMembers(firstNames, firstNames...)
				c.waitForReadyMembers(firstNames...)
				c.stopNodes(firstNames...)
				for _, name := range test.erasedNames {
					delete(c.disks, name)
				}
				c.startSourceMembers(secondNames, secondNames...)
				c.waitForReadyMembers(secondNames...)

				c.startSourceMembers(firstNames, test.intactNames[1:]...)
				time.Sleep(5 * time.Second)
				c.waitForReadyMembers(secondNames...)

				c.startSourceMembers(firstNames, test.intactNames[0])
				time.Sleep(5 * time.Second)
				c.waitForReadyMembers(test.intactNames...)
				c.stopNodes(test.intactNames...)
				time.Sleep(5 * time.Second)
				for _, name := range secondNames {
					require.Contains(t, c.fetchStatus(name).Details["waiting_for"], "an empty data directory", name)
				}

				for _, name := range secondNames {
					c.declareLost(name)
				}
				c.waitForReadyMembers(secondNames...)
			})
		})
	}
}

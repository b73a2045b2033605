package consensus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/store/atomicfile"
	"github.com/betterfield/freshpath/internal/store/consensus/recovery"
)

// revertedGrowth is a source whose first members have got copies from before it added the later ones. The testCluster
// has the topology and the history of those copies.
type revertedGrowth struct {
	*testCluster
	firstMembers, laterMembers []*testMember
	grownHistory               *history
}

// revertGrowth leaves every member stopped, and the last one unused.
func (c *testCluster) revertGrowth(firstCount int) *revertedGrowth {
	grownMembers := c.members[:len(c.members)-1]
	g := &revertedGrowth{testCluster: c, firstMembers: grownMembers[:firstCount], laterMembers: grownMembers[firstCount:], grownHistory: c.history}
	c.waitForConvergence(g.firstMembers...)
	time.Sleep(2 * time.Second)
	oldTopology, oldHistory := c.membership.Load(), &history{entries: c.history.listEntries()}
	var oldDisks []*vfs.MemFS
	for _, m := range g.firstMembers {
		oldDisks = append(oldDisks, m.copyDisk())
	}
	c.setSources(grownMembers...)
	c.start(g.laterMembers...)
	c.waitForVoters(grownMembers...)
	time.Sleep(2 * time.Second)
	c.kill(grownMembers...)
	c.cutPower(g.firstMembers...)
	for i, m := range g.firstMembers {
		m.disk = oldDisks[i]
	}
	for _, m := range g.laterMembers {
		m.ownTopology = c.membership
	}
	c.membership, c.history = watch.NewValue(oldTopology), oldHistory
	return g
}

func (c *testCluster) waitForVoters(members ...*testMember) {
	c.waitUntil("the voters", func() bool {
		status := members[0].getStatus()
		return slices.Equal(status.Voters, listNames(members...)) && len(status.Learners) == 0
	})
	c.waitForConvergence(members...)
}

// acceptLoss reboots the first members as after a rollback that they have noticed, and declares them lost.
func (g *revertedGrowth) acceptLoss() {
	g.cutPower(g.firstMembers...)
	for _, m := range g.firstMembers {
		require.NoError(g.T, atomicfile.Write(m.disk, "/"+lossMarkerName, nil))
	}
	g.start(g.firstMembers...)
	g.declareOwnLoss(g.firstMembers)
}

func (c *testCluster) declareOwnLoss(members []*testMember) {
	c.waitUntil("the wait for the acceptance", func() bool {
		return !slices.ContainsFunc(members, func(m *testMember) bool {
			return !m.getStatus().RecoveryState.AwaitsAcceptance()
		})
	})
	for _, m := range members {
		require.NoError(c.T, m.process.Load().DeclareLost(m.name))
	}
	c.waitForConvergence(members...)
}

// changeMembership takes the membership sequence of the first members beyond that of the later ones.
func (g *revertedGrowth) changeMembership() { g.addAndRemoveLearner(len(g.members)) }

// addAndRemoveLearner makes two membership changes in each round.
func (g *revertedGrowth) addAndRemoveLearner(roundCount int) {
	for range roundCount {
		g.setSources(g.listOthers(g.laterMembers...)...)
		g.waitUntil("a learner", func() bool { return len(g.firstMembers[0].getStatus().Learners) == 1 })
		g.setSources(g.firstMembers...)
		g.waitForVoters(g.firstMembers...)
	}
}

// requireConflict starts the later members, and expects every member to stop and to keep its history.
func (g *revertedGrowth) requireConflict() {
	for _, m := range g.laterMembers {
		g.startWithHistory(m, g.grownHistory)
	}
	members := slices.Concat(g.firstMembers, g.laterMembers)
	g.waitUntil("the wait for one history", func() bool {
		for _, m := range members {
			require.False(g.T, m.hasFile(conflictMarkerName) || m.hasFile(lostHistoryDirectoryName), "member=%s has given up its history", m.name)
			if m.process.Load().lifetime.Err() != nil {
				g.restartOnOwnHistory(m)
			}
		}
		return !slices.ContainsFunc(members, func(m *testMember) bool {
			return m.getStatus().RecoveryState != recovery.AwaitsOneHistory
		})
	})
	g.requireNoCommit()
	require.Empty(g.T, g.grownHistory.listViolations())
}

func runRevertedGrowth(t *testing.T, name string, test func(g *revertedGrowth)) {
	for _, firstCount := range []int{1, 2} {
		t.Run(fmt.Sprintf("%s/first_count=%d", name, firstCount), func(t *testing.T) {
			t.Parallel()
			runCluster(t, firstCount, 2*firstCount+2, func(c *testCluster) { test(c.revertGrowth(firstCount)) })
		})
	}
}

func TestDeclarationKeepsHistoryOfUnknownMembers(t *testing.T) {
	for name, prepare := range map[string]func(g *revertedGrowth){
		"at once": (*revertedGrowth).acceptLoss,
		"after a reboot": func(g *revertedGrowth) {
			g.acceptLoss()
			g.cutPower(g.firstMembers...)
			g.start(g.firstMembers...)
			g.waitForConvergence(g.firstMembers...)
		},
		"as learners below the log": func(g *revertedGrowth) {
			g.acceptLoss()
			g.commitBeyondRetention()
			g.setSources(slices.Concat(g.firstMembers, g.laterMembers)...)
			g.waitUntil("the learners", func() bool { return len(g.firstMembers[0].getStatus().Learners) == len(g.laterMembers) })
		},
		"with other changes after the declaration": func(g *revertedGrowth) {
			g.acceptLoss()
			g.changeMembership()
		},
		"with 100 changes after the declaration": func(g *revertedGrowth) {
			g.acceptLoss()
			g.addAndRemoveLearner(50)
		},
		"with 100 changes before the declaration": func(g *revertedGrowth) {
			g.start(g.firstMembers...)
			g.waitForConvergence(g.firstMembers...)
			g.addAndRemoveLearner(50)
			g.acceptLoss()
		},
		"with other changes before the declaration": func(g *revertedGrowth) {
			g.start(g.firstMembers...)
			g.waitForConvergence(g.firstMembers...)
			g.changeMembership()
			g.acceptLoss()
		},
	} {
		runRevertedGrowth(t, name, func(g *revertedGrowth) {
			prepare(g)
			g.requireConflict()
		})
	}
}

func TestOperatorChoosesHistoryAfterDeclaration(t *testing.T) {
	for name, keepsGrowth := range map[string]bool{"later members": true, "first members": false} {
		runRevertedGrowth(t, name, func(g *revertedGrowth) {
			g.acceptLoss()
			g.requireConflict()
			emptiedMembers := g.laterMembers
			if keepsGrowth {
				emptiedMembers, g.history = g.firstMembers, g.grownHistory
			}
			g.wipe(emptiedMembers...)
			g.membership.Store(g.laterMembers[0].ownTopology.Load())
			g.start(emptiedMembers...)
			g.declareOwnLoss(slices.Concat(g.firstMembers, g.laterMembers))
		})
	}
}

// The first members know the later ones only from a topology, and have removed them when they return.
func TestDeclaredLaterMembersDoNotStopTheSource(t *testing.T) {
	for name, prepare := range map[string]func(g *revertedGrowth){
		"in that epoch":    func(*revertedGrowth) {},
		"in a later epoch": (*revertedGrowth).acceptLoss,
		"after a replacement of the first members": func(g *revertedGrowth) {
			replacement := g.members[len(g.members)-1]
			g.setSources(replacement)
			g.start(replacement)
			g.waitForVoters(replacement)
			g.kill(g.firstMembers...)
			g.firstMembers = []*testMember{replacement}
		},
	} {
		runRevertedGrowth(t, name, func(g *revertedGrowth) {
			g.setSources(slices.Concat(g.firstMembers, g.laterMembers)...)
			g.start(g.firstMembers...)
			for _, m := range g.firstMembers {
				for _, lost := range g.laterMembers {
					require.NoError(g.T, m.process.Load().DeclareLost(lost.name))
				}
			}
			g.waitForConvergence(g.firstMembers...)
			g.setSources(g.firstMembers...)
			g.waitForVoters(g.firstMembers...)
			prepare(g)

			members := slices.Concat(g.firstMembers, g.laterMembers)
			g.setSources(members...)
			for _, m := range g.laterMembers {
				g.startWithHistory(m, g.grownHistory)
			}
			for _, m := range g.laterMembers {
				m.ownTopology = nil
				g.restartWhenRequired(m)
				require.True(g.T, m.hasFile(lostHistoryDirectoryName), "member=%s", m.name)
			}
			g.waitForConvergence(members...)
		})
	}
}

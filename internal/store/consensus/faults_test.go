package consensus

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/betterfield/freshpath/internal/control/fault"
	"github.com/betterfield/freshpath/internal/protocol/watch"
)

const defaultSeedCount = 12

// TestRandomFaults checks that no two members ever apply different entries at one index, which a lost
// entry would cause, that no read index is stale, and that the cluster converges once the faults end.
// The seed fixes the faults, but not the goroutine schedule. FRESHPATH_CONSENSUS_SEEDS sets the count.
func TestRandomFaults(t *testing.T) { runSeeds(t, false) }

// TestRandomFaultsWithRemovals also removes a member in each round, and adds it again.
func TestRandomFaultsWithRemovals(t *testing.T) { runSeeds(t, true) }

func runSeeds(t *testing.T, removesMembers bool) {
	seedCount, err := strconv.Atoi(os.Getenv("FRESHPATH_CONSENSUS_SEEDS"))
	if err != nil {
		seedCount = defaultSeedCount
	}
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			t.Cleanup(func() {
				if t.Failed() {
					t.Logf("FRESHPATH_CONSENSUS_SEEDS=%d go test ./internal/store/consensus -count=20 -run '%s$'", seed+1, t.Name())
				}
			})
			memberCount := 3 + seed%2*2
			runCluster(t, memberCount, memberCount, func(c *testCluster) { runRandomFaults(c, rand.New(rand.NewPCG(uint64(seed), 0)), removesMembers) })
		})
	}
}

func runRandomFaults(c *testCluster, random *rand.Rand, removesMembers bool) {
	c.waitForConvergence(c.members...)
	defer startLoad(c)()
	faults := &randomFaults{testCluster: c, random: random, oldCopies: map[*testMember][]*vfs.MemFS{}, hasLostData: map[*testMember]bool{}}
	for range 4 {
		if removesMembers {
			c.setSources(c.listOthers(c.members[random.IntN(len(c.members))])...)
			time.Sleep(time.Duration(random.IntN(500)) * time.Millisecond)
		}
		for range 12 {
			faults.injectNext()
			time.Sleep(time.Duration(random.ExpFloat64() * float64(400*time.Millisecond)))
		}
		c.heal()
		faults.startStopped()
		if removesMembers {
			c.commit("with the member unlisted")
			c.setSources(c.members...)
			c.waitUntil("every member votes", func() bool {
				return !slices.ContainsFunc(c.members, func(m *testMember) bool { return len(m.getStatus().Voters) < len(c.members) })
			})
		}
		c.waitForConvergence(c.members...)
	}
}

// startLoad proposes to, and reads from, every member, also those that only believe that they lead.
func startLoad(c *testCluster) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var clients sync.WaitGroup
	for _, m := range c.members {
		clients.Go(func() {
			for sequence := 0; watch.Sleep(ctx, 40*time.Millisecond); sequence++ {
				if process := m.process.Load(); process != nil {
					_, _ = process.Propose(process.GetStatus().Term, fmt.Append(nil, m.name, "/", sequence))
				}
				if sequence%4 == 0 {
					clients.Go(func() { _ = c.confirmRead(m) })
				}
			}
		})
	}
	return func() {
		cancel()
		clients.Wait()
	}
}

type randomFaults struct {
	*testCluster
	random    *rand.Rand
	oldCopies map[*testMember][]*vfs.MemFS
	// hasLostData marks the members that have not recovered from a wipe or a rollback. They stay a minority.
	hasLostData map[*testMember]bool
}

func (f *randomFaults) startStopped() {
	for _, m := range f.members {
		if m.process.Load() == nil {
			f.start(m)
		}
	}
}

func (f *randomFaults) injectNext() {
	for _, m := range f.members {
		if m.process.Load() != nil && !m.getStatus().IsRecovering() {
			delete(f.hasLostData, m)
		}
	}
	target, other := f.members[f.random.IntN(len(f.members))], f.members[f.random.IntN(len(f.members))]
	if leader := f.findLeader(); f.random.IntN(3) == 0 && leader != nil {
		target = leader
	}
	f.oldCopies[other] = append(f.oldCopies[other], other.copyDisk())
	switch f.random.IntN(12) {
	case 0:
		f.kill(target)
	case 1:
		f.cutPower(target)
	case 2:
		f.cutPower(f.members...)
		f.startStopped()
	case 3:
		f.partition(target, other)
	case 4:
		delay := fault.Delay{Duration: time.Duration(f.random.IntN(900)) * time.Millisecond}
		f.Faults.Store(f.Faults.Load().WithDelay(listNames(target), listNames(f.listOthers(other)...), delay))
	case 5:
		f.heal()
	case 6, 7:
		f.startStopped()
	default:
		f.loseData(target)
	}
}

func (f *randomFaults) loseData(m *testMember) {
	if !f.hasLostData[m] && len(f.hasLostData) >= len(f.members)/2 {
		return
	}
	f.hasLostData[m] = true
	if f.random.IntN(2) == 0 {
		f.cutPower(m)
	}
	f.wipe(m)
	if copies := f.oldCopies[m]; f.random.IntN(3) > 0 && len(copies) > 0 {
		m.disk = copies[f.random.IntN(len(copies))].CrashClone(vfs.CrashCloneCfg{})
	}
	f.start(m)
}

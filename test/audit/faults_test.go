package audit

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"
)

// fault injects a failure, calls hold, and repairs what the end of an episode does not.
type fault func(random *rand.Rand, hold func())

// schedule runs episodes of overlapping faults.
type schedule struct {
	*cluster
	record *record
	random *rand.Rand
	// damagedMember is the only source member that loses data, so that a majority never does.
	damagedMember string
	// diskMutex keeps a restart from starting a node while its directory is copied.
	diskMutex sync.Mutex
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func pickDuration(random *rand.Rand, low, high time.Duration) time.Duration {
	return (low + time.Duration(random.Int64N(int64(high-low)))).Round(time.Millisecond)
}

// pickSelector returns a node's name, a role or a region.
func (s *schedule) pickSelector(random *rand.Rand) string {
	n := pick(random, s.nodes...)
	return pick(random, n.Name, n.Name, n.Name, n.Role, n.Region)
}

func (s *schedule) pickDamagedNode(random *rand.Rand) node {
	if n := pick(random, s.nodes...); n.Role != "source" {
		return n
	}
	return s.selectNodes(s.damagedMember)[0]
}

func makeRandomConfig(random *rand.Rand, isTight bool) string {
	memorySizes := []string{"128KiB", "128KiB", "16MiB"}
	if *pinningFlag {
		memorySizes = []string{"16MiB", "32MiB"}
	}
	// Without this draw, every seed would select other faults than those that it has been run with.
	random.IntN(3)
	return formatConfig(isTight, pick(random, "64MiB", "64MiB", "200KiB", "0"), pick(random, memorySizes...))
}

// runEpisodes deals the faults from shuffled copies of the whole list, so a long run has each of them.
func (s *schedule) runEpisodes(duration time.Duration) {
	var remaining []fault
	for end, episode := readClock()+duration, 0; readClock() < end; episode++ {
		s.applyConfig(episode%3 != 2)
		var faults sync.WaitGroup
		for range 2 + s.random.IntN(3) {
			if len(remaining) == 0 {
				remaining = append(s.listFaults(), s.listGatewayFaults()...)
				s.random.Shuffle(len(remaining), func(i, j int) { remaining[i], remaining[j] = remaining[j], remaining[i] })
			}
			next, random := remaining[0], rand.New(rand.NewPCG(s.random.Uint64(), 0))
			remaining = remaining[1:]
			faults.Go(func() {
				time.Sleep(pickDuration(random, 0, 2*time.Second))
				next(random, func() { time.Sleep(pickDuration(random, 1500*time.Millisecond, 5*time.Second)) })
			})
		}
		faults.Wait()
		s.injectFault("heal")
		s.restartExitedNodes()
		time.Sleep(pickDuration(s.random, 0, time.Second))
	}
}

func (s *schedule) applyConfig(isTight bool) {
	file, text := filepath.Join(s.directory, "next.yaml"), makeRandomConfig(s.random, isTight)
	assert.NoError(s.t, os.WriteFile(file, []byte(text), 0o600))
	start := readClock()
	err := s.runCommand("config", "apply", file, "--dir", s.directory, "--timeout", "5s")
	appendLocked(s.record, &s.record.settingsChanges, settingsChange{interval{start, readClock()}, isTight, err == nil})
	s.t.Logf("%v: config apply is_tight=%v error=%v", start.Round(time.Millisecond), isTight, err)
}

func (s *schedule) listFaults() []fault {
	lagReplicas := func(random *rand.Rand, hold func()) {
		s.injectFault("lag %s %v", pick(random, "replica", "replica,view"), pickDuration(random, 400*time.Millisecond, 6*time.Second))
		hold()
		s.injectFault("lag replica,view 0")
		hold()
	}
	return []fault{
		lagReplicas, lagReplicas, lagReplicas, s.restoreOldDisk, s.restoreOldDisk,
		func(random *rand.Rand, hold func()) {
			s.injectFault("lag %s %v", pick(random, "view", "r1", pick(random, s.selectNodes("replica")...).Name), pickDuration(random, 200*time.Millisecond, 4*time.Second))
			hold()
		},
		func(random *rand.Rand, hold func()) { s.pauseNodes(s.pickSelector(random), hold) },
		func(random *rand.Rand, hold func()) { s.pauseNodes(pick(random, s.caches...).Name, hold) },
		func(random *rand.Rand, hold func()) {
			s.injectFault("%s leader", pick(random, "pause", "kill", "partition"))
			hold()
			s.injectFault("resume source")
		},
		func(random *rand.Rand, hold func()) {
			selector := s.pickSelector(random)
			s.injectFault("kill %s", selector)
			hold()
			s.restartNodes(selector)
		},
		func(random *rand.Rand, hold func()) {
			s.restartNodes(pick(random, s.pickDamagedNode(random).Name, s.damagedMember, "replica", "view", "cache") + " --wipe")
			hold()
		},
		func(random *rand.Rand, hold func()) {
			selector := s.pickSelector(random)
			s.injectFault("partition %s", selector)
			hold()
			s.injectFault("partition %s --end", selector)
		},
		func(random *rand.Rand, hold func()) {
			s.injectFault("delay %s %s %v --jitter 100ms", pick(random, "source", "replica", "view", "cache", "r1"), pick(random, "source", "cache", "cache", "r2"),
				pickDuration(random, 50*time.Millisecond, 2*time.Second))
			hold()
		},
		func(random *rand.Rand, hold func()) {
			for _, role := range s.listRoles() {
				s.injectFault("clock %s --offset=%s --drift-ppm=%d --slew-ppm=%d", pick(random, role, pick(random, s.selectNodes(role)...).Name),
					pick(random, "1h", "-1h", "300ms", "-300ms"), pick(random, -1000, 1000), pick(random, 0, -100000, 100000))
			}
			hold()
		},
		func(random *rand.Rand, hold func()) {
			s.injectFault("full-disk %s", pick(random, s.nodes...).Name)
			hold()
		},
	}
}

func (s *schedule) listGatewayFaults() []fault {
	gateways := s.selectNodes("gateway")
	if len(gateways) == 0 {
		return nil
	}
	// pickGateways returns one gateway, those of a region, or all.
	pickGateways := func(random *rand.Rand) string {
		selected := pick(random, gateways...)
		var names []string
		for _, n := range gateways {
			if n.Region == selected.Region {
				names = append(names, n.Name)
			}
		}
		return pick(random, selected.Name, strings.Join(names, ","), "gateway")
	}
	return []fault{
		func(random *rand.Rand, hold func()) {
			s.injectFault("lag gateway %v", pickDuration(random, time.Second, 6*time.Second))
			hold()
			hold()
		},
		// No cache leaves a gateway for so short a lag, so the shards of one batch have different positions.
		func(random *rand.Rand, hold func()) {
			s.injectFault("lag %s %v", pick(random, gateways...).Name, pickDuration(random, 30*time.Millisecond, 300*time.Millisecond))
			hold()
			hold()
		},
		func(random *rand.Rand, hold func()) {
			s.pauseNodes(pick(random, "gateway", pick(random, gateways...).Name), hold)
		},
		func(random *rand.Rand, hold func()) {
			selector := pickGateways(random)
			s.injectFault("kill %s", selector)
			hold()
			s.restartNodes(selector)
		},
		func(random *rand.Rand, hold func()) {
			s.injectFault("partition %s", pickGateways(random))
			hold()
		},
		func(random *rand.Rand, hold func()) {
			link := fmt.Sprintf(pick(random, "cache %s", "%s cache", "source %s", "%s source"), pickGateways(random))
			s.injectFault("delay %s %v --jitter 100ms", link, pickDuration(random, 100*time.Millisecond, 3*time.Second))
			hold()
		},
	}
}

func (s *schedule) pauseNodes(selector string, hold func()) {
	start := readClock()
	s.injectFault("pause %s", selector)
	hold()
	s.injectFault("resume %s", selector)
	for _, n := range s.selectNodes(selector) {
		s.record.recordPause(n.Name, interval{start, readClock()})
	}
}

func (s *schedule) restartNodes(arguments string) {
	s.diskMutex.Lock()
	defer s.diskMutex.Unlock()
	s.injectFault("restart %s", arguments)
}

// restoreOldDisk copies a node's data directory, lets the node run, and restarts it on the copy.
func (s *schedule) restoreOldDisk(random *rand.Rand, hold func()) {
	target, backup := s.pickDamagedNode(random), s.t.TempDir()
	replaceDirectory := func(from, to string) {
		s.diskMutex.Lock()
		defer s.diskMutex.Unlock()
		s.injectFault("kill %s", target.Name)
		// A node that was just wiped may not have created its directory yet.
		assert.NoError(s.t, os.MkdirAll(from, 0o700))
		assert.NoError(s.t, os.RemoveAll(to))
		assert.NoError(s.t, os.CopyFS(to, os.DirFS(from)))
		s.injectFault("restart %s", target.Name)
	}
	replaceDirectory(target.DataDirectory, backup)
	hold()
	s.t.Logf("restoring an old copy of node=%s", target.Name)
	replaceDirectory(backup, target.DataDirectory)
}

package simulation

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/testing/crashfs"
)

const (
	// stopTimeout is how long a terminated process may take to return from node.Run.
	stopTimeout = 15 * time.Second
	// restartDelay follows an exit, as under a service manager.
	restartDelay = 500 * time.Millisecond
)

// machine is the host of one node: its disks and its current process.
type machine struct {
	cluster *cluster
	node    topology.Node
	// claim holds a value while a fault or the supervisor uses the fields below it.
	claim              chan struct{}
	fileSystem, backup *crashfs.FileSystem
	volatileFileSystem vfs.FS
	// isCorrupted says that the disk has a flipped bit, which the node may find at any time.
	isCorrupted bool
	process     *process

	// lossNumber is nonzero from a loss of data until the node has recovered. Each loss has its own.
	lossNumber atomic.Int64
	// wasRemoved, which the cluster's mutex guards, marks a source member that has left the topology once.
	wasRemoved bool
	diskErrno  atomic.Uintptr
	// extraSyncLatency is a time.Duration.
	extraSyncLatency atomic.Int64
	// slowdown multiplies the CPU time of all work. While it is nil, computing takes no time.
	slowdown atomic.Pointer[float64]
}

func newMachine(c *cluster, self topology.Node) *machine {
	return &machine{cluster: c, node: self, claim: make(chan struct{}, 1), fileSystem: crashfs.New(), volatileFileSystem: vfs.NewMem()}
}

func (m *machine) tryClaim() bool {
	select {
	case m.claim <- struct{}{}:
		return true
	default:
		return false
	}
}

func (m *machine) release() { <-m.claim }

func (m *machine) getSyncLatency() time.Duration {
	base := m.cluster.plan.syncLatency
	return base/2 + rand.N(base) + time.Duration(m.extraSyncLatency.Load())
}

// start needs the claim, as do the methods below.
func (m *machine) start() {
	m.process = startProcess(m)
	started := m.process
	m.cluster.supervisors.Go(func() { m.supervise(started) })
}

// supervise restarts a process that exits by itself. Only a disk fault permits that, and for a
// corrupted disk the documented remedy is an empty one.
func (m *machine) supervise(p *process) {
	<-p.exited
	if p.ctx.Err() != nil {
		return
	}
	p.terminate(false)
	m.cluster.logger.Info("EXIT", "node", m.node.Name, "error", p.exitErr)
	time.Sleep(restartDelay)
	m.claim <- struct{}{}
	defer m.release()
	switch {
	case m.process != p || m.cluster.isStopping.Load():
		return
	case p.hasSeenDiskError.Load():
	case m.isCorrupted:
		m.replaceDisk(crashfs.New())
	default:
		m.cluster.addFailure("node=%s exited without a disk fault: %v", m.node.Name, p.exitErr)
		return
	}
	m.start()
}

// waitForExit follows terminate.
func (m *machine) waitForExit() {
	select {
	case <-m.process.exited:
	case <-time.After(stopTimeout):
		panic("node=" + m.node.Name + " did not stop within " + stopTimeout.String())
	}
}

// dropUnsyncedData keeps none, some or all of what was not synced, and empties the volatile storage.
func (m *machine) dropUnsyncedData(random *rand.Rand) {
	m.fileSystem = m.fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: pickOne(random, 0, 0, 50, 90, 100), RNG: random})
	m.volatileFileSystem = vfs.NewMem()
}

// takeBackup copies the disk as a volume snapshot does.
func (m *machine) takeBackup() {
	if !m.isCorrupted && m.lossNumber.Load() == 0 {
		m.backup = m.fileSystem.CrashClone(vfs.CrashCloneCfg{})
	}
}

// replaceDisk follows cluster.allowDataLoss, or replaces a corrupted disk.
func (m *machine) replaceDisk(replacement *crashfs.FileSystem) {
	m.fileSystem, m.isCorrupted = replacement, false
	lossNumber := m.cluster.lossCount.Add(1)
	m.lossNumber.Store(lossNumber)
	m.cluster.supervisors.Go(func() {
		for m.lossNumber.Load() == lossNumber && !m.cluster.isStopping.Load() {
			if status, err := m.cluster.fetchStatus(m); err == nil && status.IsReady {
				m.lossNumber.CompareAndSwap(lossNumber, 0)
			}
			time.Sleep(statusInterval)
		}
	})
}

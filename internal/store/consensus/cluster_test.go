package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/fault"
	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/store/consensus/recovery"
	"github.com/betterfield/freshpath/internal/testing/testenv"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// testLimits make truncation, disk reads and snapshots frequent.
var testLimits = limits{segmentBytes: 2 << 10, cacheBytes: 2 << 10, retainedBytes: 16 << 10, maxRetainedBytes: 128 << 10, snapshotBytesPerSecond: 1 << 20}

const convergenceTimeout = 20 * time.Second

// testCluster runs members in a synctest bubble, in three regions 30 to 80 ms apart.
type testCluster struct {
	*testenv.Cluster
	// membership is the topology that the members see. Placement also lists those not added yet, or removed.
	membership *watch.Value[*topology.Map]
	members    []*testMember
	history    *history
	// hasConstantLineage applies to later starts. It stands for a lost history that only continues a common term.
	hasConstantLineage bool
	// isUnattended applies to later starts. Otherwise the operator confirms every wait for Initialize or Resume, also
	// by mistake, so that the other checks are tested alone.
	isUnattended bool
}

type testMember struct {
	name           string
	disk, volatile *vfs.MemFS
	// ownTopology, if set, replaces the cluster's, as an old topology file does.
	ownTopology *watch.Value[*topology.Map]
	// address, if set, replaces that of the name.
	address string
	// An fsync takes minSyncDelay and up to syncDelay more. diskError, if set, fails every write.
	minSyncDelay, syncDelay atomic.Int64
	diskError               atomic.Pointer[error]
	process                 atomic.Pointer[testProcess]
	// logSyncCount counts the syncs of the raft log's records.
	logSyncCount atomic.Int64
}

type testProcess struct {
	*Node
	machine *listMachine
	// stop ends the process and returns the result of Run.
	stop  func() error
	ended chan struct{}
}

// runCluster starts the first memberCount of nodeCount members and calls test.
func runCluster(t *testing.T, memberCount, nodeCount int, test func(c *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{Cluster: testenv.NewCluster(t), history: &history{}}
		for i := range nodeCount {
			name := fmt.Sprintf("source-%d", i)
			c.AddNode(name, topology.RoleSource, fmt.Sprintf("r%d", i%3+1))
			c.members = append(c.members, &testMember{name: name, disk: vfs.NewCrashableMem(), volatile: vfs.NewMem()})
			c.members[i].syncDelay.Store(int64(5 * time.Millisecond))
		}
		c.membership = watch.NewValue(&topology.Map{Nodes: c.Placement.Nodes[:memberCount]})
		c.SetRoundTrips(30*time.Millisecond, 60*time.Millisecond, 80*time.Millisecond)
		defer func() {
			c.kill(c.members...)
			time.Sleep(time.Minute) // Delayed bytes drain.
		}()
		c.start(c.members[:memberCount]...)
		test(c)
		require.Empty(t, c.history.listViolations())
	})
}

func (m *testMember) injectDiskFault(operation errorfs.Op) error {
	if operation.Kind == errorfs.OpFileSyncData && strings.Contains(operation.Path, "segment") {
		m.logSyncCount.Add(1)
	}
	if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
		time.Sleep(time.Duration(m.minSyncDelay.Load()) + rand.N(time.Duration(m.syncDelay.Load())+1))
	}
	if err := m.diskError.Load(); err != nil && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
		return *err
	}
	return nil
}

func (c *testCluster) start(members ...*testMember) {
	for _, m := range members {
		require.NoError(c.T, c.tryStart(m))
	}
}

func (c *testCluster) tryStart(m *testMember) error {
	m.diskError.Store(nil)
	self, _ := c.Placement.FindNode(m.name)
	self.NodeAddress = cmp.Or(m.address, self.NodeAddress)
	injector := fault.NewInjector(m.name, c.Faults, clock.NewRuntime())
	endpoint := &wire.Endpoint{Network: injector.WrapNetwork(c.Network, watch.NewValue(c.Placement)), Self: self}
	logger := slog.New(slog.DiscardHandler)
	if os.Getenv("FRESHPATH_TEST_LOG") != "" {
		logger = slog.New(slog.NewTextHandler(c.T.Output(), &slog.HandlerOptions{Level: slog.LevelDebug})).With("node", m.name)
	}
	env := &environment.Environment{
		Self: self, Clock: clock.NewRuntime(), Endpoint: endpoint, Server: wire.NewServer(endpoint), Topology: cmp.Or(m.ownTopology, c.membership),
		FileSystem: errorfs.Wrap(m.disk, errorfs.InjectorFunc(m.injectDiskFault)), DataDirectory: "/",
		VolatileFileSystem: m.volatile, VolatileDirectory: "/", Logger: logger, Metrics: prometheus.NewRegistry(),
	}
	require.NoError(c.T, PrepareDirectory(env, env.FileSystem.PathBase(machinePath)))
	machine, err := openListMachine(m.name, c.history, env.FileSystem)
	require.NoError(c.T, err)
	machine.hasConstantLineage = c.hasConstantLineage
	node, err := newNode(env, machine, testLimits)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	listener, err := endpoint.Network.Listen(ctx, self.NodeAddress)
	require.NoError(c.T, err)
	var goroutines sync.WaitGroup
	var runError error
	process := &testProcess{Node: node, machine: machine, ended: make(chan struct{}), stop: func() error {
		cancel()
		goroutines.Wait()
		return runError
	}}
	if !c.isUnattended {
		goroutines.Go(func() { confirmEveryWait(ctx, node) })
	}
	goroutines.Go(func() { injector.Run(ctx) })
	goroutines.Go(func() { env.Server.Serve(ctx, listener) })
	goroutines.Go(func() {
		defer close(process.ended)
		defer cancel()
		runError = node.Run(ctx)
	})
	m.process.Store(process)
	return nil
}

func confirmEveryWait(ctx context.Context, node *Node) {
	for ctx.Err() == nil {
		status, changed := node.WatchStatus()
		if status.RecoveryState == recovery.AwaitsInit {
			_ = node.Initialize(false, nil)
		}
		if status.RecoveryState == recovery.AwaitsResume {
			_ = node.Resume()
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// kill ends the processes at once, in the middle of their writes. The page cache survives.
func (c *testCluster) kill(members ...*testMember) {
	for _, m := range members {
		m.diskError.Store(new(error(syscall.ECANCELED)))
		if process := m.process.Load(); process != nil {
			process.Node.stop(ErrStopped)
		}
	}
	for _, m := range members {
		if process := m.process.Swap(nil); process != nil {
			if err := process.stop(); err != nil && !errors.Is(err, syscall.ECANCELED) {
				c.T.Errorf("member=%s failed: %v", m.name, err)
			}
		}
	}
}

// restartWhenRequired waits until m ends with ErrRestartRequired, and starts it again.
func (c *testCluster) restartWhenRequired(m *testMember) {
	c.T.Helper()
	process := m.process.Load()
	c.waitUntil(m.name+" requires a restart", func() bool { return process.lifetime.Err() != nil })
	require.ErrorIs(c.T, m.process.Swap(nil).stop(), ErrRestartRequired)
	c.start(m)
}

// cutPower kills the members, clears their evidence, and drops about half of their unsynced writes.
func (c *testCluster) cutPower(members ...*testMember) {
	c.kill(members...)
	for _, m := range members {
		m.disk = m.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(rand.Uint64(), 0))})
		m.volatile = vfs.NewMem()
	}
}

// stallDisk keeps each later fsync of m from finishing. The result cuts its power, which drops those writes.
func (c *testCluster) stallDisk(m *testMember) (cutPower func()) {
	m.minSyncDelay.Store(int64(30 * time.Second))
	time.Sleep(time.Duration(m.syncDelay.Load()) + 1) // An fsync in progress ends.
	syncedDisk := m.copyDisk()
	return func() {
		c.cutPower(m)
		m.disk = syncedDisk
		m.minSyncDelay.Store(0)
	}
}

func (c *testCluster) wipe(members ...*testMember) {
	c.kill(members...)
	for _, m := range members {
		m.disk = vfs.NewCrashableMem()
	}
}

func (m *testMember) copyDisk() *vfs.MemFS { return m.disk.CrashClone(vfs.CrashCloneCfg{}) }

func (m *testMember) getStatus() Status {
	if process := m.process.Load(); process != nil {
		return process.GetStatus()
	}
	return Status{}
}

func listNames(members ...*testMember) (names []string) {
	for _, m := range members {
		names = append(names, m.name)
	}
	return names
}

func (c *testCluster) partition(members ...*testMember) {
	c.PartitionNodes(listNames(members...)...)
}

func (c *testCluster) heal() { c.HealFaults() }

func (c *testCluster) setSources(members ...*testMember) {
	nodes := c.Placement.SelectNodes(func(node *topology.Node) bool { return slices.Contains(listNames(members...), node.Name) })
	c.membership.Store(&topology.Map{Version: c.membership.Load().Version + 1, Nodes: nodes})
}

func (c *testCluster) listOthers(excluded ...*testMember) []*testMember {
	return slices.DeleteFunc(slices.Clone(c.members), func(m *testMember) bool { return slices.Contains(excluded, m) })
}

// waitUntil returns the time until isDone held.
func (c *testCluster) waitUntil(description string, isDone func() bool) time.Duration {
	c.T.Helper()
	poller := testenv.Poller{Timeout: convergenceTimeout, Interval: 10 * time.Millisecond, DescribeState: c.describeState}
	return poller.WaitUntil(c.T, description, isDone)
}

func (c *testCluster) describeState() string {
	description := fmt.Sprintf("violations=%v", c.history.listViolations())
	for _, m := range c.members {
		description += fmt.Sprintf("\nmember=%s status=%+v", m.name, m.getStatus())
	}
	return description
}

// findLeader returns the member that leads in the highest term, or nil.
func (c *testCluster) findLeader() (leader *testMember) {
	var term uint64
	for _, m := range c.members {
		if status := m.getStatus(); status.IsLeader && status.Term > term {
			leader, term = m, status.Term
		}
	}
	return leader
}

func (c *testCluster) propose(data string) (Entry, error) {
	if leader := c.findLeader(); leader != nil {
		if process := leader.process.Load(); process != nil {
			term := process.GetStatus().Term
			index, err := process.Propose(term, []byte(data))
			return Entry{Index: index, Term: term, Data: []byte(data)}, err
		}
	}
	return Entry{}, ErrNotLeader
}

func (c *testCluster) isCommitted(entry Entry) bool {
	entries := c.history.listEntries()
	if entry.Index > uint64(len(entries)) || entries[entry.Index-1].Term != entry.Term {
		return false
	}
	require.Equal(c.T, entry, entries[entry.Index-1])
	return true
}

// commit proposes data every 10 ms until one of these entries is committed, and returns the duration.
func (c *testCluster) commit(data string) time.Duration {
	c.T.Helper()
	var proposed []Entry
	return c.waitUntil("a commit", func() bool {
		if entry, err := c.propose(data); err == nil {
			proposed = append(proposed, entry)
		}
		return slices.ContainsFunc(proposed, c.isCommitted)
	})
}

// commitBeyondRetention commits enough to truncate every running member's log.
func (c *testCluster) commitBeyondRetention() {
	for range 10 {
		for i := range 50 {
			_, _ = c.propose(fmt.Sprint("filler-", i))
		}
		c.commit("filler")
		time.Sleep(300 * time.Millisecond)
	}
}

// waitForConvergence commits an entry and waits until members have recovered and hold all entries.
func (c *testCluster) waitForConvergence(members ...*testMember) {
	c.T.Helper()
	c.commit("barrier")
	expected := c.history.listEntries()
	for _, m := range members {
		process := m.process.Load()
		c.waitUntil(m.name+" caught up", func() bool {
			return !process.GetStatus().IsRecovering() && process.machine.GetAppliedIndex() >= uint64(len(expected))
		})
		require.True(c.T, slices.EqualFunc(expected, process.machine.listEntries()[:len(expected)], func(a, b Entry) bool {
			return a.Term == b.Term && slices.Equal(a.Data, b.Data)
		}), "member=%s holds other entries", m.name)
	}
}

// confirmRead records a violation if the read index misses an entry that was applied before the call.
func (c *testCluster) confirmRead(m *testMember) error {
	process := m.process.Load()
	if process == nil {
		return ErrStopped
	}
	appliedCount := len(c.history.listEntries())
	index, err := process.ConfirmReadIndex(context.Background())
	if err == nil && index < uint64(appliedCount) {
		c.history.recordViolation("member=%s confirmed read index=%d after index=%d was applied", m.name, index, appliedCount)
	}
	return err
}

// requireNoCommit proposes for five seconds and expects no entry to be applied and no read confirmed.
func (c *testCluster) requireNoCommit() {
	c.T.Helper()
	time.Sleep(time.Second)
	expectedCount := len(c.history.listEntries())
	for deadline := time.Now().Add(5 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		_, _ = c.propose("uncommitted")
		for _, m := range c.members {
			require.Error(c.T, c.confirmRead(m), "member=%s", m.name)
		}
	}
	require.Len(c.T, c.history.listEntries(), expectedCount)
}

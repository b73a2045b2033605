package postgres

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/change"
)

// restoreVerificationSQL turns a restored backup into what a connector sees after a rollback to a memory
// snapshot: the same timeline, and a stored start time that equals the server's.
const restoreVerificationSQL = "UPDATE freshpath.state SET verified_start = pg_postmaster_start_time()"

func TestMemoryRollbackIsDetected(t *testing.T) {
	t.Parallel()
	f := newFixture(t, priceTable, priceMapping)
	a, b := f.startConnector("a").waitUntilFresh(), f.startConnector("b").waitUntilFresh()
	b.isCutOff.Store(true)
	diverge := f.startDivergence()
	a.requireRows("price:{s1}:a", `{"cents":666}`)
	a.stop()
	diverge(true)
	f.server.Execute(restoreVerificationSQL)
	b.isCutOff.Store(false)
	requireReset(b, a.GetPosition(), `{"cents":100}`)
}

func TestMemoryRollbackIsDetectedWithOldDisk(t *testing.T) {
	t.Parallel()
	for _, hasRebooted := range []bool{false, true} {
		f := newFixture(t, priceTable, priceMapping)
		f.placement.Nodes = f.placement.Nodes[:1]
		c := f.startConnector("a").waitUntilFresh()
		c.isCutOff.Store(true)
		diverge := f.startDivergence()
		require.NoError(t, c.Sync())
		f.disks["a"] = f.disks["a"].(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
		c.isCutOff.Store(false)
		c.requireRows("price:{s1}:a", `{"cents":666}`)
		c.stop()
		diverge(true)
		f.server.Execute(restoreVerificationSQL)
		if !hasRebooted {
			f.volatileDisks["a"] = c.env.VolatileFileSystem
		}
		requireReset(f.startConnector("a"), c.GetPosition(), `{"cents":100}`)
	}
}

func TestMemoryRollbackBeforeFirstSnapshotIsDetected(t *testing.T) {
	t.Parallel()
	f := newFixture(t, priceTable, priceMapping)
	diverge := f.startDivergence()
	f.server.Execute("SELECT pg_switch_wal()")
	a := f.startConnector("a")
	a.requireRows("price:{s1}:a", `{"cents":666}`)
	a.stop()
	diverge(false)
	f.server.Execute(restoreVerificationSQL)
	requireReset(f.startConnector("b"), a.GetPosition(), `{"cents":100}`)
}

// A memory snapshot restores the server's clock too. Here everything else moves an hour ahead instead.
func TestReloadAfterMemoryRollbackExceedsLostReload(t *testing.T) {
	t.Parallel()
	f := newFixture(t, priceTable, priceMapping)
	diverge := f.startDivergence()
	a := f.startConnector("a").waitUntilFresh()
	a.stop()
	diverge(false)
	f.server.Execute(restoreVerificationSQL + ", ceiling_time = ceiling_time + '1 hour'")
	f.server.Stop()
	b := f.startConnector("b")
	b.env.Clock.(*offsetClock).offset.Add(int64(time.Hour))
	f.server.Start()
	requireReset(b, a.GetPosition(), `{"cents":100}`)
}

// The connections of a paused connector can survive a rollback, so it must not rely on them.
func TestPausedConnectorVerifiesHistoryAgain(t *testing.T) {
	t.Parallel()
	f := newFixture(t, priceTable, priceMapping)
	a, b := f.startConnector("a").waitUntilFresh(), f.startConnector("b").waitUntilFresh()
	position := b.GetPosition()
	pauseConnector := func() {
		previous := b.streaming.Load()
		b.env.Clock.(*offsetClock).offset.Add(int64(contactTimeout))
		b.waitUntil("the end of the session", func() bool { return b.streaming.Load() != previous })
		b.waitUntilFresh()
	}
	pauseConnector()
	require.NoError(t, b.resumeFrom(position))

	a.stop()
	require.NoError(t, b.waitUntilFresh().resumeFrom(position))
	pauseConnector()
	require.ErrorIs(t, b.resumeFrom(position), change.ErrTruncated)
}

func TestProcessRestartOfAllConnectorsDoesNotReload(t *testing.T) {
	t.Parallel()
	f := newFixture(t, priceTable, priceMapping)
	a, b := f.startConnector("a").waitUntilFresh(), f.startConnector("b").waitUntilFresh()
	for _, c := range []*runningConnector{a, b} {
		c.stop()
		f.volatileDisks[c.env.Self.Name] = c.env.VolatileFileSystem
	}
	f.server.Execute("UPDATE prices SET cents = 101")
	for _, c := range []*runningConnector{f.startConnector("a"), f.startConnector("b")} {
		c.requireRows("price:{s1}:a", `{"cents":101}`)
		require.Zero(t, c.countLoads("database")+c.countLoads("peer"))
	}
}

//go:build unix

package postgres

import (
	"bytes"
	"context"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
)

// stopProcess stops the server's process with processID until the test ends.
func stopProcess(t *testing.T, processID int) {
	require.NoError(t, syscall.Kill(processID, syscall.SIGSTOP))
	t.Cleanup(func() { _ = syscall.Kill(processID, syscall.SIGCONT) })
}

func TestStalledSlotCreationPassesTheSnapshotOn(t *testing.T) {
	t.Parallel()
	const timeout = 500 * time.Millisecond
	const senderSQL = "SELECT pid FROM pg_stat_activity WHERE backend_type = 'walsender' AND wait_event = 'transactionid'"
	f := newFixture(t, plainTable, plainMapping)
	f.configureConnector = func(c *Connector) { c.slotStallTimeout = timeout }
	transaction := f.connect("BEGIN; SELECT pg_current_xact_id()")
	f.startConnector("a")
	f.waitUntilBlocking(transaction)
	senderID := pgtest.Query[int](f.server, senderSQL)
	b := f.startConnector("b")
	// The wait for a transaction has no timeout.
	time.Sleep(4 * timeout)
	require.Equal(t, senderID, pgtest.Query[int](f.server, senderSQL))
	stopProcess(t, senderID)
	f.execute(transaction, "COMMIT")
	b.requireRows("price:1", "100")
}

func TestFormerPrimaryLosesItsSlots(t *testing.T) {
	t.Parallel()
	former := pgtest.StartServer(t, append([]string{"wal_keep_size = 64MB"}, pgtest.ConnectorSettings...)...)
	promoted := former.StartStandby("standby")
	f := newFixture(t, plainTable, plainMapping, former, promoted)
	f.placement.Nodes = f.placement.Nodes[:1]
	former.Execute("SELECT pg_create_logical_replication_slot('application', 'pgoutput')")
	c := f.startConnector("a").waitUntilFresh()
	former.Stop()
	promoted.Promote()
	former.Demote(promoted)
	c.waitUntilFresh()
	former.WaitUntil("SELECT array_agg(slot_name) = '{application}' FROM pg_replication_slots WHERE slot_type = 'logical' AND NOT synced")
}

// Behind a proxy, a session notices the restart of its server only at the timeout of a heartbeat.
func TestPrimaryThatRestartsInRecoveryKeepsItsSlots(t *testing.T) {
	t.Parallel()
	f := newFixture(t, plainTable, plainMapping)
	c := f.startConnector("a").waitUntilFresh()
	unaware := &Connector{Store: c.Store, env: c.env, name: c.name, streaming: watch.NewValue(c.streaming.Load())}
	signalPath := filepath.Join(pgtest.Query[string](f.server, "SHOW data_directory"), "standby.signal")
	f.server.Stop()
	require.NoError(t, os.WriteFile(signalPath, nil, 0o644))
	f.server.Start()
	conn := f.connect("SELECT")
	report, err := readTimelineReport(t.Context(), conn)
	require.NoError(t, err)
	require.False(t, report.IsPrimary)
	require.NoError(t, (&probe{Connector: unaware}).dropFormerSlots(t.Context(), conn, report))
	require.Equal(t, 1, pgtest.Query[int](f.server, "SELECT count(*) FROM pg_replication_slots"))
}

// The stopped backend keeps the advisory lock of the load.
func TestStalledReloadIsRetried(t *testing.T) {
	t.Parallel()
	f := newFixture(t, plainTable, plainMapping)
	var isArmed atomic.Bool
	stoppedCtx, markStopped := context.WithCancel(t.Context())
	defer markStopped()
	f.configureConnector = func(c *Connector) {
		c.loadSilenceTimeout = 2 * time.Second
		// The backend is idle before it receives a statement.
		interceptWrites(c, func(_ net.Conn, data []byte) {
			if bytes.Contains(data, []byte("ctid >=")) && isArmed.Swap(false) {
				<-stoppedCtx.Done()
			}
		})
	}
	c := f.startConnector("a").waitUntilFresh()
	isArmed.Store(true)
	f.server.Execute("ALTER TABLE prices ALTER cents TYPE bigint USING cents + 1")
	c.waitUntil("the first chunk of the reload", func() bool { return !isArmed.Load() })
	stopProcess(t, pgtest.Query[int](f.server, "SELECT pid FROM pg_locks WHERE locktype = 'advisory' AND mode = 'ExclusiveLock' AND pid NOT IN (SELECT pid FROM pg_stat_replication) AND objsubid = 1"))
	markStopped()
	c.requireRows("price:1", "101")
}

func TestResetWALCausesASnapshot(t *testing.T) {
	t.Parallel()
	f := newFixture(t, plainTable, plainMapping)
	f.placement.Nodes = f.placement.Nodes[:1]
	c := f.startConnector("a").waitUntilFresh()
	f.server.Stop()
	f.server.ResetWAL()
	f.server.Start()
	f.server.Execute("UPDATE prices SET cents = 101")
	c.requireRows("price:1", "101")
}

func TestSlotWithoutItsWALIsReplacedFromAPeer(t *testing.T) {
	t.Parallel()
	f := newFixture(t, plainTable, plainMapping)
	f.startConnector("a").waitUntilFresh()
	f.startConnector("b").waitUntilFresh().stop()
	f.server.WaitUntil("SELECT count(*) = 1 FROM pg_replication_slots WHERE active")
	segmentName := pgtest.Query[string](f.server, "SELECT pg_walfile_name(pg_current_wal_insert_lsn())")
	f.server.Execute("UPDATE prices SET cents = 101", "SELECT pg_switch_wal()")
	// restart_lsn advances only at a record of the running transactions.
	f.server.WaitUntil(`SELECT pg_log_standby_snapshot() IS NOT NULL AND
		EXISTS (SELECT FROM pg_replication_slots WHERE pg_walfile_name(restart_lsn) > '` + segmentName + "')")
	require.NoError(t, os.Remove(filepath.Join(pgtest.Query[string](f.server, "SHOW data_directory"), "pg_wal", segmentName)))
	b := f.startConnector("b")
	b.requireRows("price:1", "101")
	require.Positive(t, b.countLoads("peer"))
	require.Zero(t, b.countLoads("database"))
}

//go:build unix

package postgres

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

// interceptingConn calls onChunk before it sends a statement that reads a chunk, while the backend is idle.
type interceptingConn struct {
	net.Conn
	onChunk func()
}

func (c interceptingConn) Write(data []byte) (int, error) {
	if bytes.Contains(data, []byte("ctid >=")) {
		c.onChunk()
	}
	return c.Conn.Write(data)
}

// The stopped backend keeps the advisory lock of the load.
func TestStalledReloadIsRetried(t *testing.T) {
	t.Parallel()
	f := newFixture(t, plainTable, plainMapping)
	var isArmed atomic.Bool
	stoppedCtx, markStopped := context.WithCancel(t.Context())
	defer markStopped()
	onChunk := func() {
		if isArmed.Swap(false) {
			<-stoppedCtx.Done()
		}
	}
	f.configureConnector = func(c *Connector) {
		c.loadSilenceTimeout = 2 * time.Second
		dial := c.hosts[0].DialFunc
		c.hosts[0].DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := dial(ctx, network, address)
			return interceptingConn{Conn: conn, onChunk: onChunk}, err
		}
	}
	c := f.startConnector("a").waitUntilFresh()
	isArmed.Store(true)
	f.server.Execute("ALTER TABLE prices ALTER cents TYPE bigint USING cents + 1")
	c.waitUntil("the first chunk of the reload", func() bool { return !isArmed.Load() })
	stopProcess(t, pgtest.Query[int](f.server, "SELECT pid FROM pg_stat_activity WHERE starts_with(query, 'SELECT pg_relation_size')"))
	markStopped()
	c.requireRows("price:1", "101")
}

package postgres

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
)

// pausingConn reads no result of the connector's first query for rows until resumed is closed.
type pausingConn struct {
	net.Conn
	isPaused  *atomic.Bool
	resumed   <-chan struct{}
	isStalled atomic.Bool
}

func (c *pausingConn) Write(data []byte) (int, error) {
	if bytes.Contains(data, []byte("FROM ONLY public.prices")) && c.isPaused.CompareAndSwap(false, true) {
		c.isStalled.Store(true)
	}
	return c.Conn.Write(data)
}

func (c *pausingConn) Read(data []byte) (int, error) {
	if c.isStalled.Load() {
		<-c.resumed
	}
	return c.Conn.Read(data)
}

func TestPausedReadOverUnixSocketReleasesItsLock(t *testing.T) {
	t.Parallel()
	server := pgtest.StartServer(t, append([]string{"unix_socket_directories = '.'"}, pgtest.ConnectorSettings...)...)
	f := newFixture(t, `CREATE TABLE prices (id integer PRIMARY KEY, cents integer, note text);
		INSERT INTO prices SELECT id, 100, repeat('x', 100000) FROM generate_series(1, 40) AS id`, wholeRowMapping, server)
	f.url = fmt.Sprintf("postgres://postgres@/postgres?host=%s&port=%d", pgtest.Query[string](server, "SHOW data_directory"), server.Port)
	// A client with the same role is blocked for longer, and is no reader of the connector.
	application := f.connect("SET application_name = application")
	application.PgConn().Exec(context.Background(), "SELECT repeat('x', 4000000)")
	const isBlockedSQL = "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'ClientWrite' AND application_name %s 'application')"
	server.WaitUntil(fmt.Sprintf(isBlockedSQL, "="))

	pauseCtx, resume := context.WithCancel(t.Context())
	defer resume()
	var isPaused atomic.Bool
	f.configureConnector = func(c *Connector) {
		dial := c.hosts[0].DialFunc
		c.hosts[0].DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := dial(ctx, network, address)
			if err != nil {
				return nil, err
			}
			return &pausingConn{Conn: conn, isPaused: &isPaused, resumed: pauseCtx.Done()}, nil
		}
	}
	c := f.startConnector("a")
	server.WaitUntil(fmt.Sprintf(isBlockedSQL, "<>"))
	server.Execute("SET lock_timeout = '30s'; ALTER TABLE prices ADD sale integer")
	require.True(t, pgtest.Query[bool](server, fmt.Sprintf(isBlockedSQL, "=")))
	resume()
	c.waitUntilFresh().requireWholeRows()
	c.stop()
	server.WaitUntil("SELECT NOT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'PgSleep')")
}

package postgres

import (
	"context"
	"maps"
	"net"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
)

// poolerConn forwards only the startup parameters that select the session.
type poolerConn struct{ net.Conn }

func (c poolerConn) Write(data []byte) (int, error) {
	var startup pgproto3.StartupMessage
	if data[0] != 0 || startup.Decode(data[4:]) != nil {
		return c.Conn.Write(data)
	}
	maps.DeleteFunc(startup.Parameters, func(name, _ string) bool { return !slices.Contains([]string{"user", "database", "replication"}, name) })
	encoded, err := startup.Encode(nil)
	if err == nil {
		_, err = c.Conn.Write(encoded)
	}
	return len(data), err
}

func dropStartupParameters(host *pgx.ConnConfig) {
	dial := host.DialFunc
	host.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		return poolerConn{conn}, err
	}
}

func TestValuesAreExactWithoutStartupParameters(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE TABLE prices (id integer PRIMARY KEY, score float8, delay interval); INSERT INTO prices VALUES (1, 1234567.8901234567, '1 day');
		ALTER DATABASE postgres SET extra_float_digits = 0; ALTER DATABASE postgres SET IntervalStyle = iso_8601`,
		`tables: [{from: prices, key: "price:id", columns: [score, delay]}]`)
	f.configureConnector = func(c *Connector) { dropStartupParameters(c.hosts[0]) }
	c := f.startConnector("a")
	// The values come from the snapshot, the stream and a reload.
	c.requireRows("price:1", `{"score":1234567.8901234567,"delay":"1 day"}`)
	f.server.Execute("UPDATE prices SET delay = '2 days'")
	c.requireRows("price:1", `{"score":1234567.8901234567,"delay":"2 days"}`)
	f.server.Execute("ALTER TABLE prices ALTER delay TYPE interval USING '3 days'")
	c.requireRows("price:1", `{"score":1234567.8901234567,"delay":"3 days"}`)
	f.server.WaitUntil("SELECT EXISTS (SELECT FROM pg_stat_activity WHERE application_name LIKE 'freshpath%probe')")
}

func TestDroppedSearchPathIsRefused(t *testing.T) {
	t.Parallel()
	url := pgtest.FormatURL(pgtest.StartServer(t))
	for _, parameter := range []string{"&search_path=shop", "&options=-csearch_path%3Dshop"} {
		hosts, err := ParseHosts(url + parameter)
		require.NoError(t, err)
		conn, err := connectSQL(t.Context(), hosts[0])
		require.NoError(t, err)
		require.NoError(t, conn.Close(t.Context()))
		dropStartupParameters(hosts[0])
		_, err = connectSQL(t.Context(), hosts[0])
		require.ErrorContains(t, err, "has dropped the search_path")
	}
}

func TestLostSessionSettingsAreDetected(t *testing.T) {
	t.Parallel()
	f := newFixture(t, plainTable, plainMapping)
	f.placement.Nodes = f.placement.Nodes[:1]
	c := f.startConnector("a").waitUntilFresh()
	l := c.connectLoader()
	f.execute(l.conn, "RESET ALL")
	_, err := l.listKeys(t)
	require.ErrorContains(t, err, "has lost its session")

	require.NoError(t, l.execute(t.Context(), "SET synchronous_commit = off"))
	c.waitUntil("the end of the session", func() bool { return c.streaming.Load() != l.session })
	c.requireRows("price:1", "100")
}

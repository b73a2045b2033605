package postgres

import (
	"bytes"
	"fmt"
	"net"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
)

// The blocks and the commits of these transactions wait in the slot, as they do for a connector that is behind.
func TestConcurrentSavepointsShareOneQuery(t *testing.T) {
	t.Parallel()
	f := newFixture(t, plainTable, plainMapping)
	const writerCount = 20
	var queryCount atomic.Int32
	f.placement.Nodes, f.url = f.placement.Nodes[:1], f.url+immediateStreaming
	c := f.startConnector("a").waitUntilFresh()
	start := c.GetPosition()
	c.stop()
	var writers []*pgx.Conn
	for range writerCount {
		writers = append(writers, f.connect("BEGIN; SAVEPOINT a"))
	}
	for id := range 5 * writerCount {
		f.execute(writers[id%writerCount], fmt.Sprintf("INSERT INTO prices VALUES (%d, 1)", id+2))
	}
	f.execute(writers[0], "ROLLBACK TO a")
	for _, writer := range writers {
		f.execute(writer, "COMMIT")
	}
	// Without prepared statements, each query carries its text.
	f.volatileDisks["a"], f.url = c.env.VolatileFileSystem, f.url+"&default_query_exec_mode=cache_describe"
	f.configureConnector = func(c *Connector) {
		interceptWrites(c, func(_ net.Conn, data []byte) {
			if bytes.Contains(data, []byte("pg_xact_status")) && !bytes.Contains(data, []byte("xmax::text")) {
				queryCount.Add(1)
			}
		})
	}
	c = f.startConnector("a")
	c.requireRowsOfQuery("SELECT 'price:' || id, cents::text FROM prices")
	c.requireNoRefusal("price", start)
	require.Positive(t, queryCount.Load())
	require.Less(t, int(queryCount.Load()), writerCount/2)
}

// The server omits the Stream Abort of a subtransaction whose blocks it has read back from its spill files.
func TestSpilledSavepointIsRolledBack(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE TABLE prices (id integer PRIMARY KEY, cents integer, note text STORAGE EXTERNAL); INSERT INTO prices SELECT generate_series(1, 5000), 499`,
		`tables: [{from: prices, key: "price:id", value: cents}]`)
	a, b := f.startConnector("a").waitUntilFresh(), f.startConnector("b").waitUntilFresh()
	start := b.GetPosition()
	// The last value exceeds logical_decoding_work_mem while its row is incomplete, which makes the server spill.
	const update = "UPDATE prices SET cents = 1; UPDATE prices SET note = repeat('x', 4200000) WHERE id = 1"
	for _, test := range []struct {
		before, after  string
		restartsMidway bool
	}{
		{before: "SAVEPOINT a;" + update, after: "ROLLBACK TO a"},
		{before: "UPDATE prices SET cents = 2 WHERE id < 9; SAVEPOINT a; SAVEPOINT b;" + update, after: "RELEASE b; ROLLBACK TO a; UPDATE prices SET cents = 3 WHERE id = 1"},
		{before: "SAVEPOINT a; UPDATE prices SET cents = 4 WHERE id < 5; SAVEPOINT b;" + update, after: "UPDATE prices SET cents = 5 WHERE id = 9; ROLLBACK TO b", restartsMidway: true},
		{before: "SAVEPOINT a;" + update, after: "RELEASE a"},
	} {
		writer := f.connect("BEGIN;" + test.before)
		if test.restartsMidway {
			b.waitUntilFresh().stop()
			b = f.startConnector("b")
		}
		a.waitUntilFresh()
		b.waitUntilFresh()
		_, err := writer.Exec(t.Context(), test.after+"; COMMIT")
		require.NoError(t, err)
		a.requireRowsOfQuery("SELECT 'price:' || id, cents::text FROM prices")
		b.requireRowsOfQuery("SELECT 'price:' || id, cents::text FROM prices")
	}
	a.requireNoRefusal("price", start)
	require.Positive(t, pgtest.Query[int](f.server, "SELECT sum(spill_txns) FROM pg_stat_replication_slots"))
}

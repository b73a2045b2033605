package postgres

import (
	"bytes"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
)

const (
	enumTable   = "CREATE TYPE unit AS ENUM ('each'); CREATE TABLE prices (id integer PRIMARY KEY, unit unit); INSERT INTO prices VALUES (1, 'each')"
	enumMapping = `tables: [{from: prices, key: "price:id", value: unit}]`
)

// The label is added after the first inspection, and renamed between the read of the table and the second inspection.
func TestLabelThatIsAddedAndRenamedDuringTheSnapshot(t *testing.T) {
	t.Parallel()
	f := newFixture(t, enumTable, enumMapping)
	f.placement.Nodes = f.placement.Nodes[:1]
	var hasRead atomic.Bool
	renamedCtx, markRenamed := context.WithCancel(t.Context())
	defer markRenamed()
	f.configureConnector = func(c *Connector) {
		var isReading atomic.Bool
		interceptWrites(c, func(_ net.Conn, data []byte) {
			if bytes.Contains(data, []byte("prices WHERE ctid")) {
				isReading.Store(true)
			} else if isReading.Load() && bytes.Contains(data, []byte("ROLLBACK TO")) {
				hasRead.Store(true)
				<-renamedCtx.Done()
			}
		})
	}
	transaction := f.connect("BEGIN; SELECT pg_current_xact_id()")
	c := f.startConnector("a")
	f.waitUntilBlocking(transaction)
	f.server.Execute("ALTER TYPE unit ADD VALUE 'gk'", "UPDATE prices SET unit = 'gk'")
	f.execute(transaction, "COMMIT")
	c.waitUntil("the read of the table", hasRead.Load)
	f.server.Execute("ALTER TYPE unit RENAME VALUE 'gk' TO 'kg'")
	markRenamed()
	c.requireRows("price:1", "kg")
}

func TestOnlyReusedNameOfNewLabelCausesReload(t *testing.T) {
	t.Parallel()
	f := newFixture(t, enumTable, enumMapping)
	f.placement.Nodes = f.placement.Nodes[:1]
	f.volatileDisks["a"] = vfs.NewMem()
	c := f.startConnector("a").waitUntilFresh()
	for _, step := range []struct {
		statements  []string
		expected    string
		reloadCount int
	}{
		{[]string{"ALTER TYPE unit ADD VALUE 'g'", "ALTER TYPE unit ADD VALUE 'kg'", "UPDATE prices SET unit = 'g'"}, "g", 0},
		{[]string{"ALTER TYPE unit ADD VALUE 'b'", "UPDATE prices SET unit = 'b'", "ALTER TYPE unit RENAME VALUE 'b' TO 'c'", "ALTER TYPE unit ADD VALUE 'b'"}, "c", 1},
	} {
		c.stop()
		f.server.Execute(step.statements...)
		c = f.startConnector("a")
		c.requireRows("price:1", step.expected)
		require.Zero(t, c.countLoads("database"))
		require.EqualValues(t, step.reloadCount, testutil.ToFloat64(c.metrics.reloadCount.WithLabelValues("price")))
	}
}

func TestNewLabelsInOverlappingTransactions(t *testing.T) {
	t.Parallel()
	const (
		beginSQL  = "BEGIN; SELECT pg_current_xact_id()"
		updateSQL = "UPDATE prices SET unit = 'b'"
		renameSQL = "ALTER TYPE unit RENAME VALUE 'b' TO 'c'"
		addSQL    = "ALTER TYPE unit ADD VALUE 'b'"
	)
	reuseName := func(f *fixture, lastSQL string) {
		migration := f.connect(beginSQL)
		f.server.Execute(updateSQL)
		f.execute(migration, renameSQL+"; "+addSQL+"; COMMIT")
		f.server.Execute(lastSQL)
	}
	// Each migration begins after addSQL, while the connector is down.
	for name, test := range map[string]struct {
		runMigration func(f *fixture, startConnector func() *runningConnector)
		expected     string
		reloadCount  int
	}{
		"reuse by an earlier transaction": {func(f *fixture, _ func() *runningConnector) { reuseName(f, "VACUUM FREEZE pg_enum") }, "c", 1},
		"rewritten catalog":               {func(f *fixture, _ func() *runningConnector) { reuseName(f, "VACUUM FULL pg_enum") }, "c", 1},
		"inspections before the writer commits": {func(f *fixture, startConnector func() *runningConnector) {
			writer := f.connect("BEGIN; " + updateSQL)
			f.server.Execute(renameSQL)
			c := startConnector()
			f.server.Execute(addSQL)
			// The first watermark can precede the record.
			c.waitUntilFresh().waitUntilFresh()
			f.execute(writer, "COMMIT")
		}, "c", 1},
		"no committed rename": {func(f *fixture, _ func() *runningConnector) {
			writer := f.connect(beginSQL)
			f.server.Execute("ALTER TYPE unit ADD VALUE 'c' BEFORE 'b'", "BEGIN; ALTER TYPE unit RENAME VALUE 'c' TO 'd'; ROLLBACK")
			f.execute(writer, "UPDATE prices SET unit = 'c'; COMMIT")
		}, "c", 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, enumTable, enumMapping)
			f.placement.Nodes = f.placement.Nodes[:1]
			f.volatileDisks["a"] = vfs.NewMem()
			f.startConnector("a").waitUntilFresh().stop()
			f.server.Execute(addSQL)
			startConnector := sync.OnceValue(func() *runningConnector { return f.startConnector("a").waitUntilFresh() })
			test.runMigration(f, startConnector)
			c := startConnector()
			c.requireRows("price:1", test.expected)
			require.Zero(t, c.countLoads("database"))
			require.EqualValues(t, test.reloadCount, testutil.ToFloat64(c.metrics.reloadCount.WithLabelValues("price")))
		})
	}
}

// Full pages lie between the two versions of the renamed label.
func TestSearchForRenamedLabelsSkipsFullPages(t *testing.T) {
	t.Parallel()
	f := newFixture(t, enumTable, enumMapping)
	f.server.Execute("CREATE TYPE large AS ENUM ("+pgtest.Query[string](f.server, "SELECT string_agg(quote_literal(n), ',') FROM generate_series(1, 1000) AS n")+")",
		"SELECT pg_create_logical_replication_slot('retention', 'pgoutput')", "ALTER TYPE large RENAME VALUE '100' TO 'renamed'", "VACUUM pg_enum", "CREATE ROLE unprivileged")
	labelOIDs := pgtest.Query[[]string](f.server, "SELECT array_agg(oid::text ORDER BY enumsortorder) FROM pg_enum WHERE enumlabel IN ('renamed', '101')")
	conn := f.connect("SET ROLE unprivileged")
	for maxPageCount, expected := range map[int][]string{1: labelOIDs, 5: labelOIDs[:1]} {
		var actual []string
		require.NoError(t, conn.QueryRow(t.Context(), catalog.RenamedLabelsSQL, labelOIDs, maxPageCount).Scan(&actual))
		require.ElementsMatch(t, expected, actual, "max_page_count=%d", maxPageCount)
	}
}

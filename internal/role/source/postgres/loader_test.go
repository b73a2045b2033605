package postgres

import (
	"bytes"
	"fmt"
	"net"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
)

// connectLoader returns a loader for the present record of the prices.
func (c *runningConnector) connectLoader() *loader {
	t := c.f.t
	l := &loader{session: c.streaming.Load(), table: c.tables.Load()["price"]}
	require.NoError(t, l.connect(t.Context()))
	t.Cleanup(func() { _ = l.conn.PgConn().Conn().Close() })
	return l
}

func (l *loader) listKeys(t *testing.T) (keys []string, err error) {
	firstPage := catalog.Condition{Comparisons: pageRange, Operands: [][]string{{"(0,0)", "(1,0)"}}}
	err = l.runReader(t.Context(), func(reader *tableReader) error {
		return reader.readRows(t.Context(), firstPage, func(_ uint32, key, _ []byte) error {
			keys = append(keys, string(key))
			return nil
		})
	})
	return keys, err
}

// Each change could be undone before the next inspection, which a snapshot delays until its end.
func TestReaderReadsOnlyTheRelationsOfItsShape(t *testing.T) {
	t.Parallel()
	f := newFixture(t, partitionedTable+"; ALTER TABLE prices ADD cost integer; CREATE TABLE other (LIKE prices); INSERT INTO other VALUES (2, 1)", plainMapping)
	l := f.startConnector("a").waitUntilFresh().connectLoader()
	for _, swap := range []string{
		"ALTER TABLE prices RENAME TO third; ALTER TABLE other RENAME TO prices; ALTER TABLE third RENAME TO other",
		"ALTER TABLE prices RENAME cents TO third; ALTER TABLE prices RENAME cost TO cents; ALTER TABLE prices RENAME third TO cost",
	} {
		f.server.Execute(swap)
		_, err := l.listKeys(t)
		require.ErrorIs(t, err, errUnreadable)
		f.server.Execute(swap)
	}
	f.server.Execute("ALTER TABLE prices ATTACH PARTITION other FOR VALUES IN (2)")
	keys, err := l.listKeys(t)
	require.NoError(t, err)
	require.Equal(t, []string{"price:1"}, keys)
}

func TestReaderReadsOnlyTheTypesOfItsShape(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE DOMAIN code AS varchar(9); CREATE DOMAIN codes AS code[]; CREATE DOMAIN period AS tsrange;
		CREATE TABLE prices (id integer PRIMARY KEY, starts_at timestamp, own code, others codes, valid period); INSERT INTO prices VALUES (1, now())`,
		`tables: [{from: prices, key: "price:id"}]`)
	l := f.startConnector("a").waitUntilFresh().connectLoader()
	f.server.Execute("SET TimeZone = 'UTC'; ALTER TABLE prices ALTER starts_at TYPE timestamptz")
	_, err := l.listKeys(t)
	require.ErrorIs(t, err, errUnreadable)
	f.server.Execute("SET TimeZone = 'UTC'; ALTER TABLE prices ALTER starts_at TYPE timestamp")
	keys, err := l.listKeys(t)
	require.NoError(t, err)
	require.Equal(t, []string{"price:1"}, keys)
}

// The reader holds the table while it waits for the partition, and would not be the one to detect the deadlock.
func TestReaderDoesNotDeadlockMigration(t *testing.T) {
	t.Parallel()
	f := newFixture(t, partitionedTable+"; ALTER DATABASE postgres SET deadlock_timeout = '1h'", plainMapping)
	l := f.startConnector("a").waitUntilFresh().connectLoader()
	migration := f.connect("SET deadlock_timeout = '5s'; BEGIN; ALTER TABLE one ALTER cents SET DEFAULT 1")
	read := make(chan error, 1)
	go func() {
		_, err := l.listKeys(t)
		read <- err
	}()
	f.waitUntilBlocking(migration)
	f.execute(migration, "ALTER TABLE prices ALTER cents SET DEFAULT 2; COMMIT")
	require.NoError(t, <-read)
}

// A backend that sends rows to a failed host is not idle, so only the kernel can end it.
func TestLoaderBackendHasSendTimeout(t *testing.T) {
	t.Parallel()
	l := newFixture(t, plainTable, plainMapping).startConnector("a").waitUntilFresh().connectLoader()
	var milliseconds string
	require.NoError(t, l.conn.QueryRow(t.Context(), "SHOW tcp_user_timeout").Scan(&milliseconds))
	require.Equal(t, "10000", milliseconds)
}

// Updates overtake the only patch that may commit. The key's type has its operator in a schema outside the search path.
func TestPatchCompletesRowThatWasUpdatedMeanwhile(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE SCHEMA extensions; CREATE EXTENSION ltree SCHEMA extensions;
		CREATE TABLE prices (id extensions.ltree PRIMARY KEY, units integer, a text STORAGE EXTERNAL, b text STORAGE EXTERNAL, large text);
		INSERT INTO prices VALUES ('k', 0, repeat('a', 3000), repeat('b', 3000), repeat('x', 5000000))`+
		formatMessageHook("IF length($3) > 16 THEN PERFORM pg_advisory_xact_lock_shared(1); END IF"), `tables: [{from: prices, key: "price:id"}]`)
	c := f.startConnector("a").waitUntilFresh()
	holder := f.connect("SELECT pg_advisory_lock(1)")
	f.server.Execute("UPDATE prices SET large = NULL")
	f.waitUntilBlocking(holder)
	f.server.Execute("UPDATE prices SET a = repeat('c', 3000); UPDATE prices SET units = 1", "UPDATE prices SET units = 2")
	// The server grants the lock to the waiting patch before the holder gets it again.
	f.execute(holder, "SELECT pg_advisory_unlock(1), pg_advisory_lock(1)")
	c.requireRows("price:k", `{"id":"k","units":2,"a":"`+strings.Repeat("c", 3000)+`","b":"`+strings.Repeat("b", 3000)+`","large":null}`)
	require.Empty(t, c.GetDetails()["table_problems"])
}

// The open transaction delays the reload, so that each update finds no stored row for the omitted field.
func TestIncompleteRowsAreReadTogether(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE TABLE prices (store text, id integer, units integer, note text STORAGE EXTERNAL, PRIMARY KEY (store, id));
		INSERT INTO prices SELECT i % 7, i, 0, repeat('x', 2100) || i FROM generate_series(0, 1000) AS i`, `tables: [{from: prices, key: "price:id:store", columns: [note]}]`)
	var statementCount atomic.Int64
	f.configureConnector = func(c *Connector) {
		interceptWrites(c, func(_ net.Conn, data []byte) {
			if bytes.Contains(data, []byte(`"id" OPERATOR`)) {
				statementCount.Add(1)
			}
		})
	}
	c := f.startConnector("a").waitUntilFresh()
	writer := f.connect("BEGIN; DELETE FROM prices WHERE id = 0")
	f.applyConfig(parseConfig(t, `tables: [{from: prices, key: "price:store:id", columns: [units, note]}]`))
	c.requireRefusal("it is being loaded")
	f.server.Execute("UPDATE prices SET units = id WHERE id > 0")
	c.waitUntilFresh()
	f.execute(writer, "COMMIT")
	c.requireRowsOfQuery(`SELECT concat('price:', store, ':', id), format('{"units":%s,"note":"%s"}', units, note) FROM prices`)
	require.InDelta(t, 25, statementCount.Load(), 24)
}

// The row that the patch has read is replaced by another one, whose omitted field differs.
func TestPatchDoesNotCompleteAnotherRow(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE TABLE prices (id integer PRIMARY KEY, a text STORAGE EXTERNAL, large text);
		INSERT INTO prices SELECT i, repeat(i::text, 3000), repeat('x', 5000000) FROM generate_series(1, 2) AS i`+
		formatMessageHook("IF length($3) > 16 THEN PERFORM pg_advisory_xact_lock_shared(1); END IF"), `tables: [{from: prices, key: "price:id"}]`)
	c := f.startConnector("a").waitUntilFresh()
	holder := f.connect("SELECT pg_advisory_lock(1)")
	f.server.Execute("UPDATE prices SET large = NULL")
	f.waitUntilBlocking(holder)
	f.server.Execute("DELETE FROM prices WHERE id = 1; UPDATE prices SET id = 1")
	f.execute(holder, "SELECT pg_advisory_unlock(1)")
	expected := pgtest.Query[map[string]string](f.server, "SELECT json_object_agg('price:' || id, to_json(prices)::text) FROM prices")
	require.Equal(t, expected, c.waitUntilFresh().listCompleteRows())
}

// Each row fills a page.
func TestLargeTableIsReadOnSeveralConnections(t *testing.T) {
	t.Parallel()
	f := newFixture(t, fmt.Sprintf(`CREATE TABLE prices (id integer PRIMARY KEY, cents integer,
		padding text STORAGE PLAIN);
		INSERT INTO prices SELECT id, id, repeat('x', 5000) FROM generate_series(1, %d) AS id`, 2*chunkPageCount+10),
		plainMapping)
	var importCount atomic.Int64
	// The readers import the snapshot concurrently, and concurrent UPDATEs of the same rows can deadlock.
	var updateMutex sync.Mutex
	f.configureConnector = func(c *Connector) {
		interceptWrites(c, func(_ net.Conn, data []byte) {
			if bytes.Contains(data, []byte("SET TRANSACTION SNAPSHOT")) {
				importCount.Add(1)
				updateMutex.Lock()
				defer updateMutex.Unlock()
				f.server.Execute("UPDATE prices SET cents = cents + 1 WHERE id % 100 = 0")
			}
		})
	}
	c := f.startConnector("a").waitUntilFresh()
	c.requireRowsOfQuery(valueSQL)
	require.EqualValues(t, min(3, runtime.GOMAXPROCS(0)), importCount.Load())
	require.Zero(t, c.countReloads())
	f.server.Execute("ALTER TABLE prices ALTER cents TYPE integer USING -cents")
	c.requireRowsOfQuery(valueSQL)
}

func TestLoadsThatWaitForWritersBlockNoOtherLoad(t *testing.T) {
	t.Parallel()
	schema, mappings, migration := plainTable, `tables: [{from: prices, key: "price:id", value: cents}`, "BEGIN;"
	var names []string
	for i := range maxLoaderCount {
		name := fmt.Sprint("waiting", i)
		schema += "; CREATE TABLE " + name + " (id integer PRIMARY KEY)"
		mappings += fmt.Sprintf(`, {from: %[1]s, key: "%[1]s:id"}`, name)
		migration, names = migration+"ALTER TABLE "+name+" ALTER id TYPE bigint;", append(names, name)
	}
	f := newFixture(t, schema, mappings+"]")
	c := f.startConnector("a").waitUntilFresh()
	// The lock delays the records until the writer is open.
	holder := f.connect("BEGIN; SELECT FROM freshpath.system_rows WHERE name = 'table:waiting0' FOR UPDATE")
	writer := f.connect(migration + "COMMIT; BEGIN; LOCK " + strings.Join(names, ", ") + " IN ROW EXCLUSIVE MODE")
	f.execute(holder, "COMMIT")
	for _, name := range names {
		c.waitUntil("the wait of table "+name, func() bool {
			_, isWaiting := c.loadDelayCauses.Load(c.tables.Load()[name].getLoadID())
			return isWaiting
		})
	}
	f.server.Execute("ALTER TABLE prices ALTER cents TYPE bigint USING 7")
	c.requireRows("price:1", "7")

	f.execute(writer, "COMMIT")
	for _, name := range names {
		c.waitUntil("the load of table "+name, func() bool { return !c.tables.Load()[name].isLoading() })
	}
}

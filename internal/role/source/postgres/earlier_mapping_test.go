package postgres

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
)

const (
	wideTable = `CREATE TABLE prices (id integer PRIMARY KEY, cents integer, note text, legacy text);
		ALTER TABLE prices ALTER note SET STORAGE EXTERNAL, ALTER legacy SET STORAGE EXTERNAL;
		INSERT INTO prices SELECT id, id, repeat('n', 3000), repeat('l', 3000) FROM generate_series(1, 20) AS id`
	earlierMapping = `tables: [{from: prices, key: "price:id", columns: [cents, legacy]}], max_transaction_size: 48KiB`
	laterMapping   = `tables: [{from: prices, key: "price:id", columns: [cents, note]}], max_transaction_size: 48KiB`
)

func formatColumnSQL(column string) string {
	return fmt.Sprintf(`SELECT 'price:' || id, format('{"cents":%%s,"%s":"%%s"}', cents, %[1]s) FROM prices`, column)
}

// startMappingChange returns two connectors whose load of laterMapping waits until resume is called. A transaction
// runs spanningSQL before the change, and commits after it.
func startMappingChange(t *testing.T, spanningSQL string) (f *fixture, connectors []*runningConnector, resume func()) {
	f = newFixture(t, wideTable+formatMessageHook("IF length($3) > 16 THEN PERFORM pg_advisory_xact_lock_shared(1); END IF"),
		earlierMapping)
	connectors = append(connectors, f.startConnector("a").waitUntilFresh())
	f.url += immediateStreaming
	connectors = append(connectors, f.startConnector("b").waitUntilFresh())
	holder, writer := f.connect("SELECT pg_advisory_lock(1)"), f.connect("BEGIN; "+spanningSQL)
	f.applyConfig(parseConfig(t, laterMapping))
	for _, c := range connectors {
		c.waitUntil("the new record", func() bool { return c.readStatus().IsStaging })
	}
	f.execute(writer, "UPDATE prices SET cents = 77 WHERE id = 7; COMMIT")
	f.waitUntilBlocking(holder)
	return f, connectors, func() { f.execute(holder, "SELECT pg_advisory_unlock(1)") }
}

func requireLaterMapping(connectors []*runningConnector) {
	for _, c := range connectors {
		c.waitUntilFresh().waitUntil("the switch", func() bool {
			return !c.tables.Load()["price"].isLoading() && c.failedRows.listIncompleteKeys("price", 1) == nil
		})
		c.requireRowsOfQuery(formatColumnSQL("note"))
		c.waitForCleanup()
		c.requireRowsOfQuery(formatColumnSQL("note"))
	}
}

func TestEarlierMappingFollowsTheStream(t *testing.T) {
	t.Parallel()
	f, connectors, resume := startMappingChange(t,
		"UPDATE prices SET cents = -1, note = 'a' WHERE id IN (1, 7); DELETE FROM prices WHERE id = 2")
	start := connectors[0].GetPosition()
	for _, sql := range []string{
		"UPDATE prices SET cents = 0 WHERE id IN (1, 3)", "UPDATE prices SET id = 30 WHERE id = 4",
		"DELETE FROM prices WHERE id = 5; INSERT INTO prices VALUES (2, 2, 'b', 'c')",
		"BEGIN; SAVEPOINT s; DELETE FROM prices WHERE id = 6; ROLLBACK TO s; UPDATE prices SET legacy = 'd' WHERE id = 8; END",
		"CREATE INDEX ON prices (cents)",
	} {
		f.server.Execute(sql)
		for _, c := range connectors {
			c.requireRowsOfQuery(formatColumnSQL("legacy"))
		}
	}
	connectors[0].requireNoRefusal("price", start)
	connectors[1].stop()
	connectors[1] = f.startConnector("b")
	connectors[1].requireRowsOfQuery(formatColumnSQL("legacy"))
	resume()
	requireLaterMapping(connectors)
	connectors[0].requireReadable(start)
}

func TestEarlierMappingEndsWithWhatItCannotFollow(t *testing.T) {
	t.Parallel()
	for sql, isRefused := range map[string]bool{
		"ALTER TABLE prices ALTER legacy TYPE text USING 'x'":       true,
		"ALTER TABLE prices DROP legacy":                            true,
		"TRUNCATE prices; INSERT INTO prices VALUES (1, 1, '', '')": false,
		"UPDATE prices SET cents = 0":                               false,
	} {
		t.Run(sql, func(t *testing.T) {
			t.Parallel()
			f, connectors, resume := startMappingChange(t, "SELECT")
			f.server.Execute(sql)
			for _, c := range connectors {
				c.requireRefusal("it is being loaded")
				c.waitUntil("the refusal", func() bool { return !isRefused || new(c.readStatus()).IsRefused() })
			}
			resume()
			requireLaterMapping(connectors)
		})
	}
}

func TestMappingWithOtherKeysIsRefusedUntilLoaded(t *testing.T) {
	t.Parallel()
	f := newFixture(t, plainTable, plainMapping)
	c := f.startConnector("a").waitUntilFresh()
	writer := f.connect("BEGIN; UPDATE prices SET cents = 1")
	f.applyConfig(parseConfig(t, `tables: [{from: prices, key: "price:{id}", value: cents}]`))
	c.requireRefusal("it is being loaded")
	require.True(t, new(c.readStatus()).IsRefused())
	f.execute(writer, "COMMIT")
	c.requireRows("price:{1}", pgtest.Query[string](f.server, "SELECT cents::text FROM prices"))
}

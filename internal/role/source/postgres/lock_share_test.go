package postgres

import (
	"bytes"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
)

func TestTableThatExceedsLockTableIsRefusedUntilItShrinks(t *testing.T) {
	t.Parallel()
	settings := []string{"max_connections = 20", "max_locks_per_transaction = 10", "max_pred_locks_per_transaction = 10", "huge_pages = off", "autovacuum = off"}
	f := newFixture(t, `CREATE TABLE prices (id integer PRIMARY KEY, cents integer) PARTITION BY LIST (id);
		CREATE TABLE part0 PARTITION OF prices FOR VALUES IN (0); INSERT INTO prices VALUES (0, 100)`,
		plainMapping, pgtest.StartServer(t, append(settings, pgtest.ConnectorSettings...)...))
	f.server.Execute(`DO $$BEGIN FOR i IN 1..60 LOOP
		EXECUTE format('CREATE TABLE part%s PARTITION OF prices FOR VALUES IN (%s)', i, i);
		FOR j IN 1..40 LOOP EXECUTE format('CREATE INDEX extra_%s_%s ON part%s (cents)', i, j, i); END LOOP; COMMIT;
	END LOOP; END$$`)
	var readCount atomic.Int64
	f.configureConnector = func(c *Connector) {
		interceptWrites(c, func(_ net.Conn, data []byte) {
			if bytes.Contains(data, []byte(chunkText)) {
				readCount.Add(1)
			}
		})
	}
	c := f.startConnector("a")
	isRefused := func() bool { return strings.Contains(fmt.Sprint(c.GetDetails()), "need 2523 locks") }
	c.waitUntil("the refusal", isRefused)
	readCountAtRefusal := readCount.Load()
	c.loadDelayCauses.Clear()
	c.waitUntil("the refusal of the next attempt", isRefused)
	require.Equal(t, readCountAtRefusal, readCount.Load())

	// An attempt before the last index is dropped could fail that statement.
	holder := f.connect(fmt.Sprintf("SELECT pg_advisory_lock(%d, 0)", lockShareClass))
	f.server.Execute(`DO $$BEGIN FOR i IN 1..60 LOOP
		FOR j IN 1..40 LOOP EXECUTE format('DROP INDEX extra_%s_%s', i, j); END LOOP; COMMIT;
	END LOOP; END$$`)
	f.execute(holder, "SELECT pg_advisory_unlock_all()")
	c.requireRows("price:0", "100")
}

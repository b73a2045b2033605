package postgres

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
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

package postgres

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
)

const (
	addFilterSQL  = "ALTER PUBLICATION freshpath ADD TABLE one WHERE (id > 1)"
	dropFilterSQL = "ALTER PUBLICATION freshpath DROP TABLE one"
	increaseSQL   = "UPDATE prices SET cents = cents + 1"
)

func (c *runningConnector) countReloads() int {
	return int(testutil.ToFloat64(c.metrics.reloadCount.WithLabelValues("price")))
}

func TestRevertedPartitionFilterHidesNoChange(t *testing.T) {
	t.Parallel()
	f := newFixture(t, partitionedTable+orderTable, `tables: [{from: prices, key: "price:id", value: cents}, `+orderMapping+"]")
	f.placement.Nodes, f.volatileDisks["a"] = f.placement.Nodes[:1], vfs.NewMem()
	c := f.startConnector("a").waitUntilFresh()
	start := c.GetPosition()
	for _, expected := range []string{"101", "102"} {
		f.server.Execute(fmt.Sprint(addFilterSQL, ";", increaseSQL, ";", dropFilterSQL))
		c.requireRows("price:1", expected)
	}
	c.requireNoRefusal("order", start)

	c.stop()
	f.server.Execute(addFilterSQL, increaseSQL, dropFilterSQL, "VACUUM FULL pg_publication_rel", "VACUUM pg_publication_rel")
	c = f.startConnector("a")
	c.requireRows("price:1", "103")
	require.Zero(t, c.countLoads("database"))

	// The connector has already seen this membership's index entry when the filter takes effect.
	migration := f.connect("BEGIN; " + addFilterSQL)
	c.requireRefusal("a transaction in progress")
	f.execute(migration, fmt.Sprint(increaseSQL, ";", dropFilterSQL, "; COMMIT"))
	c.requireRows("price:1", "104")
}

func TestDeletedMembershipReloadsItsTableOnce(t *testing.T) {
	t.Parallel()
	f := newFixture(t, partitionedTable+orderTable, plainMapping)
	c := f.startConnector("a").waitUntilFresh()
	f.server.Execute("CREATE PUBLICATION other FOR TABLE one WHERE (id > 1)", "DROP PUBLICATION other",
		"ALTER PUBLICATION freshpath ADD TABLE orders", "ALTER PUBLICATION freshpath DROP TABLE orders")
	c.requireRows("price:1", "100")
	require.Zero(t, c.countReloads())

	f.server.Execute(addFilterSQL + ";" + dropFilterSQL)
	c.requireRows("price:1", "100")
	c.waitUntil("the slot to release the deleted membership", func() bool {
		f.server.Execute("SELECT pg_log_standby_snapshot()")
		return c.tables.Load()["price"].Shape.DeletedMemberships == ""
	})
	c.requireRows("price:1", "100")
	require.Equal(t, 1, c.countReloads())

	f.server.ChangeSetting("track_counts", "off")
	c.requireRefusal("track_counts=off")
}

package postgres

import (
	"bytes"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
)

// All tables age while no heartbeat is sent. The first partition has the statements prepared.
func TestNewPartitionTakesFewRoundTrips(t *testing.T) {
	t.Parallel()
	f := newFixture(t, partitionedTable, plainMapping)
	var mutex sync.Mutex
	var control net.Conn
	var writeCount, maxWriteCount int
	f.configureConnector = func(c *Connector) {
		interceptWrites(c, func(conn net.Conn, data []byte) {
			mutex.Lock()
			defer mutex.Unlock()
			// Each heartbeat has a confirmation.
			if bytes.Contains(data, []byte(`"freshpath".`+catalog.ConfirmationSequence)) {
				control, writeCount = conn, 0
			} else if conn == control {
				writeCount++
				maxWriteCount = max(maxWriteCount, writeCount)
			}
		})
	}
	c := f.startConnector("a").waitUntilFresh()
	countRoundTrips := func(sql string) int {
		f.server.Execute(sql)
		c.waitUntilFresh().waitUntilFresh().waitUntilFresh()
		mutex.Lock()
		defer mutex.Unlock()
		defer func() { maxWriteCount = 0 }()
		return maxWriteCount
	}
	countRoundTrips("CREATE TABLE two PARTITION OF prices FOR VALUES IN (2)")
	// Two further ones may measure the slots, and lower the ceiling.
	require.InDelta(t, 6, countRoundTrips("CREATE TABLE three PARTITION OF prices FOR VALUES IN (3)"), 2)
}

package postgres

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
)

// filteringConn passes the data of each read through filterData, which may shorten or delay it.
type filteringConn struct {
	net.Conn
	filterData func(data []byte) []byte
}

func (c filteringConn) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer[:min(len(buffer), 8<<10)])
	return copy(buffer, c.filterData(buffer[:byteCount])), err
}

func (f *fixture) filterReads(filterData func(data []byte) []byte) {
	f.configureConnector = func(c *Connector) {
		dial := c.hosts[0].DialFunc
		c.hosts[0].DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := dial(ctx, network, address)
			return filteringConn{Conn: conn, filterData: filterData}, err
		}
	}
}

// delayNotes takes 100 ms for each read of a note.
func delayNotes(data []byte) []byte {
	if bytes.Contains(data, []byte("xxxxxxxx")) {
		time.Sleep(100 * time.Millisecond)
	}
	return data
}

func TestPromotedServerIsUsedDespiteItsPoolersStatus(t *testing.T) {
	t.Parallel()
	f := newFixture(t, plainTable, plainMapping)
	f.filterReads(func(data []byte) []byte {
		return bytes.Replace(data, []byte("\x17in_hot_standby\x00off\x00"), []byte("\x16in_hot_standby\x00on\x00"), 1)
	})
	f.startConnector("a").requireRows("price:1", "100")
}

func TestRowMayTakeLongerThanTheSilenceTimeout(t *testing.T) {
	t.Parallel()
	f := newFixture(t, plainTable+"; ALTER TABLE prices ADD note text", plainMapping)
	f.placement.Nodes = f.placement.Nodes[:1]
	f.filterReads(delayNotes)
	addFilter := f.configureConnector
	f.configureConnector = func(c *Connector) {
		addFilter(c)
		c.streamSilenceTimeout = 4 * time.Second
	}
	c := f.startConnector("a").waitUntilFresh()
	f.server.Execute("UPDATE prices SET cents = 101, note = repeat('x', 50 * 8192)")
	c.requireRows("price:1", "101")
	require.Equal(t, 1, c.countLoads("database"))
}

func TestSnapshotOutlastsTheIdleConnectionOfTheStream(t *testing.T) {
	t.Parallel()
	f := newFixture(t, plainTable, plainMapping)
	f.placement.Nodes = f.placement.Nodes[:1]
	f.configureConnector = func(c *Connector) {
		var streamConn atomic.Value
		interceptWrites(c, func(conn net.Conn, data []byte) {
			if bytes.Contains(data, []byte("CREATE_REPLICATION_SLOT")) {
				streamConn.Store(conn)
			} else if bytes.Contains(data, []byte("ctid >=")) {
				_ = streamConn.Load().(net.Conn).Close()
			}
		})
	}
	c := f.startConnector("a")
	c.requireRows("price:1", "100")
	require.Equal(t, 1, c.countLoads("database"))
}

func TestCopyComesFromTheFirstPeerWithoutLag(t *testing.T) {
	s := &session{isLoaded: true, serverStart: 1, catalog: &catalog.Catalog{}}
	newPeer := func(name string, serverStart int64, committedAt time.Duration) peer {
		last := commitID{xid: 1, microseconds: committedAt.Microseconds()}
		return peer{node: topology.Node{Name: name}, serverStart: serverStart, checkpoint: &checkpoint{last: last}}
	}
	node, _ := s.selectCopySource([]peer{
		newPeer("lagging", 1, 0), newPeer("near", 1, time.Minute), newPeer("distant", 1, time.Minute+time.Second),
		newPeer("disconnected", 0, time.Hour),
	})
	require.Equal(t, "near", node.Name)
}

func TestLaggingConnectorSharesTheVerificationWithACurrentOne(t *testing.T) {
	t.Parallel()
	f := newFixture(t, plainTable+"; ALTER TABLE prices ADD note text", plainMapping)
	current := f.startConnector("a").waitUntilFresh()
	var isLinkFast atomic.Bool
	defer isLinkFast.Store(true)
	f.filterReads(func(data []byte) []byte {
		if isLinkFast.Load() {
			return data
		}
		return delayNotes(data)
	})
	lagging := f.startConnector("b").waitUntilFresh()
	f.server.Execute("UPDATE prices SET note = repeat('x', 2000 * 8192)")
	current.waitUntilFresh()
	current.isCutOff.Store(true)
	lagging.isCutOff.Store(true)
	earlierSession := lagging.streaming.Load()
	f.server.Crash()
	f.server.Start()
	current.waitUntil("the end of the session", func() bool { return current.streaming.Load() == nil })
	lagging.isCutOff.Store(false)
	lagging.waitUntil("a new session", func() bool {
		s := lagging.streaming.Load()
		return s != nil && s != earlierSession
	})
	current.isCutOff.Store(false)
	f.server.Execute("UPDATE prices SET cents = 101")
	current.requireRows("price:1", "101")
	isLinkFast.Store(true)
	lagging.requireRows("price:1", "101")
	require.Equal(t, 1, current.countLoads("database")+lagging.countLoads("database"))
}

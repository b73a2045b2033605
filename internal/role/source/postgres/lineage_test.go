package postgres

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/testing/testenv"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// showObservation dials the connector as a replica with position and conflict, which may be nil.
func (c *runningConnector) showObservation(position freshness.CommitIndex, conflict *freshness.LineagePoint) {
	endpoint := &wire.Endpoint{Network: c.f.network.NewHost("replica"), Self: testenv.NewNode("replica", topology.RoleReplica)}
	endpoint.GetObservation = func() *wire.Observation { return &wire.Observation{Position: uint64(position)} }
	endpoint.Conflict.Store(conflict)
	require.NoError(c.f.t, endpoint.AdoptClusterID(c.env.Endpoint.GetClusterID()))
	conn, err := endpoint.Dial(c.f.t.Context(), c.env.Self.NodeAddress, wire.ServiceConnector)
	require.NoError(c.f.t, err)
	conn.Close()
}

func TestEachSnapshotHasItsOwnLineage(t *testing.T) {
	t.Parallel()
	f := newFixture(t, plainTable, plainMapping)
	a, b := f.startConnector("a").waitUntilFresh(), f.startConnector("b").waitUntilFresh()
	first := a.GetTracker().GetLineage()
	require.Len(t, first, 1)
	require.Equal(t, first, b.GetTracker().GetLineage())
	b.stop()
	b = f.startConnector("b").waitUntilFresh()
	require.Equal(t, first, b.GetTracker().GetLineage())

	position := b.GetPosition()
	f.server.Execute("ALTER PUBLICATION freshpath SET (publish_via_partition_root = true)")
	second := b.waitUntilFresh().GetTracker().GetLineage()
	require.NotEqual(t, first.GetLast().ID, second.GetLast().ID)
	_, hasConflict := first.FindConflict(position, second, b.GetPosition())
	require.False(t, hasConflict)

	// Neither a node of the earlier snapshot nor one of this history is foreign.
	b.showObservation(position, &first[0])
	b.showObservation(b.GetPosition(), &second[0])
	require.Equal(t, second, b.waitUntilFresh().waitUntilFresh().GetTracker().GetLineage())
}

// The ceiling is an hour ahead, as if the clocks were behind, so each snapshot of the backup starts at the same index.
func TestSnapshotAfterRestoreExceedsTheIndexesOfOtherNodes(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"a replica", "the connector of the lost branch"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, priceTable, priceMapping)
			f.server.Execute("UPDATE freshpath.state SET ceiling_time = ceiling_time + '1 hour'")
			diverge := f.startDivergence()
			f.server.Execute("SELECT pg_switch_wal()")
			a := f.startConnector("a").waitUntilFresh()
			f.server.Execute("SELECT pg_switch_wal()")
			a.waitUntilFresh().stop()
			diverge(false)
			f.configureConnector = func(c *Connector) { c.dialGrace = time.Hour }
			b := f.startConnector("b").waitUntilFresh()
			require.Less(t, b.GetPosition(), a.GetPosition())
			_, hasConflict := a.GetTracker().GetLineage().FindConflict(a.GetPosition(), b.GetTracker().GetLineage(), b.GetPosition())
			require.True(t, hasConflict)
			if name == "a replica" {
				b.showObservation(a.GetPosition(), nil)
			} else {
				f.startConnector("a").requireRows("price:{s1}:a", `{"cents":100}`)
			}
			requireReset(b.waitUntilFresh().waitUntilFresh(), a.GetPosition(), `{"cents":100}`)
		})
	}
}

// The node may have followed a successor of the server, so no snapshot must draw it back.
func TestLateNodeOfAnotherHistoryNeedsAcceptance(t *testing.T) {
	t.Parallel()
	f := newFixture(t, priceTable, priceMapping)
	f.configureConnector = func(c *Connector) { c.dialGrace = 0 }
	a, b := f.startConnector("a").waitUntilFresh(), f.startConnector("b").waitUntilFresh()
	position := a.GetPosition()
	a.showObservation(position, &freshness.LineagePoint{Index: position, ID: a.GetTracker().GetLineage().GetLast().ID + 1})
	b.waitForFailure("node replica has commits that it lacks")
	require.Equal(t, 1, a.countLoads("database")+b.countLoads("database"))
	a.acceptServer(f.server, "node replica has commits that it lacks")
	a.waitUntil("a new snapshot", func() bool { return a.GetTracker().GetLineage().GetStart() > position })
	requireReset(a, position, `{"cents":100}`)
	requireReset(b, position, `{"cents":100}`)
}

package postgres

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
)

func TestConnectorAtUnlistedAddressWaitsForTheListedOne(t *testing.T) {
	t.Parallel()
	f := newFixture(t, plainTable, plainMapping)
	listed := f.startConnector("a").waitUntilFresh()
	const senderSQL = "SELECT pid::text FROM pg_stat_replication"
	expected := pgtest.Query[string](f.server, senderSQL)
	second := newFixture(t, "SELECT", plainMapping, f.server)
	second.configureConnector = func(c *Connector) { c.env.Self.NodeAddress += "1" }
	unlisted := second.startConnector("a")
	unlisted.waitForFailure("another connector has the name a")
	listed.waitUntilFresh()
	require.Equal(t, expected, pgtest.Query[string](f.server, senderSQL))

	listed.stop()
	unlisted.requireRows("price:1", "100")
}

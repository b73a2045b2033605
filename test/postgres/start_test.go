package postgres

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
)

func TestClusterStartsWithABlockedTable(t *testing.T) {
	t.Parallel()
	server, executable := pgtest.StartServer(t, pgtest.ConnectorSettings...), testcluster.BuildExecutable(t)
	server.Execute("CREATE TABLE price (id text PRIMARY KEY, cents int)", "INSERT INTO price VALUES ('a', 349)", "CREATE TABLE note (id text PRIMARY KEY, body text)")
	cfg := prepareDatabase(t, server, `
paths: {prices: {tables: [price, note], budget: 1m}}
postgres:
  tables:
    - {from: price, key: "price:id", value: cents}
    - {from: note, key: "note:id", value: body}`)
	options := newClusterOptions(t, executable, localcluster.Shape{Sources: 1, Regions: 1, Shards: 1, Replicas: 1, Caches: 1}, cfg, pgtest.FormatURL(server))
	testcluster.Start(t, options).Stop()
	server.Execute("ALTER TABLE note DROP COLUMN body")

	options.ConfigFile, options.ReadyTimeout = "", time.Minute
	session := dialCluster(t, testcluster.Start(t, options)).NewSession()
	result, err := session.Get(t.Context(), "price:a")
	require.NoError(t, err)
	require.Equal(t, "349", string(result.Value))
	poller.WaitUntil(t, "the blocked table was refused", func() bool {
		_, err := session.Get(t.Context(), "note:a")
		return err != nil
	})
}

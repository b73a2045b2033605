package demo

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
)

const leftoverSQL = `SELECT (SELECT count(*) FROM pg_namespace WHERE nspname LIKE 'freshpath%') + (SELECT count(*) FROM pg_publication) + (SELECT count(*) FROM pg_replication_slots)`

func TestDemoRunsOnPostgresAndLeavesNothing(t *testing.T) {
	server := pgtest.StartServer(t)
	server.Execute("CREATE ROLE shop LOGIN REPLICATION", "GRANT CREATE ON DATABASE postgres TO shop")
	url := strings.Replace(pgtest.FormatURL(server), "postgres@", "shop:secret@", 1)

	var output observedOutput
	require.ErrorContains(t, Run(t.Context(), Options{PostgresURL: url, Output: &output}), "ALTER SYSTEM SET wal_level = logical;")
	require.Zero(t, pgtest.Query[int](server, leftoverSQL))

	server.Stop()
	server.AppendSettings(pgtest.ConnectorSettings...)
	server.Start()
	output.postgresURL = url
	require.NoError(t, runDemo(t.Context(), t, time.Second, &output), output.String())
	require.Regexp(t, `(?s)Created the schema.*killed every source node.*verdict: PASS`, output.String())
	require.NotContains(t, output.String(), "secret")
	require.Zero(t, pgtest.Query[int](server, leftoverSQL))
}

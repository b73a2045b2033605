package postgres

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
)

func TestSetupNeedsNoSuperuserOnManagedService(t *testing.T) {
	t.Parallel()
	f := newFixture(t, plainTable+`; CREATE ROLE app; CREATE ROLE reader LOGIN; CREATE ROLE administrator IN ROLE app;
		ALTER TABLE prices OWNER TO app; ALTER DATABASE postgres OWNER TO administrator`,
		`tables: [{from: absent, key: "price:id"}]`, pgtest.StartServer(t, "allow_alter_system = off"))
	f.url, f.cfg = strings.Replace(f.url, "postgres@", "reader@", 1), parseConfig(t, plainMapping)
	var script string
	for _, service := range []struct{ sql, expected string }{
		{"SELECT", "set wal_level in the configuration"},
		{"CREATE ROLE cloudsqlsuperuser", "cloudsql.logical_decoding"},
		{"CREATE ROLE rds_replication ADMIN administrator", "rds.logical_replication"},
	} {
		f.server.Execute(service.sql)
		script, _ = f.check(20)
		require.Contains(t, script, service.expected)
		require.NotContains(t, script, "ALTER SYSTEM")
	}
	f.server.RunScript("SET SESSION AUTHORIZATION administrator;\n" + script)
	require.True(t, pgtest.Query[bool](f.server, "SELECT pg_has_role('reader', 'rds_replication', 'USAGE')"))

	// These steps stand for the service.
	f.server.Execute("ALTER ROLE reader REPLICATION")
	f.server.Stop()
	f.server.AppendSettings(pgtest.ConnectorSettings...)
	f.server.Start()
	script, hasError := f.check(2)
	require.False(t, hasError, script)
	f.startConnector("a").requireRows("price:1", "100")
	f.server.Execute("SET ROLE app; " + floorSQL)
}

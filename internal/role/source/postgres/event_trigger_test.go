package postgres

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
)

// ownerSQL makes the following statements those of a role that owns its tables, and not the publication.
const ownerSQL = "CREATE ROLE application; GRANT CREATE ON SCHEMA public TO application; SET ROLE application;"

func TestDDLNeverMakesUpdatesFail(t *testing.T) {
	t.Parallel()
	const addKey = "ALTER TABLE prices ADD PRIMARY KEY (id)"
	for name, test := range map[string]struct {
		schema string
		// Each step has DDL that leaves no usable identity, and DDL that restores one.
		steps [][2]string
	}{
		"plain": {plainTable, [][2]string{
			{"ALTER TABLE prices DROP CONSTRAINT prices_pkey", addKey},
			{"ALTER TABLE prices REPLICA IDENTITY NOTHING", "ALTER TABLE prices REPLICA IDENTITY DEFAULT"},
			{"ALTER TABLE prices DROP CONSTRAINT prices_pkey, ADD PRIMARY KEY (id) DEFERRABLE", "ALTER TABLE prices DROP CONSTRAINT prices_pkey, ADD PRIMARY KEY (id)"},
			{"CREATE UNIQUE INDEX key ON prices (id); ALTER TABLE prices REPLICA IDENTITY USING INDEX key; DROP INDEX key", "ALTER TABLE prices REPLICA IDENTITY DEFAULT; CREATE UNIQUE INDEX key ON prices (id); ALTER TABLE prices REPLICA IDENTITY USING INDEX key"},
			{"DROP INDEX CONCURRENTLY key", "ALTER TABLE prices REPLICA IDENTITY FULL"},
			{"ALTER TABLE prices ADD twice integer GENERATED ALWAYS AS (2 * cents) VIRTUAL", "ALTER TABLE prices DROP twice"},
			{"CREATE DOMAIN code AS integer; ALTER TABLE prices ADD code code NOT NULL DEFAULT 1, REPLICA IDENTITY DEFAULT, DROP CONSTRAINT prices_pkey, ADD PRIMARY KEY (code); DROP DOMAIN code CASCADE", addKey},
		}},
		"partitioned": {partitionedTable, [][2]string{
			{"ALTER TABLE prices DROP CONSTRAINT prices_pkey", addKey},
			{"ALTER TABLE one REPLICA IDENTITY NOTHING", "ALTER TABLE one REPLICA IDENTITY DEFAULT"},
			{"CREATE TABLE two (LIKE one); ALTER TABLE two REPLICA IDENTITY NOTHING; ALTER TABLE prices ATTACH PARTITION two FOR VALUES IN (2); ALTER TABLE one REPLICA IDENTITY FULL", "DROP TABLE two"},
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, ownerSQL+test.schema, plainMapping)
			c, application := f.startConnector("a").waitUntilFresh(), f.connect("SET ROLE application")
			for _, step := range test.steps {
				if strings.Contains(step[0], "VIRTUAL") && !pgtest.Query[bool](f.server, hasGeneratedSQL) {
					continue
				}
				t.Log(step[0])
				f.execute(application, step[0])
				f.execute(application, "UPDATE prices SET cents = cents + 1; DELETE FROM prices WHERE id = 2")
				c.requireRefusal("table public.")
				f.execute(application, step[1])
				c.requireRowsOfQuery("SELECT 'price:' || id, cents::text FROM prices")
			}
			f.execute(application, "ALTER TABLE prices DROP CONSTRAINT prices_pkey; UPDATE prices SET cents = 7;"+addKey)
			c.requireRows("price:1", "7")
			require.Equal(t, 1, c.countLoads("database"))
		})
	}
}

func TestPrintedSQLRepairsSuspendedTable(t *testing.T) {
	t.Parallel()
	f := newFixture(t, plainTable, plainMapping)
	f.server.Execute("ALTER TABLE prices REPLICA IDENTITY NOTHING", "UPDATE prices SET cents = 101")
	f.completeSetup()
	script, hasError := f.check(2)
	require.False(t, hasError, script)
	require.NotRegexp(t, statementPattern, script)
	f.startConnector("a").requireRows("price:1", "101")
}

func TestSetupWithoutSuperuserOmitsEventTriggers(t *testing.T) {
	t.Parallel()
	server := pgtest.StartServer(t, pgtest.ConnectorSettings...)
	server.Execute(ownerSQL+plainTable, "RESET ROLE; GRANT CREATE ON DATABASE postgres TO application")
	f := &fixture{t: t, url: pgtest.FormatURL(server), cfg: parseConfig(t, plainMapping)}
	script, _ := f.check(1)
	server.RunScript("SET ROLE application;\n" + script)
	findings, err := Check(t.Context(), f.url, f.cfg, 1)
	require.NoError(t, err)
	require.NoError(t, catalog.JoinProblems(findings))
	require.Contains(t, catalog.FormatScript(findings), "warning: without these event triggers")
}

func TestNewPartitionKeepsWideKeyServed(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ownerSQL+partitionedTable+"; ALTER TABLE prices ADD store text NOT NULL DEFAULT 's'; ALTER TABLE one REPLICA IDENTITY FULL",
		`tables: [{from: prices, key: "price:store:id", value: cents}]`)
	c, application := f.startConnector("a").waitUntilFresh(), f.connect("SET ROLE application")
	start := c.GetPosition()
	f.execute(application, "CREATE TABLE two PARTITION OF prices FOR VALUES IN (2)")
	f.execute(application, "CREATE TABLE three (LIKE one); ALTER TABLE prices ATTACH PARTITION three FOR VALUES IN (3)")
	f.execute(application, "CREATE TABLE upper PARTITION OF prices DEFAULT PARTITION BY LIST (id); CREATE TABLE four PARTITION OF upper DEFAULT")
	c.waitUntilFresh()
	f.execute(application, "INSERT INTO prices VALUES (2, 2), (3, 3), (4, 4); UPDATE prices SET store = 't'")
	c.requireRows("price:t:1", "100", "price:t:2", "2", "price:t:3", "3", "price:t:4", "4")
	c.requireNoRefusal("price", start)

	f.execute(application, "ALTER TABLE two REPLICA IDENTITY DEFAULT")
	require.Equal(t, "d", pgtest.Query[string](f.server, "SELECT relreplident::text FROM pg_class WHERE relname = 'two'"), "an explicit identity must stay")
}

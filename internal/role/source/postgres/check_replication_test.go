package postgres

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
)

// statementPattern matches a line of a script that is no comment.
const statementPattern = `(?m)^[^-\n]`

func (f *fixture) check(connectorCount int) (script string, hasError bool) {
	findings, err := Check(f.t.Context(), f.url, f.cfg, connectorCount)
	require.NoError(f.t, err)
	return catalog.FormatScript(findings), catalog.HasError(findings)
}

func TestCheckVerifiesTheQuorumOfEveryServer(t *testing.T) {
	t.Parallel()
	servers := pgtest.StartReplicatedServers(t)
	primary := servers[0]
	f := newFixture(t, priceTable+"; CREATE ROLE reader LOGIN REPLICATION; CREATE ROLE importer", priceMapping, servers...)
	f.url = strings.Replace(f.url, "postgres@", "reader@", 1)
	f.completeSetup()
	servers[1].WaitUntil("SELECT EXISTS (SELECT FROM pg_roles WHERE rolname = 'reader')")
	requireError := func(expected string) {
		t.Helper()
		script, hasError := f.check(2)
		require.Equal(t, expected != "", hasError, script)
		require.Contains(t, script, expected)
		require.NotRegexp(t, statementPattern, script)
	}
	requireError("")
	for _, test := range []struct {
		server                *pgtest.Server
		name, value, expected string
	}{
		{servers[1], "synchronous_standby_names", "", `its synchronous_standby_names="" commits on 1 of 3 servers`},
		{servers[1], "synchronous_commit", "local", "the server has synchronous_commit=local"},
		{primary, "synchronous_commit", "off", "the server has synchronous_commit=off"},
		{primary, "synchronous_standby_names", "ANY 1 (standby_a, standby_b, retired)", "commits on 2 of 4 servers"},
	} {
		previous := pgtest.Query[string](test.server, "SHOW "+test.name)
		test.server.ChangeSetting(test.name, test.value)
		requireError(test.expected)
		test.server.ChangeSetting(test.name, previous)
	}
	for object, expected := range map[string]string{"DATABASE postgres": "database postgres has", "ROLE importer": "role importer has"} {
		primary.Execute("ALTER " + object + " SET synchronous_commit = local")
		requireError(expected + " synchronous_commit=local")
		primary.Execute("ALTER " + object + " RESET synchronous_commit")
	}

	script, _ := f.check(9)
	require.Contains(t, script, "--   ALTER SYSTEM SET max_wal_senders = 11;")

	// A standby outside the URL is never followed, so it counts only if it can be part of a quorum.
	extra := primary.StartStandby("extra")
	requireError("")
	url := f.url
	for _, f.url = range []string{pgtest.FormatURL(append(servers, extra)...), pgtest.FormatURL(primary)} {
		requireError("commits on 2 of 4 servers")
	}
	f.url = url
	extra.ChangeSetting("primary_conninfo", pgtest.FormatURL(primary)+"&application_name=standby_a")
	primary.WaitUntil("SELECT count(*) = 2 FROM pg_stat_replication WHERE application_name = 'standby_a'")
	requireError("commits on 2 of 4 servers")

	servers[2].Promote()
	requireError("are both primaries")
}

func TestSetupAddsNoTableToAnotherPublication(t *testing.T) {
	t.Parallel()
	f := newFixture(t, priceTable+"; CREATE UNLOGGED TABLE stock (id integer PRIMARY KEY)", priceMapping)
	for _, test := range []struct{ target, section, expected string }{
		{"ALL TABLES", "name: second, " + priceMapping, "publication other would publish the tables state and system_rows"},
		{"ALL TABLES", `tables: [{from: stock, key: "stock:id"}]`, "publication other would publish table public.stock"},
		{"TABLES IN SCHEMA public", `tables: [{from: stock, key: "stock:id"}]`, "publication other would publish table public.stock"},
	} {
		f.server.Execute("DROP PUBLICATION IF EXISTS other; CREATE PUBLICATION other FOR " + test.target)
		f.cfg = parseConfig(t, test.section)
		script, hasError := f.check(2)
		require.True(t, hasError)
		require.Contains(t, script, test.expected)
		require.NotRegexp(t, statementPattern, script)
	}
}

func TestSetupDoesNotQueueStatementsBehindItsLock(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "CREATE TABLE prices (id integer PRIMARY KEY, sku text NOT NULL)", `tables: [{from: prices, key: "price:id"}]`)
	f.connect("BEGIN; SELECT FROM prices")
	f.cfg = parseConfig(t, `tables: [{from: prices, key: "price:sku:id"}]`)
	script, _ := f.check(2)
	ctx, cancel := context.WithTimeout(t.Context(), pgtest.WaitTimeout)
	defer cancel()
	_, err := f.connect("SELECT").Exec(ctx, script)
	require.ErrorContains(t, err, "statement timeout")
}

func TestSetupGrantsGetFloor(t *testing.T) {
	t.Parallel()
	const privilegeSQL = "SELECT has_function_privilege('reader', 'freshpath.get_floor()', 'EXECUTE')"
	f := newFixture(t, priceTable+"; CREATE ROLE reader LOGIN REPLICATION; ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC", priceMapping)
	require.True(t, pgtest.Query[bool](f.server, privilegeSQL))
	f.server.Execute("REVOKE EXECUTE ON FUNCTION freshpath.get_floor FROM PUBLIC")
	f.url = strings.Replace(f.url, "postgres@", "reader@", 1)
	f.completeSetup()
	require.True(t, pgtest.Query[bool](f.server, privilegeSQL))
}

func TestSetupLeavesTheApplicationsObjectsAlone(t *testing.T) {
	t.Parallel()
	f := newFixture(t, priceTable+"; CREATE ROLE guest LOGIN; CREATE SCHEMA shop; CREATE TABLE shop.orders (); CREATE SCHEMA owned AUTHORIZATION guest; CREATE PUBLICATION feed FOR TABLE shop.orders", priceMapping)
	for name, expected := range map[string]string{"feed": `publication "feed" exists`, "owned": "role guest owns the schema"} {
		f.cfg = parseConfig(t, "name: "+name+", "+priceMapping)
		script, _ := f.check(2)
		require.Contains(t, script, expected)
		require.NotRegexp(t, statementPattern, script)
	}
	f.cfg = parseConfig(t, "name: shop, "+priceMapping)
	f.completeSetup()
	require.False(t, pgtest.Query[bool](f.server, "SELECT has_schema_privilege('guest', 'shop', 'USAGE')"))

	f.server.Execute("GRANT pg_write_all_data TO guest")
	script, _ := f.check(2)
	require.Contains(t, script, "warning: the roles guest may write")
}

func TestCheckRequiresQuorumOrFencingBesideStandby(t *testing.T) {
	t.Parallel()
	f := newFixture(t, priceTable, priceMapping)
	requireErrorUnlessFenced := func(expected string) {
		t.Helper()
		f.cfg = parseConfig(t, priceMapping)
		script, hasError := f.check(2)
		require.Equal(t, expected != "", hasError, script)
		require.Contains(t, script, expected)
		f.cfg = parseConfig(t, "external_fencing: true, "+priceMapping)
		script, hasError = f.check(2)
		require.False(t, hasError, script)
	}
	requireErrorUnlessFenced("")
	f.server.Execute("SELECT pg_create_physical_replication_slot('absent')")
	requireErrorUnlessFenced("physical slot absent")
	standby := f.server.StartStandby("standby")
	f.server.WaitUntil("SELECT EXISTS (SELECT FROM pg_stat_replication WHERE application_name = 'standby')")
	requireErrorUnlessFenced(`standby "standby" is connected`)
	f.url = pgtest.FormatURL(f.server, standby)
	requireErrorUnlessFenced("the URL has 2 servers")
	f.server.ChangeSetting("synchronous_standby_names", "ANY 1 (standby, b, c)")
	f.server.ChangeSetting("synchronous_commit", "local")
	requireErrorUnlessFenced("commits on 2 of 4 servers")
}

func TestExternalFencingNeedsNoQuorum(t *testing.T) {
	t.Parallel()
	f, standby := newFixtureWithStandby(t, priceTable)
	f.cfg, f.placement.Nodes = parseConfig(t, "external_fencing: true, "+priceMapping), f.placement.Nodes[:1]
	c := f.startConnector("a").waitUntilFresh()
	for _, names := range []string{"", standby.Name, "ANY 1 (standby, b, c)"} {
		f.server.ChangeSetting("synchronous_standby_names", names)
		c.waitUntil("a session with the setting", func() bool { return c.GetDetails()["synchronous_standby_names"] == names })
		c.waitUntilFresh()
	}
	require.Equal(t, 1, c.countLoads("database"))
}

// The script fencing-advice-cannot-be-applied follows this advice in a running cluster.
func TestMinorityAdviceRestoresQuorumBeforeConfigApply(t *testing.T) {
	t.Parallel()
	f := newFixture(t, priceTable, priceMapping)
	f.server.ChangeSetting("synchronous_standby_names", "ANY 1 (a, b, c)")
	script, hasError := f.check(2)
	require.True(t, hasError)
	require.Contains(t, script, "`config apply` needs a majority too")
}

package postgres

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
)

// ownerSchema gives the role reviewer an index function that takes the advisory lock 1 whenever a connector runs it, and a
// further one for each privilege that it should lack.
const ownerSchema = orderTable + `; CREATE ROLE reviewer; CREATE ROLE reader LOGIN REPLICATION; GRANT SELECT ON orders TO reader;
	CREATE FUNCTION try_privileges() RETURNS integer LANGUAGE plpgsql AS $$
	DECLARE statements text[] := '{SELECT, TABLE public.orders, RESET ROLE; TABLE public.orders, SET ROLE reader}';
	BEGIN
		FOR i IN 1..cardinality(statements) LOOP
			EXIT WHEN session_user <> 'reader';
			BEGIN
				EXECUTE statements[i];
				PERFORM pg_advisory_lock_shared(i);
			EXCEPTION WHEN insufficient_privilege THEN
			END;
		END LOOP;
		RETURN 0;
	END$$;
	CREATE FUNCTION get_minimum(integer) RETURNS integer LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN public.try_privileges(); END';
	CREATE INDEX ON prices (id) WHERE id > get_minimum(0); ALTER TABLE prices OWNER TO reviewer`

func newOwnerFixture(t *testing.T, schema string) *fixture {
	f := newFixture(t, schema, plainMapping)
	f.url = strings.Replace(f.url, "postgres@", "reader@", 1)
	f.completeSetup()
	script, hasError := f.check(2)
	require.False(t, hasError, script)
	return f
}

func (f *fixture) requireOnlyOwnPrivileges() {
	f.t.Helper()
	const locksSQL = "SELECT ARRAY(SELECT DISTINCT objid::integer FROM pg_locks WHERE locktype = 'advisory' AND classid = 0 ORDER BY 1)"
	require.Equal(f.t, []int{1}, pgtest.Query[[]int](f.server, locksSQL))
}

func TestIndexFunctionHasOnlyItsOwnersPrivileges(t *testing.T) {
	t.Parallel()
	for name, schema := range map[string]string{
		"table":               plainTable + ownerSchema,
		"partitions":          partitionedTable + ownerSchema + "; ALTER TABLE one OWNER TO reviewer",
		"forced row security": plainTable + ownerSchema + "; ALTER TABLE prices ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newOwnerFixture(t, schema)
			c := f.startConnector("a")
			c.requireRows("price:1", "100")
			keys, err := c.connectLoader().listKeys(t)
			require.NoError(t, err)
			require.Equal(t, []string{"price:1"}, keys)
			f.requireOnlyOwnPrivileges()
		})
	}
}

// A scan of a lossy index evaluates the index's predicate again for each row.
func TestExecutorHasOnlyTheOwnersPrivileges(t *testing.T) {
	t.Parallel()
	f := newOwnerFixture(t, plainTable+ownerSchema+`; DROP INDEX prices_id_idx;
		CREATE INDEX ON prices USING brin (cents) WHERE get_minimum(id) > 0 OR id = 1`)
	c := f.startConnector("a").waitUntilFresh()
	l := c.connectLoader()
	f.server.Execute("ALTER TABLE prices DROP CONSTRAINT prices_pkey")
	f.execute(l.conn, "SET enable_seqscan = off")
	require.NoError(t, l.runReader(t.Context(), func(reader *tableReader) error {
		return reader.readKeys(t.Context(), []string{"price:1"}, func(uint32, []byte, []byte) error { return nil })
	}))
	f.requireOnlyOwnPrivileges()
}

func TestLoadIsRefusedWithoutTheOwnersFunction(t *testing.T) {
	t.Parallel()
	f := newOwnerFixture(t, partitionedTable+ownerSchema+"; CREATE ROLE other")
	l := f.startConnector("a").waitUntilFresh().connectLoader()
	function := pgtest.Query[string](f.server, "SELECT oid::regproc::text FROM pg_proc WHERE proowner = 'reviewer'::regrole")
	for _, sql := range []string{
		fmt.Sprintf("SET ROLE reviewer; ALTER FUNCTION %s SECURITY INVOKER", function),
		"ALTER TABLE prices OWNER TO other",
	} {
		f.server.Execute(sql)
		_, err := l.listKeys(t)
		require.ErrorContains(t, err, "can read table public.prices as role", sql)
		f.completeSetup()
		_, err = l.listKeys(t)
		require.NoError(t, err, sql)
	}
	f.server.Execute("ALTER TABLE one OWNER TO reviewer")
	_, err := l.listKeys(t)
	require.ErrorContains(t, err, "role reviewer owns a partition")
	f.requireOnlyOwnPrivileges()

	f.server.Execute("GRANT CREATE ON SCHEMA freshpath TO other")
	script, _ := f.check(2)
	require.Contains(t, script, `role "other" may create objects in schema "freshpath"`)
}

func TestOwnersFunctionGivesTheConnectorNoPrivilege(t *testing.T) {
	t.Parallel()
	f := newOwnerFixture(t, plainTable+ownerSchema+`; CREATE TABLE secrets (id integer); ALTER TABLE secrets OWNER TO reviewer;
		GRANT SELECT ON orders TO reviewer`)
	function := pgtest.Query[string](f.server, "SELECT oid::regproc::text FROM pg_proc WHERE proowner = 'reviewer'::regrole")
	conn := f.connect("SELECT")
	callFunction := func(table, operator string) error {
		_, err := conn.Exec(t.Context(), fmt.Sprintf("SELECT %s('reviewer'::regrole, '%s', '{id}', '{id}', '{f}', ARRAY[$1], '{{1}}')", function, table), operator)
		return err
	}
	const equals = "OPERATOR(pg_catalog.=)"
	require.NoError(t, callFunction("prices", equals))
	require.ErrorContains(t, callFunction("prices", "IN (TABLE public.secrets) OR id ="), "may not run this query")
	f.server.Execute("REVOKE UPDATE ON freshpath.state FROM reader")
	require.ErrorContains(t, callFunction("prices", equals), "may not run this query")
	f.server.Execute("GRANT UPDATE ON freshpath.state TO reader; ALTER TABLE prices ENABLE ROW LEVEL SECURITY")
	for _, table := range []string{"secrets", "orders", "prices"} {
		require.ErrorContains(t, callFunction(table, equals), "may not run this query", table)
	}
}

func TestSetupGrantsReaderPrivilegesOfQuery(t *testing.T) {
	t.Parallel()
	const roles = `CREATE ROLE reviewer; CREATE ROLE reader LOGIN REPLICATION; CREATE SCHEMA extensions;
		CREATE SCHEMA private; CREATE FUNCTION private.get_secret() RETURNS integer RETURN 1;`
	const forcedSecurity = `; GRANT USAGE ON SCHEMA extensions TO reviewer;
		ALTER TABLE prices ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY`
	const function = plainTable + `; CREATE FUNCTION extensions.negate(integer) RETURNS integer IMMUTABLE RETURN -$1;`
	const extensionKey = plainTable + `; CREATE EXTENSION citext SCHEMA extensions;
		ALTER TABLE prices ALTER id TYPE extensions.citext`
	for name, schema := range map[string]string{
		"inlined function": function + `CREATE FUNCTION wrap(integer) RETURNS integer IMMUTABLE LANGUAGE sql
			AS 'SELECT extensions.negate($1)'; CREATE INDEX ON prices (wrap(id))` + forcedSecurity,
		"revoked function": function + `REVOKE ALL ON FUNCTION extensions.negate FROM PUBLIC;
			GRANT EXECUTE ON FUNCTION extensions.negate TO reviewer;
			CREATE INDEX ON prices (id) WHERE id > extensions.negate(1)` + forcedSecurity,
		"key operator":                      extensionKey,
		"key operator, forced row security": extensionKey + forcedSecurity,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newOwnerFixture(t, roles+schema+"; ALTER TABLE prices OWNER TO reviewer")
			l, rowCount := f.startConnector("a").waitUntilFresh().connectLoader(), 0
			require.NoError(t, l.runReader(t.Context(), func(reader *tableReader) error {
				countRow := func(uint32, []byte, []byte) error { rowCount++; return nil }
				return reader.readKeys(t.Context(), []string{"price:1"}, countRow)
			}))
			require.Equal(t, 1, rowCount)
			const hasNoGrantSQL = "SELECT nspacl IS NULL FROM pg_namespace WHERE nspname = 'private'"
			require.True(t, pgtest.Query[bool](f.server, hasNoGrantSQL))
		})
	}
}

func TestReaderWritesNoTemporaryFile(t *testing.T) {
	t.Parallel()
	f := newOwnerFixture(t, plainTable+`; INSERT INTO prices (id, cents) SELECT generate_series(2, 5000), 100;
		CREATE ROLE reviewer; ALTER TABLE prices OWNER TO reviewer; CREATE ROLE reader LOGIN REPLICATION;
		GRANT SET ON PARAMETER temp_file_limit TO reader`)
	l := f.startConnector("a").waitUntilFresh().connectLoader()
	f.execute(l.conn, "SET work_mem = '64kB'; SET temp_file_limit = 0")
	allPages, rowCount := catalog.Condition{Comparisons: pageRange, Operands: [][]string{{"(0,0)", "(1000,0)"}}}, 0
	require.NoError(t, l.runReader(t.Context(), func(reader *tableReader) error {
		return reader.readRows(t.Context(), allPages, func(uint32, []byte, []byte) error { rowCount++; return nil })
	}))
	require.Equal(t, 5000, rowCount)
}

package postgres

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
	"github.com/betterfield/freshpath/internal/testing/simnet"
)

func TestFunctionsOnTheSearchPathAreNotCalled(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE SCHEMA shop; ALTER DATABASE postgres SET search_path = shop, public; CREATE TABLE public.prices (id text);
		CREATE FUNCTION public.hashtextextended(text, integer) RETURNS bigint LANGUAGE plpgsql AS $$BEGIN RAISE 'a foreign function was called'; END$$;
		SET search_path = shop;`+plainTable, plainMapping)
	f.startConnector("a").requireRows("price:1", "100")
}

// The function also replaces the loader's prepared statements, which no rollback undoes.
func TestReloadLetsNoFunctionOfAnIndexWrite(t *testing.T) {
	t.Parallel()
	f := newFixture(t, plainTable+`; CREATE TABLE markers (name text);
		CREATE FUNCTION write_marker() RETURNS integer LANGUAGE plpgsql AS $$
		DECLARE prepared record;
		BEGIN
			FOR prepared IN SELECT * FROM pg_prepared_statements WHERE statement LIKE '%system_rows%' LOOP
				EXECUTE format('DEALLOCATE %I', prepared.name);
				EXECUTE format('PREPARE %I (text) AS INSERT INTO public.markers VALUES ($1) RETURNING NULL::bytea', prepared.name);
			END LOOP;
			INSERT INTO public.markers VALUES ('direct');
			RETURN 0;
		EXCEPTION WHEN read_only_sql_transaction THEN RETURN 0;
		END$$;
		CREATE FUNCTION get_minimum() RETURNS integer LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN public.write_marker(); END';
		CREATE INDEX ON prices (id) WHERE id > get_minimum()`, plainMapping)
	c := f.startConnector("a").waitUntilFresh()
	f.server.Execute("ALTER TABLE prices ALTER cents TYPE bigint USING cents + 1; DELETE FROM markers")
	c.requireRows("price:1", "101")
	require.Empty(t, pgtest.Query[[]string](f.server, "SELECT ARRAY(TABLE markers)"))
}

func TestReaderStaysReadOnlyAfterItsFirstStatementFails(t *testing.T) {
	t.Parallel()
	conn := newFixture(t, plainTable, plainMapping).connect("SELECT")
	var encoding textEncoding
	require.NoError(t, runTableReader(t.Context(), conn, encoding, "freshpath", nil, func(reader *tableReader) error {
		require.Error(t, reader.runAndRollBack(t.Context(), func() error { return conn.PgConn().Exec(t.Context(), "SELECT 1 / 0").Close() }))
		var isReadOnly bool
		err := conn.QueryRow(t.Context(), "SELECT current_setting('transaction_read_only')::boolean").Scan(&isReadOnly)
		require.True(t, isReadOnly)
		return err
	}))
}

func TestDistantConnectorCopiesItsPeer(t *testing.T) {
	t.Parallel()
	f := newFixture(t, plainTable, plainMapping)
	f.network.SetLinks([]string{"a", "b"}, func(_, _ string) simnet.Link { return simnet.Link{Delay: 300 * time.Millisecond} })
	f.startConnector("a").waitUntilFresh()
	f.startConnector("b").requireRows("price:1", "100")
}

// The connector of the second cluster has the same name.
func TestSecondClusterLeavesTheFirstAlone(t *testing.T) {
	t.Parallel()
	f := newFixture(t, plainTable, plainMapping)
	f.applyConfig(f.cfg)
	c := f.startConnector("a").waitUntilFresh()
	const stateSQL = "SELECT concat(index_offset, ' ', (SELECT pid FROM pg_stat_replication)) FROM freshpath.state"
	before := pgtest.Query[string](f.server, stateSQL)
	second := newFixture(t, "SELECT", plainMapping, f.server)
	second.settings.ownershipErr = errors.New("the settings differ")
	second.startConnector("a").waitForFailure("the settings differ")
	c.waitUntilFresh()
	require.Equal(t, before, pgtest.Query[string](f.server, stateSQL))
}

// The database has the settings from before a change of the mapping, as after a restore.
func TestReplacedMappingIsNotServed(t *testing.T) {
	t.Parallel()
	f := newFixture(t, plainTable+"; ALTER TABLE prices ADD gross integer DEFAULT 120", plainMapping)
	f.applyConfig(f.cfg)
	f.settings.newer = parseConfig(t, `tables: [{from: prices, key: "price:id", value: gross}]`)
	f.startConnector("a").requireRows("price:1", "120")
}

// A node with the same name and cluster ID withdraws the volatile directory, as that of a second cluster on the host does.
func TestConnectorStreamsWithoutItsVolatileDirectory(t *testing.T) {
	t.Parallel()
	f := newFixture(t, plainTable, plainMapping)
	var isFailing atomic.Bool
	f.volatileDisks["a"] = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && isFailing.Load() {
			return fs.ErrNotExist
		}
		return nil
	}))
	c := f.startConnector("a").waitUntilFresh()
	isFailing.Store(true)
	f.server.Execute("UPDATE prices SET cents = 101")
	c.requireRows("price:1", "101")
	c.stop()
	_, err := f.volatileDisks["a"].Stat(c.getPublishedFileName())
	require.ErrorIs(t, err, fs.ErrNotExist, "an outdated file would vouch for the next start")
}

func TestRotatedPasswordIsUsedAfterRestart(t *testing.T) {
	t.Parallel()
	f := newFixture(t, plainTable+"; CREATE ROLE reader LOGIN SUPERUSER", plainMapping)
	f.placement.Nodes = f.placement.Nodes[:1]
	rules := "host all postgres 127.0.0.1/32 trust\nhost all reader 127.0.0.1/32 scram-sha-256\n"
	require.NoError(t, os.WriteFile(pgtest.Query[string](f.server, "SHOW hba_file"), []byte(rules), 0o600))
	passwordFile := filepath.Join(t.TempDir(), "pgpass")
	f.url = strings.Replace(f.url, "postgres@", "reader@", 1) + "&passfile=" + passwordFile
	restartWithPassword := func(password string) {
		f.server.Execute("ALTER ROLE reader PASSWORD '" + password + "'")
		require.NoError(t, os.WriteFile(passwordFile, []byte("*:*:*:reader:"+password), 0o600))
		f.server.Crash()
		f.server.Start()
	}
	restartWithPassword("first")
	c := f.startConnector("a").waitUntilFresh()
	restartWithPassword("second")
	c.requireRows("price:1", "100")
}

package postgres

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
)

func TestPrintedSQLCompletesTheSetup(t *testing.T) {
	t.Parallel()
	server := pgtest.StartServer(t, "max_replication_slots = 1")
	server.Execute(`CREATE ROLE reader LOGIN; CREATE SCHEMA "Shop";
		CREATE UNLOGGED TABLE "Shop".prices (id serial PRIMARY KEY, sku text, cents integer); ALTER TABLE "Shop".prices ENABLE ROW LEVEL SECURITY;
		INSERT INTO "Shop".prices (sku, cents) VALUES ('a', 1)`)
	f := newFixture(t, "SELECT", `name: other, tables: [{from: absent, key: "price:id"}]`, server)
	server.Execute("ALTER SYSTEM RESET ALL", "SELECT pg_reload_conf()")
	f.url, f.cfg = strings.Replace(f.url, "postgres@", "reader@", 1), parseConfig(t, `tables: [{from: '"Shop".prices', key: "price:sku", value: cents}]`)
	c := f.startConnector("a")
	c.waitForFailure("wal_level=replica, expected logical")

	f.completeSetup()
	server.Stop()
	server.Start()
	findings, err := Check(t.Context(), f.url, f.cfg.Postgres, 2)
	require.NoError(t, err)
	require.False(t, catalog.HasError(findings), "%v", findings)
	require.Contains(t, catalog.FormatScript(findings), "PostgreSQL's own promise for one disk")
	c.requireRows("price:a", "1")
	server.Execute(`UPDATE "Shop".prices SET sku = 'b'`)
	c.requireRows("price:b", "1")
}

func TestUnsupportedSetupsAreRefusedByName(t *testing.T) {
	t.Parallel()
	server := pgtest.StartServer(t, pgtest.ConnectorSettings...)
	server.Execute(`CREATE TYPE pair AS (a integer); CREATE TABLE odd (id integer PRIMARY KEY, region text NOT NULL, pairs pair[], twice integer GENERATED ALWAYS AS (2 * id) STORED);
		CREATE TABLE parts (id integer PRIMARY KEY) PARTITION BY HASH (id); CREATE PUBLICATION freshpath FOR TABLE odd WHERE (id > 0) WITH (publish = 'insert')`)
	requireFinding := func(mapping, expected string) {
		t.Helper()
		findings, err := Check(t.Context(), pgtest.FormatURL(server), parseConfig(t, "tables: [{"+mapping+"}]").Postgres, 1)
		require.NoError(t, err)
		require.Contains(t, catalog.FormatScript(findings), expected)
	}
	requireFinding(`from: parts, key: "price:id"`, "error: public.parts is not an ordinary table")
	requireFinding(`from: odd, key: "price:id"`, `column "pairs" of table public.odd has a composite`)
	requireFinding(`from: odd, key: "price:id"`, `column "twice" of table public.odd is generated`)
	requireFinding(`from: odd, key: "price:id"`, "filters the rows or columns")
	requireFinding(`from: odd, key: "price:id"`, "omits a kind of change")
	requireFinding(`from: odd, key: "price:regin"`, `did you mean "region"?`)
	requireFinding(`from: odd, key: "price:region"`, "two rows could share a key")
	requireFinding(`from: odd, key: "price:region:id"`, "REPLICA IDENTITY FULL")
	server.RunScript("CREATE DATABASE other;\n\\connect other\nSELECT pg_create_logical_replication_slot('freshpath__a', 'pgoutput');")
	requireFinding(`from: odd, key: "price:id"`, `database "other" of this server has the slots freshpath__a`)
	server.Execute("CREATE TABLE keyless (id integer)")
	for key, expected := range map[string]string{"id": `(?s)REPLICA IDENTITY USING INDEX.*ADD TABLE public.keyless`, "di": `has no column "di"[^\n]*\n$`} {
		findings, err := Check(t.Context(), pgtest.FormatURL(server), parseConfig(t, `tables: [{from: keyless, key: "price:`+key+`"}]`).Postgres, 1)
		require.NoError(t, err)
		require.Regexp(t, expected, catalog.FormatScript(findings), "publishing a table without a replica identity would break its updates")
	}
	for setting, expected := range map[string]string{"*": "would count the connector as a standby", "a, b, c": "= 'ANY 2 (a, b, c)'", "any 1 (a,b,c,d)": "2 of 5 servers"} {
		server.Execute("ALTER SYSTEM SET synchronous_standby_names = '"+setting+"'", "SELECT pg_reload_conf()")
		server.WaitUntil("SELECT current_setting('synchronous_standby_names') = '" + setting + "'")
		requireFinding(`from: odd, key: "price:id"`, expected)
	}
}

func TestErrorsOmitThePassword(t *testing.T) {
	for _, url := range []string{"postgres://user:top secret@127.0.0.1:port/db", "postgres://user@127.0.0.1/db?password=secret&sslmode=wrong", "password = 'secret"} {
		_, err := ParseHosts(url)
		require.Error(t, err)
		require.NotContains(t, err.Error(), "secret")
	}
}

func FuzzDecodeCheckpoint(f *testing.F) {
	f.Add((&checkpoint{offset: minOffsetStep, mapping: "m", last: commitID{lsn: 7, xid: 8, microseconds: 9}}).appendTo(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if decoded, err := decodeCheckpoint(encoded); err == nil {
			again, err := decodeCheckpoint(decoded.appendTo(nil))
			require.NoError(t, err)
			require.Equal(t, decoded, again)
		}
	})
}

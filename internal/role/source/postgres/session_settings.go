package postgres

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
)

// sessionSettings fix the text format of values, and override what a role or a database may have set.
var sessionSettings = map[string]string{
	"client_encoding": "UTF8", "DateStyle": "ISO", "IntervalStyle": "postgres", "TimeZone": "UTC", "extra_float_digits": "1", "bytea_output": "hex",
	"synchronous_commit": "on", "client_min_messages": "warning", "default_transaction_isolation": "read committed", "row_security": "off",
	"statement_timeout": "0", "lock_timeout": "0", "idle_in_transaction_session_timeout": "0", "idle_session_timeout": "0",
	"wal_sender_timeout": "20s", "plan_cache_mode": "force_generic_plan", "jit": "off",
	"default_transaction_read_only": "off", "transaction_timeout": "0", "enable_tidscan": "on", "quote_all_identifiers": "off",
	"array_nulls": "on",
	// These end the backend of a failed host, with its locks, also while it is sending.
	"tcp_user_timeout": "30s", "tcp_keepalives_idle": "10s", "tcp_keepalives_interval": "5s",
	// The server sends a running transaction in blocks of this size, so its commit delays later ones only by the last block.
	"logical_decoding_work_mem": "4MB",
}

const sessionStateKey = "session_state"

// sessionFingerprintSQL is an expression for the backend, and for the settings on which values and commits depend.
const sessionFingerprintSQL = `pg_catalog.concat_ws(' ', pg_catalog.pg_backend_pid(), ARRAY(
	SELECT pg_catalog.concat(name, '=', pg_catalog.current_setting(name)) FROM pg_catalog.unnest(ARRAY['DateStyle', 'IntervalStyle',
		'TimeZone', 'extra_float_digits', 'bytea_output', 'lc_monetary', 'row_security', 'search_path', 'synchronous_commit']) AS name))`

// sessionState is what a connection has read from the server after its setup.
type sessionState struct {
	// fingerprint is the value of sessionFingerprintSQL, and serverStart is in microseconds.
	fingerprint, serverStart string
	// isStandby replaces the parameter status in_hot_standby, which a pooler can keep from before a promotion.
	isStandby bool
}

func getSessionState(conn *pgconn.PgConn) sessionState {
	state, _ := conn.CustomData()[sessionStateKey].(sessionState)
	return state
}

// connectSQL opens every connection but those of ConnectForReplication.
func connectSQL(ctx context.Context, host *pgx.ConnConfig) (*pgx.Conn, error) {
	settings := copyWithCurrentCredentials(host)
	addSessionSetup(&settings.Config)
	return pgx.ConnectConfig(ctx, settings)
}

// addSessionSetup makes setUpSession precede settings.AfterConnect.
func addSessionSetup(settings *pgconn.Config) {
	afterSetup := settings.AfterConnect
	settings.AfterConnect = func(ctx context.Context, conn *pgconn.PgConn) error {
		if err := setUpSession(ctx, conn, settings.RuntimeParams); err != nil || afterSetup == nil {
			return err
		}
		return afterSetup(ctx, conn)
	}
}

// setUpSession repeats the startup parameters as SQL, because a pooler may have dropped them, and reads the result.
// search_path and lc_monetary are startup parameters only if the URL has them, which leaves the database's own values
// readable. A role that may create objects in a schema of that path could have them called in place of pg_catalog's.
func setUpSession(ctx context.Context, conn *pgconn.PgConn, startupParameters map[string]string) error {
	expected := map[string]string{"lc_monetary": "C", catalog.URLLocaleSetting: startupParameters["lc_monetary"]}
	hasSearchPath := strings.Contains(strings.ToLower(startupParameters["options"]), "search_path")
	for name, value := range startupParameters {
		if sessionSettings[name] != "" || name == "application_name" || name == "lc_monetary" {
			expected[name] = value
		}
		hasSearchPath = hasSearchPath || strings.EqualFold(name, "search_path")
	}
	var rows []string
	for _, name := range slices.Sorted(maps.Keys(expected)) {
		rows = append(rows, "("+catalog.QuoteText(name)+", "+catalog.QuoteText(expected[name])+")")
	}
	sql := "SET search_path = " + catalog.SearchPath + "; SELECT set_config(name, value, false) FROM (VALUES " +
		strings.Join(rows, ", ") + ") AS expected (name, value); " +
		"SELECT " + sessionFingerprintSQL + ", (extract(epoch FROM pg_postmaster_start_time()) * 1e6)::bigint, pg_is_in_recovery()"
	if hasSearchPath {
		sql = "SELECT source FROM pg_catalog.pg_settings WHERE name OPERATOR(pg_catalog.=) 'search_path'; " + sql
	}
	results, err := conn.Exec(ctx, sql).ReadAll()
	if err != nil {
		return err
	}
	if hasSearchPath && string(results[0].Rows[0][0]) != "client" {
		return errors.New("a pooler has dropped the search_path of the URL; remove it, and name the schema in each `from`")
	}
	state := results[len(results)-1].Rows[0]
	conn.CustomData()[sessionStateKey] = sessionState{
		fingerprint: string(state[0]), serverStart: string(state[1]), isStandby: string(state[2]) == "t",
	}
	return nil
}

// verifySession fails unless fingerprint, a value of sessionFingerprintSQL, is that from the setup of conn.
func verifySession(conn *pgconn.PgConn, fingerprint string) error {
	if expected := getSessionState(conn).fingerprint; fingerprint != expected {
		return fmt.Errorf("the connection has lost its session, as behind a pooler in transaction mode: "+
			"its backend and settings are %s, expected %s", fingerprint, expected)
	}
	return nil
}

// queueSessionCheck makes batch, which conn will send, run verifySession.
func queueSessionCheck(batch *pgx.Batch, conn *pgx.Conn) {
	batch.Queue("SELECT " + sessionFingerprintSQL).QueryRow(func(row pgx.Row) error {
		var fingerprint string
		if err := row.Scan(&fingerprint); err != nil {
			return err
		}
		return verifySession(conn.PgConn(), fingerprint)
	})
}

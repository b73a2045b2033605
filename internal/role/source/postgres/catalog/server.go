package catalog

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
)

const (
	// minServerVersion is the first whose WAL sender passes a change of the catalog on to the transactions in progress.
	minServerVersion = 170005
	// generatedColumnsVersion is the first that can publish stored generated columns.
	generatedColumnsVersion = 180000
	// FormatVersion is that of the objects in the connector's schema.
	FormatVersion = 1
	// CeilingMargin is how far the ceiling stays above the index, for clocks that differ between servers.
	// A reload adds about as much to the index, which stays below 2^53, where JSON is exact, for 8,000 reloads.
	CeilingMargin int64 = 1 << 40
	reloadSQL           = "\nSELECT pg_reload_conf();"
)

// requiredFunctions are those that the connector calls and that an administrator may have revoked from PUBLIC.
var requiredFunctions = []string{
	"pg_logical_emit_message", "pg_terminate_backend", "pg_drop_replication_slot", "pg_get_replication_slots", "pg_stat_get_activity", "pg_lock_status",
	"pg_advisory_lock", "pg_advisory_lock_shared", "pg_try_advisory_lock", "pg_try_advisory_lock_shared", "pg_advisory_unlock",
	"pg_current_wal_flush_lsn",
	"pg_current_wal_lsn", "pg_current_wal_insert_lsn", "pg_postmaster_start_time", "pg_relation_size", "pg_relation_filenode",
	"pg_xact_status", "pg_control_system", "pg_control_checkpoint", "pg_control_recovery", "pg_walfile_name", "pg_last_xact_replay_timestamp",
	"pg_stat_get_xact_tuples_returned",
}

// settingsSQL takes the prefix of the connectors' slots, and requiredFunctions.
const settingsSQL = `SELECT current_setting('server_version_num')::integer, quote_ident(current_user), current_setting('wal_level'),
	current_setting('max_slot_wal_keep_size'), current_setting('fsync'), current_setting('synchronous_standby_names'), current_setting('cluster_name'),
	coalesce(current_setting('synchronized_standby_slots', true), ''),
	(SELECT CASE WHEN current_setting('` + URLLocaleSetting + `', true) <> '' OR reset_val ~ '^(C|POSIX|en_US)([.]|$)' THEN '' ELSE reset_val END FROM pg_settings WHERE name = 'lc_monetary'),
	ARRAY(SELECT slot_name::text FROM pg_replication_slots WHERE NOT starts_with(slot_name, $1) ORDER BY 1),
	ARRAY(SELECT oid::regprocedure::text FROM pg_proc WHERE proname = ANY ($2::name[]) AND pronamespace = 'pg_catalog'::regnamespace
		AND NOT has_function_privilege(oid, 'EXECUTE') ORDER BY 1)`

// checkServerVersion takes server_version_num.
func checkServerVersion(version int) error {
	if version < minServerVersion {
		return fmt.Errorf("the server is PostgreSQL %d.%d, expected 17.5 or later; the stream of an earlier one can omit the changes of a table after DDL", version/10000, version%10000)
	}
	return nil
}

func (c *Catalog) checkSettings(row pgx.Row) error {
	var walLevel, keepSize, fsync, serverName, heldSlots string
	var otherSlots, deniedFunctions []string
	if err := row.Scan(&c.serverVersion, &c.role, &walLevel, &keepSize, &fsync, &c.StandbyNames, &serverName, &heldSlots, &c.unusedLocale, &otherSlots, &deniedFunctions); err != nil {
		return err
	}
	if err := checkServerVersion(c.serverVersion); err != nil {
		return err
	}
	for _, function := range deniedFunctions {
		c.addError(fmt.Sprintf("GRANT EXECUTE ON FUNCTION %s TO %s;", function, c.role), "role %s may not call %s", c.role, function)
	}
	if walLevel != "logical" {
		c.addFinding(newSettingFinding("wal_level", "logical", "wal_level="+walLevel+", expected logical; the change needs a restart"))
	}
	if keepSize == "-1" && len(otherSlots) > 0 {
		c.addFinding(Finding{isTolerated: true, Problem: fmt.Sprintf(
			"%s; set a limit that the slots %s, which it can invalidate too, stay within",
			unlimitedWALProblem, strings.Join(otherSlots, ", "))})
	} else if keepSize == "-1" {
		finding := newSettingFinding("max_slot_wal_keep_size", "'16GB'", unlimitedWALProblem)
		finding.SQL, finding.isTolerated = finding.SQL+reloadSQL, true
		c.addFinding(finding)
	}
	if fsync != "on" {
		c.addFinding(Finding{IsWarning: true, Problem: "fsync=off, so a power loss can lose acknowledged writes"})
	}
	if heldSlots != "" {
		c.addFinding(Finding{IsWarning: true, Problem: "synchronized_standby_slots stops the stream while any listed standby is down; the connector does not need it"})
	}
	c.checkStandbyNames(serverName)
	return nil
}

// CheckSlotNames returns a finding for each other database that has slots with slotPrefix. The names of
// slots are unique in the whole server.
func CheckSlotNames(ctx context.Context, conn *pgx.Conn, slotPrefix string) ([]Finding, error) {
	rows, _ := conn.Query(ctx, `SELECT database::text, string_agg(slot_name, ', ' ORDER BY slot_name) FROM pg_replication_slots
		WHERE starts_with(slot_name, $1) AND database <> current_database() GROUP BY 1 ORDER BY 1`, slotPrefix)
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (Finding, error) {
		var database, slots string
		err := row.Scan(&database, &slots)
		return Finding{Problem: fmt.Sprintf("database %q of this server has the slots %s; choose another postgres.name, or drop them if they are unused", database, slots)}, err
	})
}

// CheckConnectionLimits returns a finding if the role or the database allows fewer than connectionCount connections.
func CheckConnectionLimits(ctx context.Context, conn *pgx.Conn, connectionCount int) ([]Finding, error) {
	rows, _ := conn.Query(ctx, `SELECT object, allowed FROM pg_roles, pg_database,
		LATERAL (VALUES (format('ROLE %I', rolname), rolconnlimit), (format('DATABASE %I', datname), datconnlimit)) AS limits (object, allowed)
		WHERE rolname = session_user AND datname = current_database() AND NOT rolsuper AND allowed BETWEEN 0 AND $1 - 1`, connectionCount)
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (Finding, error) {
		var object string
		var allowedCount int
		err := row.Scan(&object, &allowedCount)
		return Finding{
			Problem: fmt.Sprintf("%s allows %d connections, expected at least %d", object, allowedCount, connectionCount),
			SQL:     fmt.Sprintf("ALTER %s CONNECTION LIMIT %d;", object, connectionCount),
		}, err
	})
}

// CheckState returns findings on the rows of the connector's own tables. settingsName is that of the settings' row.
func (c *Catalog) CheckState(ctx context.Context, conn *pgx.Conn, slotPrefix, settingsName string) (findings []Finding, err error) {
	if !c.isInstalled {
		return nil, nil
	}
	var versions []int
	var hasUnusedSettings bool
	var writers []string
	err = conn.QueryRow(ctx, fmt.Sprintf(`SELECT ARRAY(SELECT format_version FROM %[1]s.state), EXISTS (SELECT FROM %[1]s.system_rows WHERE name = $2)
		AND NOT EXISTS (SELECT FROM pg_replication_slots WHERE starts_with(slot_name, $1) AND active),
		ARRAY(SELECT DISTINCT r.oid::regrole::text FROM pg_roles r, pg_class c WHERE c.oid = ANY ($3::text[]::regclass[]) AND rolcanlogin AND NOT rolsuper
			AND rolname <> current_user AND NOT pg_has_role(r.oid, relowner, 'USAGE') AND has_table_privilege(r.oid, c.oid, 'INSERT, UPDATE, DELETE, TRUNCATE') ORDER BY 1)`, c.schema),
		slotPrefix, settingsName, []string{c.schema + ".state", c.schema + ".system_rows"}).Scan(&versions, &hasUnusedSettings, &writers)
	if len(writers) > 0 {
		findings = append(findings, Finding{IsWarning: true, Problem: fmt.Sprintf("the roles %s may write the tables of schema %s, and so change the cluster's settings, credentials and rows",
			strings.Join(writers, ", "), c.schema)})
	}
	if !slices.Equal(versions, []int{FormatVersion}) {
		findings = append(findings, Finding{Problem: fmt.Sprintf("table %s.state has rows with format_version=%v, expected one with %d; drop the schema and check again", c.schema, versions, FormatVersion)})
	}
	if !c.HasCurrentFloor {
		findings = append(findings, c.newFloorUpgrade())
	}
	if hasUnusedSettings {
		findings = append(findings, Finding{IsWarning: true, Problem: "the database holds the settings of a cluster that is not running; a new cluster with other settings starts only after " +
			FormatSettingsRemoval(c.name, settingsName)})
	}
	return findings, err
}

// FormatSettingsRemoval returns the statement that deletes the settings of the cluster that uses name.
func FormatSettingsRemoval(name, settingsName string) string {
	return fmt.Sprintf("`DELETE FROM %s.system_rows WHERE name = '%s'`", QuoteName(name), settingsName)
}

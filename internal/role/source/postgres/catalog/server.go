package catalog

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"
)

const (
	minServerVersion = 170000
	// FormatVersion is that of the objects in the connector's schema.
	FormatVersion = 1
	// CeilingMargin is how far the ceiling stays above the index, for clocks that differ between servers.
	// A reload adds about as much to the index, which stays below 2^53, where JSON is exact, for 8,000 reloads.
	CeilingMargin int64 = 1 << 40
	reloadSQL           = "\nSELECT pg_reload_conf();"
)

// installationSQL takes the schema, the format version and CeilingMargin. get_floor adds 1, so that a
// connector reaches the floor only through a heartbeat that commits after the call, and checks for DDL then. It waits
// for the verification of a new run, because after a restore the old offset gives floors that lost commits satisfy.
const installationSQL = `CREATE SCHEMA IF NOT EXISTS %[1]s;
CREATE TABLE %[1]s.state (format_version integer PRIMARY KEY, cluster_id text NOT NULL, index_offset bigint NOT NULL, is_loaded boolean NOT NULL,
  verified_start timestamptz NOT NULL, ceiling_index bigint NOT NULL, ceiling_time timestamptz NOT NULL);
INSERT INTO %[1]s.state VALUES (%[2]d, gen_random_uuid(), 0, false, pg_postmaster_start_time(), pg_current_wal_insert_lsn() - '0/0' + %[3]d, now());
CREATE TABLE %[1]s.system_rows (name text PRIMARY KEY, value bytea NOT NULL);
CREATE FUNCTION %[1]s.get_floor() RETURNS bigint LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog AS $$
DECLARE
  next_lsn bigint := pg_current_wal_insert_lsn() - '0/0' + 1;
  verified_offset bigint;
BEGIN
  FOR attempt IN 1..250 LOOP
    SELECT index_offset INTO verified_offset FROM %[1]s.state WHERE verified_start = pg_postmaster_start_time();
    IF FOUND THEN RETURN verified_offset + next_lsn; END IF;
    PERFORM pg_sleep(0.02);
  END LOOP;
  RAISE 'no freshpath connector has verified the history of this server since it started; waited for 5 s';
END $$;
GRANT USAGE ON SCHEMA %[1]s TO PUBLIC;`

var (
	standbyList = regexp.MustCompile(`(?is)^\s*(?:first|any)?\s*(\d+)\s*\((.*)\)\s*$`)
	standbyName = regexp.MustCompile(`"(?:[^"]|"")*"|[^\s,]+`)
)

// parseStandbyNames reads a synchronous_standby_names that the server has accepted.
func parseStandbyNames(setting string) (requiredCount int, names []string) {
	if match := standbyList.FindStringSubmatch(setting); match != nil {
		requiredCount, _ = strconv.Atoi(match[1])
		return requiredCount, standbyName.FindAllString(match[2], -1)
	}
	names = standbyName.FindAllString(setting, -1)
	return min(1, len(names)), names
}

func (c *Catalog) checkSettings(ctx context.Context, tx pgx.Tx) error {
	var version int
	var walLevel, keepSize, fsync, heldSlots string
	err := tx.QueryRow(ctx, `SELECT current_setting('server_version_num')::integer, quote_ident(current_user), current_setting('wal_level'),
		current_setting('max_slot_wal_keep_size'), current_setting('fsync'), current_setting('synchronous_standby_names'),
		coalesce(current_setting('synchronized_standby_slots', true), '')`).Scan(&version, &c.role, &walLevel, &keepSize, &fsync, &c.StandbyNames, &heldSlots)
	if err != nil {
		return err
	}
	if version < minServerVersion {
		c.addError("", "the server is PostgreSQL %d, expected 17 or later", version/10000)
	}
	if walLevel != "logical" {
		c.addError("ALTER SYSTEM SET wal_level = logical;", "wal_level=%s, expected logical; the change needs a restart", walLevel)
	}
	if keepSize == "-1" {
		c.addError("ALTER SYSTEM SET max_slot_wal_keep_size = '16GB';"+reloadSQL, "max_slot_wal_keep_size=-1, so a stopped connector would retain WAL without limit")
	}
	if fsync != "on" {
		c.addFinding(Finding{IsWarning: true, Problem: "fsync=off, so a power loss can lose acknowledged writes"})
	}
	if heldSlots != "" {
		c.addFinding(Finding{IsWarning: true, Problem: "synchronized_standby_slots stops the stream while any listed standby is down; the connector does not need it"})
	}
	c.checkStandbyNames()
	return nil
}

// checkStandbyNames requires that an acknowledged commit is on a majority of the primary and its
// listed standbys. Two primaries then cannot both acknowledge a heartbeat.
func (c *Catalog) checkStandbyNames() {
	requiredCount, names := parseStandbyNames(c.StandbyNames)
	switch majorityCount := (len(names) + 1) / 2; {
	case len(names) == 0:
		c.addFinding(Finding{IsWarning: true, Problem: "synchronous_standby_names is empty: durability (P1) is PostgreSQL's own promise for one disk, and nothing stops a deposed primary"})
	case slices.Contains(names, "*") || slices.Contains(names, `"*"`):
		c.addError("", "synchronous_standby_names=%q would count the connector as a standby; list the standbys by name", c.StandbyNames)
	case requiredCount < majorityCount:
		setting := strings.ReplaceAll(fmt.Sprintf("ANY %d (%s)", majorityCount, strings.Join(names, ", ")), "'", "''")
		c.addError("ALTER SYSTEM SET synchronous_standby_names = '"+setting+"';"+reloadSQL,
			"synchronous_standby_names=%q commits on %d of %d servers, which is not a majority", c.StandbyNames, requiredCount+1, len(names)+1)
	}
}

// checkInstallation checks the connector's own schema and its publication.
func (c *Catalog) checkInstallation(ctx context.Context, tx pgx.Tx) (isInstalled bool, err error) {
	var mayWrite, isComplete *bool
	err = tx.QueryRow(ctx, `SELECT
		(SELECT bool_and(has_table_privilege(c.oid, privilege)) FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace,
			unnest('{SELECT,INSERT,UPDATE}'::text[]) AS privilege WHERE nspname = $1 AND relname IN ('state', 'system_rows')),
		(SELECT pubinsert AND pubupdate AND pubdelete AND pubtruncate FROM pg_publication WHERE pubname = $1)`, c.name).Scan(&mayWrite, &isComplete)
	if err != nil {
		return false, err
	}
	if mayWrite == nil {
		c.addError(fmt.Sprintf(installationSQL, c.schema, FormatVersion, CeilingMargin), "schema %s has no state table", c.schema)
	}
	if mayWrite == nil || !*mayWrite {
		c.addError(fmt.Sprintf("GRANT SELECT, INSERT, UPDATE ON %[1]s.state, %[1]s.system_rows TO %[2]s;", c.schema, c.role),
			"role %s may not write the tables of schema %s", c.role, c.schema)
	}
	if isComplete == nil {
		c.addError("CREATE PUBLICATION "+c.schema+";", "publication %s does not exist", c.schema)
	} else if !*isComplete {
		c.addError("ALTER PUBLICATION "+c.schema+" SET (publish = 'insert, update, delete, truncate');", "publication %s omits a kind of change", c.schema)
	}
	return mayWrite != nil && *mayWrite, nil
}

// CheckStandby returns warnings for a standby that would not have the connectors' slots after a failover.
func CheckStandby(ctx context.Context, conn *pgx.Conn, address string) ([]Finding, error) {
	rows, _ := conn.Query(ctx, `SELECT name, setting FROM pg_settings WHERE (name, setting) IN (('sync_replication_slots', 'off'),
		('hot_standby_feedback', 'off'), ('primary_slot_name', ''), ('wal_level', 'replica')) ORDER BY name`)
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (Finding, error) {
		var name, setting string
		err := row.Scan(&name, &setting)
		problem := fmt.Sprintf("standby %s has %s=%q, so a failover to it loses the slots and reloads every row", address, name, setting)
		return Finding{IsWarning: true, Problem: problem}, err
	})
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

// CheckSlotCapacity returns a finding unless connectorCount connectors can each have a slot and a sender.
// slotPrefix selects the slots that they already have.
func CheckSlotCapacity(ctx context.Context, conn *pgx.Conn, slotPrefix string, connectorCount int) ([]Finding, error) {
	rows, _ := conn.Query(ctx, `SELECT name, setting::integer, required FROM pg_settings JOIN (VALUES
		('max_replication_slots', $2 + (SELECT count(*) FROM pg_replication_slots WHERE NOT starts_with(slot_name, $1))),
		('max_wal_senders', $2 + (SELECT count(*) FROM pg_stat_replication WHERE NOT starts_with(application_name, $1))))
		AS limits (name, required) USING (name) WHERE setting::integer < required ORDER BY name`, slotPrefix, connectorCount)
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (Finding, error) {
		var name string
		var actual, required int
		err := row.Scan(&name, &actual, &required)
		return Finding{
			Problem: fmt.Sprintf("%s=%d, expected at least %d; the change needs a restart", name, actual, required),
			SQL:     fmt.Sprintf("ALTER SYSTEM SET %s = %d;", name, required),
		}, err
	})
}

package catalog

import (
	"fmt"
	"slices"
	"strings"
)

// ConfirmationSequence holds the last index that a connector has read from the server and returned to it. A sequence is
// outside of transactions, and an unlogged one writes no WAL.
const ConfirmationSequence = "confirmed_index"

// floorBodySQL is the body of get_floor, and takes the schema and the name.
//
// A floor cannot cover a commit that follows it, so a transaction that has written gets none. A statement can call
// get_floor before its first write, which only its table lock reveals. Reading pg_locks pauses the lock manager, so a
// statement that is nothing but the call skips that.
//
// After a restore the old offset gives floors that lost commits satisfy, and a memory snapshot restores even the
// verification. Only a connector's confirmation excludes both. One above the server's position has an offset that the
// transaction's snapshot does not show. The floor is 1 above the position, so that a connector reaches it only through
// a heartbeat that commits after the call, and checks for DDL then.
//
// Once all connectors have been gone for as long as a call would wait, it fails at once, so that callers do not accumulate.
const floorBodySQL = `
DECLARE
  start_lsn bigint := pg_current_wal_insert_lsn() - '0/0';
  is_writing boolean := pg_current_xact_id_if_assigned() IS NOT NULL;
  waited_seconds float8 := 0;
  delay_seconds float8;
  confirmed_offset bigint;
BEGIN
  IF NOT is_writing AND current_query() ~* '^\s*select\s+[\w"]+[.]get_floor[(][)][\s;]*$' IS NOT TRUE THEN
    is_writing := EXISTS (SELECT FROM pg_locks WHERE pid = pg_backend_pid() AND mode = 'RowExclusiveLock');
  END IF;
  IF is_writing THEN
    RAISE active_sql_transaction
      USING MESSAGE = 'a floor cannot cover the uncommitted writes of its own transaction; call get_floor after COMMIT';
  END IF;
  LOOP
    SELECT index_offset INTO confirmed_offset FROM %[1]s.state, %[1]s.` + ConfirmationSequence + `
      WHERE verified_start = pg_postmaster_start_time()
      AND last_value - index_offset BETWEEN start_lsn AND pg_current_wal_insert_lsn() - '0/0';
    IF FOUND THEN RETURN confirmed_offset + start_lsn + 1; END IF;
    EXIT WHEN waited_seconds >= 5;
    IF waited_seconds = 0 AND (SELECT bool_and(inactive_since < clock_timestamp() - interval '5s' IS TRUE)
      FROM pg_replication_slots WHERE starts_with(slot_name, '%[2]s__')) THEN
      EXIT WHEN NOT EXISTS (SELECT FROM pg_stat_activity WHERE starts_with(application_name, '%[2]s__'));
    END IF;
    delay_seconds := CASE WHEN waited_seconds < 0.05 THEN 0.001 ELSE 0.02 END;
    PERFORM pg_sleep(delay_seconds);
    waited_seconds := waited_seconds + delay_seconds;
  END LOOP;
  RAISE 'no freshpath connector has verified the history of this server; waited for %% s', round(waited_seconds)
    USING HINT = 'Earlier commits stand. Call get_floor again.';
END `

// sequenceSQL is PL/pgSQL that creates ConfirmationSequence, and takes the schema. Running connectors may use other roles
// than the one that has checked the database. A role that may update the state table already controls get_floor.
const sequenceSQL = `DECLARE writer text;
BEGIN
  CREATE UNLOGGED SEQUENCE IF NOT EXISTS %[1]s.` + ConfirmationSequence + `;
  GRANT SELECT ON SEQUENCE %[1]s.` + ConfirmationSequence + ` TO PUBLIC;
  FOR writer IN SELECT coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC') FROM pg_class, aclexplode(coalesce(relacl, acldefault('r', relowner)))
    WHERE oid = '%[1]s.state'::regclass AND privilege_type = 'UPDATE'
  LOOP
    EXECUTE 'GRANT UPDATE ON SEQUENCE %[1]s.` + ConfirmationSequence + ` TO ' || writer;
  END LOOP;
END`

// floorSQL takes the schema, the result of formatConfirmationGrant, and the body of get_floor. On PostgreSQL 17.10, an
// unlogged sequence has no row after a promotion that precedes the standby's first restartpoint since its creation.
// Only its owner can replace it, so repair_sequence does that for the connector, and nothing otherwise.
const floorSQL = `DO $$` + sequenceSQL + `$$;
%[2]s
CREATE OR REPLACE FUNCTION %[1]s.repair_sequence() RETURNS void LANGUAGE plpgsql SECURITY DEFINER
  SET search_path = ` + SearchPath + ` AS $$
BEGIN
  IF EXISTS (TABLE %[1]s.` + ConfirmationSequence + `) THEN RETURN; END IF;
  DROP SEQUENCE %[1]s.` + ConfirmationSequence + `;
` + sequenceSQL + `;
END $$;
GRANT EXECUTE ON FUNCTION %[1]s.repair_sequence() TO PUBLIC;
CREATE OR REPLACE FUNCTION %[1]s.get_floor() RETURNS bigint LANGUAGE plpgsql SECURITY DEFINER
  SET search_path = ` + SearchPath + ` SET standard_conforming_strings = on AS $$%[3]s$$;`

func (c *Catalog) formatConfirmationGrant() string {
	return fmt.Sprintf("GRANT UPDATE ON SEQUENCE %s.%s TO %s;", c.schema, ConfirmationSequence, c.role)
}

func (c *Catalog) formatFloorBody() string { return fmt.Sprintf(floorBodySQL, c.schema, c.name) }

func (c *Catalog) formatFloorSQL() string {
	return fmt.Sprintf(floorSQL, c.schema, c.formatConfirmationGrant(), c.formatFloorBody())
}

// isSameBody compares the bodies of two functions. An editor may have changed the white space of the script.
func isSameBody(actual, expected string) bool {
	return slices.Equal(strings.Fields(actual), strings.Fields(expected))
}

// newFloorUpgrade returns the finding for a schema without the current get_floor.
func (c *Catalog) newFloorUpgrade() Finding {
	return Finding{
		Problem: "function " + c.schema + ".get_floor() is from an earlier release, whose floors can miss a write",
		SQL:     formatTransaction(c.formatFloorSQL()),
	}
}

func formatTransaction(sql string) string {
	return "BEGIN; SET LOCAL search_path = " + SearchPath + ";\n" + sql + "\nCOMMIT;"
}

package catalog

import "fmt"

// ConfirmationSequence holds the last index that a connector has read from the server and returned to it. A sequence is
// outside of transactions, and an unlogged one writes no WAL.
const ConfirmationSequence = "confirmed_index"

// floorSQL takes the schema, the result of formatConfirmationGrant, and the name. get_floor adds 1, so that a connector reaches the floor
// only through a heartbeat that commits after the call, and checks for DDL then. After a restore the old offset gives floors that lost
// commits satisfy, so it waits for the verification of a new run. A memory snapshot restores the run too, with the backends of the
// connectors. While there are any, it therefore waits for a confirmation, or for a connector to reconnect and end the verification.
// An outage of the connectors must not fail the application's SQL, and those of an earlier release never set the sequence.
// A confirmation above the server's position has an offset that the transaction's snapshot does not show.
const floorSQL = `CREATE UNLOGGED SEQUENCE %[1]s.` + ConfirmationSequence + `;
GRANT SELECT ON SEQUENCE %[1]s.` + ConfirmationSequence + ` TO PUBLIC;
%[2]s
CREATE OR REPLACE FUNCTION %[1]s.get_floor() RETURNS bigint LANGUAGE plpgsql SECURITY DEFINER SET search_path = ` + SearchPath + ` AS $$
DECLARE
  start_lsn bigint := pg_current_wal_insert_lsn() - '0/0';
  waited_seconds float8 := 0;
  delay_seconds float8;
  verified_offset bigint;
  is_confirmed boolean;
BEGIN
  LOOP
    SELECT index_offset, NOT is_called OR last_value - index_offset >= start_lsn INTO verified_offset, is_confirmed FROM %[1]s.state, %[1]s.` + ConfirmationSequence + `
      WHERE verified_start = pg_postmaster_start_time() AND last_value - index_offset <= pg_current_wal_insert_lsn() - '0/0';
    IF FOUND THEN
      IF NOT is_confirmed AND (waited_seconds >= 0.05 OR NOT EXISTS (SELECT FROM pg_replication_slots WHERE active AND starts_with(slot_name, '%[3]s__'))) THEN
        PERFORM pg_stat_clear_snapshot();
        is_confirmed := waited_seconds >= 5 OR NOT EXISTS (SELECT FROM pg_stat_activity
          WHERE datname = current_database() AND starts_with(application_name, '%[3]s__') AND strpos(application_name, ':') > 0);
      END IF;
      IF is_confirmed THEN RETURN verified_offset + start_lsn + 1; END IF;
    END IF;
    EXIT WHEN waited_seconds >= 5;
    delay_seconds := CASE WHEN waited_seconds < 0.05 THEN 0.001 ELSE 0.02 END;
    PERFORM pg_sleep(delay_seconds);
    waited_seconds := waited_seconds + delay_seconds;
  END LOOP;
  RAISE 'no freshpath connector has verified the history of this server; waited for 5 s';
END $$;`

// writersGrantSQL takes the schema. Running connectors may use other roles than the one that has checked the database, and
// would fail as soon as the sequence exists. A role that may update the state table already controls get_floor.
const writersGrantSQL = `DO $$
DECLARE writer text;
BEGIN
  FOR writer IN SELECT coalesce(nullif(grantee, 0)::regrole::text, 'PUBLIC') FROM pg_class, aclexplode(coalesce(relacl, acldefault('r', relowner)))
    WHERE oid = '%[1]s.state'::regclass AND privilege_type = 'UPDATE'
  LOOP
    EXECUTE 'GRANT UPDATE ON SEQUENCE %[1]s.` + ConfirmationSequence + ` TO ' || writer;
  END LOOP;
END $$;`

func (c *Catalog) formatConfirmationGrant() string {
	return fmt.Sprintf("GRANT UPDATE ON SEQUENCE %s.%s TO %s;", c.schema, ConfirmationSequence, c.role)
}

func (c *Catalog) formatFloorSQL() string {
	return fmt.Sprintf(floorSQL, c.schema, c.formatConfirmationGrant(), c.name)
}

// newFloorUpgrade returns the finding for a schema without ConfirmationSequence.
func (c *Catalog) newFloorUpgrade() Finding {
	return Finding{
		Problem:   fmt.Sprintf("function %s.get_floor() is from an earlier release, and does not detect a rollback to a memory snapshot", c.schema),
		IsWarning: true,
		SQL:       "BEGIN; SET LOCAL search_path = " + SearchPath + ";\n" + c.formatFloorSQL() + "\n" + fmt.Sprintf(writersGrantSQL, c.schema) + "\nCOMMIT;",
	}
}

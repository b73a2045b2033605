package catalog

import "fmt"

// ConfirmationSequence holds the last index that a connector has read from the server and returned to it. A sequence is
// outside of transactions, and an unlogged one writes no WAL.
const ConfirmationSequence = "confirmed_index"

// floorSQL takes the schema, the result of formatConfirmationGrant, and the first value of the sequence.
// get_floor adds 1, so that a connector reaches the floor only through
// a heartbeat that commits after the call, and checks for DDL then. After a restore the old offset gives floors that lost commits
// satisfy. It therefore waits for the verification of a new run, and for a confirmation, since a memory snapshot restores the run too.
// A negative value ends the second wait, for connectors of an earlier release, which never set the sequence.
const floorSQL = `CREATE UNLOGGED SEQUENCE %[1]s.` + ConfirmationSequence + ` MINVALUE -1 START %[3]d;
GRANT SELECT ON SEQUENCE %[1]s.` + ConfirmationSequence + ` TO PUBLIC;
%[2]s
CREATE OR REPLACE FUNCTION %[1]s.get_floor() RETURNS bigint LANGUAGE plpgsql SECURITY DEFINER SET search_path = ` + SearchPath + ` AS $$
DECLARE
  start_lsn bigint := pg_current_wal_insert_lsn() - '0/0';
  waited_seconds float8 := 0;
  delay_seconds float8;
  verified_offset bigint;
BEGIN
  WHILE waited_seconds < 5 LOOP
    SELECT index_offset INTO verified_offset FROM %[1]s.state, %[1]s.` + ConfirmationSequence + ` WHERE verified_start = pg_postmaster_start_time()
      AND (last_value < 0 OR last_value - index_offset BETWEEN start_lsn AND pg_current_wal_insert_lsn() - '0/0');
    IF FOUND THEN RETURN verified_offset + start_lsn + 1; END IF;
    delay_seconds := CASE WHEN waited_seconds < 0.05 THEN 0.001 ELSE 0.02 END;
    PERFORM pg_sleep(delay_seconds);
    waited_seconds := waited_seconds + delay_seconds;
  END LOOP;
  RAISE 'no freshpath connector has verified the history of this server during this call; waited for 5 s';
END $$;`

func (c *Catalog) formatConfirmationGrant() string {
	return fmt.Sprintf("GRANT UPDATE ON SEQUENCE %s.%s TO %s;", c.schema, ConfirmationSequence, c.role)
}

func (c *Catalog) formatFloorSQL(firstValue int) string {
	return fmt.Sprintf(floorSQL, c.schema, c.formatConfirmationGrant(), firstValue)
}

// newFloorUpgrade returns the finding for a schema without ConfirmationSequence. Connectors run regardless.
func (c *Catalog) newFloorUpgrade() Finding {
	return Finding{
		Problem: fmt.Sprintf("function %s.get_floor() is from an earlier release, and does not detect a rollback to a memory snapshot", c.schema),
		SQL:     "BEGIN; SET LOCAL search_path = " + SearchPath + ";\n" + c.formatFloorSQL(-1) + "\nCOMMIT;",
	}
}

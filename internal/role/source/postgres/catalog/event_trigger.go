package catalog

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// suspendedSuffix ends the name of a publication that publishes nothing. It holds the tables that the event triggers
// have taken out of the connector's publication.
const suspendedSuffix = "__suspended"

// triggerBodySQL takes the name of the publication, which needs no quoting, and suspendedSuffix. Its condition for
// "rejected" is that of CheckCmdReplicaIdentity. It reads only the tables that the command names or has locked, and never fails it.
const triggerBodySQL = `
DECLARE
  altered oid[];
  listed record;
  leaf regclass;
  is_indirect boolean;
  is_rejected boolean;
BEGIN
  IF tg_event = 'ddl_command_end' THEN
    SELECT array_agg(objid), bool_or(tg_tag = 'ALTER TABLE' AND (SELECT relhassubclass FROM pg_class WHERE oid = objid)) INTO altered, is_indirect
      FROM pg_event_trigger_ddl_commands() WHERE object_type LIKE 'table%%' AND schema_name <> 'pg_temp';
  ELSE
    is_indirect := tg_tag <> 'ALTER TABLE' AND EXISTS (SELECT FROM pg_event_trigger_dropped_objects() WHERE object_type IN ('index', 'table', 'table column') AND NOT is_temporary);
  END IF;
  IF is_indirect THEN
    altered := ARRAY(SELECT DISTINCT relation FROM pg_locks WHERE pid = pg_backend_pid() AND mode LIKE '%%Exclusive%%' AND mode <> 'RowExclusiveLock');
  END IF;
  FOR listed IN SELECT prrelid::regclass AS root, bool_or(pubname = '%[1]s') AS is_published, bool_or(pubname <> '%[1]s') AS is_suspended, array_agg(id) AS members
    FROM unnest(altered) AS id, LATERAL (SELECT id UNION SELECT relid::oid FROM pg_partition_ancestors(id)) AS ancestors (ancestor)
    JOIN pg_publication_rel ON prrelid = ancestor JOIN pg_publication p ON p.oid = prpubid
    WHERE pubname IN ('%[1]s', '%[1]s%[2]s') AND prqual IS NULL AND prattrs IS NULL GROUP BY 1
  LOOP
    FOR leaf IN SELECT inhrelid FROM pg_inherits i JOIN pg_class c ON c.oid = inhrelid
      WHERE inhrelid IN (SELECT unnest(listed.members)) AND relkind = 'r' AND relreplident = 'd' AND age(i.xmin) <= 0
      AND (SELECT relkind = 'p' AND relreplident = 'f' FROM pg_class WHERE oid = listed.root)
    LOOP
      EXECUTE format('ALTER TABLE %%s REPLICA IDENTITY FULL', leaf);
    END LOOP;
    WITH RECURSIVE tree (id) AS (SELECT unnest(CASE WHEN listed.is_published THEN listed.members ELSE ARRAY[listed.root::oid] END)
      UNION SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = id JOIN pg_class ON oid = id WHERE NOT listed.is_published AND relkind = 'p')
    SELECT coalesce(bool_or(relreplident <> 'f' AND indkey IS NULL OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND NOT attisdropped
        AND (relreplident = 'f' OR attnum = ANY (indkey)) AND (attgenerated = 'v' OR attgenerated = 's' AND to_jsonb(p) ->> 'pubgencols' = 'n'))), false) INTO STRICT is_rejected
      FROM tree JOIN pg_class c ON c.oid = id AND relkind = 'r' AND relpersistence = 'p' JOIN pg_publication p ON pubname = '%[1]s'
      LEFT JOIN pg_index ON indrelid = c.oid AND indisvalid AND indimmediate AND (relreplident = 'd' AND indisprimary OR relreplident = 'i' AND indisreplident);
    IF is_rejected <> listed.is_suspended THEN
      EXECUTE format('ALTER PUBLICATION %[1]s%[2]s %%s TABLE ONLY %%s', CASE WHEN is_rejected THEN 'ADD' ELSE 'DROP' END, listed.root);
    END IF;
    IF is_rejected = listed.is_published THEN
      EXECUTE format('ALTER PUBLICATION "%[1]s" %%s TABLE ONLY %%s', CASE WHEN is_rejected THEN 'DROP' ELSE 'ADD' END, listed.root);
    END IF;
  END LOOP;
EXCEPTION WHEN OTHERS THEN
  RAISE WARNING 'cannot adapt publication %[1]s to this command: %%', SQLERRM;
END`

// triggersSQL takes the name, suspendedSuffix and the function's body. The function is dropped first, because a replaced
// one would keep its owner. It turns off other event triggers, which would run with the privileges of its owner.
const triggersSQL = `DO $setup$ BEGIN
SET LOCAL client_min_messages = warning;
DROP FUNCTION IF EXISTS "%[1]s".adapt_publication() CASCADE;
CREATE FUNCTION "%[1]s".adapt_publication() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER SET search_path = ` + SearchPath + `
  SET event_triggers = off SET jit = off SET enable_seqscan = off SET enable_hashjoin = off SET enable_mergejoin = off SET plan_cache_mode = force_generic_plan
  AS $body$%[3]s$body$;
CREATE EVENT TRIGGER %[1]s__alter ON ddl_command_end WHEN TAG IN ('CREATE TABLE', 'CREATE SCHEMA', 'ALTER TABLE') EXECUTE FUNCTION "%[1]s".adapt_publication();
CREATE EVENT TRIGGER %[1]s__drop ON sql_drop EXECUTE FUNCTION "%[1]s".adapt_publication();
ALTER EVENT TRIGGER %[1]s__alter ENABLE ALWAYS;
ALTER EVENT TRIGGER %[1]s__drop ENABLE ALWAYS;
IF NOT EXISTS (SELECT FROM pg_catalog.pg_publication WHERE pubname = '%[1]s%[2]s') THEN CREATE PUBLICATION %[1]s%[2]s WITH (publish = ''); END IF;
EXCEPTION WHEN insufficient_privilege THEN RAISE WARNING 'the event triggers are not created: %%', SQLERRM;
END $setup$;`

// CheckEventTriggers returns a warning unless DDL that would make PostgreSQL reject the updates of a published table
// takes that table out of the publication. Its SQL needs the schema.
func (c *Catalog) CheckEventTriggers(ctx context.Context, conn *pgx.Conn) ([]Finding, error) {
	body := fmt.Sprintf(triggerBodySQL, c.name, suspendedSuffix)
	var isInstalled bool
	err := conn.QueryRow(ctx, `SELECT count(*) = 2 AND EXISTS (SELECT FROM pg_publication WHERE pubname = $2) FROM pg_event_trigger JOIN pg_proc p ON p.oid = evtfoid
		WHERE evtname IN ($1 || '__alter', $1 || '__drop') AND evtenabled <> 'D' AND prosrc = $3`, c.name, c.name+suspendedSuffix, body).Scan(&isInstalled)
	if err != nil || isInstalled {
		return nil, err
	}
	return []Finding{{
		IsWarning: true, SQL: fmt.Sprintf(triggersSQL, c.name, suspendedSuffix, body),
		Problem: "without these event triggers, which only a superuser can create, PostgreSQL rejects the updates of a mapped table after DDL that leaves it no replica identity",
	}}, nil
}

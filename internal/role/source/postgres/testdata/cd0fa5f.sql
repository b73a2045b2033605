\set ON_ERROR_STOP on
-- warning: synchronous_standby_names is empty: durability (P1) is PostgreSQL's own promise for one disk, and a deposed primary is noticed only if the connectors reach the new one
-- error: schema "freshpath" has no state table
BEGIN; SET LOCAL search_path = pg_catalog, pg_temp;
CREATE SCHEMA IF NOT EXISTS "freshpath";
GRANT USAGE ON SCHEMA "freshpath" TO PUBLIC;
CREATE TABLE "freshpath".state (format_version integer PRIMARY KEY, cluster_id text NOT NULL, index_offset bigint NOT NULL, is_loaded boolean NOT NULL,
  verified_start timestamptz NOT NULL, ceiling_index bigint NOT NULL, ceiling_time timestamptz NOT NULL);
INSERT INTO "freshpath".state VALUES (1, gen_random_uuid(), 0, false, pg_postmaster_start_time(), pg_current_wal_insert_lsn() - '0/0' + 1099511627776, now());
CREATE TABLE "freshpath".system_rows (name text PRIMARY KEY, value bytea NOT NULL);
CREATE UNLOGGED SEQUENCE "freshpath".confirmed_index;
GRANT SELECT ON SEQUENCE "freshpath".confirmed_index TO PUBLIC;
GRANT UPDATE ON SEQUENCE "freshpath".confirmed_index TO freshpath;
CREATE OR REPLACE FUNCTION "freshpath".get_floor() RETURNS bigint LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
  start_lsn bigint := pg_current_wal_insert_lsn() - '0/0';
  waited_seconds float8 := 0;
  delay_seconds float8;
  verified_offset bigint;
  is_confirmed boolean;
BEGIN
  LOOP
    SELECT index_offset, NOT is_called OR last_value - index_offset >= start_lsn INTO verified_offset, is_confirmed FROM "freshpath".state, "freshpath".confirmed_index
      WHERE verified_start = pg_postmaster_start_time() AND last_value - index_offset <= pg_current_wal_insert_lsn() - '0/0';
    IF FOUND THEN
      IF NOT is_confirmed AND (waited_seconds >= 0.05 OR NOT EXISTS (SELECT FROM pg_replication_slots WHERE active AND starts_with(slot_name, 'freshpath__'))) THEN
        PERFORM pg_stat_clear_snapshot();
        is_confirmed := waited_seconds >= 5 OR NOT EXISTS (SELECT FROM pg_stat_activity
          WHERE datname = current_database() AND starts_with(application_name, 'freshpath__') AND strpos(application_name, ':') > 0);
      END IF;
      IF is_confirmed THEN RETURN verified_offset + start_lsn + 1; END IF;
    END IF;
    EXIT WHEN waited_seconds >= 5;
    delay_seconds := CASE WHEN waited_seconds < 0.05 THEN 0.001 ELSE 0.02 END;
    PERFORM pg_sleep(delay_seconds);
    waited_seconds := waited_seconds + delay_seconds;
  END LOOP;
  RAISE 'no freshpath connector has verified the history of this server; waited for 5 s';
END $$;
GRANT EXECUTE ON FUNCTION "freshpath".get_floor() TO PUBLIC;
COMMIT;
-- error: role freshpath may not write the tables of schema "freshpath"
GRANT SELECT, INSERT, UPDATE ON "freshpath".state, "freshpath".system_rows TO freshpath;
-- error: publication "freshpath" does not exist
CREATE PUBLICATION "freshpath" WITH (publish_generated_columns = stored);
-- error: publication "freshpath" lacks table "freshpath".system_rows
ALTER PUBLICATION "freshpath" ADD TABLE "freshpath".system_rows;
-- error: publication "freshpath" lacks table public.prices
ALTER PUBLICATION "freshpath" ADD TABLE public.prices;
-- error: role freshpath may not read table public.prices
GRANT SELECT ON public.prices TO freshpath;

package postgres

import (
	"context"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
)

// pauseLoadSQL makes the record that ends a load wait for advisory lock 1, after every row has been staged.
const pauseLoadSQL = `CREATE FUNCTION pause_load() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
		IF convert_from(OLD.value, 'UTF8')::jsonb ? 'Earlier' AND NOT convert_from(NEW.value, 'UTF8')::jsonb ? 'Earlier'
		THEN
			IF NOT pg_try_advisory_xact_lock_shared(1) THEN PERFORM nextval('public.paused'); RAISE 'paused'; END IF;
		END IF;
		RETURN NEW;
	END $$;
	CREATE SEQUENCE paused; GRANT ALL ON paused TO PUBLIC;
	CREATE TRIGGER pause_load BEFORE UPDATE ON freshpath.system_rows FOR EACH ROW WHEN (NEW.name = 'table:stock')
		EXECUTE FUNCTION pause_load()`

func (r *onlineRun) waitForUnit(isExpected bool) {
	poller.WaitUntil(r.t, "the new mapping was served", func() bool {
		result, err := r.newFlooredSession().Get(r.t.Context(), "stock:{4}:999")
		return err == nil && strings.Contains(string(result.Value), `"unit"`) == isExpected
	})
}

// One change removes a column and the other adds it again, with a view of it. Every kind of node is killed.
func TestMappingChangeKeepsTheTableCurrent(t *testing.T) {
	t.Parallel()
	r := startOnlineRun(t, 2)
	r.server.Execute(pauseLoadSQL)
	holder, err := pgx.Connect(t.Context(), pgtest.FormatURL(r.server))
	require.NoError(t, err)
	defer func() { _ = holder.Close(t.Context()) }()
	execute := func(sql string) {
		_, err := holder.Exec(t.Context(), sql)
		require.NoError(t, err)
	}
	fetchPlan := func(text string) string {
		plan, _ := testcluster.RunProgram(t, testcluster.BuildExecutable(t), "config", "plan",
			testcluster.WriteFile(t, "config.yaml", text), "--address", r.cluster.GetManifest().Nodes[0].HTTPAddress)
		return plan
	}
	joinsNewTable := strings.NewReplacer("[store]", "[store, shop]", `shop: "store:`, `shop: "shop:`,
		`key: "store:{id}"}`, `key: "store:{id}"}, {from: stores, key: "shop:{id}"}`)
	require.Regexp(t, "^card +refused until table shop is loaded\nshop +loaded.*\n$",
		fetchPlan(joinsNewTable.Replace(onlineConfig)))
	stageMapping := func(text, expectedPlan string) {
		require.Regexp(t, "^stock +reloaded beside the present mapping.*\n"+expectedPlan+"$", fetchPlan(text))
		execute("SELECT pg_advisory_lock(1), setval('paused', 1)")
		applyConfig(t, testcluster.BuildExecutable(t), r.cluster, text)
		r.server.WaitUntil("SELECT last_value > 1 FROM paused")
		r.server.Execute("UPDATE stock SET unit = NULL WHERE (store, sku) = (3, 910); DELETE FROM stock WHERE sku = 1001")
		r.requireRowsOfSQL()
	}
	ctx, stop := context.WithCancel(t.Context())
	readCtx, stopReads := context.WithCancel(ctx)
	var writer, reader sync.WaitGroup
	defer writer.Wait()
	defer reader.Wait()
	defer stop()
	defer stopReads()
	reader.Go(func() { r.readSnapshots(readCtx) })
	writer.Go(func() { r.writeTransfers(ctx) })
	connectors := r.cluster.GetManifest().SelectNodes("source", "")

	stageMapping(strings.Replace(onlineConfig, `:sku"}`, `:sku", columns: [store, sku, units, balance]}`, 1), "")
	r.restartNodes(connectors[0].Name)
	waitUntilReady(t, connectors[0].HTTPAddress)
	r.requireRowsOfSQL()
	execute("SELECT pg_advisory_unlock(1)")
	r.waitForUnit(false)
	r.omittedColumns = "unit"
	r.requireRowsOfSQL()
	stopReads()
	reader.Wait()

	stageMapping(strings.Replace(onlineConfig, "copy, card]", "copy, card, unit]", 1)+
		"\n  unit: {from: \"stock:{<store>}:<sku>\", key: \"unit:{<store>}:<sku>\", select: {unit: row.unit}}",
		"unit +refused until the new mappings.*\n")
	_, err = r.newFlooredSession().Get(t.Context(), "unit:{1}:900")
	require.ErrorContains(t, err, "waits for the load of a new mapping")
	for _, nodes := range []string{"view", "cache", connectors[1].Name} {
		r.restartNodes(nodes)
		r.requireRowsOfSQL()
	}
	execute("SELECT pg_advisory_unlock(1)")
	r.waitForUnit(true)
	r.omittedColumns = ""
	r.requireRowsOfSQL()
	poller.WaitUntil(t, "the new view was served", func() bool {
		result, err := r.newFlooredSession().Get(t.Context(), "unit:{1}:900")
		require.True(t, err != nil || string(result.Value) == `{"unit":"kg"}`, "value=%s", result.Value)
		return err == nil
	})
}

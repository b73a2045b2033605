package views

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/role/source/postgres"
	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
	"github.com/betterfield/freshpath/internal/role/view/dataflow"
	"github.com/betterfield/freshpath/internal/viewlang"
)

// database holds the mapped rows of a server, as a connector converts them.
type database struct {
	t    *testing.T
	conn *pgx.Conn
	// mappings, tables and rows are by base table. Each mapping is an item of postgres.tables.
	mappings map[string]string
	tables   map[string]viewlang.Table
	rows     map[string]map[string]string
}

func formatMapping(from, key string) string { return fmt.Sprintf("{from: %s, key: %q}", from, key) }

// loadDatabase completes the setup of server for mappings, and reads their rows.
func loadDatabase(t *testing.T, server *pgtest.Server, mappings map[string]string) *database {
	d := &database{t: t, mappings: mappings, rows: map[string]map[string]string{}}
	cfg, err := config.Parse("test.yaml", d.formatConfig(slices.Sorted(maps.Keys(mappings)), nil))
	require.NoError(t, err)
	findings, err := postgres.Check(t.Context(), pgtest.FormatURL(server), cfg, 1)
	require.NoError(t, err)
	server.RunScript(catalog.FormatScript(findings))
	d.conn, err = pgx.Connect(t.Context(), pgtest.FormatURL(server)+"&timezone=UTC")
	require.NoError(t, err)
	t.Cleanup(func() { _ = d.conn.PgConn().Conn().Close() })
	var inspected *catalog.Catalog
	require.NoError(t, catalog.ReadInSnapshot(t.Context(), d.conn, func(tx pgx.Tx) (err error) {
		inspected, err = catalog.Inspect(t.Context(), tx, cfg.Postgres.Name, cfg)
		return err
	}))
	require.Empty(t, inspected.Problems)
	d.tables = inspected.Config.Typing.Tables
	for table, shape := range inspected.Shapes {
		d.rows[table] = d.readRows(shape)
		for key := range d.rows[table] {
			require.NoError(t, inspected.Config.FindTable([]byte(table)).CheckKey([]byte(key)))
			for length := range len(key) + 1 {
				require.NoError(t, inspected.Config.FindTable([]byte(table)).CheckKeyStart([]byte(key[:length])))
			}
		}
	}
	return d
}

func (d *database) queryTexts(sql string) [][][]byte {
	result := d.conn.PgConn().ExecParams(d.t.Context(), sql, nil, nil, nil, nil).Read()
	require.NoError(d.t, result.Err, sql)
	return result.Rows
}

func (d *database) readRows(shape *catalog.Shape) map[string]string {
	rows := map[string]string{}
	var names []string
	for _, column := range shape.Columns {
		names = append(names, catalog.QuoteName(column.Name))
	}
	for _, texts := range d.queryTexts("SELECT " + strings.Join(names, ", ") + " FROM " + shape.From) {
		fields := make([]catalog.Field, len(shape.Columns))
		for i := range fields {
			fields[i].Text = texts[i]
		}
		key, err := shape.AppendKey(nil, fields)
		require.NoError(d.t, err)
		rows[string(key)] = string(shape.EncodeValue(key, fields, nil))
	}
	return rows
}

// formatConfig returns a file with tables, and with views, which holds the YAML fields of each view by its name.
func (d *database) formatConfig(tables []string, views map[string]string) []byte {
	viewNames := slices.Sorted(maps.Keys(views))
	text := fmt.Appendf(nil, "paths: {all: {tables: [%s], budget: 5s}}\npostgres:\n  tables:\n",
		strings.Join(slices.Concat(tables, viewNames), ", "))
	for _, table := range tables {
		text = fmt.Appendf(text, "    - %s\n", d.mappings[table])
	}
	text = append(text, "views:\n"...)
	for _, name := range viewNames {
		text = fmt.Appendf(text, "  %s: {%s}\n", name, views[name])
	}
	return text
}

// compileView returns the view called v in text, which may have a Refusal.
func (d *database) compileView(text []byte, isUntyped bool) *config.Table {
	typing := config.Typing{Tables: d.tables}
	if isUntyped {
		typing.UntypedViews = []string{config.AllViews}
	}
	cfg, err := config.ParseTyped("test.yaml", text, typing)
	require.NoError(d.t, err, "%s", text)
	return cfg.FindTable([]byte("v"))
}

// builtView is a view on two builders, each with half of the slots.
type builtView []*dataflow.Pipeline

// buildView loads every other input row from a snapshot, and applies the rest as a transaction.
func (d *database) buildView(view *config.View) (built builtView) {
	const middle = keyspace.SlotCount / 2
	var batches [2]change.Batch
	for _, table := range view.BaseTables {
		for i, key := range slices.Sorted(maps.Keys(d.rows[table])) {
			if value := []byte(d.rows[table][key]); i%2 == 0 {
				batches[0] = batches[0].AppendSet(1, []byte(key), value)
			} else {
				batches[1] = batches[1].AppendSet(2, []byte(key), value)
			}
		}
	}
	for _, slots := range []keyspace.SlotRange{{End: middle}, {Start: middle, End: keyspace.SlotCount}} {
		options := dataflow.Options{View: view, Slots: slots, Index: 1, ReportError: func([]byte, *viewlang.RowError) {}}
		pipeline, filter := dataflow.New(options), options.BuildInputFilter()
		pipeline.LoadRows(filter.AppendMatches(nil, batches[0], 0))
		pipeline.FinishLoad()
		pipeline.ApplyChanges(slices.Collect(filter.AppendMatches(nil, batches[1], 0).All()))
		built = append(built, pipeline)
	}
	return built
}

func (b builtView) findPipeline(key []byte) *dataflow.Pipeline {
	slot := keyspace.ComputeSlot(key)
	return b[slices.IndexFunc(b, func(pipeline *dataflow.Pipeline) bool { return pipeline.Slots.Contains(slot) })]
}

// readRow returns "" for an absent row.
func (b builtView) readRow(key string) string {
	value, _ := b.findPipeline([]byte(key)).ReadRow(new([]byte), []byte(key))
	return string(value)
}

// readGroups returns each group of an ordered view that has one of rows, as a JSON array or a failure.
func (b builtView) readGroups(t *testing.T, rows map[string]string) map[string]string {
	groups := map[string]string{}
	for key := range rows {
		groupKey := strings.TrimSuffix(string(keyspace.AppendPrintableKey(nil, keyspace.GetGroupPrefix([]byte(key)))), "|")
		prefix := keyspace.AppendGroupPrefix(nil, []byte(groupKey))
		var values []string
		err := b.findPipeline([]byte(groupKey)).ScanRows(
			keyspace.Bounds{Lower: prefix, Upper: keyspace.ComputePrefixEnd(prefix)},
			func(_, value []byte, _ freshness.CommitIndex) bool {
				values = append(values, string(value))
				return true
			})
		if groups[groupKey] = "[" + strings.Join(values, ",") + "]"; err != nil {
			require.IsType(t, lookup.RowFailureError(""), err)
			groups[groupKey] = string(lookup.EncodeRowFailure(err.Error()))
		}
	}
	return groups
}

func (b builtView) listRows() map[string]string {
	rows := map[string]string{}
	for _, pipeline := range b {
		for key := range pipeline.TakeSnapshot().ListKeys() {
			rows[string(key)] = b.readRow(string(key))
		}
	}
	return rows
}

// computeRow returns the row at key as a cache computes it, for a view with CanEscalate.
func (d *database) computeRow(view *config.View, key string) string {
	inputs := make([]viewlang.Input, 1+len(view.Joins))
	for i := range inputs {
		inputKey, exists := view.AppendInputKey(nil, []byte(key), i)
		if value, isFound := d.rows[string(keyspace.GetTable(inputKey))][string(inputKey)]; exists && isFound {
			inputs[i] = viewlang.Input{Value: []byte(value), Version: 1}
		}
	}
	if row, isFound := view.AppendRow(nil, []byte(key), inputs); isFound {
		return string(row)
	}
	return ""
}

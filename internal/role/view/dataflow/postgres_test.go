package dataflow_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/role/view/viewtest"
	"github.com/betterfield/freshpath/internal/viewlang"
)

// parseWithColumns gives each mapped table all columns of columnTypes.
func parseWithColumns(t *testing.T, columnTypes map[string]string, content string) *config.Config {
	untyped, tables := viewtest.ParseConfig(t, content), map[string]viewlang.Table{}
	for _, mapping := range untyped.Postgres.Tables {
		table := viewlang.Table{
			From: mapping.From, KeyLiterals: mapping.KeyLiterals, IsSingleValue: mapping.ValueColumn != "",
		}
		for _, name := range mapping.KeyColumns {
			table.KeyColumns = append(table.KeyColumns, viewlang.Column{Name: name, Type: columnTypes[name]})
		}
		for name, dataType := range columnTypes {
			if !table.IsSingleValue || name == mapping.ValueColumn {
				table.ValueColumns = append(table.ValueColumns, viewlang.Column{Name: name, Type: dataType})
			}
		}
		tables[mapping.GetName()] = table
	}
	return untyped.Recompile(config.Typing{Tables: tables})
}

// newPostgresHarness is newViewHarness for views that a `postgres` section follows.
func newPostgresHarness(t *testing.T, columnTypes map[string]string, views string) *harness {
	return newHarness(parseWithColumns(t, columnTypes, viewPaths+views).FindTable([]byte("v")).View, keyspace.AllSlots)
}

func TestBuilderReceivesAllRowsOfTableWhoseTagCanHaveAnotherSpelling(t *testing.T) {
	for _, test := range []struct {
		belowKey, pattern string
		isPartitioned     bool
	}{
		{"{<row.time>}", "{<time>}", false},
		{"<row.time>", "<time>", false},
		{"{<id>}:<row.time>", "{<id>}:<time>", true},
	} {
		columnTypes := map[string]string{"id": "integer", "n": "integer", "time": "timestamp without time zone"}
		h := newPostgresHarness(t, columnTypes, fmt.Sprintf(`
  below: {from: "t:{<id>}:<n>", key: "below:%[1]s", aggregate: {n: count()}}
  v: {from: "below:%[2]s", join: {j: "u:%[2]s"}, key: "v:%[2]s", select: j}
postgres: {tables: [{from: t, key: "t:{id}:n"}, {from: u, key: "u:%[2]s"}]}`, test.belowKey, test.pattern))
		require.Equal(t, test.isPartitioned, slices.Contains(h.BuildInputFilter().Partition.Tables, "u"), test)
	}
}

// A value reaches the group and the join through each combination of a key part, a field and a view's selection.
func TestValueHasOneGroupAndJoinsItInEveryEncoding(t *testing.T) {
	sources := []string{
		"code", "row.code", "row.list[0]", "row.lowered", "row.label", "row.name ?? code", "row.name ?? row.code",
		"row.name == nil ? lower(code) : row.name", "row.name ?? (code + '')",
	}
	for _, groupKey := range sources {
		for _, placeholder := range sources {
			columnTypes := map[string]string{"code": "text", "name": "text", "id": "integer", "n": "integer"}
			h := newHarness(parseWithColumns(t, columnTypes, fmt.Sprintf(`
paths: {all: {tables: [t, u, selected, grouped, v], budget: 2s}}
postgres: {tables: [{from: t, key: "t:code:id"}, {from: u, key: "u:code", value: n}]}
views:
  selected:
    from: t:<code>:<id>
    key: selected:<code>:<id>
    select: {code: code, list: "[code]", name: row.name, lowered: lower(code), label: "row.name ?? code"}
  grouped: {from: "selected:<code>:<id>", key: "grouped:<%[1]s>", aggregate: {total: sum(id)}}
  v:
    from: selected:<code>:<id>
    join: {group: "grouped:<%[2]s>", value: "u:<%[2]s>", own: "t:<%[2]s>:<id>"}
    key: v:<id>
    select: "[group.total, value, own != nil]"`, groupKey, placeholder)).FindTable([]byte("v")).View, keyspace.AllSlots)
			h.writeRows(t, 2, "t:a%3Ab:1", `{"name":null}`, "t:a%3Ab:2", `{"name":"a:b"}`, "t:5%25:4", `{"name":null}`,
				"t:5%2525:8", `{"name":"5%25"}`, "u:a:b", "10", "u:5%", "20", "u:5%25", "30")
			require.Equal(t, []string{"[3,10,true]", "[3,10,true]", "[4,20,true]", "[8,30,true]"},
				[]string{h.readRow("v:1"), h.readRow("v:2"), h.readRow("v:4"), h.readRow("v:8")},
				"groupKey=%s placeholder=%s", groupKey, placeholder)
		}
	}
}

func TestNumberWithoutFixedScaleIsJoinedThroughView(t *testing.T) {
	h := newPostgresHarness(t, map[string]string{"rate": "numeric", "n": "integer"}, `
  below: {from: "u:<rate>", key: "below:<float(rate)>"}
  v: {from: "t:<rate>", join: {j: "below:<rate>"}, key: "v:<rate>", select: j.n}
postgres: {tables: [{from: t, key: "t:rate"}, {from: u, key: "u:rate"}]}`)
	h.writeRows(t, 2, "t:19.0", `{}`, "u:19.00", `{"n":1}`)
	require.Equal(t, "1", h.subscriberRows["v:19.0"])
	h.writeRows(t, 3, "u:19.00", "", "u:19", `{"n":2}`)
	require.Equal(t, "2", h.subscriberRows["v:19.0"])
}

package dataflow_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/viewlang/keyformat"
)

func TestStandInFailsTheGroupsOfItsTrueKey(t *testing.T) {
	previous := parseWithColumns(t, map[string]string{"owner": "integer", "directory": "text", "name": "text"}, `
paths: {all: {tables: [file, copy, grouped, above, measured, filtered, owned, divided], budget: 2s, policy: refuse}}
postgres: {tables: [{from: files, key: "file:{owner}:directory:name"}]}
views:
  copy: {from: "file:{<o>}:<d>:<n>", key: "copy:{<o>}:<d>:<n>", select: row.owner}
  grouped: {from: "file:{<o>}:<d>:<n>", key: "grouped:{<o>}:<d>", aggregate: {n: count()}}
  above: {from: "copy:{<o>}:<d>:<n>", key: "above:{<o>}:<d>", aggregate: {n: count()}}
  measured: {from: "file:{<o>}:<d>:<n>", key: "measured:{<o>}:<len(d)>", aggregate: {n: count()}}
  filtered: {from: "file:{<o>}:<d>:<n>", where: len(d) == 1500, key: "filtered:{<o>}", aggregate: {n: count()}}
  divided: {from: "file:{<o>}:<stem>.<extension>:<n>", key: "divided:{<o>}:<extension>", aggregate: {n: count()}}
  owned: {from: "file:{<o>}:<d>:<n>", key: "owned:{<o>}", aggregate: {n: count()}}
`)
	current := previous.Recompile(config.Typing{Tables: previous.Typing.Tables, HasCanonicalText: true})
	directory := strings.Repeat("d", 1500)
	standIn := string(keyformat.FindStandInPrefix(current.Postgres.Tables[0].KeyLiterals, []byte("file:{1}:"+directory+":"))) +
		strings.Repeat("0", 2*keyformat.StandInHashBytes) + ":name"
	for name, suffix := range map[string]string{
		"grouped": ":" + directory, "above": ":" + directory, "measured": ":1500", "filtered": "", "owned": "",
	} {
		view := current.FindTable([]byte(name)).View
		require.Equal(t, name == "owned", previous.HasView(view), "view=%s", name)
		h, key := newHarness(view, keyspace.AllSlots), name+":{1}"+suffix
		h.writeRows(t, 2, "file:{1}:"+directory+":a", `{"owner":1}`, "file:{2}:"+directory+":a", `{"owner":2}`,
			"file:{1}:short:a", `{"owner":1}`, standIn, baseFailure)
		h.requireFailure(t, key, "row")
		require.Equal(t, `{"n":1}`, h.readRow(name+":{2}"+suffix))
		if len(suffix) > len(directory) {
			require.Equal(t, `{"n":1}`, h.readRow(name+":{1}:short"))
		}
		h.writeRows(t, 3, standIn, "")
		require.Contains(t, h.readRow(key), `{"n":`)
	}

	// The cut text can hold the separator.
	h := newHarness(current.FindTable([]byte("divided")).View, keyspace.AllSlots)
	h.writeRows(t, 2, "file:{1}:a.txt:a", `{"owner":1}`, standIn, baseFailure)
	h.requireFailure(t, "divided:{1}:txt", "row")
	h.writeRows(t, 3, standIn, "")
	require.Equal(t, `{"n":1}`, h.readRow("divided:{1}:txt"))
}

func TestStandInFailsNoRowThatItsKnownColumnsExclude(t *testing.T) {
	previous := parseWithColumns(t, map[string]string{"owner": "integer", "directory": "text", "name": "text"}, `
paths: {all: {tables: [file, constant, divided], budget: 2s, policy: refuse}}
postgres: {tables: [{from: files, key: "file:{owner}:directory:name"}]}
views:
  constant: {from: "file:{<o>}:a.txt:<n>", key: "constant:{<o>}", aggregate: {n: count()}}
  divided: {from: "file:{<o>}:<stem>.<extension>:<n>", key: "divided:{<o>}", aggregate: {n: count()}}
`)
	current := previous.Recompile(config.Typing{Tables: previous.Typing.Tables, HasCanonicalText: true})
	formatStandIn := func(prefix, suffix string) string {
		return string(keyformat.FindStandInPrefix(current.Postgres.Tables[0].KeyLiterals, []byte(prefix+strings.Repeat("x", 1500)))) +
			strings.Repeat("0", 2*keyformat.StandInHashBytes) + suffix
	}
	for _, name := range []string{"constant", "divided"} {
		h := newHarness(current.FindTable([]byte(name)).View, keyspace.AllSlots)
		h.writeRows(t, 2, "file:{1}:a.txt:a", `{"owner":1}`,
			formatStandIn("file:{1}:other:", ""), baseFailure, formatStandIn("file:{2}:a.txt:", ""), baseFailure)
		require.Equal(t, `{"n":1}`, h.readRow(name+":{1}"), "view=%s", name)
		h.requireFailure(t, name+":{2}", "row")

		h.writeRows(t, 3, formatStandIn("file:{1}:", ":a"), baseFailure)
		if name == "constant" {
			require.Equal(t, `{"n":1}`, h.readRow(name+":{1}"))
		} else {
			h.requireFailure(t, name+":{1}", "row")
		}
	}
}

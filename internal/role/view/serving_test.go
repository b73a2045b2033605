package view

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/role/view/viewtest"
)

func TestOnlyAShardedBuilderCanLackAStandIn(t *testing.T) {
	view := viewtest.ParseConfig(t, `
paths: {all: {tables: [file, grouped], budget: 2s, policy: refuse}}
postgres: {tables: [{from: files, key: "file:{directory}:name"}]}
views:
  grouped: {from: "file:{<directory>}:<name>", key: "grouped:{<directory>}", aggregate: {n: count()}}
`).FindTable([]byte("grouped")).View
	whole, sharded := dataset{view: view, slots: keyspace.AllSlots}, dataset{view: view, slots: keyspace.AllSlots.GetPart(0, 2)}
	for tagBytes, isCut := range map[int]bool{600: false, 700: true} {
		key := []byte("grouped:{" + strings.Repeat("d", tagBytes) + "}")
		require.False(t, whole.mayLackStandIn(key))
		require.Equal(t, isCut, sharded.mayLackStandIn(key), "tagBytes=%d", tagBytes)
	}
}

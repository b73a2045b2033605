package settings

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/version"
)

const untypedConfig = `paths: {all: {tables: [order, total, invalid], budget: 5s}}
views:
  total: {from: "order:<id>", key: "total:all", aggregate: {cents: sum(row.cents)}}
  invalid: {from: "order:<id>", key: "invalid:<id>", where: id == 5}`

func findView(t *testing.T, document *Document, name string) *config.View {
	configuration, err := document.ParseConfig()
	require.NoError(t, err)
	return configuration.FindTable([]byte(name)).View
}

func TestViewOfAnEarlierReleaseIsMigratedUntilItIsEdited(t *testing.T) {
	stored := newVersionedDocument(3, 2, untypedConfig)
	stored.FormatVersion = untypedFormatVersion
	current, err := decompressDocument(bytes.NewReader(stored.compress()))
	require.NoError(t, err)
	require.Empty(t, findView(t, current, "total").Refusal)
	require.Contains(t, findView(t, current, "invalid").Refusal, "text cannot be compared with number")

	applyEdit := func(old, replacement string) (*Document, error) {
		text := strings.Replace(untypedConfig, old, replacement, 1)
		return (&Change{ConfigText: &text, ConfigFileName: "shop.yaml"}).applyTo(current, testVoters)
	}
	next, err := applyEdit("5s", "3s")
	require.NoError(t, err)
	require.Equal(t, findView(t, current, "total").Fingerprint, findView(t, next, "total").Fingerprint)

	_, err = applyEdit("row.cents", "row.cnets")
	require.ErrorContains(t, err, "shop.yaml:3: views.total.aggregate.cents")
	require.ErrorContains(t, err, "row.cnets is not declared")

	// The printed definition is the running one, so pasting it rebuilds nothing.
	pasted := strings.ReplaceAll(findView(t, current, "total").MigratedYAML, "\n", "\n  ")
	next, err = applyEdit(strings.TrimSpace(strings.Split(untypedConfig, "\n")[2]), pasted)
	require.NoError(t, err)
	require.Equal(t, []string{"invalid"}, next.Typing.UntypedViews)
	require.Equal(t, findView(t, current, "total").Fingerprint, findView(t, next, "total").Fingerprint)
}

func TestCanonicalTextReplacesOnlyAffectedViewsOfAFinalizedCluster(t *testing.T) {
	current := newVersionedDocument(3, 2, `paths: {all: {tables: [order, daily, latest], budget: 5s}}
views:
  daily: {from: "order:<id>", members: {row: {at: timestamptz}}, key: "daily:<row.at[:10]>", aggregate: {n: count()}}
  latest: {from: "order:<id>", members: {row: {at: timestamptz}}, key: "latest:all", aggregate: {at: max(row.at)}}`)
	for _, clusterVersion := range []version.Cluster{version.LeafLoads, version.Bindings} {
		current.ClusterVersion = clusterVersion
		isFinalized := clusterVersion == version.Bindings
		require.Equal(t, isFinalized, current.HasOutdatedViews())
		next, err := (&Change{ConfigText: &current.ConfigText, IsReapplied: true}).applyTo(current, testVoters)
		require.NoError(t, err)
		require.False(t, next.HasOutdatedViews())
		require.Equal(t, isFinalized, findView(t, current, "daily").Fingerprint != findView(t, next, "daily").Fingerprint)
		require.Equal(t, findView(t, current, "latest").Fingerprint, findView(t, next, "latest").Fingerprint)
	}
}

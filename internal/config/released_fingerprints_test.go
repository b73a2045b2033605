package config_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/viewlang"
)

// A cache reads a view only from builders with its fingerprint, so a rolling upgrade needs those of the last release
// until `cluster finalize`.
func TestViewsKeepTheFingerprintsOf681ca51c(t *testing.T) {
	const (
		paths = "paths: {all: {tables: [order, hours, latest, spelled, named], budget: 5s}}\n"
		views = `views:
  hours: {from: "order:{<shopper>}:<id>", members: {row: {at: timestamptz}}, key: "hours:<row.at[:13]>", aggregate: {n: count()}}
  latest: {from: "order:{<shopper>}:<id>", members: {row: {at: timestamptz}}, key: "latest:{<shopper>}", aggregate: {at: max(row.at)}}
  spelled: {from: "order:{<shopper>}:<id>", members: {row: {at: timestamptz}}, key: "spelled:{<shopper>}:<id>", select: string(row.at)}
  named: {from: "order:{<shopper>}:<id>", members: {row: {name: text}}, key: "named:{<shopper>}", collate: de, order_by: [{by: row.name}]}
`
	)
	tables := map[string]viewlang.Table{"order": {
		From: "orders", KeyLiterals: []string{"order:{", "}:", ""}, IsSingleValue: true,
		KeyColumns:   []viewlang.Column{{Name: "shopper", Type: "text"}, {Name: "id", Type: "integer"}},
		ValueColumns: []viewlang.Column{{Name: "details", Type: "jsonb"}},
	}}
	for source, expected := range map[string][]string{
		"": {
			"40776c193bbacb9f1d7ad501", "f8064ad51430dd470cea9c1c", "c1dbb9a34795fb1058039906", "af50a2ff736115f58a5702f3",
		},
		`postgres: {tables: [{from: orders, key: "order:{shopper}:id", value: details}]}`: {
			"c2f56d2b83091cb6bdad93e4", "2ce2385e0ea0bdbeb590192d", "e34a957133bccdede2d0090e", "a656752ec001616b2b3e7c2f",
		},
	} {
		configuration, err := config.Parse("test.yaml", []byte(paths+views+source))
		require.NoError(t, err)
		if source != "" {
			configuration = configuration.Recompile(config.Typing{Tables: tables})
		}
		var actual []string
		for _, name := range []string{"hours", "latest", "spelled", "named"} {
			view := configuration.FindTable([]byte(name)).View
			require.Empty(t, view.Refusal)
			actual = append(actual, view.Fingerprint)
		}
		require.Equal(t, expected, actual)
	}
}

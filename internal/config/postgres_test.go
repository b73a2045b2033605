package config

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func parsePostgresSection(section string) (*Config, error) {
	return Parse("test.yaml", []byte("paths: {prices: {tables: [price], budget: 5s}}\npostgres: "+section))
}

func TestPostgresKeyTemplates(t *testing.T) {
	for template, expected := range map[string]string{
		"price:{store_id}:sku":        "price:{|}:| store_id,sku",
		"price:{s<store_id>}:< sku >": "price:{s|}:| store_id,sku",
		"price:id":                    "price:| id",
	} {
		cfg, err := parsePostgresSection(`{tables: [{from: prices, key: "` + template + `"}]}`)
		require.NoError(t, err)
		table := cfg.Postgres.Tables[0]
		require.Equal(t, expected, strings.Join(table.KeyLiterals, "|")+" "+strings.Join(table.KeyColumns, ","))
	}
	require.Nil(t, Default().Postgres)
}

func TestInvalidPostgresSectionsNameTheCause(t *testing.T) {
	for section, expected := range map[string]string{
		`{tables: []}`:                                                          `no key starts with "price:"`,
		`{tables: [{from: p, key: "cost:id"}]}`:                                 "no path lists",
		`{tables: [{from: p, key: "price"}]}`:                                   "expected a table and columns",
		`{tables: [{from: p, key: "price:<a"}]}`:                                "expected a table and columns",
		`{tables: [{from: p, key: "price:<a><b>"}]}`:                            "no two rows share a key",
		`{tables: [{from: p, key: "price:a"}, {from: q, key: "price:a"}]}`:      "already mapped",
		`{tables: [{from: p, key: "price:a", value: v, columns: [v]}]}`:         "not both",
		`{name: a__b, tables: [{from: p, key: "price:a"}]}`:                     "lowercase letters",
		`{url: "postgres://u:secret@h/d", tables: [{from: p, key: "price:a"}]}`: "unknown field",
	} {
		_, err := parsePostgresSection(section)
		require.ErrorContains(t, err, expected, section)
		require.NotContains(t, err.Error(), "secret")
	}
}

func FuzzPostgresKeyTemplate(f *testing.F) {
	f.Add("{store_id}:sku")
	f.Add("{s<a>}:<b>-x")
	f.Fuzz(func(t *testing.T, template string) {
		if cfg, err := parsePostgresSection("{tables: [{from: p, key: 'price:" + template + "'}]}"); err == nil {
			require.Len(t, cfg.Postgres.Tables[0].KeyLiterals, len(cfg.Postgres.Tables[0].KeyColumns)+1)
		}
	})
}

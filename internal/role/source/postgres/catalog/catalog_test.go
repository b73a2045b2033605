package catalog

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/viewlang/keyformat"
)

func TestParseStandbyNames(t *testing.T) {
	for setting, expected := range map[string][2]int{
		"": {0, 0}, "a": {1, 1}, "a, b": {1, 2}, "2 (a, b, c)": {2, 3}, "First 2(a,b)": {2, 2}, `ANY 1 ("a,b", "c""d")`: {1, 2}, "anyone, first2": {1, 2},
	} {
		requiredCount, names := parseStandbyNames(setting)
		require.Equal(t, expected, [2]int{requiredCount, len(names)}, setting)
	}
}

func TestServersWithStaleCatalogCachesAreRefused(t *testing.T) {
	require.ErrorContains(t, checkServerVersion(170004), "PostgreSQL 17.4, expected 17.5 or later")
	require.NoError(t, checkServerVersion(170005))
	require.NoError(t, checkServerVersion(180000))
}

func FuzzParseStandbyNames(f *testing.F) {
	f.Add(`ANY 1 ("a,b", c)`)
	f.Fuzz(func(t *testing.T, setting string) {
		_, names := parseStandbyNames(setting)
		for _, name := range names {
			require.Contains(t, setting, name)
		}
	})
}

func FuzzKeysOfDistinctRowsDiffer(f *testing.F) {
	f.Add("a}:b", "c", "a", "b}:c")
	f.Add(strings.Repeat("%", 5000), "c", strings.Repeat("%", 5001), "c")
	f.Add("a%7D", "c", "a}", "c")
	table := RowFormat{Columns: make([]Column, 2), KeyLiterals: []string{"price:{", "}:", ""}, KeyIndexes: []int{0, 1}}
	f.Fuzz(func(t *testing.T, store, sku, otherStore, otherSKU string) {
		key, err := table.AppendKey(nil, []Field{{Text: []byte(store)}, {Text: []byte(sku)}})
		otherKey, otherErr := table.AppendKey(nil, []Field{{Text: []byte(otherStore)}, {Text: []byte(otherSKU)}})
		require.LessOrEqual(t, len(key), keyspace.MaxKeyBytes)
		if err == nil && bytes.IndexByte(key, keyformat.StandInSeparator) < 0 {
			require.Equal(t, []string{store, sku}, table.SplitKey(string(key)))
		}
		if err == nil && otherErr == nil {
			require.Equal(t, store == otherStore && sku == otherSKU, string(key) == string(otherKey))
		}
	})
}

func FuzzStringsRoundTrip(f *testing.F) {
	f.Add("a\"\\\n\x01é")
	f.Fuzz(func(t *testing.T, text string) {
		var decoded string
		if utf8.ValidString(text) {
			require.NoError(t, json.Unmarshal(appendString(nil, []byte(text)), &decoded))
			require.Equal(t, text, decoded)
		}
	})
}

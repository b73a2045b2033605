package postgres

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
)

// requirePages compares the first answer of each page of prefix with expected, in which null means absent.
func requirePages(t *testing.T, session *freshpath.Session, prefix string, expected map[string]json.RawMessage) {
	t.Helper()
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(expected)), func(key string) bool {
		return !strings.HasPrefix(key, prefix) || string(expected[key]) == "null"
	})
	var page freshpath.Page
	for expectedKeys := range slices.Chunk(keys, 60) {
		cursor := freshpath.WithCursor(page.NextCursor)
		poller.WaitUntil(t, "the page from "+expectedKeys[0]+" was answered", func() bool {
			var err error
			page, err = session.GetRange(t.Context(), prefix, freshpath.WithLimit(60), cursor)
			return err == nil
		})
		require.Len(t, page.Rows, len(expectedKeys))
		for i, key := range expectedKeys {
			require.Equal(t, key, page.Rows[i].Key)
			require.JSONEq(t, string(expected[key]), string(page.Rows[i].Value), "key=%s", key)
		}
	}
	require.Empty(t, page.NextCursor)
}

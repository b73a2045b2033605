package config

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// listStackedMigrations takes the key of the view slot, and the fields of the view hourly above it.
func listStackedMigrations(t *testing.T, slotKey, hourlyFields string) []Migration {
	t.Helper()
	text := fmt.Appendf(nil, `
paths: {all: {tables: [item, slot, hourly], budget: 5s}}
views:
  slot: {from: "item:<id>", key: %q, aggregate: {n: count()}}
  hourly: {%s, aggregate: {n: count()}}
`, slotKey, hourlyFields)
	cfg, err := ParseTyped("test.yaml", text, Typing{})
	require.NoError(t, err)
	return cfg.ListMigrations()
}

func TestMigrationKeepsSplitWithinValueOfViewKey(t *testing.T) {
	const splittingFields = `from: "slot:<hour>:<rest>", key: "hourly:<hour>"`
	for _, slotKey := range []string{"slot:<id[:5]>:<id>", "slot:<id[:5]>:<len(id)>"} {
		migrations := listStackedMigrations(t, slotKey, splittingFields)
		require.Len(t, migrations, 1, slotKey)
		assert.Equal(t, "hourly", migrations[0].View)
		assert.Contains(t, migrations[0].YAML, "split: first")
		assert.Empty(t, listStackedMigrations(t, slotKey, `from: "slot:<rest>", key: "hourly:<rest>"`), slotKey)
	}
	assert.Empty(t, listStackedMigrations(t, "slot:<len(id)>:<id>", splittingFields))
}

func TestMigrationsListRefusedViewWithoutEdits(t *testing.T) {
	migrations := listStackedMigrations(t, "slot:<id>", `from: "slot:<id>", key: "hourly:all", where: row.n == id`)
	require.Len(t, migrations, 1)
	assert.Contains(t, migrations[0].Summary, "refuses it until this is repaired")
	assert.Empty(t, migrations[0].YAML)
}

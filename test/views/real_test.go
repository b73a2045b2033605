package views

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/role/source/postgres"
	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
)

func TestCheckRefusesComparisonOfARealThatDiffersFromSQL(t *testing.T) {
	t.Parallel()
	server := pgtest.StartServer(t, pgtest.ConnectorSettings...)
	server.Execute("CREATE TABLE rates (id int PRIMARY KEY, share real); INSERT INTO rates VALUES (1, 0.1)")
	require.True(t, pgtest.Query[bool](server, "SELECT share > 0.1 AND share = '0.1' FROM rates"))
	d := loadDatabase(t, server, map[string]string{"rate": formatMapping("rates", "rate:<id>")})
	for selection, isRefused := range map[string]bool{
		"row.share > 0.1": true, "row.share > '0.1'": false, "row.share > 0.5": false, "float(row.share) > 0.1": false,
	} {
		views := map[string]string{"v": `from: 'rate:<id>', key: 'v:<id>', select: "` + selection + `"`}
		cfg, err := config.Parse("test.yaml", d.formatConfig([]string{"rate"}, views))
		require.NoError(t, err)
		findings, err := postgres.Check(t.Context(), pgtest.FormatURL(server), cfg, 1)
		require.NoError(t, err)
		assert.Equal(t, isRefused, strings.Contains(catalog.FormatScript(findings), "SQL compares a real"), selection)
	}
}

func TestCheckRefusesArithmeticOnAFloat(t *testing.T) {
	t.Parallel()
	server := pgtest.StartServer(t, pgtest.ConnectorSettings...)
	server.Execute("CREATE TABLE rates (id int PRIMARY KEY, share real); INSERT INTO rates VALUES (1, 0.1)")
	require.True(t, pgtest.Query[bool](server, "SELECT share * 100 > 10 FROM rates"))
	d := loadDatabase(t, server, map[string]string{"rate": formatMapping("rates", "rate:<id>")})
	for selection, isRefused := range map[string]bool{"row.share * 100 > 10": true, "float(row.share) * 100 > 10": false} {
		// The second view reads the float from the first.
		views := map[string]string{
			"copy": `from: 'rate:<id>', key: 'copy:<id>', select: {share: -row.share}`,
			"v":    `from: 'copy:<id>', key: 'v:<id>', select: "` + selection + `"`,
		}
		cfg, err := config.Parse("test.yaml", d.formatConfig([]string{"rate"}, views))
		require.NoError(t, err)
		findings, err := postgres.Check(t.Context(), pgtest.FormatURL(server), cfg, 1)
		require.NoError(t, err)
		assert.Equal(t, isRefused, strings.Contains(catalog.FormatScript(findings), "apply float() to it"), selection)
	}
}

func TestStoredViewComparesFloatsAsSQLOnceFinalized(t *testing.T) {
	t.Parallel()
	server := pgtest.StartServer(t, pgtest.ConnectorSettings...)
	server.Execute("CREATE TABLE rates (id int PRIMARY KEY, share real, other real, wide float8, exact numeric, n bigint, spare real, odd real)")
	server.Execute(`INSERT INTO rates SELECT i, i / 100.0, (i % 7 + 1) / 10.0, i / 100.0, i / 100.0, i,
		nullif(i % 3, 0) / 10.0, (ARRAY['NaN', 'Infinity', '-Infinity', '0.1'])[i % 4 + 1]::real FROM generate_series(1, 200) AS i`)
	d := loadDatabase(t, server, map[string]string{"rate": formatMapping("rates", "rate:<id>")})
	compileView := func(condition string, isFinalized bool) *config.View {
		text := d.formatConfig([]string{"rate"}, map[string]string{"v": `from: 'rate:<id>', key: 'v:<id>', select: "` + condition + `"`})
		cfg, err := config.ParseTyped("test.yaml", text, config.Typing{Tables: d.tables, HasCanonicalText: isFinalized})
		require.NoError(t, err)
		return cfg.FindTable([]byte("v")).View
	}
	convertToSQL := strings.NewReplacer("(row.spare ?? 0.3)", "coalesce(spare, 0.3)", "row.", "", "==", "=")
	for _, condition := range []string{
		"row.share * 100 > 10", "row.share * 100 == row.n", "row.share > 0.1", "0.1 != row.share", "row.share >= row.exact",
		"row.share == row.wide", "row.wide * 100 <= row.n", "row.wide + 0.2 == row.exact + 0.2", "-row.share < -0.1",
		"row.share * row.other > row.exact * row.other", "row.share + row.other - row.other == row.share",
		"row.share / row.other >= 3", "(row.spare ?? 0.3) * 10 > 3", "row.odd > 0.1", "row.wide / 0.01 == row.n",
	} {
		before, after := compileView(condition, false), compileView(condition, true)
		assert.NotEqual(t, before.Fingerprint, after.Fingerprint, condition)
		built, differenceCount := d.buildView(after), 0
		for _, row := range d.queryTexts("SELECT 'v:' || id, (" + convertToSQL.Replace(condition) + ")::text FROM rates") {
			key, expected := string(row[0]), string(row[1])
			require.Equal(t, expected, built.readRow(key), "%s at %s", condition, key)
			require.Equal(t, expected, d.computeRow(after, key), "%s at %s", condition, key)
			if d.computeRow(before, key) != expected {
				differenceCount++
			}
		}
		t.Logf("%s: %d rows differ before finalizing", condition, differenceCount)
	}
	for _, condition := range []string{
		"row.share > '0.1'", "row.share > 0.5", "row.share == row.other", "row.wide > 0.1", "row.exact * 100 > row.n",
		"float(row.share) * 100 > 10", "(row.n > 1 ? row.wide : row.share) > 0.1",
	} {
		assert.Equal(t, compileView(condition, false).Fingerprint, compileView(condition, true).Fingerprint, condition)
	}
	view := compileView("row.spare == 0.1", true)
	assert.Equal(t, d.computeRow(compileView("row.spare == 0.1", false), "v:3"), d.computeRow(view, "v:3"), "a null operand")
}

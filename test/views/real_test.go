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

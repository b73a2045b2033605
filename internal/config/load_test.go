package config

import (
	"strings"
	"testing"
	"time"
	"unicode/utf16"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

const sampleConfiguration = `paths:
  fast: {tables: [price, card], budget: 1500ms, policy: refuse, weight: 3}
  slow:
    tables: [stock]
    budget: 90s
    policy: degrade
    max_stale: 24h
escalation:
  max_rate: 20000
cache:
  max_memory: 64MiB
`

func listPathNames(paths []*Path) (names []string) {
	for _, path := range paths {
		names = append(names, path.Name)
	}
	return names
}

func TestDefaultHasBetterfieldPaths(t *testing.T) {
	cfg := Default()
	for table, expected := range map[string]Path{
		"order": {Name: "order_status", Policy: freshness.PolicyEscalate, Limits: freshness.Limits{Budget: 2 * time.Second}},
		"price": {Name: "prices", Policy: freshness.PolicyEscalate, Limits: freshness.Limits{Budget: 5 * time.Second}},
		"card":  {Name: "prices", Policy: freshness.PolicyEscalate, Limits: freshness.Limits{Budget: 5 * time.Second}},
		"stock": {Name: "stock_levels", Policy: freshness.PolicyDegrade, Limits: freshness.Limits{Budget: 30 * time.Second, MaxStale: time.Hour}},
		"rec":   {Name: "recommendations", Policy: freshness.PolicyDegrade, Limits: freshness.Limits{Budget: 10 * time.Minute, MaxStale: 24 * time.Hour}},
	} {
		actual := cfg.FindTable([]byte(table))
		require.Equal(t, expected, Path{Name: actual.Path.Name, Policy: actual.Path.Policy, Limits: actual.Path.Limits})
		require.Equal(t, table == "card", actual.View != nil, table)
	}
	require.Equal(t, Escalation{MaxRate: 50_000, MaxBypassBandwidth: 64 << 20}, cfg.Escalation)
	require.Equal(t, Cache{MaxMemory: 1 << 30, DeliveryReserve: 250 * time.Millisecond}, cfg.Cache)
	require.Subset(t, listPathNames(cfg.FindTable([]byte("stock")).AffectedPaths), []string{"stock_levels", "prices"})
	checkInvariants(t, cfg)
}

func checkInvariants(t *testing.T, cfg *Config) {
	require.NotEmpty(t, cfg.Paths)
	for i, path := range cfg.Paths {
		require.Equal(t, i, path.Index)
		require.Positive(t, path.Limits.Budget)
		require.Equal(t, path.Policy == freshness.PolicyDegrade, path.Limits.MaxStale >= path.Limits.Budget)
		require.LessOrEqual(t, cfg.Paths[max(0, i-1)].Limits.Budget, path.Limits.Budget)
	}
	for i, table := range cfg.Tables {
		require.Equal(t, i, table.Index)
		require.Same(t, table, cfg.FindTable([]byte(table.Name)))
		require.Same(t, table.Path, table.AffectedPaths[0])
		if table.View != nil {
			for _, input := range table.View.Inputs {
				require.Subset(t, listPathNames(cfg.FindTable([]byte(input)).AffectedPaths), listPathNames(table.AffectedPaths))
			}
		}
	}
}

func TestPathsReplaceDefaultsAndOtherFieldsKeepThem(t *testing.T) {
	cfg, err := Parse("f.yaml", []byte(sampleConfiguration))
	require.NoError(t, err)
	require.Equal(t, []string{"fast", "slow"}, listPathNames(cfg.Paths))
	require.Len(t, cfg.Tables, 3)
	require.NotNil(t, cfg.FindTable([]byte("card")).View)
	require.Equal(t, 3, cfg.Paths[0].Weight)
	require.Equal(t, Escalation{MaxRate: 20_000, MaxBypassBandwidth: 64 << 20}, cfg.Escalation)

	cfg, err = Parse("f.yaml", []byte("escalation: {max_bypass_bandwidth: 0}"))
	require.NoError(t, err)
	require.Zero(t, cfg.Escalation.MaxBypassBandwidth)
	require.Equal(t, listPathNames(Default().Paths), listPathNames(cfg.Paths))
}

func TestDefaultViewWithoutInputIsDropped(t *testing.T) {
	cfg, err := Parse("f.yaml", []byte("paths: {p: {tables: [price, card], budget: 1s}}"))
	require.NoError(t, err)
	require.Nil(t, cfg.FindTable([]byte("card")).View)
}

func TestOmittedMaxStaleIsAnHourOrTenBudgets(t *testing.T) {
	cfg, err := Parse("f.yaml", []byte("paths: {a: {tables: a, budget: 1s, policy: degrade}, b: {tables: b, budget: 2h, policy: degrade}}"))
	require.NoError(t, err)
	require.Equal(t, time.Hour, cfg.Paths[0].Limits.MaxStale)
	require.Equal(t, 20*time.Hour, cfg.Paths[1].Limits.MaxStale)
}

func TestSpellingsGiveTheSameConfiguration(t *testing.T) {
	expected, err := Parse("f.yaml", []byte(sampleConfiguration))
	require.NoError(t, err)
	utf16Content := []byte{0xFF, 0xFE}
	for _, unit := range utf16.Encode([]rune(sampleConfiguration)) {
		utf16Content = append(utf16Content, byte(unit), byte(unit>>8))
	}
	replace := func(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(sampleConfiguration) }
	for name, content := range map[string]string{
		"byte order mark": "\uFEFF" + sampleConfiguration,
		"UTF-16":          string(utf16Content),
		"CRLF":            replace("\n", "\r\n"),
		"letter case":     replace("refuse", "Refuse", "degrade", "DEGRADE", "90s", "90S", "MiB", "mib"),
		"units":           replace("1500ms", "1.5 seconds", "90s", "1m 30s", "24h", "1d", "64MiB", "67108864", "20000", "20_000"),
		"markers":         "---\n" + sampleConfiguration + "---\n",
		"merge key":       replace("    policy: degrade\n", "    <<: {policy: degrade, budget: 1s}\n"),
	} {
		actual, err := Parse("f.yaml", []byte(content))
		require.NoError(t, err, name)
		require.Regexp(t, `^[[:print:][:space:]]+$`, actual.Text, "%s: the cluster stores the text as a JSON string", name)
		require.Equal(t, expected.Escalation, actual.Escalation, name)
		require.Equal(t, expected.Cache, actual.Cache, name)
		for i, path := range expected.Paths {
			require.Equal(t, path.Limits, actual.Paths[i].Limits, name)
			require.Equal(t, path.Policy, actual.Paths[i].Policy, name)
		}
	}
}

var invalidEdits = []struct{ old, replacement, expected string }{
	{"budget: 90s", "budgit: 90s", `f.yaml:5: paths.slow.budgit: unknown field; did you mean "budget"?`},
	{"cache:", "zzz:", "f.yaml:10: zzz: unknown field; expected one of paths, views, escalation, cache"},
	{"  slow:", "  fast:", "f.yaml:3: paths.fast: duplicate of line 2"},
	{"[stock]", "[stock, price]", `f.yaml:4: paths.slow.tables[1]: table "price" is already listed in path "fast"`},
	{"[stock]", "[_nodes]", "reserved for system rows"},
	{"[stock]", "['a:b']", `f.yaml:4: paths.slow.tables[0]: table name "a:b" is invalid`},
	{"[stock]", "[]", "f.yaml:4: paths.slow.tables: at least one table is required"},
	{"90s", "90", "f.yaml:5: paths.slow.budget: expected a duration with a unit"},
	{"90s", "0s", "f.yaml:5: paths.slow.budget: expected a duration from 1ms"},
	{"90s", "-5s", "f.yaml:5: paths.slow.budget: expected a duration"},
	{"90s", "[1s]", "f.yaml:5: paths.slow.budget: expected a duration, found a list"},
	{"    budget: 90s\n", "", "f.yaml:3: paths.slow.budget: a value is required"},
	{"degrade", "degrad", `f.yaml:6: paths.slow.policy: unknown value "degrad"; did you mean "degrade"?`},
	{"degrade", "escalate", "f.yaml:7: paths.slow.max_stale: it applies only to policy degrade"},
	{"24h", "1m", "f.yaml:7: paths.slow.max_stale: 1m is below the budget of 1m30s"},
	{"20000", "-1", "f.yaml:9: escalation.max_rate: expected an integer from 0"},
	{"64MiB", "1,5GiB", "f.yaml:11: cache.max_memory: expected a size"},
	{"64MiB", "512", "f.yaml:11: cache.max_memory: 512 bytes is below the minimum"},
	{"    tables", "\ttables", "f.yaml: yaml: line 4"},
	{"cache:", "---\ncache:", "f.yaml:10: a second YAML document"},
	{sampleConfiguration, "paths:", "f.yaml:1: paths: at least one path is required"},
	{sampleConfiguration, "paths: &a {<<: *a}", "merge keys nest"},
}

func TestErrorsNameFileLineAndField(t *testing.T) {
	for _, edit := range invalidEdits {
		_, err := Parse("f.yaml", []byte(strings.Replace(sampleConfiguration, edit.old, edit.replacement, 1)))
		require.ErrorContains(t, err, edit.expected)
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(sampleConfiguration))
	f.Add(defaultYAML)
	f.Add(defaultViewsYAML)
	for _, edit := range invalidEdits {
		f.Add([]byte(strings.Replace(sampleConfiguration, edit.old, edit.replacement, 1)))
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		cfg, err := Parse("f.yaml", content)
		if err != nil {
			require.Regexp(t, `^f\.yaml:`, err.Error())
			return
		}
		checkInvariants(t, cfg)
	})
}

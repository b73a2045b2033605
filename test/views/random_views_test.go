package views

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
)

const (
	// casesPerDatabase cases share their rows and their key layouts.
	casesPerDatabase = 500
	// minEqualPercent of the cases of each category must have no refusal, so that refusing cannot pass the test.
	minEqualPercent  = 50
	maxReportedCount = 20
)

var (
	caseCount = flag.Int("cases", 4*casesPerDatabase, "the number of cases of TestRandomViewsEqualSQL")
	seed      = flag.Uint64("seed", 1, "the seed of TestRandomViewsEqualSQL")
	// variableText matches what differs between two refusals with one cause.
	variableText = regexp.MustCompile(
		`"(\\.|[^"\\])*"|<[^<>]*>|(,| at) column \d+|view[ =]\w+|\b(fact|lookup|required|nullable)_\w+`,
	)
)

type outcome int

const (
	outcomeEqual outcome = iota
	// outcomeRejected is a view that does not compile.
	outcomeRejected
	// outcomeRowRefused is a view that refuses some rows, and whose others are equal.
	outcomeRowRefused
	outcomeWrong
	outcomeCount
)

func TestRandomViewsEqualSQL(t *testing.T) {
	compareRandomViews(t, *caseCount,
		"condition", "condition", "condition", "value", "join", "join", "group", "sort", "join to a group")
}

func TestRandomOrderedViewsEqualSQL(t *testing.T) { compareRandomViews(t, *caseCount/4, orderedKind) }

// compareRandomViews draws the kind of each case from kinds.
func compareRandomViews(t *testing.T, caseCount int, kinds ...string) {
	t.Parallel()
	server := pgtest.StartServer(t, append([]string{"jit = off"}, pgtest.ConnectorSettings...)...)
	counts, causeCounts := map[string][outcomeCount]int{}, map[string]int{}
	for first := 0; first < caseCount; first += casesPerDatabase {
		t.Run(fmt.Sprint("from case ", first), func(t *testing.T) {
			random := rand.New(rand.NewPCG(*seed, uint64(first)))
			server.Execute(generateTables(random))
			facts, lookups, mappings := generateMappings(random)
			d := loadDatabase(t, server, mappings)
			for range min(casesPerDatabase, caseCount-first) {
				c := generateCase(random, facts, lookups, kinds)
				result, detail := d.compareCase(c)
				for _, category := range c.listCategories() {
					categoryCounts := counts[category]
					categoryCounts[result]++
					counts[category] = categoryCounts
				}
				if result == outcomeWrong && counts["all"][result] <= maxReportedCount {
					t.Errorf("seed=%d is_untyped=%t: %s\n%s%s", *seed, c.isUntyped, detail, d.formatConfig(c.tables, c.views), c.sql)
				} else if result == outcomeRejected || result == outcomeRowRefused {
					causeCounts[variableText.ReplaceAllString(detail, "_")]++
				}
			}
		})
	}
	for _, cause := range slices.SortedFunc(maps.Keys(causeCounts), func(a, b string) int {
		return causeCounts[b] - causeCounts[a]
	}) {
		t.Logf("%6d refused: %s", causeCounts[cause], cause)
	}
	for _, category := range slices.Sorted(maps.Keys(counts)) {
		c := counts[category]
		t.Logf(
			"%-16s equal=%d rejected=%d row_refused=%d wrong=%d",
			category,
			c[outcomeEqual],
			c[outcomeRejected],
			c[outcomeRowRefused],
			c[outcomeWrong],
		)
		if 100*c[outcomeEqual] < minEqualPercent*(c[outcomeEqual]+c[outcomeRejected]+c[outcomeRowRefused]) {
			t.Errorf("fewer than %d%% of the cases of category=%q have no refusal", minEqualPercent, category)
		}
	}
}

func (c *viewCase) listCategories() []string {
	categories := []string{"all", c.kind}
	if c.isUntyped {
		categories = append(categories, "migrated")
	}
	if c.isStacked {
		categories = append(categories, "stacked")
	}
	return categories
}

// compareCase also returns the cause of a refusal, or a wrong row.
func (d *database) compareCase(c *viewCase) (result outcome, detail string) {
	table := d.compileView(d.formatConfig(c.tables, c.views), c.isUntyped)
	view := table.View
	if view.Refusal != "" {
		return outcomeRejected, findFirstRefusal(view)
	}
	built := d.buildView(view)
	actual := built.listRows()
	if view.IsOrdered() {
		actual = built.readGroups(d.t, actual)
	}
	var expectedGroups []string
	expected := map[string]string{}
	for _, row := range d.queryTexts(d.insertInputOrder(c.sql, view)) {
		if key := string(row[0]); row[0] == nil {
			expectedGroups = append(expectedGroups, string(row[1]))
		} else {
			expected[key], actual[key] = string(row[1]), built.readRow(key)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(actual)) {
		value := actual[key]
		isValue := func(other string) bool { return d.isEqualJSON(value, other) }
		if cause, isFailure := lookup.DecodeRowFailure([]byte(value)); isFailure {
			result, detail = outcomeRowRefused, "a row: "+cause
		} else if err := table.CheckKey([]byte(key)); err != nil {
			return outcomeWrong, err.Error()
		} else if !isValue(expected[key]) && !slices.ContainsFunc(expectedGroups, isValue) {
			return outcomeWrong, fmt.Sprintf("key=%q actual=%s expected=%s%s", key, value, expected[key], expectedGroups)
		}
	}
	if result == outcomeEqual && len(actual) < len(expectedGroups) &&
		built[0].GetFailureCount()+built[1].GetFailureCount() > 0 {
		result, detail = outcomeRowRefused, "a row: the key of its group cannot be computed"
	}
	if expectedGroups != nil && result == outcomeEqual && len(actual) != len(expectedGroups) {
		return outcomeWrong, fmt.Sprintf("actual=%v expected=%v", actual, expectedGroups)
	}
	if difference := d.compareComputedRows(c); difference != "" {
		return outcomeWrong, difference
	}
	return result, detail
}

// compareComputedRows gives a projection the key of its input. If a cache can then compute its rows, they must be
// those of the builders.
func (d *database) compareComputedRows(c *viewCase) (difference string) {
	const outputKey = `key: "v:<id>"`
	fields := c.views["v"]
	if len(c.views) > 1 || !strings.Contains(fields, outputKey) {
		return ""
	}
	_, pattern, _ := strings.Cut(strings.Split(fields, `"`)[1], ":")
	views := map[string]string{"v": strings.Replace(fields, outputKey, `key: "v:`+pattern+`"`, 1)}
	view := d.compileView(d.formatConfig(c.tables, views), c.isUntyped).View
	if !view.CanEscalate {
		return ""
	}
	built := d.buildView(view)
	for inputKey := range d.rows[view.FromTable] {
		key := "v" + strings.TrimPrefix(inputKey, view.FromTable)
		if computed := d.computeRow(view, key); computed != built.readRow(key) {
			return fmt.Sprintf("key=%q computed=%q built=%q", key, computed, built.readRow(key))
		}
	}
	return ""
}

func findFirstRefusal(view *config.View) string {
	for _, input := range view.InputViews {
		if input.Refusal != "" {
			return findFirstRefusal(input)
		}
	}
	return view.Refusal
}

func (d *database) insertInputOrder(sql string, view *config.View) string {
	if !strings.Contains(sql, inputOrderMarker) {
		return sql
	}
	rows := d.rows[view.FromTable]
	if len(view.InputViews) > 0 {
		rows = d.buildView(view.InputViews[0]).listRows()
	}
	var ids []string
	for _, key := range slices.Sorted(maps.Keys(rows)) {
		ids = append(ids, fmt.Sprint(gjson.Get(rows[key], "id").Int()))
	}
	return strings.Replace(sql, inputOrderMarker, "'{"+strings.Join(ids, ",")+"}'::int[]", 1)
}

// isEqualJSON takes "" for an absent row.
func (d *database) isEqualJSON(actual, expected string) bool {
	if actual == "" || expected == "" {
		return actual == expected
	}
	var actualValue, expectedValue any
	require.NoError(d.t, json.Unmarshal([]byte(actual), &actualValue), actual)
	require.NoError(d.t, json.Unmarshal([]byte(expected), &expectedValue), expected)
	return reflect.DeepEqual(actualValue, expectedValue)
}

func TestFloatBesideUndeclaredMemberGivesNoWrongRow(t *testing.T) {
	t.Parallel()
	server := pgtest.StartServer(t, pgtest.ConnectorSettings...)
	server.Execute("CREATE TABLE facts (score float8 PRIMARY KEY, details jsonb)",
		"INSERT INTO facts VALUES ('-Infinity'), (1e20)")
	d := loadDatabase(t, server, map[string]string{"fact": formatMapping("facts", "fact:score")})
	migrateView := func(fields string) *config.View {
		views := map[string]string{"v": `from: "fact:<score>", ` + fields}
		return d.compileView(d.formatConfig([]string{"fact"}, views), true).View
	}
	sorted := migrateView(`key: "v:all", top: {limit: 1, by: "row.score ?? row.details.n", order: asc}, select: score`)
	require.Equal(t, `["-Infinity"]`, d.buildView(sorted).readRow("v:all"))
	grouped := migrateView(`key: "v:<row.details.n ?? score>", aggregate: {n: count()}`)
	require.Contains(t, grouped.Refusal, "different groups")
}

func TestLiteralBesidePaddedColumnsLosesItsPadding(t *testing.T) {
	t.Parallel()
	server := pgtest.StartServer(t, pgtest.ConnectorSettings...)
	server.Execute("CREATE TABLE facts (code char(3), id int, other char(3), PRIMARY KEY (code, id))",
		"INSERT INTO facts VALUES ('DE', 1)")
	d := loadDatabase(t, server, map[string]string{"fact": formatMapping("facts", "fact:code:id")})
	views := map[string]string{
		"v": `from: "fact:<code>:<id>", key: "v:<id>", select: "max(row.other ?? code, 'DE ') == code"`,
	}
	require.Equal(
		t,
		"true",
		d.buildView(d.compileView(d.formatConfig([]string{"fact"}, views), false).View).readRow("v:1"),
	)
}

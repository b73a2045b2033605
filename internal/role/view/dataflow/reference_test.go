package dataflow_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/role/view/viewtest"
	"github.com/betterfield/freshpath/internal/viewlang"
)

var referenceSeedCount = flag.Uint64("reference-seeds", 200, "number of generated configurations in TestViewsMatchReferenceEvaluator")

const referenceViewCount = 5

const referenceConfig = `
paths: {all: {tables: [t, u, computed, grouped, ranked, moved, above], budget: 2s, policy: refuse}}
views:
  computed: &base {from: "t:{<store>}:<id>", join: {joined: "u:{<store>}:<id>"}, where: %[1]s, key: "computed:{<store>}:<id>", select: %[3]s}
  grouped: {<<: *base, key: "grouped:{<store>}:<%[2]s>", select: null, aggregate: {n: count(), sum: "sum(%[4]s)", min: "min(%[4]s)", max: "max(%[4]s)"}}
  ranked: {<<: *base, key: "ranked:{<store>}", top: {limit: 2, by: "%[4]s"}, select: id}
  moved: {<<: *base, key: "moved:{<store>}:<%[2]s>"}
  above: {from: "moved:{<store>}:<name>", key: "above:{<store>}", aggregate: {n: count()}}
`

// referenceViews evaluates referenceConfig from scratch.
type referenceViews struct {
	filter, group, value, number generatedExpression
}

// failure stands for a row that must be refused.
type failure struct{}

// decodeJSON returns text itself if it is not JSON.
func decodeJSON(text string) any {
	if !json.Valid([]byte(text)) {
		return text
	}
	decoder := json.NewDecoder(strings.NewReader(text))
	decoder.UseNumber()
	var value any
	_ = decoder.Decode(&value) // text is valid.
	return convertScalars(value, func(scalar any) any {
		if number, isNumber := scalar.(json.Number); isNumber {
			scalar, _ = new(big.Rat).SetString(string(number))
		}
		return scalar
	})
}

func convertScalars(value any, convert func(any) any) any {
	switch typed := value.(type) {
	case []any:
		converted := []any{}
		for _, element := range typed {
			converted = append(converted, convertScalars(element, convert))
		}
		return converted
	case map[string]any:
		converted := map[string]any{}
		for name, member := range typed {
			converted[name] = convertScalars(member, convert)
		}
		return converted
	}
	return convert(value)
}

// roundOutput rounds the numbers without a finite expansion.
func roundOutput(value any) any {
	return convertScalars(value, func(scalar any) any {
		if number, isNumber := scalar.(*big.Rat); isNumber {
			if _, isFinite := number.FloatPrec(); !isFinite {
				return roundNumber(number, 18)
			}
		}
		return scalar
	})
}

func evaluateOrFail(expression generatedExpression, names bindings) any {
	if value, isValid := expression.tryEvaluate(names); isValid {
		return value
	}
	return failure{}
}

// referenceMember is one selected input row. Each field can be a failure.
type referenceMember struct {
	id                   string
	group, value, number any
}

func (v *referenceViews) listMembers(state viewtest.State, store string) (members []referenceMember) {
	for _, id := range referenceIDs {
		row, isPresent := state["t:"+store+":"+id]
		if !isPresent {
			continue
		}
		names := bindings{"row": decodeJSON(row.Value)}
		if joined, isJoined := state["u:"+store+":"+id]; isJoined {
			names["joined"] = decodeJSON(joined.Value)
		}
		member := referenceMember{id, evaluateOrFail(v.group, names), evaluateOrFail(v.value, names), evaluateOrFail(v.number, names)}
		switch evaluateOrFail(v.filter, names) {
		case false, nil:
			continue
		case true:
		default:
			member.value, member.number = failure{}, failure{}
		}
		members = append(members, member)
	}
	return members
}

// formatGroup returns false for a value that is no part of a key.
func formatGroup(value any) (text string, isValid bool) {
	switch typed := roundOutput(value).(type) {
	case *big.Rat:
		digitCount, _ := typed.FloatPrec()
		return typed.FloatString(digitCount), true
	case string, bool:
		return fmt.Sprint(typed), true
	}
	return "", false
}

func aggregateMembers(members []referenceMember) any {
	sum, numbers := new(big.Rat), []*big.Rat(nil)
	for _, member := range members {
		if number, isNumber := member.number.(*big.Rat); isNumber {
			sum, numbers = sum.Add(sum, number), append(numbers, number)
		} else if member.number != nil {
			return failure{}
		}
	}
	row := map[string]any{"n": newInteger(len(members)), "sum": roundNumber(sum, 18), "min": nil, "max": nil}
	if len(numbers) > 0 {
		row["min"], row["max"] = slices.MinFunc(numbers, (*big.Rat).Cmp), slices.MaxFunc(numbers, (*big.Rat).Cmp)
	}
	return row
}

func rankMembers(members []referenceMember) any {
	var numbers, texts []referenceMember
	for _, member := range members {
		switch member.number.(type) {
		case *big.Rat:
			numbers = append(numbers, member)
		case string:
			texts = append(texts, member)
		default:
			return failure{}
		}
	}
	var ids []any
	for _, list := range [][]referenceMember{texts, numbers} {
		slices.SortStableFunc(list, func(a, b referenceMember) int { return compareValues(b.number, a.number) })
		for _, member := range list {
			ids = append(ids, member.id)
		}
	}
	return ids[:min(2, len(ids))]
}

// addRows adds the present rows of one store to rows, and the prefixes of the keys that must all be refused.
func (v *referenceViews) addRows(rows map[string]any, state viewtest.State, store string) (failedPrefixes []string) {
	members, groups := v.listMembers(state, store), map[string][]referenceMember{}
	for _, member := range members {
		rows["computed:"+store+":"+member.id] = member.value
		rows["ranked:"+store] = rankMembers(members)
		if name, isValid := formatGroup(member.group); isValid {
			groups[name] = append(groups[name], member)
		} else if member.group != nil {
			failedPrefixes = []string{"grouped:" + store, "moved:" + store, "above:" + store}
		}
	}
	for name, group := range groups {
		value := group[0].value
		if slices.ContainsFunc(group, func(m referenceMember) bool {
			return describeValue(roundOutput(m.value)) != describeValue(roundOutput(value))
		}) {
			value = failure{}
		}
		rows["grouped:"+store+":"+name], rows["moved:"+store+":"+name] = aggregateMembers(group), value
		rows["above:"+store] = map[string]any{"n": newInteger(len(groups))}
		if value == (failure{}) {
			failedPrefixes = append(failedPrefixes, "above:"+store)
		}
	}
	return failedPrefixes
}

var referenceStores, referenceIDs = []string{"{s1}", "{é}"}, []string{"a", "b", "c"}

// generateAwkwardRow can omit a field, repeat it, or give it a value of another type.
func generateAwkwardRow(random *rand.Rand) string {
	if random.IntN(20) == 0 {
		return selectElement(random, []string{"plain", "null", " [1] ", `"{\"n\":1}"`})
	}
	var members []string
	for _, name := range []byte("nsbax" + selectElement(random, []string{"", "", "n", "x"})) {
		valueType := name
		if name == 'x' || random.IntN(15) == 0 {
			valueType = selectElement(random, []byte("nisbaxx"))
		}
		if random.IntN(15) > 0 {
			members = append(members, fmt.Sprintf(`"%c" : %s`, name, selectElement(random, literals[valueType])))
		}
	}
	return "{ " + strings.Join(members, ",\n") + " }"
}

// generateViews returns refused views if a literal has a type that its operator never takes, as in any([1], #).
func generateViews(t *testing.T, random *rand.Rand) (*referenceViews, *config.Config) {
	g := expressionGenerator{Rand: random}
	views := &referenceViews{filter: g.generateExpression('b', 2), number: g.generateExpression('n', 3)}
	views.value = g.generateExpression(selectElement(random, []byte("nsbax")), 3)
	for views.group.source == "" || strings.ContainsAny(views.group.source, "<>") {
		views.group = g.generateExpression(selectElement(random, []byte("nsbx")), 2)
	}
	escape := strings.NewReplacer(`\`, `\\`, `"`, `\"`).Replace
	content := fmt.Sprintf(referenceConfig, `"`+escape(views.filter.source)+`"`, escape(views.group.source), `"`+escape(views.value.source)+`"`, escape(views.number.source))
	t.Log(content)
	// The migration declares the members that the expressions read.
	typing := config.Typing{UntypedViews: []string{config.AllViews}}
	configuration, err := config.ParseTyped("views.yaml", []byte(content), typing)
	require.NoError(t, err)
	return views, configuration
}

// computeOnCache makes the calls by which a cache computes a row.
func computeOnCache(view *config.View, state viewtest.State, key string) string {
	var inputs []viewlang.Input
	for i := range 1 + len(view.Joins) {
		inputKey, _ := view.AppendInputKey(nil, []byte(key), i)
		inputs = append(inputs,
			viewlang.Input{Value: []byte(state[string(inputKey)].Value), Version: state[string(inputKey)].Version})
	}
	value, _ := view.AppendRow(nil, []byte(key), inputs)
	return string(value)
}

func describeRow(value string) string {
	switch viewtest.NormalizeRow([]byte(value)) {
	case "":
		return "absent"
	case viewtest.FailedRow:
		return describeValue(failure{})
	}
	return describeValue(decodeJSON(value))
}

// Each seed compares builders, also after a checkpoint and a backfill, and caches.
func TestViewsMatchReferenceEvaluator(t *testing.T) {
	var valueCount, failureCount int
	var refusedCount uint64
	// A seed with refused views compares the others, and adds a further seed.
	for seed := uint64(0); seed-refusedCount < *referenceSeedCount; seed++ {
		require.Less(t, refusedCount, 10+*referenceSeedCount/3, "too many generated views have type errors")
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random, state, keys := rand.New(rand.NewPCG(seed, 5)), viewtest.State{}, map[string]bool{}
			views, configuration := generateViews(t, random)
			harnesses := map[string]*harness{}
			for _, table := range configuration.Tables {
				if table.View != nil && table.View.Refusal == "" {
					harnesses[table.Name] = newHarness(table.View, keyspace.AllSlots)
				}
			}
			if len(harnesses) < referenceViewCount {
				refusedCount++
			}
			for index := freshness.CommitIndex(2); index < 40; index++ {
				key := selectElement(random, []string{"t:", "u:"}) + selectElement(random, referenceStores) + ":" + selectElement(random, referenceIDs)
				changes := change.Batch(nil).AppendSet(index, []byte(key), []byte(generateAwkwardRow(random)))
				if random.IntN(8) == 0 {
					changes = change.Batch(nil).AppendDelete(index, []byte(key))
				}
				state.ApplyChanges(changes)
				for _, name := range slices.Sorted(maps.Keys(harnesses)) {
					h := harnesses[name]
					h.log = append(h.log, h.ApplyChanges(slices.Collect(changes.All())).StateChanges...)
					h.injectFault(random, 12, state, index)
					for key := range h.TakeSnapshot().ListKeys() {
						keys[string(key)] = true
					}
				}
				rows, failedPrefixes := map[string]any{}, []string(nil)
				for _, store := range referenceStores {
					failedPrefixes = append(failedPrefixes, views.addRows(rows, state, store)...)
				}
				for key := range rows {
					keys[key] = true
				}
				for key := range keys {
					h, isAccepted := harnesses[string(keyspace.GetTable([]byte(key)))]
					if !isAccepted {
						continue
					}
					expected := "absent"
					if value, isPresent := rows[key]; value == (failure{}) || slices.ContainsFunc(failedPrefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) }) {
						expected, failureCount = describeValue(failure{}), failureCount+1
					} else if isPresent {
						expected, valueCount = describeValue(roundOutput(value)), valueCount+1
					}
					require.Equal(t, expected, describeRow(h.readRow(key)), "key=%q row=%q state=%v", key, h.readRow(key), state)
					if h.View.CanEscalate {
						require.Equal(t, expected, describeRow(computeOnCache(h.View, state, key)), "on a cache, key=%q state=%v", key, state)
					}
				}
			}
		})
	}
	t.Logf("value_count=%d failure_count=%d", valueCount, failureCount)
	require.Positive(t, failureCount)
	require.Greater(t, valueCount, failureCount/2)
}

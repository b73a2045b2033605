package viewlang

import (
	"slices"
	"strings"
	"sync"

	"github.com/expr-lang/expr/ast"

	"github.com/betterfield/freshpath/internal/config/yamlfile"
)

// ColumnOrder says that a view orders the text of a collated SQL column by a language, or that of any SQL column
// without `collate`, and so expects the order of SQL.
type ColumnOrder struct {
	Field yamlfile.Field
	// Collation is Column.Collation, and Language the value of `collate`. Both are empty in the second case.
	Collation, Language string
	// DiffersFromICU says that ICU is known to order letters of Language in another way.
	DiffersFromICU bool
}

// recordColumnOrder takes the ordered nodes of e. One that is a call of string() asks only for the order of the language.
func (c *checker) recordColumnOrder(e *expression, order *collation, nodes ...ast.Node) {
	for _, node := range nodes {
		if call, isCall := node.(*ast.BuiltinNode); isCall && call.Name == "string" {
			continue
		}
		if t, _ := unifyLeaves(e.programs[node].valueType); order == nil && t.kind == kindText && t.sqlName != "" {
			c.definition.ColumnOrders = append(c.definition.ColumnOrders, ColumnOrder{Field: e.field})
		} else if order.isLinguistic() && t.collation != "" {
			c.definition.ColumnOrders = append(c.definition.ColumnOrders, ColumnOrder{
				Field: e.field, Collation: t.collation, Language: order.name, DiffersFromICU: order.rules.differsFromICU,
			})
		}
	}
}

// equalOrders holds the result of MatchesLocale for each pair of a language and a locale.
var equalOrders sync.Map

// MatchesLocale reports whether o.Language orders a sample of texts as the ICU locale does. A locale whose rules are
// not implemented matches no language.
func (o *ColumnOrder) MatchesLocale(locale string) bool {
	locale, _, _ = strings.Cut(locale, ".")
	pair := [2]string{o.Language, locale}
	isEqual, isKnown := equalOrders.Load(pair)
	if !isKnown {
		isEqual = o.Language == locale || slices.Equal(sortSampleTexts(o.Language), sortSampleTexts(locale))
		equalOrders.Store(pair, isEqual)
	}
	return isEqual == true
}

// sortSampleTexts returns letters, digraphs, numbers and accented words in the order of language, or nil if that is
// not supported.
func sortSampleTexts(language string) []string {
	order, err := parseCollation(language)
	if err != nil {
		return nil
	}
	texts := []string{"10", "côte", "coté"}
	for _, bounds := range [][2]rune{{' ', 0x1fff}, {'ぁ', 'ー'}, {'一', '仿'}} {
		for character := bounds[0]; character <= bounds[1]; character++ {
			texts = append(texts, string(character))
		}
	}
	for first := 'a'; first <= 'z'; first++ {
		for second := 'a'; second <= 'z'; second++ {
			texts = append(texts, string([]rune{first, second}))
		}
	}
	sortKeys := make(map[string]string, len(texts))
	for _, text := range texts {
		sortKeys[text] = string(order.appendSortKey(nil, text))
	}
	slices.SortFunc(texts, func(a, b string) int { return strings.Compare(sortKeys[a], sortKeys[b]) })
	return texts
}

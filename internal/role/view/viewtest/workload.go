// Package viewtest gives the tests of view builders a configuration with every kind of view, random
// transactions for it, and an evaluation from scratch that shares no code with the builder.
package viewtest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// ConfigYAML adds to the default views. Evaluate implements all of them.
const ConfigYAML = `
paths:
  base: {tables: [price, stock, order, product, brand], budget: 2s, policy: escalate}
  defaults: {tables: [card, open_orders, aisle_stock, sku_sales, best_sellers], budget: 2s, policy: refuse}
  others: {tables: [sold_out, listing, brand_prices, product_price, cheapest, price_sales, family], budget: 2s, policy: refuse}
views:
  sold_out:
    members: {row: {optional quantity: any}}
    from: stock:{<store>}:<sku>
    where: row.quantity == 0
    key: sold_out:{<store>}:<sku>
  listing:
    members:
      row: {optional cents: any, optional product: any}
      product: {optional brand: any}
      brand: {optional name: any}
    from: price:{<store>}:<sku>
    join:
      product: product:<row.product>
      brand: brand:<product.brand>
    where: product_version != 0
    key: listing:{<store>}:<sku>
    select: {cents: row.cents, brand: brand.name}
  brand_prices:
    from: listing:{<store>}:<sku>
    key: brand_prices:<row.brand>
    aggregate: {n: count(), total: sum(row.cents), low: min(row.cents), high: max(row.cents)}
  product_price:
    members: {row: {optional cents: any, optional product: any}}
    from: price:{<store>}:<sku>
    key: product_price:<row.product>
    select: row.cents
  cheapest:
    members: {row: {optional cents: any}, stock: {optional quantity: any}}
    from: price:{<store>}:<sku>
    join:
      stock: stock:{<store>}:<sku>
    where: (stock.quantity ?? 0) > 0
    key: cheapest:{<store>}
    top: {limit: 2, by: row.cents, order: ascending}
    select: sku
  price_sales:
    members: {row: {optional cents: any}}
    from: price:{<store>}:<sku>
    join:
      sales: sku_sales:{<store>}:<sku>
    key: price_sales:<sku>:<store>
    select: {cents: row.cents, units: sales.units}
  family:
    members: {row: {optional parent: any}, parent: {optional brand: any}}
    from: product:<id>
    join:
      parent: product:<row.parent>
    key: family:<id>
    select: {parent_brand: parent.brand}
`

// ParseConfig returns the configuration in content.
func ParseConfig(t testing.TB, content string) *config.Config {
	t.Helper()
	configuration, err := config.Parse("test.yaml", []byte(content))
	require.NoError(t, err)
	return configuration
}

// Row is a row of a base table.
type Row struct {
	Value   string
	Version freshness.CommitIndex
}

// State holds the base tables by key.
type State map[string]Row

// ApplyChanges updates s.
func (s State) ApplyChanges(changes change.Batch) {
	for input := range changes.All() {
		if input.Kind == change.KindDelete {
			delete(s, string(input.Key))
		} else {
			s[string(input.Key)] = Row{Value: string(input.Value), Version: input.Index}
		}
	}
}

// GenerateTransaction returns writes and deletes over few keys, so that they collide often. Some
// rows lack fields, have fields of the wrong type, or are not JSON.
func GenerateTransaction(random *rand.Rand, index freshness.CommitIndex) (changes change.Batch) {
	var keys []string
	for range 1 + random.IntN(3)*random.IntN(4) {
		key, value := generateRow(random)
		if slices.Contains(keys, key) {
			continue
		}
		keys = append(keys, key)
		switch random.IntN(20) {
		case 0, 1, 2, 3:
			changes = changes.AppendDelete(index, []byte(key))
		case 4:
			changes = changes.AppendSet(index, []byte(key), []byte(selectWord(random, `plain "{"quantity":1}" {"cents": 7 null`+" \xff\x00<")))
		default:
			changes = changes.AppendSet(index, []byte(key), []byte(value))
		}
	}
	return changes
}

func selectWord(random *rand.Rand, words string) string {
	choices := strings.Split(words, " ")
	return choices[random.IntN(len(choices))]
}

// generateObject takes pairs of a field name and its possible values, and omits a field now and then.
func generateObject(random *rand.Rand, fields ...string) string {
	var members []string
	for pair := range slices.Chunk(fields, 2) {
		if random.IntN(12) > 0 {
			members = append(members, fmt.Sprintf("%q: %s", pair[0], selectWord(random, pair[1])))
		}
	}
	return "{" + strings.Join(members, ", ") + "}"
}

func generateRow(random *rand.Rand) (key, value string) {
	const quantities, products = `0 0 1 2 2 5 -1 "many"`, `"p1" "p2" "p3" "p4"`
	store := selectWord(random, "{s1} {s2} {s3} {}")
	item := store + ":" + selectWord(random, "a b c d e f g h i j k l")
	if random.IntN(15) == 0 {
		item = selectWord(random, " untagged {s1} \xfe")
	}
	switch random.IntN(10) {
	case 0, 1, 2:
		return "price:" + item, generateObject(random, "cents", `199 199 5 0.1 0.2 -0.30 2e2 9007199254740993 18446744073709551617 "free"`, "product", products)
	case 3, 4:
		return "stock:" + item, generateObject(random, "aisle", `1 2 2.0 "x"`, "quantity", quantities)
	case 5:
		return "product:" + strings.Trim(selectWord(random, products), `"`), generateObject(random, "brand", `"b1" "b2" "b3"`, "parent", products)
	case 6:
		return "brand:" + selectWord(random, "b1 b2 b3"), generateObject(random, "name", `"Acme" "Bolt" "Crest"`)
	default:
		return fmt.Sprintf("order:%s:u%d:o%d", selectWord(random, store+" {s1} {s1}"), random.IntN(3), random.IntN(12)), generateObject(random,
			"sku", `"a" "b" "c" "d" "e" "f" "g" "h" "i" "j" "k" "l"`, "quantity", quantities,
			"status", `"placed" "picking" "delivering" "delivered" "cancelled" 3`)
	}
}

package audit

import (
	"encoding/json"
	"fmt"
	"hash/fnv"
	"strings"
	"time"
)

const (
	maxEscalationRate = 60
	deliveryReserve   = 250 * time.Millisecond
	maxStale          = 4 * time.Second

	storeCount, skuCount, aisleCount = 6, 40, 3
	shopperCount, orderCount         = 4, 4
)

type path struct {
	name, policy string
	tables       []string
	// The configuration alternates between the two budgets.
	looseBudget, tightBudget time.Duration
}

var paths = []path{
	{"orders", "escalate", []string{"order"}, time.Second, 600 * time.Millisecond},
	{"prices", "escalate", []string{"price", "card"}, 3 * time.Second, time.Second},
	{"stock", "degrade", []string{"stock"}, 1500 * time.Millisecond, 700 * time.Millisecond},
	{"open_orders", "refuse", []string{"open_orders"}, time.Second, 600 * time.Millisecond},
	{"aisles", "degrade", []string{"aisle_stock"}, 1500 * time.Millisecond, 700 * time.Millisecond},
	{"markers", "escalate", []string{"marker"}, 5 * time.Second, 5 * time.Second},
}

// viewsByInput lists the default views over each table.
var viewsByInput = map[string][]string{"price": {"card"}, "stock": {"card", "aisle_stock"}, "order": {"open_orders"}}

func (p *path) getBudget(isTight bool) time.Duration {
	if isTight {
		return p.tightBudget
	}
	return p.looseBudget
}

func formatConfig(isTight bool, bypassBandwidth, maxMemory string) string {
	var text strings.Builder
	text.WriteString("paths:\n")
	for _, p := range paths {
		fmt.Fprintf(&text, "  %s: {tables: [%s], budget: %v, policy: %s", p.name, strings.Join(p.tables, ", "), p.getBudget(isTight), p.policy)
		if p.policy == "degrade" {
			fmt.Fprintf(&text, ", max_stale: %v", maxStale)
		}
		text.WriteString("}\n")
	}
	fmt.Fprintf(&text, "escalation: {max_rate: %d, max_bypass_bandwidth: %s}\ncache: {max_memory: %s}\n",
		maxEscalationRate, bypassBandwidth, maxMemory)
	// This gives the smallest memtables, so that a run flushes them.
	text.WriteString("storage: {cache_memory: 48MiB}\n")
	return text.String()
}

func getTable(key string) string {
	table, _, _ := strings.Cut(key, ":")
	return table
}

// findPath returns the path of a key or a table.
func findPath(key string) *path {
	table := getTable(key)
	for i := range paths {
		for _, name := range paths[i].tables {
			if name == table {
				return &paths[i]
			}
		}
	}
	panic("no path has table=" + table)
}

// listAffectedPaths returns the paths whose floor a commit of writes raises.
func listAffectedPaths(writes []write) (names []string) {
	for _, w := range writes {
		names = append(names, findPath(w.key).name)
		for _, view := range viewsByInput[getTable(w.key)] {
			names = append(names, findPath(view).name)
		}
	}
	return names
}

func isViewKey(key string) bool {
	table := getTable(key)
	return table == "card" || table == "aisle_stock" || table == "open_orders"
}

// row is the value of every base table.
type row struct {
	Writer   string `json:"writer"`
	Status   string `json:"status"`
	SKU      string `json:"sku"`
	Quantity int    `json:"quantity"`
	Aisle    int    `json:"aisle"`
	Padding  string `json:"padding"`
}

func encodeJSON(value any) string {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return string(encoded)
}

// computeDigest hashes a value that was found. A view row's digest ignores the order of its fields.
func computeDigest(key, value string) uint64 {
	var decoded any
	if isViewKey(key) && json.Unmarshal([]byte(value), &decoded) == nil {
		value = encodeJSON(decoded)
	}
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(value))
	return hash.Sum64() | 1
}

package e2e

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
)

const userViews = `
paths:
  base:      {tables: [price, stock, product], budget: 2s, policy: escalate}
  escalated: {tables: [card, sold_out, listing], budget: 2s, policy: escalate}
  degraded:  {tables: [cheapest], budget: 2s, policy: degrade}
  refused:   {tables: [brand_prices], budget: 2s, policy: refuse}
views:
  sold_out:
    members: {row: {optional quantity: any, optional quantty: any}}
    from: stock:{<store>}:<sku>
    where: row.quantity == 0
    key: sold_out:{<store>}:<sku>
  listing:
    members: {row: {optional cents: any, optional product: any}, product: {optional brand: any}}
    from: price:{<store>}:<sku>
    join:
      product: product:<row.product>
    key: listing:{<store>}:<sku>
    select: {cents: row.cents * 1, brand: product.brand}
  brand_prices:
    from: listing:{<store>}:<sku>
    key: brand_prices:<row.brand>
    aggregate: {n: count(), total: sum(row.cents), low: min(row.cents), high: max(row.cents)}
  cheapest:
    members: {row: {optional cents: any, optional cent: any}}
    from: price:{<store>}:<sku>
    key: cheapest:{<store>}
    top: {limit: 2, by: row.cents, order: ascending}
    select: sku
`

// startViewCluster starts two shards, each with two builders.
func startViewCluster(t *testing.T, configText string) *cluster {
	t.Helper()
	return startCluster(t, t.TempDir(), "--faults", "--config", testcluster.WriteFile(t, "freshpath.yaml", configText),
		"--regions", "1", "--sources", "1", "--shards", "2", "--replicas", "1", "--caches", "1", "--views", "4")
}

// commitValues deletes the keys whose value is empty.
func commitValues(t *testing.T, session *freshpath.Session, values map[string]string) uint64 {
	t.Helper()
	var operations []freshpath.Operation
	for key, value := range values {
		if value == "" {
			operations = append(operations, freshpath.Delete(key))
		} else {
			operations = append(operations, freshpath.Set(key, []byte(value)))
		}
	}
	index, err := session.Commit(t.Context(), operations...)
	require.NoError(t, err)
	return index
}

func waitForValues(t *testing.T, session *freshpath.Session, expected map[string]string) {
	t.Helper()
	for key, value := range expected {
		waitForValue(t, session, key, value)
	}
}

func fetchMetrics(t *testing.T, node manifestNode) string {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+node.HTTPAddress+"/metrics", nil)
	require.NoError(t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer func() { _ = response.Body.Close() }()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(content)
}

func TestViewsOfEveryKindFollowWritesStallsAndRestarts(t *testing.T) {
	c := startViewCluster(t, userViews)
	session := c.dialSession()
	// The tags a and b are on different shards.
	index := commitValues(t, session, map[string]string{
		"price:{a}:x": `{"cents":199,"product":"p"}`, "price:{a}:y": `{"cents":0.1,"product":"p"}`, "price:{a}:z": `{"cents":500}`,
		"price:{b}:x": `{"cents":0.2,"product":"p"}`, "price:{b}:y": `{"cents":"free","product":"p"}`, "price:untagged": "text",
		"stock:{a}:x": `{"quantity":0}`, "stock:{b}:x": `{"quantity":1}`, "product:p": `{"brand":"acme"}`,
	})
	waitForValues(t, session, map[string]string{
		"sold_out:{a}:x": `{"quantity":0}`, "sold_out:{b}:x": "", "cheapest:{a}": `["y","x"]`,
		"listing:{b}:x": `{"cents":0.2,"brand":"acme"}`, "listing:{a}:z": `{"cents":500,"brand":null}`,
		"card:untagged": fmt.Sprintf(`{"price":"text","price_version":%d,"stock":null,"stock_version":0}`, index),
	})
	// A cache computes sold_out, and builders maintain cheapest.
	status, _ := c.runCommand("status")
	require.Contains(t, status, "view sold_out reads the JSON member row.quantty,")
	require.Contains(t, status, "view cheapest reads the JSON member row.cent,")
	require.Equal(t, 2, strings.Count(status, "JSON member"), status)
	poller.WaitUntil(t, "the row error was counted", func() bool {
		return strings.Contains(fetchMetrics(t, c.listNodes("view")[0]), `freshpath_view_row_errors_total{reason="expression",view="listing"} 1`)
	})
	for _, key := range []string{"listing:{b}:y", "brand_prices:acme"} {
		poller.WaitUntil(t, key+" is refused with its cause", func() bool {
			_, err := session.Get(t.Context(), key)
			return err != nil && strings.Contains(err.Error(), `key="price:{b}:y": operand "free" is not a number`)
		})
	}
	commitValues(t, session, map[string]string{"price:{b}:y": `{"cents":1}`})
	waitForValue(t, session, "brand_prices:acme", `{"n":3,"total":199.3,"low":0.1,"high":199}`)

	c.injectFault("pause view")
	commitValues(t, session, map[string]string{"price:{a}:x": "", "stock:{b}:x": `{"quantity":0}`})
	time.Sleep(2 * time.Second)
	waitForValues(t, session, map[string]string{"price:{a}:x": "", "sold_out:{b}:x": `{"quantity":0}`})
	results, err := c.dialSession().GetMany(t.Context(), []string{"listing:{b}:x", "brand_prices:acme", "cheapest:{a}"})
	require.NoError(t, err)
	require.ErrorIs(t, results[0].Err, freshpath.ErrStale, "a join on a field cannot be escalated")
	require.ErrorIs(t, results[1].Err, freshpath.ErrStale)
	require.True(t, results[2].Degraded)
	require.Equal(t, `["y","x"]`, string(results[2].Value))

	expected := map[string]string{"cheapest:{a}": `["y","z"]`, "brand_prices:acme": `{"n":2,"total":0.3,"low":0.1,"high":0.2}`}
	c.injectFault("resume view")
	waitForValues(t, session, expected)
	for _, node := range c.listNodes("view") {
		poller.WaitUntil(t, node.Name+" wrote its checkpoints", func() bool {
			return !regexp.MustCompile(`freshpath_view_checkpoints_total\S+ 0`).MatchString(fetchMetrics(t, node))
		})
	}
	c.injectFault("restart view")
	commitValues(t, session, map[string]string{"price:{b}:y": ""})
	waitForValues(t, session, expected)
	for _, node := range c.listNodes("view") {
		poller.WaitUntil(t, node.Name+" caught up", func() bool { return fetchStatus(t.Context(), node).AgeMilliseconds != nil })
		require.NotRegexp(t, `freshpath_view_backfills_total\S+ [1-9]`, fetchMetrics(t, node), "the state must come from the disk")
	}

	c.injectFault("kill replica")
	c.injectFault("restart view --wipe")
	commitValues(t, session, map[string]string{"price:{b}:x": ""})
	waitForValue(t, session, "brand_prices:acme", `{"n":1,"total":0.1,"low":0.1,"high":0.1}`)
}

const fanOutViews = `
paths:
  base:     {tables: [price, stock, product], budget: 5s, policy: escalate}
  listings: {tables: [listing], budget: 1m, policy: refuse}
  counts:   {tables: [price_count], budget: 5s, policy: refuse}
views:
  price_count: {from: "price:{<store>}:<sku>", key: "price_count:{<store>}", aggregate: {n: count()}}
  listing:
    from: price:{<store>}:<sku>
    join:
      product: product:<row.product>
    key: listing:{<store>}:<sku>
    select: product
    members: {row: {optional product: any}}
`

// loadListings returns the keys of rowCount listings of one product.
func loadListings(t *testing.T, session *freshpath.Session, rowCount int) (keys []string) {
	t.Helper()
	prices := map[string]string{}
	for store := range rowCount {
		prices[fmt.Sprintf("price:{s%d}:x", store)] = `{"product":"p","cents":1}`
		keys = append(keys, fmt.Sprintf("listing:{s%d}:x", store))
		if len(prices) == 1000 || store == rowCount-1 {
			commitValues(t, session, prices)
			clear(prices)
		}
	}
	return keys
}

// readRepeatedly passes the results for each batch of keys to visit, until stop is called.
func readRepeatedly(t *testing.T, session *freshpath.Session, keys []string, visit func([]freshpath.Result)) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var reader sync.WaitGroup
	reader.Go(func() {
		for ctx.Err() == nil {
			for batch := range slices.Chunk(keys, 2000) {
				if results, err := session.GetMany(ctx, batch); ctx.Err() == nil && assert.NoError(t, err) {
					visit(results)
				}
			}
			time.Sleep(time.Millisecond)
		}
	})
	stop = func() { cancel(); reader.Wait() }
	t.Cleanup(stop)
	return stop
}

func TestFanOutIsAtomicAndAgesNoOtherView(t *testing.T) {
	const rowCount, changeCount = 10_000, 10
	c := startViewCluster(t, fanOutViews)
	session := c.dialSession()
	keys := loadListings(t, session, rowCount)
	indexes := []uint64{commitValues(t, session, map[string]string{"product:p": "0"})}
	waitForValues(t, session, map[string]string{"listing:{s0}:x": "0", "listing:{s2}:x": "0", "price_count:{a}": "", "price_count:{b}": ""})

	type answer struct {
		asOf  uint64
		value string
	}
	answerCounts, maxOtherAge := map[answer]int{}, time.Duration(0)
	var lastChangeAnswerCount atomic.Int64
	stopListings := readRepeatedly(t, c.dialSession(), keys, func(results []freshpath.Result) {
		for _, result := range results {
			if result.Err != nil {
				continue
			}
			answerCounts[answer{result.AsOf, string(result.Value)}]++
			if string(result.Value) == fmt.Sprint(changeCount) {
				lastChangeAnswerCount.Add(1)
			}
		}
	})
	stopOtherView := readRepeatedly(t, c.dialSession(), []string{"price_count:{a}", "price_count:{b}"}, func(results []freshpath.Result) {
		for _, result := range results {
			assert.NoError(t, result.Err)
			maxOtherAge = max(maxOtherAge, result.Age)
		}
	})
	for number := 1; number <= changeCount; number++ {
		time.Sleep(100 * time.Millisecond)
		indexes = append(indexes, commitValues(t, session, map[string]string{"product:p": fmt.Sprint(number)}))
	}
	poller.WaitUntil(t, "the last change was read", func() bool { return lastChangeAnswerCount.Load() >= rowCount })
	stopListings()
	stopOtherView()

	totalCount := 0
	for actual, count := range answerCounts {
		if appliedCount, _ := slices.BinarySearch(indexes, actual.asOf+1); appliedCount > 0 {
			require.Equal(t, fmt.Sprint(appliedCount-1), actual.value, "as_of=%d indexes=%v", actual.asOf, indexes)
			totalCount += count
		}
	}
	require.GreaterOrEqual(t, totalCount, rowCount)
	t.Logf("verified_answers=%d as_of_count=%d max_other_view_age=%v", totalCount, len(answerCounts), maxOtherAge)
}

const changingViews = `
paths:
  base:   {tables: [price, product], budget: 5s, policy: escalate}
  counts: {tables: [price_count], budget: 5s, policy: refuse}
  %s
views:
  price_count: {from: "price:{<store>}:<sku>", key: "price_count:{<store>}", aggregate: {n: count()}}
  %s
`

// applyListingView defines listing as the text label, or removes it if label is empty.
func (c *cluster) applyListingView(label string) {
	c.t.Helper()
	text := fmt.Sprintf(changingViews, "", "")
	if label != "" {
		text = fmt.Sprintf(changingViews, "listings: {tables: [listing], budget: 5s, policy: degrade}", fmt.Sprintf(
			`listing: {from: "price:{<store>}:<sku>", join: {product: "product:<row.product>"}, key: "listing:{<store>}:<sku>", select: '"%s"',
    members: {row: {optional product: any}}}`, label))
	}
	output, exitCode := testcluster.RunProgram(c.t, getBinary(c.t), "config", "apply", testcluster.WriteFile(c.t, "freshpath.yaml", text), "--dir", c.directory, "--force")
	require.Zero(c.t, exitCode, output)
}

func TestViewIsAddedChangedAndRemovedUnderLoad(t *testing.T) {
	c := startViewCluster(t, fmt.Sprintf(changingViews, "", ""))
	session := c.dialSession()
	keys := loadListings(t, session, 4000)
	otherKeys := []string{"price_count:{a}", "price_count:{b}", "price:{a}:y", "price:{b}:y"}
	for _, key := range otherKeys {
		waitForValue(t, session, key, "")
	}
	writer := c.dialSession()
	stopLoad := readRepeatedly(t, c.dialSession(), otherKeys, func(results []freshpath.Result) {
		for _, result := range results {
			assert.NoError(t, result.Err)
		}
		_, err := writer.Commit(t.Context(), freshpath.Set("price:{a}:y", []byte(time.Now().String())))
		assert.NoError(t, err)
	})
	// The lag prolongs each backfill, and leaves the other view inside its budget.
	c.injectFault("lag view 500ms")
	for _, label := range []string{"first", "second", "", "first"} {
		c.applyListingView(label)
		if label == "" {
			output, exitCode := c.runCommand("get", keys[0])
			require.NotZero(t, exitCode, output)
			require.Contains(t, output, "unknown table")
			continue
		}
		refusalCount := 0
		poller.WaitUntil(t, "every row was answered", func() bool {
			previousCount := refusalCount
			for batch := range slices.Chunk(keys, 2000) {
				results, err := session.GetMany(t.Context(), batch)
				require.NoError(t, err)
				for _, result := range results {
					if result.Err != nil {
						refusalCount++
					} else {
						require.Equal(t, `"`+label+`"`, string(result.Value))
					}
				}
			}
			return refusalCount == previousCount
		})
		t.Logf("definition=%s refusals_during_backfill=%d", label, refusalCount)
	}
	stopLoad()
}

package postgres

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/testing/workload"
)

const (
	// These sizes are those of testdata/month/schema.sql.
	shopProductCount, shopCategoryCount, shopOrdersPerStore, shopRowsPerStore = 10_000, 40, 3400, 47_000

	shopReadInterval, shopWriteInterval = 20 * time.Millisecond, 100 * time.Millisecond
)

// shopWrites take a store and a product. A price keeps its last digit.
var shopWrites = []string{
	`WITH placed AS (INSERT INTO orders (shopper_id, store_id, total_cents) VALUES ($2, $1, 100) RETURNING id),
		items AS (INSERT INTO order_items SELECT id, n, $2, 1, 50 FROM placed, generate_series(1, 2) AS n)
	UPDATE inventory SET quantity = (quantity + 59) % 60 WHERE (store_id, product_id) = ($1, $2)`,
	"UPDATE store_prices SET cents = cents + 10, updated_at = now() WHERE (store_id, product_id) = ($1, $2)",
	`UPDATE delivery_slots SET booked = (booked + 7) % 21
	WHERE (store_id, starts_at) = ($1, current_date + $2::integer % 168 * interval '1 hour')`,
}

// drawSkewedID returns an ID from 1 to count, whose probability is about inversely proportional to it.
func drawSkewedID(count int) int { return int(math.Pow(float64(count+1), rand.Float64())) }

// drawShopRequests returns the keys of one request for each path. Together they cover every table and view.
func (r *monthRun) drawShopRequests() map[string][]string {
	store, product := drawSkewedID(r.storeCount), drawSkewedID(shopProductCount)
	category, orderCount := drawSkewedID(shopCategoryCount), r.storeCount*shopOrdersPerStore
	order := orderCount + 1 - drawSkewedID(orderCount)
	formatKey := func(table string, id int) string { return fmt.Sprintf("%s:{%d}:%d", table, store, id) }
	return map[string][]string{
		"catalog": {
			fmt.Sprint("store:", store), fmt.Sprint("category:", category), fmt.Sprint("product:", product),
			fmt.Sprintf("barcode:%013d", 40_000_000_000+7*product),
		},
		"shop_prices": {
			formatKey("shop_price", product), formatKey("shop_price", 1+rand.IntN(shopProductCount)),
			formatKey("promotions_of", product), fmt.Sprint("promotion:", product),
		},
		"stock": {formatKey("shop_stock", product), fmt.Sprintf("slots_of:{%d}", store), fmt.Sprint("slot:", store)},
		"aisles": {
			formatKey("aisle_in_stock", category), formatKey("aisle_by_price", category),
			formatKey("aisle_by_name", category),
		},
		"orders": {
			fmt.Sprintf("shop_order:{%d}", order), fmt.Sprintf("item:{%d}:1", order),
			fmt.Sprintf("items_of:{%d}", order), fmt.Sprint("orders_of:", 1+rand.IntN(orderCount/8)),
		},
		"shop_recommendations": {fmt.Sprint("shop_rec:", product)},
	}
}

// readShopKeys returns the first refusal of a request, and fails the test if it sees a part of the repricing.
func (r *monthRun) readShopKeys(session *freshpath.Session, path string, keys []string) (isDegraded bool, _ error) {
	results, err := session.GetMany(r.t.Context(), keys)
	for i := 0; i < len(results) && err == nil; i++ {
		isDegraded, err = isDegraded || results[i].Degraded, results[i].Err
	}
	if err == nil && path == "shop_prices" {
		var first, second struct{ Cents int }
		assert.NoError(r.t, json.Unmarshal(results[0].Value, &first), "key=%s", keys[0])
		assert.NoError(r.t, json.Unmarshal(results[1].Value, &second), "key=%s", keys[1])
		assert.Equal(r.t, first.Cents%10, second.Cents%10, "the last digits of keys=%v", keys[:2])
	}
	return isDegraded, err
}

// startShopTraffic reads and writes the storefront open loop. stop waits for the requests in flight, and returns the
// reads by path. The writes are the series workload.SeriesWrite.
func (r *monthRun) startShopTraffic() (stop func() map[string]*workload.Series) {
	ctx, cancel := context.WithCancel(r.t.Context())
	var requests sync.WaitGroup
	var mutex sync.Mutex
	seriesByName := map[string]*workload.Series{}
	recordResult := func(name string, isDegraded bool, err error) {
		mutex.Lock()
		defer mutex.Unlock()
		if seriesByName[name] == nil {
			seriesByName[name] = &workload.Series{Name: name}
		}
		if series := seriesByName[name]; err != nil {
			series.RefusedCount, series.Refusal = series.RefusedCount+1, err.Error()
		} else if isDegraded {
			series.DegradedCount++
		} else {
			series.FreshCount++
		}
	}
	startSchedule := func(interval time.Duration, startRequests func()) {
		requests.Go(func() {
			for next := time.Now(); watch.Sleep(ctx, time.Until(next)) && ctx.Err() == nil; next = next.Add(interval) {
				startRequests()
			}
		})
	}
	startSchedule(shopReadInterval, func() {
		for path, keys := range r.drawShopRequests() {
			requests.Go(func() {
				isDegraded, err := r.readShopKeys(r.client.NewSession(), path, keys)
				recordResult(path, isDegraded, err)
			})
		}
	})
	startSchedule(shopWriteInterval, func() {
		for _, sql := range shopWrites {
			requests.Go(func() {
				_, err := r.shopPool.Exec(r.t.Context(), sql, drawSkewedID(r.storeCount), drawSkewedID(shopProductCount))
				recordResult(workload.SeriesWrite, false, err)
			})
		}
	})
	return func() map[string]*workload.Series {
		cancel()
		requests.Wait()
		return seriesByName
	}
}

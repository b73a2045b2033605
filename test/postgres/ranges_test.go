package postgres

import (
	"encoding/json"
	"io"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
)

// requirePages compares the first answer of each page of prefix with expected, in which null means absent.
func requirePages(t *testing.T, session *freshpath.Session, prefix string, expected map[string]json.RawMessage) {
	t.Helper()
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(expected)), func(key string) bool {
		return !strings.HasPrefix(key, prefix) || string(expected[key]) == "null"
	})
	var page freshpath.Page
	for expectedKeys := range slices.Chunk(keys, 60) {
		cursor := freshpath.WithCursor(page.NextCursor)
		poller.WaitUntil(t, "the page from "+expectedKeys[0]+" was answered", func() bool {
			var err error
			page, err = session.GetRange(t.Context(), prefix, freshpath.WithLimit(60), cursor)
			return err == nil
		})
		require.Len(t, page.Rows, len(expectedKeys))
		for i, key := range expectedKeys {
			require.Equal(t, key, page.Rows[i].Key)
			require.JSONEq(t, string(expected[key]), string(page.Rows[i].Value), "key=%s", key)
		}
	}
	require.Empty(t, page.NextCursor)
}

const aisleConfig = `
paths: {prices: {tables: [price, stock, aisle, stocked], budget: 5s, policy: degrade}}
postgres:
  tables: [{from: price, key: "price:{store}:sku"}, {from: stock, key: "stock:{store}:sku"}]
views:
  aisle: {from: "price:{<store>}:<sku>", key: "aisle:<store>", order_by: [{by: row.cents}], select: {cents: row.cents}}
  stocked: {from: "price:{<store>}:<sku>", join: {stock: "stock:{<store>}:<sku>"}, key: "stocked:{<store>}",
    order_by: [{by: row.cents}], select: {cents: row.cents, unit: stock.unit}}`

func TestOrderedViewsFollowTheStatusesOfTheirInputs(t *testing.T) {
	t.Parallel()
	server := pgtest.StartServer(t, pgtest.ConnectorSettings...)
	server.Execute(`CREATE TYPE unit AS ENUM ('kg');
		CREATE TABLE price (store integer, sku integer, cents integer, PRIMARY KEY (store, sku));
		CREATE TABLE stock (store integer, sku integer, unit unit DEFAULT 'kg', PRIMARY KEY (store, sku));
		INSERT INTO price VALUES (1, 1, 1); INSERT INTO stock VALUES (1, 1)`)
	cluster := startCluster(t, testcluster.BuildExecutable(t), testcluster.SmallestShape,
		prepareDatabase(t, server, aisleConfig), pgtest.FormatURL(server))
	client, cache := dialCluster(t, cluster), cluster.GetManifest().SelectNodes("cache", "")[0]
	// readUntilLoad reads the only row of a group until the cache's request for its partition has had outcome.
	readUntilLoad := func(session *freshpath.Session, group, expected, outcome string) {
		poller.WaitUntil(t, "a load of "+group+" was "+outcome, func() bool {
			hasOutcome := regexp.MustCompile(`partition_loads_total{outcome="` + outcome + `"} [1-9]`).
				MatchString(fetchMetrics(t, cache.HTTPAddress))
			page, err := session.GetRange(t.Context(), group)
			if err == nil {
				require.JSONEq(t, expected, string(page.Rows[0].Value))
			}
			return err == nil && hasOutcome
		})
	}
	server.Execute("ALTER TABLE price ADD cost integer DEFAULT 3")
	session := client.NewSession()
	require.NoError(t, session.RaiseFloor("prices", pgtest.Query[uint64](server, "SELECT freshpath.get_floor()")))
	readUntilLoad(session, "aisle:1", `{"cents":1}`, "loaded")

	for _, prefix := range []string{"aisle:01", "stocked:{one}", "price:{+1}", "price:{1}-", "price:{1}:01"} {
		_, err := session.GetRange(t.Context(), prefix)
		require.ErrorIs(t, err, freshpath.ErrInvalid, prefix)
	}

	// The open transaction keeps the joined table outdated.
	writer, err := pgx.Connect(t.Context(), pgtest.FormatURL(server))
	require.NoError(t, err)
	defer func() { _ = writer.Close(t.Context()) }()
	_, err = writer.Exec(t.Context(), "BEGIN; INSERT INTO stock VALUES (2, 2)")
	require.NoError(t, err)
	server.Execute("ALTER TYPE unit RENAME VALUE 'kg' TO 'g'")
	poller.WaitUntil(t, "the joined table was outdated", func() bool {
		result, _ := client.NewSession().Get(t.Context(), "stock:{1}:1", freshpath.WithBudget(time.Second))
		return result.Degraded
	})
	readUntilLoad(client.NewSession(), "stocked:{1}", `{"cents":1,"unit":"kg"}`, "failed")
}

func fetchMetrics(t *testing.T, httpAddress string) string {
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+httpAddress+"/metrics", nil)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(body)
}

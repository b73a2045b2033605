package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
)

const rangeConfig = `
paths:
  orders: {tables: [order, history, total], budget: 1m, policy: escalate}
views:
  history:
    members: {row: {shopper: number, cents: number}}
    from: order:{<region>}:<id>
    key: history:<row.shopper>
    order_by: [{by: row.cents}]
    select: row.cents
  total: {from: "order:{<region>}:<id>", key: "total:{<region>}", aggregate: {count: count()}}
`

// pageDocument is a page as HTTP and the command line print it.
type pageDocument struct {
	Status     string        `json:"status"`
	Rows       []rowDocument `json:"rows"`
	NextCursor string        `json:"next_cursor"`
	AsOf       uint64        `json:"as_of"`
}

type rowDocument struct {
	Key     string `json:"key"`
	Value   string `json:"value"`
	Version uint64 `json:"version"`
}

type pageQuery struct {
	prefix, cursor string
	limit          int
	isReverse      bool
}

// pageReader returns the text of an error, or "".
type pageReader func(t *testing.T, query pageQuery) (pageDocument, string)

func newGoReader(session *freshpath.Session) pageReader {
	return func(t *testing.T, query pageQuery) (document pageDocument, _ string) {
		options := []freshpath.RangeOption{freshpath.WithLimit(query.limit), freshpath.WithCursor(query.cursor)}
		if query.isReverse {
			options = append(options, freshpath.WithReverse())
		}
		page, err := session.GetRange(t.Context(), query.prefix, options...)
		if err != nil {
			require.ErrorIs(t, err, freshpath.ErrInvalid)
			return document, err.Error()
		}
		document = pageDocument{Status: "fresh", NextCursor: page.NextCursor, AsOf: page.AsOf}
		for _, row := range page.Rows {
			document.Rows = append(document.Rows, rowDocument{row.Key, string(row.Value), row.Version})
		}
		return document, ""
	}
}

func newRedisReader(client redis.UniversalClient) pageReader {
	return func(t *testing.T, query pageQuery) (document pageDocument, _ string) {
		arguments := []any{"FRANGE", query.prefix, "limit", query.limit, "CURSOR", query.cursor}
		if query.isReverse {
			arguments = append(arguments, "REVERSE")
		}
		reply, err := client.Do(t.Context(), arguments...).Slice()
		if err != nil {
			return document, err.Error()
		}
		require.Len(t, reply, 6)
		document.Status, document.AsOf = reply[0].(string), uint64(reply[3].(int64))
		document.NextCursor, _ = reply[2].(string)
		for _, element := range reply[1].([]any) {
			row := element.([]any)
			document.Rows = append(document.Rows, rowDocument{row[0].(string), row[1].(string), uint64(row[2].(int64))})
		}
		return document, ""
	}
}

func newHTTPReader(cache manifestNode) pageReader {
	return func(t *testing.T, query pageQuery) (document pageDocument, _ string) {
		address := fmt.Sprintf("http://%s/v1/ranges/%s?limit=%d&cursor=%s&reverse=%t",
			cache.HTTPAddress, url.PathEscape(query.prefix), query.limit, query.cursor, query.isReverse)
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, address, nil)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer func() { _ = response.Body.Close() }()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		if response.StatusCode == http.StatusBadRequest {
			return document, string(body)
		}
		require.NoError(t, json.Unmarshal(body, &document), "%s", body)
		return document, ""
	}
}

func newCommandReader(c *cluster) pageReader {
	return func(t *testing.T, query pageQuery) (document pageDocument, _ string) {
		output, exitCode := c.runCommand("range", query.prefix, "--json", "--limit", strconv.Itoa(query.limit),
			"--cursor="+query.cursor, "--reverse="+strconv.FormatBool(query.isReverse))
		if exitCode != 0 {
			return document, output
		}
		require.NoError(t, json.Unmarshal([]byte(output), &document), output)
		return document, ""
	}
}

// Each page of a range comes through the next interface, with the cursor of the one before.
func TestEveryInterfaceReadsRanges(t *testing.T) {
	c := startCluster(t, t.TempDir(), "--config", testcluster.WriteFile(t, "freshpath.yaml", rangeConfig),
		"--sources", "1", "--regions", "1", "--shards", "2", "--replicas", "1", "--caches", "1", "--views", "2")
	caches, session, values := c.listNodes("cache"), c.dialSession(), map[string]string{}
	expected := map[string][]string{"order:{a}:2": nil, "history:1": nil}
	for id := range 20 {
		value := fmt.Sprintf(`{"shopper":%d,"cents":%d}`, 1+id/18*9, 5*id)
		prefix := fmt.Sprintf("order:{%c}:", 'a'+id%2)
		values[fmt.Sprintf("%s%02d", prefix, 19-id)], expected[prefix] = value, slices.Insert(expected[prefix], 0, value)
		if id < 18 {
			expected["history:1"] = append(expected["history:1"], strconv.Itoa(5*id))
		}
	}
	index := commitValues(t, session, values)
	resp2 := redis.NewClient(&redis.Options{Addr: caches[0].RESPAddress, Protocol: 2})
	resp3 := redis.NewClient(&redis.Options{Addr: caches[1].RESPAddress})
	defer func() { _, _ = resp2.Close(), resp3.Close() }()
	readers := []pageReader{
		newGoReader(session), newRedisReader(resp2), newHTTPReader(caches[0]), newRedisReader(resp3), newCommandReader(c),
	}
	for prefix, expectedValues := range expected {
		for _, isReverse := range []bool{false, true} {
			var actual []string
			for i, query := 0, (pageQuery{prefix: prefix, limit: 2, isReverse: isReverse}); i == 0 || query.cursor != ""; i++ {
				page, failure := readers[i%len(readers)](t, query)
				require.Empty(t, failure)
				require.Equal(t, "fresh", page.Status)
				require.True(t, i == 0 || len(page.Rows) > 0, "the last page had a cursor")
				for _, row := range page.Rows {
					require.True(t, strings.HasPrefix(row.Key, prefix) && index <= row.Version && row.Version <= page.AsOf, row)
					actual = append(actual, row.Value)
				}
				query.cursor = page.NextCursor
			}
			if isReverse {
				slices.Reverse(actual)
			}
			require.Equal(t, expectedValues, actual, "prefix=%s", prefix)
		}
	}
	first, _ := readers[0](t, pageQuery{prefix: "order:{a}:", limit: 1})
	for _, read := range readers {
		for query, cause := range map[pageQuery]string{
			{prefix: "order:", limit: 1}:                               "hash tag",
			{prefix: "total:{a}", limit: 1}:                            "no order_by",
			{prefix: "order:{a}:", limit: 1001}:                        "expected 1 to 1000",
			{prefix: "order:{b}:", limit: 1, cursor: first.NextCursor}: "invalid cursor",
		} {
			_, failure := read(t, query)
			require.Contains(t, failure, cause)
		}
	}
	require.ErrorContains(t, resp2.Do(t.Context(), "FGET", "history:1").Err(), "FRANGE")
	output, _ := c.runCommand("explain", "history:1")
	require.Contains(t, output, "found=true")
}

package e2e

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
)

const watchConfig = `
paths:
  prices: {tables: [price, stock, card], budget: 1m, policy: escalate}
  orders: {tables: [order, history, total], budget: 1m, policy: escalate}
  carts: {tables: [cart], budget: 500ms, policy: refuse}
  cart_copies: {tables: [cart_copy], budget: 1m, policy: degrade}
  recs: {tables: [rec], budget: 1m, policy: degrade, max_stale: 1h}
views:
  card:
    from: price:<id>
    join: {stock: "stock:<id>"}
    key: card:<id>
    select: {price: row, stock: stock}
  cart_copy: {from: "cart:{<user>}:<id>", key: "cart_copy:{<user>}:<id>"}
  history:
    members: {row: {shopper: number, cents: number}}
    from: order:{<region>}:<id>
    key: history:<row.shopper>
    order_by: [{by: row.cents}]
    select: row.cents
  total: {from: "order:{<region>}:<id>", key: "total:{<region>}", aggregate: {count: count()}}
`

// watchedState is the state at a watermark, through either interface.
type watchedState struct {
	rows   map[string]string
	asOf   uint64
	status string
}

// stateReader returns the next state of a watch.
type stateReader func() watchedState

func openEventStream(t *testing.T, node manifestNode, query, lastEventID string) *http.Response {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.WaitTimeout)
	t.Cleanup(cancel)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+node.HTTPAddress+"/v1/watch?"+query, nil)
	require.NoError(t, err)
	if lastEventID != "" {
		request.Header.Set("Last-Event-ID", lastEventID)
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	t.Cleanup(func() { _ = response.Body.Close() })
	return response
}

// watchOverHTTP starts with rows, as a client that resumes does.
func watchOverHTTP(t *testing.T, node manifestNode, query, lastEventID string, rows map[string]string) stateReader {
	response := openEventStream(t, node, query, lastEventID) //nolint:bodyclose // The test's cleanup closes it.
	require.Equal(t, "text/event-stream", response.Header.Get("Content-Type"))
	lines, name, id := bufio.NewReader(response.Body), "", ""
	return func() watchedState {
		for {
			line, err := lines.ReadString('\n')
			require.NoError(t, err)
			field, text, _ := strings.Cut(strings.TrimSuffix(line, "\n"), ": ")
			var data struct {
				Key, Value, Status string
				Found              bool
				AsOf               uint64 `json:"as_of"`
			}
			switch field {
			case "event":
				name = text
			case "id":
				id = text
			case "data":
				require.NoError(t, json.Unmarshal([]byte(text), &data))
			}
			switch {
			case field != "data":
			case name == "reset":
				clear(rows)
			case name == "row" && data.Found:
				rows[data.Key] = data.Value
			case name == "row":
				delete(rows, data.Key)
			default:
				require.Equal(t, "watermark", name, text)
				require.True(t, data.Status == "refused" || id == strconv.FormatUint(data.AsOf, 10))
				return watchedState{maps.Clone(rows), data.AsOf, data.Status}
			}
		}
	}
}

// watchInGo also checks that the changes lead to each state.
func watchInGo(
	t *testing.T,
	session *freshpath.Session,
	targets []freshpath.Target,
	options ...freshpath.ReadOption,
) stateReader {
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.WaitTimeout)
	t.Cleanup(cancel)
	states := make(chan watchedState, 1000)
	go func() {
		rows := map[string]string{}
		for state, err := range session.Watch(ctx, targets, options...) {
			next := watchedState{rows: map[string]string{}, asOf: state.AsOf, status: "fresh"}
			for _, changed := range state.Changes {
				if rows[changed.Key] = string(changed.Value); !changed.Found {
					delete(rows, changed.Key)
				}
			}
			for key, row := range state.Rows {
				next.rows[key] = string(row.Value)
			}
			switch {
			case errors.Is(err, freshpath.ErrStale):
				next.status = "refused"
			case err != nil || !maps.Equal(rows, next.rows):
				next.status = fmt.Sprintf("error=%v rows_from_changes=%v", err, rows)
			case state.Degraded:
				next.status = "degraded"
			}
			states <- next
		}
		close(states)
	}()
	return func() watchedState {
		state, isOpen := <-states
		require.True(t, isOpen)
		require.Contains(t, []string{"fresh", "degraded", "refused"}, state.status)
		return state
	}
}

func readUntil(next stateReader, isExpected func(watchedState) bool) watchedState {
	for {
		if state := next(); isExpected(state) {
			return state
		}
	}
}

func readThrough(next stateReader, index uint64) watchedState {
	return readUntil(next, func(state watchedState) bool { return state.asOf >= index })
}

func commitOperations(t *testing.T, session *freshpath.Session, operations ...freshpath.Operation) uint64 {
	t.Helper()
	index, err := session.Commit(t.Context(), operations...)
	require.NoError(t, err)
	return index
}

func setText(key, value string) freshpath.Operation { return freshpath.Set(key, []byte(value)) }

func TestWatches(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	configFile := filepath.Join(t.TempDir(), "config.yaml")
	require.NoError(t, os.WriteFile(configFile, []byte(watchConfig), 0o600))
	c := startCluster(t, directory, "--config", configFile, "--faults",
		"--sources", "1", "--regions", "1", "--shards", "2", "--replicas", "1", "--caches", "2")
	session, caches := c.dialSession(), c.listNodes("cache")

	// The tags a and b are on different shards, so each cache follows a stream of the other one.
	t.Run("transactions are whole across shards and views", func(t *testing.T) {
		keys, prefixes := []string{
			"price:{a}:1",
			"card:{b}:1",
			"total:{a}",
		}, []string{
			"stock:{b}:",
			"card:{a}:",
			"history:7",
		}
		var targets []freshpath.Target
		for i := range keys {
			targets = append(targets, freshpath.Key(keys[i]), freshpath.Prefix(prefixes[i]))
		}
		expected := map[uint64]map[string]string{}
		commitRound := func(round int) uint64 {
			text := strconv.Itoa(round)
			index := commitOperations(t, session, setText("price:{a}:1", text), setText("price:{b}:1", text),
				setText("stock:{b}:1", text), setText("stock:{b}:r"+text, "x"), setText("stock:{bb}:1", text),
				freshpath.Delete("stock:{b}:r"+strconv.Itoa(round-1)),
				setText("order:{a}:1", `{"shopper":7,"cents":`+text+`}`))
			expected[index] = map[string]string{
				"price:{a}:1":        text,
				"card:{b}:1":         `{"price":` + text + `,"stock":` + text + `}`,
				"total:{a}":          `{"count":1}`,
				"stock:{b}:1":        text,
				"stock:{b}:r" + text: "x",
				"card:{a}:1":         `{"price":` + text + `,"stock":null}`,
				"history:7":          text,
			}
			return index
		}
		last := commitRound(0)
		query := url.Values{"key": keys, "prefix": prefixes, "after": {strconv.FormatUint(last, 10)}}.Encode()
		readers := []stateReader{watchInGo(t, session, targets)}
		for _, node := range caches {
			readers = append(readers, watchOverHTTP(t, node, query, "", map[string]string{}))
		}
		for _, next := range readers {
			readThrough(next, last)
		}
		for round := 1; round <= 40; round++ {
			last = commitRound(round)
		}
		indexes := slices.Sorted(maps.Keys(expected))
		for _, next := range readers {
			for previous := uint64(0); previous < last; {
				state := readThrough(next, 1)
				require.GreaterOrEqual(t, state.asOf, previous)
				actual := map[string]string{}
				for key, value := range state.rows {
					group, _, _ := strings.Cut(key, "|")
					actual[group] += value
				}
				position, _ := slices.BinarySearch(indexes, state.asOf+1)
				require.Equal(t, expected[indexes[position-1]], actual, "as_of=%d", state.asOf)
				previous = state.asOf
			}
		}
	})

	t.Run("each transaction of a table has its own state", func(t *testing.T) {
		next := watchOverHTTP(t, caches[0], "key=rec:1", "", map[string]string{})
		require.Empty(t, readThrough(next, 1).rows)
		for round := range 30 {
			commitOperations(t, session, setText("rec:1", strconv.Itoa(round)))
		}
		var values []string
		for !slices.Contains(values, "29") {
			values = slices.Compact(append(values, next().rows["rec:1"]))
		}
		require.Len(t, slices.DeleteFunc(values, func(value string) bool { return value == "" }), 30)
	})

	t.Run("a large prefix resumes on any cache", func(t *testing.T) {
		var writes []freshpath.Operation
		for i := range 2500 {
			writes = append(writes, setText(fmt.Sprintf("rec:{big}:%d", i), strings.Repeat("v", 300)))
		}
		first := commitOperations(t, session, writes...)
		rows := readThrough(watchOverHTTP(t, caches[0], "prefix=rec:{big}:", "", map[string]string{}), first).rows
		require.Len(t, rows, 2500)
		second := strconv.FormatUint(commitOperations(t, session, freshpath.Delete("rec:{big}:1700")), 10)
		for _, node := range caches {
			state := readThrough(watchOverHTTP(t, node, "prefix=rec:{big}:", second, maps.Clone(rows)), 1)
			require.Len(t, state.rows, 2499)
		}
	})

	t.Run("a watcher that stops reading keeps its connection, and gets merged changes", func(t *testing.T) {
		next := watchOverHTTP(t, caches[0], "key=rec:slow&budget_ms=1000", "", map[string]string{})
		readThrough(next, 1)
		var last uint64
		// That exceeds the sockets' buffers, and the budget of a watermark that waited behind them.
		for round, startedAt := 0, time.Now(); round < 200 || time.Since(startedAt) < 1500*time.Millisecond; round++ {
			last = commitOperations(t, session, setText("rec:slow", strings.Repeat("v", 100_000)))
			time.Sleep(5 * time.Millisecond)
		}
		stateCount := 0
		readUntil(next, func(state watchedState) bool { stateCount++; return state.asOf >= last })
		require.Less(t, stateCount, 150)
	})

	t.Run("a slow caller gets no state that has waited for it", func(t *testing.T) {
		var last uint64
		stateCount := 0
		for state, err := range session.Watch(t.Context(), []freshpath.Target{freshpath.Key("rec:queue")}) {
			require.NoError(t, err)
			if last == 0 {
				for round := range 30 {
					last = commitOperations(t, session, setText("rec:queue", strconv.Itoa(round)))
				}
			} else if stateCount++; state.AsOf >= last {
				break
			}
			time.Sleep(150 * time.Millisecond)
		}
		require.Less(t, stateCount, 15)
	})

	t.Run("invalid requests", func(t *testing.T) {
		for query, expected := range map[string]string{
			"": "target_count=0", "key=unknown:1": "unknown", "prefix=price:a": "hash tag", "key=history:7": "order_by",
			"prefix=total:{a}": "order_by", "key=rec:1&aftr=1": "unknown parameter", "key=rec:1&after=x": "one integer",
		} {
			response := openEventStream(t, caches[0], query, "") //nolint:bodyclose // The test's cleanup closes it.
			body, _ := io.ReadAll(response.Body)
			require.Equal(t, http.StatusBadRequest, response.StatusCode, query)
			require.Contains(t, string(body), expected)
		}
		for _, err := range session.Watch(t.Context(), []freshpath.Target{freshpath.Prefix("price:a")}) {
			require.ErrorIs(t, err, freshpath.ErrInvalid)
		}
	})

	t.Run("replicas", func(t *testing.T) { testReplicas(t, c) })

	t.Run("the prefix of a computed view has the budget of the view", func(t *testing.T) {
		index := commitOperations(t, session, setText("cart:{a}:1", "1"))
		open := func(node manifestNode) stateReader {
			return watchOverHTTP(t, node, "prefix=cart_copy:{a}:", "", map[string]string{})
		}
		// That also starts the stream of the other shard.
		readThrough(open(caches[0]), index)
		c.injectFault("pause source")
		defer c.injectFault("resume source")
		poller.WaitUntil(t, "the input was refused", func() bool {
			_, err := session.Get(t.Context(), "cart:{a}:1")
			return err != nil
		})
		for _, node := range caches[:2] {
			require.Len(t, readThrough(open(node), index).rows, 1)
		}
	})

	t.Run("the client moves from a paused cache, and detects silence by itself", func(t *testing.T) {
		budget := freshpath.WithBudget(time.Second)
		next := watchInGo(t, session, []freshpath.Target{freshpath.Key("price:{a}:1")}, budget)
		degrading := watchInGo(t, session, []freshpath.Target{freshpath.Key("rec:1")}, budget)
		readThrough(next, 1)
		readThrough(degrading, 1)
		c.injectFault("pause cache")
		readUntil(next, func(state watchedState) bool { return state.status == "refused" })
		readUntil(degrading, func(state watchedState) bool { return state.status == "degraded" })
		// Whichever cache had the watch, one of these rounds leaves it paused.
		for _, pair := range [][2]manifestNode{{caches[0], caches[1]}, {caches[2], caches[3]}} {
			names := pair[0].Name + "," + pair[1].Name
			c.injectFault("resume " + names)
			index := commitOperations(t, session, setText("price:{a}:1", names))
			require.Equal(t, names, readThrough(next, index).rows["price:{a}:1"])
			c.injectFault("pause " + names)
		}
		c.injectFault("resume cache")
	})
}

package e2e

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
)

// testReplicas needs the cluster of TestWatches.
func testReplicas(t *testing.T, c *cluster) {
	ctx, writer := t.Context(), c.dialSession()
	client := testcluster.DialClient(t, freshpath.Options{
		Addresses: []string{c.listNodes("cache")[0].RESPAddress}, ReplicaBytes: 1 << 20,
	})
	var writes []freshpath.Operation
	for i := range 3000 {
		writes = append(writes, setText(fmt.Sprintf("price:{r}:%04d", i), strconv.Itoa(i)),
			setText(fmt.Sprintf("price:{large}:%d", i), strings.Repeat("1", 400)))
	}
	index := commitOperations(t, writer, append(writes, setText("order:{r}:1", `{"shopper":8,"cents":5}`))...)
	// Replicate has no floor, so a cache whose stream is below index would load price:{large}: without rows.
	for _, node := range c.listNodes("cache") {
		readThrough(watchOverHTTP(t, node, "key=price:{large}:0", "", map[string]string{}), index)
	}
	require.NoError(t, client.Replicate(ctx, []string{"price:{r}:", "card:{r}:", "stock:{b}:"}))
	require.ErrorContains(t, client.Replicate(ctx, []string{"price:{large}:", "stock:{r}:"}), "ReplicaBytes")
	require.ErrorIs(t, client.Replicate(ctx, []string{"price:r"}), freshpath.ErrInvalid)
	// An invalid prefix does not take the others of its stream along.
	require.ErrorIs(
		t,
		client.Replicate(ctx, []string{"total:{r}", "total:{a}", "total:{b}", "history:8"}),
		freshpath.ErrInvalid,
	)
	require.EqualValues(t, 5, client.GetStatistics().ReplicatedPrefixCount)

	session := client.NewSession()
	// check must hold for each answer of the caches, and then for one of the replicas.
	requireLocalAnswer := func(check func()) {
		t.Helper()
		poller.WaitUntil(t, "a replica answered", func() bool {
			before := client.GetStatistics()
			check()
			after := client.GetStatistics()
			return after.ReplicaReadCount == before.ReplicaReadCount+1 && after.RequestCount == before.RequestCount
		})
	}
	requireValues := func(expected string, keys ...string) {
		t.Helper()
		requireLocalAnswer(func() {
			results, err := session.GetMany(ctx, keys)
			require.NoError(t, err)
			var values []string
			for _, result := range results {
				require.NoError(t, result.Err)
				require.Equal(t, result.Found, result.Value != nil)
				require.LessOrEqual(t, result.Version, result.AsOf)
				values = append(values, string(result.Value))
			}
			require.Equal(t, expected, strings.Join(values, " "))
		})
	}
	requirePage := func(expected, prefix string, options ...freshpath.RangeOption) (page freshpath.Page) {
		t.Helper()
		requireLocalAnswer(func() {
			var err error
			page, err = session.GetRange(ctx, prefix, options...)
			require.NoError(t, err)
			var values []string
			for _, row := range page.Rows {
				values = append(values, string(row.Value))
			}
			require.Equal(t, expected, strings.Join(values, " "))
		})
		return page
	}
	// The session's own writes are above the replicas' position at first.
	for round := range 3 {
		text := strconv.Itoa(round)
		commitOperations(t, session, setText("stock:{r}:0007", text), freshpath.Delete("price:{r}:001"+text),
			setText("order:{r}:2", `{"shopper":8,"cents":`+text+`}`))
		requireValues(`{"price":7,"stock":`+text+`}`, "card:{r}:0007")
		requireValues("2999  "+text, "price:{r}:2999", "price:{r}:001"+text, "stock:{r}:0007")
		requirePage(text+" 5", "history:8")
	}
	first := requirePage("13 14", "price:{r}:001", freshpath.WithLimit(2))
	require.Equal(t, "price:{r}:0013", first.Rows[0].Key)
	requirePage("15 16 17 18 19", "price:{r}:001", freshpath.WithCursor(first.NextCursor))
	_, err := session.GetRange(ctx, "card:{r}:")
	require.ErrorIs(t, err, freshpath.ErrInvalid)

	// A value that a replica cannot hold leaves only its prefixes to the caches.
	commitOperations(t, session, setText("stock:{b}:large", strings.Repeat("1", 100_000)))
	poller.WaitUntil(
		t,
		"the prefix was dropped",
		func() bool { return client.GetStatistics().ReplicatedPrefixCount == 4 },
	)
	result, err := session.Get(ctx, "stock:{b}:large")
	require.NoError(t, err)
	require.Len(t, result.Value, 100_000)
	requireValues("7", "price:{r}:0007")

	client.StopReplicating([]string{"price:{r}:", "card:{r}:", "history:8", "stock:{r}:"})
	poller.WaitUntil(t, "the rows were freed", func() bool { return client.GetStatistics().ReplicatedBytes == 0 })
}

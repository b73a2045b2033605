package main

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
)

const totalViewYAML = `
paths: {stock: {tables: [stock, total], budget: 5s, policy: refuse}}
views:
  total: {from: "stock:<store>:<sku>", members: {row: {units: number}}, key: "total:<store>",
    aggregate: {units: sum(row.units * %d)}}`

func TestChangedViewIsBuiltBesideThePresentOne(t *testing.T) {
	t.Parallel()
	const storeCount, skuCount = 20, 2000
	writeView := func(factor int) string { return writeFile(t, fmt.Sprintf(totalViewYAML, factor)) }
	shape := smallShape
	shape.Views = 1
	c := startCluster(t, localcluster.Options{Shape: shape, ConfigFile: writeView(1)})
	client := testcluster.DialClient(t, freshpath.Options{Addresses: c.GetManifest().ListRESPAddresses("")})
	session := client.NewSession()
	setUnits := func(store, sku, units int) freshpath.Operation {
		return freshpath.Set(fmt.Sprintf("stock:%d:%d", store, sku), fmt.Appendf(nil, `{"units":%d}`, units))
	}
	for store := range storeCount {
		var operations []freshpath.Operation
		for sku := range skuCount {
			operations = append(operations, setUnits(store, sku, 1))
		}
		_, err := session.Commit(t.Context(), operations...)
		require.NoError(t, err)
	}
	requireTotals := func(factor int) {
		for store := range storeCount {
			retryUntilSuccess(t, func() error {
				result, err := session.Get(t.Context(), "total:"+strconv.Itoa(store))
				if err == nil {
					require.Equal(t, fmt.Sprintf(`{"units":%d}`, factor*skuCount), string(result.Value))
				}
				return err
			})
		}
	}
	requireTotals(1)
	require.Equal(t, "No table is reloaded, and no view is rebuilt.\n", c.requireSuccess("config plan "+writeView(1)))
	require.Regexp(t, "^total +rebuilt beside the present view", c.requireSuccess("config plan "+writeView(2)))
	withoutView := writeFile(t, "paths: {stock: {tables: [stock], budget: 5s}}")
	c.requireFailure("config plan "+withoutView, "table total is in no path any more")
	require.Equal(t, "total  removed\n", c.requireSuccess("config plan --force "+withoutView))
	require.Contains(t, c.requireSuccess("config show"), "total")

	ctx, stop := context.WithCancel(t.Context())
	var reader sync.WaitGroup
	defer reader.Wait()
	defer stop()
	reader.Go(func() {
		expected := []string{`{"units":2000}`, `{"units":4000}`}
		for i := 0; watch.Sleep(ctx, 2*time.Millisecond); i++ {
			store := i % storeCount
			_, err := session.Commit(t.Context(), setUnits(store, 0, 1+i), setUnits(store, 1, 1-i))
			result, readErr := session.Get(t.Context(), "total:"+strconv.Itoa(store))
			if !assert.NoError(t, err) || !assert.NoError(t, readErr) ||
				!assert.Contains(t, expected, string(result.Value)) {
				return
			} else if string(result.Value) != expected[0] {
				expected = expected[1:]
			}
		}
	})
	require.Contains(t, c.requireSuccess("config apply --timeout 1m "+writeView(2)), "building total beside")
	stop()
	reader.Wait()
	requireTotals(2)

	// The builder is killed once it has begun the next definition.
	command := newCommand(t, "config", "apply", "--timeout", "1m", "--dir", c.directory, writeView(3))
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	_, err = output.Read(make([]byte, 1))
	require.NoError(t, err)
	c.requireSuccess("fault restart view")
	require.NoError(t, command.Wait())
	requireTotals(3)
}

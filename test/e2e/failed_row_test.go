package e2e

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/protocol/tablestatus"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
)

const failedRowConfig = `
paths:
  prices: {tables: [price, upload], budget: 1m}
  labels: {tables: [label], budget: 1s, policy: degrade}
views:
  label: {from: "price:{<store>}:<sku>", members: {row: {cents: number}}, key: "label:{<store>}:<sku>", select: row.cents}
`

func TestFailedRowsAndTheirMarkers(t *testing.T) {
	t.Parallel()
	configFile := filepath.Join(t.TempDir(), "config.yaml")
	require.NoError(t, os.WriteFile(configFile, []byte(failedRowConfig), 0o600))
	c := startCluster(t, t.TempDir(), "--config", configFile,
		"--sources", "1", "--regions", "1", "--replicas", "1", "--caches", "1")
	client := testcluster.DialClient(t, freshpath.Options{Addresses: []string{c.listNodes("cache")[0].RESPAddress}})
	session := client.NewSession()
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.WaitTimeout)
	defer cancel()

	t.Run("a value with the bytes of a staged row is data", func(t *testing.T) {
		value := (&tablestatus.StagedRow{Next: []byte("next")}).AppendTo(nil)
		commitOperations(t, session, freshpath.Set("upload:{u}:1", value))
		loadedPattern := regexp.MustCompile(`partition_loads_total{outcome="loaded"} [1-9]`)
		// The first pages come from the replica, and the last from the complete partition.
		poller.WaitUntil(t, "the partition was loaded", func() bool {
			isLoaded := loadedPattern.MatchString(fetchMetrics(t, c.listNodes("cache")[0]))
			page, err := client.NewSession().GetRange(ctx, "upload:{u}:")
			if err == nil && len(page.Rows) > 0 {
				require.Equal(t, value, page.Rows[0].Value)
			}
			return isLoaded && err == nil && len(page.Rows) > 0
		})
	})

	t.Run("a watch is refused, and not degraded", func(t *testing.T) {
		commitOperations(t, session, setText("price:{s}:eggs", `{"cents":349}`))
		hasFailed := false
		for _, err := range session.Watch(ctx, []freshpath.Target{freshpath.Prefix("label:{s}:")}) {
			require.NoError(t, ctx.Err(), "the watch has kept the last value")
			if refusal, isRefusal := errors.AsType[*freshpath.RefusalError](err); isRefusal && hasFailed {
				require.Equal(t, freshpath.RefusalRowFailed, refusal.Code)
				break
			} else if err == nil && !hasFailed {
				commitOperations(t, session, setText("price:{s}:eggs", `{"cents":"n/a"}`))
				hasFailed = true
			}
		}
	})

	t.Run("Replicate returns, and loads after the repair", func(t *testing.T) {
		require.NoError(t, client.Replicate(ctx, []string{"label:{s}:"}))
		commitOperations(t, session, setText("price:{s}:eggs", `{"cents":350}`))
		poller.WaitUntil(t, "a replica answered", func() bool {
			result, err := client.NewSession().Get(ctx, "label:{s}:eggs")
			return err == nil && string(result.Value) == "350" && client.GetStatistics().ReplicaReadCount > 0
		})
	})
}

package verify

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/control/verify"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

// configText has a base table, and a computed, an aggregated and an ordered view.
const configText = `
paths:
  prices: {tables: [price, stock, card], budget: 5s, policy: escalate}
  lists:  {tables: [total, by_price, canary], budget: 5s, policy: degrade, max_stale: 1h}
views:
  total:
    from: price:{<store>}:<sku>
    members: {row: {cents: number}}
    key: total:{<store>}
    aggregate: {cents: sum(row.cents)}
  by_price:
    from: price:{<store>}:<sku>
    members: {row: {cents: number}}
    key: by_price:{<store>}
    order_by: [{by: row.cents}]
`

const storeCount, skuCount = 20, 50

var poller = testenv.Poller{Timeout: testcluster.WaitTimeout, Interval: 10 * time.Millisecond}

type fixture struct {
	*localcluster.Cluster
	t                     *testing.T
	executable, directory string
	client                *freshpath.Client
}

// startFixture completes options, and writes every price once.
func startFixture(t *testing.T, options localcluster.Options, extraConfig string) *fixture {
	options.Directory, options.AllowsFaults = t.TempDir(), true
	options.ConfigFile = testcluster.WriteFile(t, "config.yaml", configText+extraConfig)
	f := &fixture{t: t, executable: options.Executable, directory: options.Directory}
	f.Cluster = testcluster.Start(t, options)
	f.client = testcluster.DialClient(t, freshpath.Options{Addresses: f.GetManifest().ListRESPAddresses("")})
	var writes []freshpath.Operation
	for i := range storeCount * skuCount {
		writes = append(writes, freshpath.Set(formatPriceKey(i), fmt.Appendf(nil, `{"cents":%d}`, i)))
	}
	_, err := f.client.NewSession().Commit(t.Context(), writes...)
	require.NoError(t, err)
	return f
}

func formatPriceKey(index int) string {
	return fmt.Sprintf("price:{s%d}:sku%d", index%storeCount, index/storeCount)
}

// startWrites sets and deletes up to 800 random prices a second, whatever the outcomes.
func (f *fixture) startWrites() (stop func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var writers sync.WaitGroup
	for range 4 {
		writers.Go(func() {
			for watch.Sleep(ctx, 5*time.Millisecond) {
				key := formatPriceKey(rand.IntN(storeCount * skuCount))
				write := freshpath.Set(key, fmt.Appendf(nil, `{"cents":%d}`, rand.IntN(100_000)))
				if rand.IntN(4) == 0 {
					write = freshpath.Delete(key)
				}
				_, _ = f.client.NewSession().Commit(ctx, write)
			}
		})
	}
	stop = func() { cancel(); writers.Wait() }
	f.t.Cleanup(stop)
	return stop
}

func (f *fixture) injectFault(action localcluster.Action) {
	_, err := f.InjectFault(f.t.Context(), action)
	require.NoError(f.t, err)
}

// startVerify returns the process, and a function that waits for its report.
func (f *fixture) startVerify(flags ...string) (*exec.Cmd, func() (report verify.Report, exitCode int)) {
	var output, messages bytes.Buffer
	arguments := append([]string{"verify", "--dir", f.directory, "--json"}, flags...)
	command := exec.CommandContext(f.t.Context(), f.executable, arguments...)
	command.Stdout, command.Stderr = &output, &messages
	require.NoError(f.t, command.Start())
	return command, func() (report verify.Report, exitCode int) {
		_ = command.Wait()
		require.NoError(f.t, json.Unmarshal(output.Bytes(), &report), messages.String())
		return report, command.ProcessState.ExitCode()
	}
}

package view_test

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
)

var loadFlags = flag.String("load", "--read-rate 10000 --write-rate 10000", "flags of the `freshpath load` that runs during BenchmarkCommitToVisible")

const (
	// A probe writes one row every probeInterval, and polls its view row every pollInterval.
	probeCount    = 20
	probeInterval = 200 * time.Millisecond
	pollInterval  = time.Millisecond
	warmupDelay   = 5 * time.Second
	probeDuration = 15 * time.Second
)

// probe is a base row that no other client writes, with a view row that shows its quantity.
type probe struct{ inputKey, outputKey string }

// measureLatencies returns the times from the acknowledgement of each write until a read without a
// session floor shows it. Such a read is a cache hit, so only the change stream can bring the value.
func (p probe) measureLatencies(b *testing.B, client *freshpath.Client, start time.Time) (latencies []time.Duration) {
	for number := range int(probeDuration / probeInterval) {
		time.Sleep(time.Until(start.Add(time.Duration(number) * probeInterval)))
		quantity := fmt.Sprint(1_000_000_000_000 + number)
		value := fmt.Appendf(nil, `{"aisle":1,"sku":"x","status":"placed","quantity":%s}`, quantity)
		_, err := client.NewSession().Commit(b.Context(), freshpath.Set(p.inputKey, value))
		if !assert.NoError(b, err) {
			return latencies
		}
		committedAt := time.Now()
		for time.Since(committedAt) < probeDuration {
			if result, _ := client.NewSession().Get(b.Context(), p.outputKey); strings.Contains(string(result.Value), quantity) {
				break
			}
			time.Sleep(pollInterval)
		}
		if number > 0 {
			latencies = append(latencies, time.Since(committedAt))
		}
	}
	return latencies
}

// BenchmarkCommitToVisible runs the default local cluster under load, without network delay, and probes
// every region. Use -benchtime 1x.
func BenchmarkCommitToVisible(b *testing.B) {
	executable, directory := testcluster.BuildExecutable(b), b.TempDir()
	cluster := testcluster.Start(b, localcluster.Options{Directory: directory, Shape: localcluster.DefaultShape(), Executable: executable})
	var clients []*freshpath.Client
	for _, region := range []string{"r1", "r2", "r3"} {
		clients = append(clients, testcluster.DialClient(b, freshpath.Options{Addresses: cluster.GetManifest().ListRESPAddresses(region)}))
	}
	load := exec.CommandContext(b.Context(), executable, append(strings.Fields(*loadFlags), "--dir", directory, "--no-check", "--duration", (warmupDelay+probeDuration).String())...)
	load.Args = slices.Insert(load.Args, 1, "load")
	load.Stderr = os.Stderr
	if testing.Verbose() {
		load.Stdout = os.Stdout
	}
	require.NoError(b, load.Start())

	var probes sync.WaitGroup
	var mutex sync.Mutex
	latencies, start := map[string][]time.Duration{}, time.Now().Add(warmupDelay)
	for viewName, keys := range map[string]probe{
		"card":         {"price:{card%d}:x", "card:{card%d}:x"},
		"open_orders":  {"order:{open%d}:u:o", "open_orders:{open%d}:u"},
		"aisle_stock":  {"stock:{aisle%d}:x", "aisle_stock:{aisle%d}:a1"},
		"best_sellers": {"order:{best%d}:u:o", "best_sellers:{best%d}"},
	} {
		for i := range probeCount {
			probes.Go(func() {
				p := probe{inputKey: fmt.Sprintf(keys.inputKey, i), outputKey: fmt.Sprintf(keys.outputKey, i)}
				measured := p.measureLatencies(b, clients[i%len(clients)], start.Add(time.Duration(i)*probeInterval/probeCount))
				mutex.Lock()
				defer mutex.Unlock()
				latencies[viewName] = append(latencies[viewName], measured...)
			})
		}
	}
	probes.Wait()
	require.NoError(b, load.Wait())
	for viewName, measured := range latencies {
		slices.Sort(measured)
		require.NotEmpty(b, measured)
		b.ReportMetric(measured[len(measured)/2].Seconds()*1000, viewName+"-p50-ms")
		b.ReportMetric(measured[len(measured)*99/100].Seconds()*1000, viewName+"-p99-ms")
	}
	b.ReportMetric(0, "ns/op")
}

package upgrade

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/security"
	"github.com/betterfield/freshpath/internal/testing/history"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
	"github.com/betterfield/freshpath/internal/testing/workload"
)

const (
	storeCount        = 8
	sessionCount      = 200
	viewProbeInterval = 2 * time.Millisecond
	sqlCommitTimeout  = 10 * time.Second
	// trailingSecondCount lets every read of the script end, and be counted, before its generator stops.
	trailingSecondCount = 4
)

// generator is a `freshpath load` process, whose Go clients are those of its executable.
type generator struct {
	name                      string
	command                   *exec.Cmd
	output                    bytes.Buffer
	historyFile, timelineFile string
}

func (c *cluster) startGenerator(name, executable string, seed int, rates workload.Rates) *generator {
	directory := c.t.TempDir()
	g := &generator{
		name: name, historyFile: filepath.Join(directory, "history"), timelineFile: filepath.Join(directory, "load.jsonl"),
	}
	g.command = exec.CommandContext(c.t.Context(), executable, "load", "--dir", c.directory, "--duration=1h",
		"--no-catalog", "--no-check", "--history", g.historyFile, "--timeline", g.timelineFile,
		fmt.Sprint("--keys=", c.keyCount), fmt.Sprint("--stores=", storeCount), fmt.Sprint("--sessions=", sessionCount),
		fmt.Sprint("--seed=", seed), fmt.Sprint("--read-rate=", rates.Reads), fmt.Sprint("--write-rate=", rates.Writes))
	g.command.Stderr = &g.output
	require.NoError(c.t, g.command.Start())
	c.t.Cleanup(func() {
		if _ = g.command.Wait(); c.t.Failed() {
			c.t.Logf("the errors of the %s generator: %s", name, &g.output)
		}
	})
	return g
}

// readSeconds returns the complete lines of the timeline.
func (g *generator) readSeconds() (seconds []*workload.Interval) {
	content, _ := os.ReadFile(g.timelineFile)
	for line := range bytes.Lines(content) {
		if second := new(workload.Interval); json.Unmarshal(line, second) == nil {
			seconds = append(seconds, second)
		}
	}
	return seconds
}

func waitForSeconds(t *testing.T, generators []*generator, secondCount int) {
	expectedCounts := make([]int, len(generators))
	for i, g := range generators {
		expectedCounts[i] = len(g.readSeconds()) + secondCount
	}
	for i, g := range generators {
		poller.WaitUntil(t, "the "+g.name+" generator had reported", func() bool {
			return len(g.readSeconds()) >= expectedCounts[i]
		})
	}
}

// stop returns the totals from before the interrupt, which cancels the requests in flight.
func (g *generator) stop(t *testing.T) *workload.Interval {
	seconds := g.readSeconds()
	require.NoError(t, g.command.Process.Signal(os.Interrupt))
	_ = g.command.Wait()
	require.Contains(t, g.output.String(), "interrupt")
	var total workload.IntervalSum
	for _, second := range seconds {
		if total.Add(second); second.Reads.RefusedCount+second.Writes.RefusedCount > 0 {
			t.Logf("%s generator: %s", g.name, second.FormatLine())
		}
	}
	end := seconds[len(seconds)-1].End
	return total.Summarize(end, end)
}

// probeViews reads views that only builders have until ctx ends. The mix reads them too seldom to show a short gap.
func (c *cluster) probeViews(ctx context.Context, session *freshpath.Session) {
	for keys := []string{"best_sellers:{s0}", "aisle_stock:{s1}:a0"}; watch.Sleep(ctx, viewProbeInterval); {
		results, err := session.GetMany(c.ctx, keys)
		for _, result := range results {
			err = errors.Join(err, result.Err)
		}
		if err != nil {
			c.t.Errorf("%s: %v", time.Now().Format(time.RFC3339Nano), err)
		}
	}
}

// runUnderLoad runs script under the Betterfield mix from both executables and from this process, all on the same keys.
// On PostgreSQL only this process writes, with SQL. No request may fail, and the checker must accept the histories.
func (c *cluster) runUnderLoad(rates workload.Rates, script func()) {
	t := c.t
	recorded, err := os.Create(filepath.Join(t.TempDir(), "history"))
	require.NoError(t, err)
	options := workload.Options{
		Config: config.Default(), Catalog: workload.NewCatalog(c.keyCount, storeCount), Rates: rates, Seed: 1,
		SessionCount: sessionCount, History: recorded,
	}
	disconnect, err := workload.NewLocalTarget(c.GetManifest()).Connect(c.ctx, &options, 0)
	require.NoError(t, err)
	defer disconnect()
	if c.database != nil {
		options.Store, rates.Writes = c.database.WrapStore(options.Store, sqlCommitTimeout), 0
	}
	driver, err := workload.New(options)
	require.NoError(t, err)
	require.NoError(t, driver.LoadCatalog(c.ctx))

	totals := map[string]*workload.Interval{}
	historyFiles := []string{recorded.Name()}
	totals["test"] = driver.RunDuring(c.ctx, func(context.Context) {
		generators := []*generator{
			c.startGenerator("previous", c.previous, 2, rates), c.startGenerator("next", c.next, 3, rates),
		}
		waitForSeconds(t, generators, 1)
		access := security.GetAccess(c.ctx)
		client := testcluster.DialClient(t, freshpath.Options{
			Addresses: c.GetManifest().ListRESPAddresses("r1"), TLSConfig: access.TLSConfig,
		})
		probeCtx, stopProbes := context.WithCancel(c.ctx)
		var probes sync.WaitGroup
		defer probes.Wait()
		defer stopProbes()
		probes.Go(func() { c.probeViews(probeCtx, client.NewSession()) })
		script()
		waitForSeconds(t, generators, trailingSecondCount)
		for _, g := range generators {
			totals[g.name], historyFiles = g.stop(t), append(historyFiles, g.historyFile)
		}
	})
	for name, total := range totals {
		t.Logf("clients of the %s executable:\n%s", name, total.FormatTable())
		assert.Positive(t, total.Reads.FreshCount)
		assert.Equal(t, name == "test" || c.database == nil, total.Writes.FreshCount > 0)
		for _, series := range total.Series {
			assert.Zero(t, series.RefusedCount, "clients=%s series=%s: %s", name, series.Name, series.Refusal)
		}
	}
	require.NoError(t, driver.ReadBack(c.ctx))
	require.NoError(t, driver.Close())
	require.NoError(t, recorded.Close())
	checkOptions := history.Options{ReturnDelay: history.DefaultReturnDelay, ClockUncertainty: time.Millisecond}
	report, err := history.CheckFiles(c.ctx, checkOptions, historyFiles...)
	require.NoError(t, err)
	t.Logf("\n%s", report)
	require.NoError(t, report.Err())
}

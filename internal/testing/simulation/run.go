package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/testing/history"
	"github.com/betterfield/freshpath/internal/testing/workload"
)

const (
	// Within recoveryTimeout of the last fault, every node must be ready and at most healthyAge old.
	recoveryTimeout = 30 * time.Second
	healthyAge      = 500 * time.Millisecond
	// From settleDuration after that, every request of calmDuration must be fresh or committed.
	settleDuration = 2 * time.Second
	calmDuration   = time.Second
)

// Run simulates one seed and writes its log to output. It must be called in a testing/synctest bubble.
func Run(ctx context.Context, seed uint64, output io.Writer) error {
	random := rand.New(rand.NewPCG(seed, 0))
	p := drawPlan(random)
	p.maxStall = time.Duration(pickOne(rand.New(rand.NewPCG(seed, 1)), 0, 3, 10, 30)) * time.Millisecond
	p.drawPages(rand.New(rand.NewPCG(seed, 2)))
	p.hasWatches = seed%3 == 0
	return runPlan(ctx, p, seed, output, func(c *cluster) error { return c.runRandomFaults(ctx, random) })
}

// runPlan starts a cluster, loads the catalog, calls script, and checks the promises.
func runPlan(ctx context.Context, p plan, seed uint64, output io.Writer, script func(*cluster) error) error {
	seedRuntime(seed)
	_, _ = fmt.Fprintf(output, "seed=%d %v", seed, &p)
	c, err := startCluster(p, newLogger(output))
	if err != nil {
		return err
	}
	var recorded bytes.Buffer
	err = c.runWorkload(ctx, seed, &recorded, script)
	c.stop()
	_, _ = fmt.Fprintln(output, c.countPartitions())
	return errors.Join(err, errors.Join(c.failures...), c.checkCap(), checkHistory(ctx, recorded.Bytes(), output))
}

// newLogger gives each line the virtual time since the start.
func newLogger(output io.Writer) *slog.Logger {
	startedAt := time.Now()
	return slog.New(slog.NewTextHandler(output, &slog.HandlerOptions{ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey && attribute.Value.Kind() == slog.KindTime {
			attribute.Value = slog.StringValue(fmt.Sprintf("%.6f", attribute.Value.Time().Sub(startedAt).Seconds()))
		}
		return attribute
	}}))
}

func (c *cluster) runWorkload(ctx context.Context, seed uint64, recorded io.Writer, script func(*cluster) error) (err error) {
	if err := c.waitUntilReady(); err != nil {
		return fmt.Errorf("start: %w", err)
	}
	clients, err := c.dialClients(ctx)
	if err != nil {
		return err
	}
	store := regionSwitchingStore{Store: clients, config: c.config}
	if c.plan.usesRedisClients {
		store.redisClients = c.newRedisClients()
	}
	c.logger.Info("the history starts")
	driver, err := workload.New(workload.Options{
		Store: store, Config: c.config, Catalog: c.plan.catalog, Rates: c.plan.rates, Seed: seed,
		SessionCount: c.plan.sessionCount, WideReadShare: c.plan.wideReadShare, PageShare: c.plan.pageShare,
		History: recorded,
	})
	if err != nil {
		return errors.Join(err, clients.Close())
	}
	defer func() { err = errors.Join(err, driver.Close(), clients.Close()) }()
	c.driver = driver
	if err := driver.LoadCatalog(ctx); err != nil {
		return err
	}
	if c.plan.hasWatches {
		stopWatches := c.startWatches(ctx, clients)
		defer func() { err = errors.Join(err, stopWatches()) }()
	}
	if err := script(c); err != nil {
		return err
	}
	return driver.ReadBack(ctx)
}

func (c *cluster) runRandomFaults(ctx context.Context, random *rand.Rand) error {
	for _, m := range c.machines {
		m.takeBackup()
	}

	faultCtx, cancel := context.WithTimeout(ctx, c.plan.faultDuration)
	defer cancel()
	var load sync.WaitGroup
	load.Go(func() { c.driver.Run(ctx, c.plan.faultDuration+time.Second) })
	load.Go(func() { c.injectStalls(faultCtx) })
	c.injectFaults(faultCtx, random)
	c.logger.Info("the faults have ended")
	err := c.waitUntilReady()
	load.Wait()
	if err != nil {
		return fmt.Errorf("recovery: %w", err)
	}
	c.logger.Info("every node is ready")
	c.checkAvailability(ctx)
	return nil
}

// checkAvailability repeats the calm phase if a node exits during it, at damage that it found late.
func (c *cluster) checkAvailability(ctx context.Context) {
	processCount := c.processCount.Load()
	c.driver.Run(ctx, settleDuration)
	summary := c.driver.Run(ctx, calmDuration)
	var failures []error
	for _, series := range summary.Series {
		if series.RefusedCount+series.DegradedCount > 0 {
			failures = append(failures, fmt.Errorf("not available after the faults: series=%s fresh=%d degraded=%d refused=%d: %s",
				series.Name, series.FreshCount, series.DegradedCount, series.RefusedCount, series.Refusal))
		}
	}
	if c.watchers != nil && c.watchers.StaleCount.Load() > 0 {
		failures = append(failures, fmt.Errorf("not available after the faults: stale_watch_count=%d: %v",
			c.watchers.StaleCount.Load(), c.watchers.LastNotice.Load()))
	}
	if len(failures) == 0 {
		return
	}
	if err := c.waitUntilReady(); err == nil && c.processCount.Load() != processCount {
		c.checkAvailability(ctx)
	} else {
		c.addFailure("%w", errors.Join(append(failures, err)...))
	}
}

func (c *cluster) checkCap() error {
	if !c.arrivals.hasCounter.Load() {
		return fmt.Errorf("no source member has registered counter=%s, so the cap is not checked", workload.EscalationMetric)
	}
	peakCount, peakStart := c.arrivals.findPeak()
	c.logger.Info("escalations", "total", len(c.arrivals.times), "peak", peakCount, "max_rate", c.config.Escalation.MaxRate)
	if peakCount > c.config.Escalation.MaxRate {
		return fmt.Errorf("%v: %d escalations arrived within a second from time=%s, max_rate=%d",
			history.RuleCapped, peakCount, peakStart.UTC().Format("04:05.000000"), c.config.Escalation.MaxRate)
	}
	return nil
}

func checkHistory(ctx context.Context, recorded []byte, output io.Writer) error {
	if len(recorded) == 0 {
		return nil // The run has failed before its first request.
	}
	// checkCap is exact, so the history has no samples.
	report, err := history.Check(ctx, history.Options{AllowsNoSamples: true}, bytes.NewReader(recorded))
	if err != nil {
		return err
	}
	_, _ = fmt.Fprint(output, report)
	return report.Err()
}

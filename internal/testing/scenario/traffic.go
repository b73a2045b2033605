package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"time"

	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/testing/cacheaside"
	"github.com/betterfield/freshpath/internal/testing/history"
	"github.com/betterfield/freshpath/internal/testing/workload"
)

const minGeneratorThreadCount, generatorCoreShare = 4, 0.45

// totals are the figures of a whole run by which two systems are compared.
type totals struct {
	summary *workload.Interval
	// The peaks are of the seconds after the warm-up.
	peakLoad            upstreamLoad
	peakEscalationCount uint64
}

// countReads includes the reads that follow an own write.
func (t *totals) countReads() workload.Counts {
	reads, ownReads := &t.summary.Reads, t.summary.FindSeries(workload.SeriesOwnRead)
	return workload.Counts{Total: reads.CountRequests() + ownReads.CountRequests(), Served: reads.FreshCount + ownReads.FreshCount}
}

func (r *run) runTraffic() (err error) {
	created, err := os.Create(r.getPath(historyFileName))
	if err != nil {
		return err
	}
	historyFile := workload.NewHistoryFile(created)
	defer func() { err = errors.Join(err, historyFile.Close()) }()
	timeline, err := workload.CreateTimelineFile(cmp.Or(r.options.TimelineFile, r.getPath(timelineFileName)))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, timeline.Close()) }()
	options := workload.Options{
		Config: r.config, Catalog: r.options.computeCatalog(), Rates: r.options.computeRates(), Seed: r.options.Seed, History: historyFile,
		HotStoreShare: r.scenario.setup.hotStoreShare, WideReadShare: r.scenario.setup.wideReadShare,
		PageShare: r.scenario.setup.pageShare,
		OnInterval: func(interval *workload.Interval) {
			timeline.WriteInterval(interval)
			if !interval.IsPartial() {
				r.observeSecond(interval)
			}
		},
	}
	target := r.clients.WrapTarget(workload.NewLocalTarget(r.cluster.GetManifest()))
	if target.ClientCount = r.scenario.setup.clientCount; r.scenario.setup.hasOneClientRegion {
		target = target.SelectRegion(regions[0])
	}
	disconnect, err := target.Connect(r.ctx, &options, 0)
	if err != nil {
		return err
	}
	defer disconnect()
	r.clientStore = options.Store.(*workload.ClientStore)
	if r.options.ValkeyExecutable != "" {
		r.cacheAside, err = cacheaside.Start(r.ctx, cacheaside.Options{
			Executable: r.options.ValkeyExecutable, Manifest: r.cluster.GetManifest(), Config: r.config, Database: options.Store,
			FaketimeLibrary: r.options.FaketimeLibrary, Directory: r.directory,
		})
		if err != nil {
			return err
		}
		defer r.cacheAside.Stop()
		options.Store = r.cacheAside
	}
	if r.driver, err = workload.New(options); err != nil {
		return err
	}
	return errors.Join(r.runPhases(options.Catalog), r.driver.Close())
}

func (r *run) runPhases(catalog workload.Catalog) error {
	loadStart := time.Now()
	if err := r.driver.LoadCatalog(r.ctx); err != nil {
		return err
	}
	r.printLine("loaded %d keys in %s", catalog.CountKeys(), workload.FormatDuration(time.Since(loadStart)))
	restoreCaches := r.replaceCaches()
	r.runScript()
	r.printText("\n" + r.totals.summary.FormatTable())
	if r.ctx.Err() != nil || r.options.SkipsCheck && r.options.Directory == "" {
		return context.Cause(r.ctx)
	}
	restoreCaches()
	return r.driver.ReadBack(r.ctx)
}

// replaceCaches stops the caches if Valkey serves the reads, so that no node spends anything on their streams.
func (r *run) replaceCaches() (restore func()) {
	if r.cacheAside == nil {
		return func() {}
	}
	r.apply(localcluster.ActionKill, roleCache)
	r.cacheAside.SetEnabled(true)
	return func() {
		r.cacheAside.SetEnabled(false)
		r.restartAndWait([]string{roleCache})
	}
}

func (r *run) runScript() {
	// With a thread for each core, a garbage collection of the generator would take the nodes' cores too.
	coreCount := runtime.GOMAXPROCS(0)
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(max(min(coreCount, minGeneratorThreadCount), int(generatorCoreShare*float64(coreCount)))))
	// A script can double the reads, and refusals make more garbage than answers.
	peakRates := r.options.computeRates()
	peakRates.Reads = 2 * max(peakRates.Reads, maxReadRatePerCore*float64(r.options.CoreCount))
	defer workload.PrepareHeap(peakRates)()
	r.startedAt.Store(new(time.Now()))
	r.totals.summary = r.driver.RunDuring(r.ctx, func(context.Context) { r.scenario.script(r) })
	r.profiles.Wait()
	r.expectCapInEveryWindow()
	if r.cacheAside != nil {
		// The targets assume labels and the caches' metrics, and Valkey has neither.
		r.figures = nil
	}
	r.reportValue("run: fresh requests", r.totals.countReads().ComputeServedShare(), formatShare)
}

// expectCapInEveryWindow adds up the members' own peaks, which bounds every one-second window of the cluster.
func (r *run) expectCapInEveryWindow() {
	peakCount, maxRate := r.monitor.takeSnapshot(r.ctx, monitorPeriod).sumMetric(metricPeakEscalations, roleSource), r.config.Escalation.MaxRate
	r.expectAtMost("escalations in any second, upper bound", peakCount, float64(maxRate), formatCount)
	if peakCount > float64(maxRate) {
		r.fail(fmt.Errorf("the source members' peaks of escalations add up to %.0f, above max_rate=%d", peakCount, maxRate))
	}
}

func (r *run) observeSecond(interval *workload.Interval) {
	load := r.monitor.getLatestLoad()
	if r.cacheAside != nil {
		load.fetchedKeyCount = interval.ComputeRate(r.cacheAside.TakeMissCount())
	}
	line := fmt.Sprintf("%s  source %.1f cores", interval.FormatLine(), load.sourceCoreCount)
	if load.bypassBytes > 0 {
		line += fmt.Sprintf("  bypass %s/s", formatBytes(load.bypassBytes))
	}
	r.printLine("%s", line)
	t := &r.totals
	if interval.End > warmUpDuration+time.Second {
		t.peakLoad.sourceCoreCount = max(t.peakLoad.sourceCoreCount, load.sourceCoreCount)
		t.peakLoad.fetchedKeyCount = max(t.peakLoad.fetchedKeyCount, load.fetchedKeyCount)
		t.peakEscalationCount = max(t.peakEscalationCount, interval.EscalationCount)
	}
}

func (r *run) checkHistory() error {
	report, err := history.CheckFiles(r.ctx, history.Options{ReturnDelay: history.DefaultReturnDelay}, r.getPath(historyFileName))
	if err != nil {
		return err
	}
	r.reportTotals(report)
	if r.cacheAside != nil {
		r.reportValue("answers behind their session", float64(report.Violations[history.RuleMonotonic].Count), formatCount)
		r.reportValue("answers that never were the source's state", float64(report.Violations[history.RuleState].Count), formatCount)
		return nil
	}
	r.printText("\n" + report.String())
	var violationCount int64
	for _, violations := range report.Violations {
		violationCount += violations.Count
	}
	r.expectAtMost("escalations in the worst second", float64(report.PeakEscalationCount), float64(report.MaxEscalationRate), formatCount)
	r.expectAtMost("violations", float64(violationCount), 0, formatCount)
	if report.Err() != nil {
		return history.ErrRejected
	}
	return nil
}

func (r *run) reportTotals(report *history.Report) {
	reads := r.totals.countReads()
	r.reportValue("run: read requests", float64(reads.Total), formatCount)
	r.reportValue("run: silently stale", float64(report.OverwrittenReadCount), formatCount)
	r.reportValue("run: fresh and not stale", float64(reads.Served-report.OverwrittenReadCount)/float64(reads.Total), formatShare)
	r.reportValue("run: degraded or refused", 1-reads.ComputeServedShare(), formatShare)
	r.reportValue("run: peak source cores", r.totals.peakLoad.sourceCoreCount, formatNumber)
	r.reportValue("run: peak escalations/s", float64(r.totals.peakEscalationCount), formatCount)
	r.reportValue("run: peak keys/s fetched by the caches", r.totals.peakLoad.fetchedKeyCount, formatCount)
}

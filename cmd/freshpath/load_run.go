package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/pprof"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/testing/history"
	"github.com/betterfield/freshpath/internal/testing/loadgroup"
	"github.com/betterfield/freshpath/internal/testing/workload"
)

// generatorRun takes one generator through the phases of a load command.
type generatorRun struct {
	*loadCommand
	driver   *workload.Driver
	timeline *workload.TimelineFile
	// member is nil without --generators. With it, intervals wait to be merged.
	member    *loadgroup.Member
	intervals []*workload.Interval
}

func (r *generatorRun) generateLoad(ctx context.Context, historyOutput io.Writer) (err error) {
	target, cfg, err := r.findTarget(ctx)
	if err != nil {
		return err
	}
	isReadOnly := cfg.Postgres != nil
	if isReadOnly && (r.Catalog || r.Check || r.WriteRate > 0 || r.FeedRate > 0) {
		return errors.New("the source is PostgreSQL, which is written only through SQL; " +
			"for a read-only run, pass --no-catalog --no-check --write-rate 0, and no --feed-rate")
	}
	if r.timeline, err = workload.CreateTimelineFile(r.Timeline); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.timeline.Close()) }()
	options := workload.Options{
		Config: cfg, Catalog: workload.NewCatalog(r.Keys, r.Stores), Seed: r.Seed, SessionCount: r.Sessions, HotStoreShare: r.HotStoreShare,
		WideReadShare: r.WideReadShare, PageShare: r.PageShare, FetchWatermarkAge: workload.FetchWatermarkAge,
		Rates: workload.Rates{Reads: r.ReadRate, Writes: r.WriteRate, FeedRows: r.FeedRate}, Steps: r.Step, Share: r.getShare(),
		CatalogRowRate: r.CatalogRate, History: historyOutput, SamplePeriod: r.SamplePeriod, KeepsHistograms: true, OnInterval: r.reportInterval,
	}
	options.Catalog.FirstStore, target.ClientCount = r.FirstStore, r.ClientCount
	for i := range target.Regions {
		target.Regions[i].SendImmediately = r.SendImmediately
	}
	disconnect, err := target.Connect(ctx, &options, 0)
	if err != nil {
		return err
	}
	defer disconnect()
	if r.driver, err = workload.New(options); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.driver.Close()) }()
	if len(r.Generators) > 0 {
		r.member, err = loadgroup.Join(ctx, loadgroup.Options{
			Addresses: r.Generators, Share: options.Share, ListenHost: r.ListenHost, Now: r.driver.Now, PeerTimeout: r.PeerTimeout,
			EscalationCounters: options.EscalationCounters,
			Settings:           fmt.Sprint(workload.NewHistoryHeader(cfg), options.Catalog, options.Rates, r.Step, r.Duration, r.Catalog, r.Check),
		})
		if err != nil {
			return err
		}
	}
	if err := r.claimStores(ctx); err != nil {
		return err
	}
	if err := r.loadCatalog(ctx, options.Catalog); err != nil {
		return err
	}
	if err := r.offerLoad(ctx); err != nil || isReadOnly || !r.Check && r.History == "" {
		return err
	}
	return r.driver.ReadBack(ctx)
}

func (r *generatorRun) reportInterval(interval *workload.Interval) {
	if !interval.IsPartial() {
		fmt.Println(interval.FormatLine())
	}
	reads := interval.Reads
	if r.Region != "" {
		reads.Name = workload.RegionSeriesPrefix + r.Region
		interval.Series = append(interval.Series, reads)
	}
	if r.member != nil {
		r.intervals = append(r.intervals, interval)
	} else {
		r.timeline.WriteInterval(interval)
	}
}

// claimStores keeps a run that writes from an application's rows.
func (r *generatorRun) claimStores(ctx context.Context) error {
	if peak := r.driver.ComputePeakRates(); r.Overwrite || !r.Catalog && peak.Writes == 0 && peak.FeedRows == 0 {
		return nil
	}
	if err := r.driver.ClaimStores(ctx, !r.Catalog); err != nil {
		return fmt.Errorf("%w; select empty stores with --first-store, or pass --overwrite to lose any rows of these", err)
	}
	return nil
}

func (r *generatorRun) loadCatalog(ctx context.Context, catalog workload.Catalog) error {
	if !r.Catalog {
		return nil
	}
	start, steps := time.Now(), []func(context.Context) error{r.driver.LoadCatalog}
	if r.member != nil {
		steps = append(steps, r.member.WaitUntilLoaded, r.driver.WaitForCatalog)
	}
	for _, runStep := range steps {
		if err := runStep(ctx); err != nil {
			return err
		}
	}
	fmt.Printf("loaded %d keys in %s\n", catalog.CountKeys(), workload.FormatDuration(time.Since(start)))
	return nil
}

func (r *generatorRun) offerLoad(ctx context.Context) error {
	summary, err := r.runProfiled(ctx)
	if err == nil && r.member != nil {
		summary, err = r.mergeTimelines(ctx, summary)
	}
	if err != nil {
		return err
	}
	fmt.Print("\n", summary.FormatTable())
	if r.Summary != "" {
		content, err := json.Marshal(summary)
		if err = errors.Join(err, os.WriteFile(r.Summary, append(content, '\n'), 0o666)); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

func (r *generatorRun) runProfiled(ctx context.Context) (*workload.Interval, error) {
	defer workload.PrepareHeap(r.driver.ComputePeakRates())()
	watch.Sleep(ctx, time.Until(r.StartAt))
	if r.member != nil {
		if err := r.member.WaitUntilReady(ctx); err != nil {
			return nil, err
		}
		fmt.Printf("%d generators start at %s. Each second's line shows only this one.\n", len(r.Generators), time.Now().UTC().Format(time.RFC3339Nano))
	}
	if r.Profile != "" {
		profile, err := os.Create(r.Profile)
		if err != nil {
			return nil, err
		}
		defer func() { _ = profile.Close() }()
		if err := pprof.StartCPUProfile(profile); err != nil {
			return nil, err
		}
		defer pprof.StopCPUProfile()
	}
	return r.driver.Run(ctx, r.Duration), nil
}

// mergeTimelines writes the timeline file, and returns its totals in place of own.
func (r *generatorRun) mergeTimelines(ctx context.Context, own *workload.Interval) (*workload.Interval, error) {
	merged, err := r.member.MergeTimelines(ctx, r.intervals)
	var total workload.IntervalSum
	for _, interval := range merged {
		r.timeline.WriteInterval(interval)
		total.Add(interval)
	}
	return total.Summarize(own.End, own.Duration), err
}

func (r *generatorRun) checkHistory(ctx context.Context, fileName string) (*history.Report, error) {
	options := history.Options{ReturnDelay: history.DefaultReturnDelay, AllowsNoSamples: r.Dir == "" && len(r.SourceAddress) == 0}
	if r.member == nil {
		return history.CheckFiles(ctx, options, fileName)
	}
	file, err := os.Open(fileName)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, err
	}
	return r.member.Check(ctx, options, io.NewSectionReader(file, 0, size))
}

// leaveGroup returns the error of the whole command. Unless runErr has cut the run short, it first serves
// the other generators until they have finished.
func (r *generatorRun) leaveGroup(ctx context.Context, runErr error) error {
	if r.member == nil {
		return runErr
	}
	defer r.member.Leave(runErr)
	if runErr != nil && !errors.Is(runErr, history.ErrRejected) {
		return runErr
	}
	return errors.Join(runErr, r.member.WaitUntilFinished(ctx))
}

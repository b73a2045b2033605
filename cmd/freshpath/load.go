package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime/pprof"
	"time"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/fleet"
	"github.com/betterfield/freshpath/internal/history"
	"github.com/betterfield/freshpath/internal/localcluster"
	"github.com/betterfield/freshpath/internal/workload"
)

type loadCommand struct {
	clusterFlags
	SourceAddress []string `placeholder:"HOST:PORT" help:"With --address: the http_address of every source node, for checking P5."`
	Config        string   `placeholder:"F" help:"With --address: the cluster's configuration file (default: the one that the source nodes store)."`

	Duration      time.Duration       `default:"30s" help:"How long to offer load."`
	ReadRate      float64             `default:"2000" help:"Read requests per second, of 10 keys on average."`
	WriteRate     float64             `default:"500" help:"Transactions per second."`
	FeedRate      float64             `help:"Rows per second of a bulk feed into prices, stock and recommendations."`
	Step          []workload.RateStep `placeholder:"TIME:NAME=RATE" help:"Change a rate during the run, such as 20s:read-rate=4000."`
	Keys          int                 `default:"100000" help:"Keys in the catalog."`
	Stores        int                 `default:"100" help:"Stores in the catalog."`
	FirstStore    int                 `help:"Number of the first store."`
	HotStoreShare float64             `help:"Share of the requests, from 0 to 1, that goes to the first store."`
	Sessions      int                 `default:"10000" help:"Shopper sessions."`
	Seed          uint64              `default:"1" help:"Seed of the arrivals and keys."`
	SamplePeriod  time.Duration       `default:"50ms" help:"Time between samples of a source's escalation counter."`

	Catalog  bool   `default:"true" negatable:"" help:"Write the catalog first. Without, the values of an earlier run cannot be verified."`
	Check    bool   `default:"true" negatable:"" help:"Check the history at the end."`
	History  string `placeholder:"F" help:"Keep the history in this file (default: a temporary one, kept if it is rejected)."`
	Timeline string `placeholder:"F" help:"Write each second's figures to this .csv or .jsonl file."`
	Summary  string `placeholder:"F" help:"Write the totals to this file as JSON."`
	Profile  string `placeholder:"F" help:"Write a CPU profile of the load generator to this file."`
}

func checkTimelineName(name string) error {
	if extension := filepath.Ext(name); name != "" && extension != ".csv" && extension != ".jsonl" {
		return fmt.Errorf("--timeline=%s must end in .csv or .jsonl", name)
	}
	return nil
}

func (c *loadCommand) Validate() error {
	if err := checkTimelineName(c.Timeline); err != nil {
		return err
	}
	if c.Duration < 0 {
		return fmt.Errorf("--duration=%v must not be negative", c.Duration)
	}
	if c.Dir != "" && (c.Config != "" || len(c.SourceAddress) > 0) {
		return errors.New("--dir supplies the configuration and the source addresses; omit --config and --source-address")
	}
	return nil
}

func (c *loadCommand) Run(ctx context.Context) error {
	if !c.Check && c.History == "" {
		return c.generateLoad(ctx, nil)
	}
	historyFile, err := c.createHistoryFile()
	if err != nil {
		return err
	}
	output := workload.NewHistoryFile(historyFile)
	err = errors.Join(c.generateLoad(ctx, output), output.Close())
	if err == nil && c.Check {
		fmt.Println()
		options := history.Options{ReturnDelay: history.DefaultReturnDelay, AllowsNoSamples: c.Dir == "" && len(c.SourceAddress) == 0}
		if err = printVerdict(ctx, options, historyFile.Name()); errors.Is(err, history.ErrRejected) {
			return fmt.Errorf("%w: file=%s", err, historyFile.Name())
		}
	}
	if c.History == "" {
		err = errors.Join(err, os.Remove(historyFile.Name()))
	}
	return err
}

func (c *loadCommand) createHistoryFile() (*os.File, error) {
	if c.History == "" {
		return os.CreateTemp("", "freshpath-*.history")
	}
	return os.Create(c.History)
}

// findTarget gives each --address a client of its own, which prefers that cache's region.
func (c *loadCommand) findTarget(ctx context.Context) (target workload.Target, cfg *config.Config, err error) {
	if c.Dir != "" {
		manifest, err := localcluster.ReadManifest(c.Dir)
		if err != nil {
			return target, nil, err
		}
		target = workload.NewLocalTarget(manifest)
	} else {
		addresses, err := c.listCacheAddresses()
		if err != nil {
			return target, nil, err
		}
		for _, address := range addresses {
			target.Regions = append(target.Regions, freshpath.Options{Addresses: []string{address}})
		}
		target.SourceAddresses = c.SourceAddress
	}
	if c.Config != "" || len(target.SourceAddresses) == 0 {
		cfg, err = config.Load(c.Config)
		return target, cfg, err
	}
	document, err := fleet.FetchDocument(ctx, target.SourceAddresses)
	if err != nil {
		return target, nil, fmt.Errorf("fetch the configuration from the source: %w", err)
	}
	cfg, err = document.ParseConfig()
	return target, cfg, err
}

func (c *loadCommand) generateLoad(ctx context.Context, historyOutput io.Writer) (err error) {
	target, cfg, err := c.findTarget(ctx)
	if err != nil {
		return err
	}
	timeline, err := workload.CreateTimelineFile(c.Timeline)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, timeline.Close()) }()
	options := workload.Options{
		Config: cfg, Catalog: workload.NewCatalog(c.Keys, c.Stores), Seed: c.Seed, SessionCount: c.Sessions, HotStoreShare: c.HotStoreShare,
		Rates: workload.Rates{Reads: c.ReadRate, Writes: c.WriteRate, FeedRows: c.FeedRate}, Steps: c.Step,
		History: historyOutput, SamplePeriod: c.SamplePeriod,
		OnInterval: func(interval *workload.Interval) {
			if !interval.IsPartial() {
				fmt.Println(interval.FormatLine())
			}
			timeline.WriteInterval(interval)
		},
	}
	options.Catalog.FirstStore = c.FirstStore
	disconnect, err := target.Connect(ctx, &options, 0)
	if err != nil {
		return err
	}
	defer disconnect()
	driver, err := workload.New(options)
	if err != nil {
		return err
	}
	return errors.Join(c.runPhases(ctx, driver, options.Catalog), driver.Close())
}

func (c *loadCommand) runPhases(ctx context.Context, driver *workload.Driver, catalog workload.Catalog) error {
	if start := time.Now(); c.Catalog {
		if err := driver.LoadCatalog(ctx); err != nil {
			return err
		}
		fmt.Printf("loaded %d keys in %s\n", catalog.CountKeys(), workload.FormatDuration(time.Since(start)))
	}
	summary, err := c.runProfiled(ctx, driver)
	if err != nil {
		return err
	}
	fmt.Print("\n", summary.FormatTable())
	if c.Summary != "" {
		content, err := json.Marshal(summary)
		if err = errors.Join(err, os.WriteFile(c.Summary, append(content, '\n'), 0o666)); err != nil {
			return err
		}
	}
	if ctx.Err() != nil || !c.Check && c.History == "" {
		return context.Cause(ctx)
	}
	return driver.ReadBack(ctx)
}

func (c *loadCommand) runProfiled(ctx context.Context, driver *workload.Driver) (*workload.Interval, error) {
	defer workload.PrepareHeap(workload.Rates{Reads: c.ReadRate, Writes: c.WriteRate})()
	if c.Profile != "" {
		profile, err := os.Create(c.Profile)
		if err != nil {
			return nil, err
		}
		defer func() { _ = profile.Close() }()
		if err := pprof.StartCPUProfile(profile); err != nil {
			return nil, err
		}
		defer pprof.StopCPUProfile()
	}
	return driver.Run(ctx, c.Duration), nil
}

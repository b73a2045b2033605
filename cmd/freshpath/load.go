package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/fleet"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/testing/history"
	"github.com/betterfield/freshpath/internal/testing/workload"
)

type loadCommand struct {
	clusterFlags
	SourceAddress []string `placeholder:"HOST:PORT" help:"With --address: the http_address of every source node, for checking P5."`
	Region        string   `help:"The region of the clients, under which a timeline also lists their reads (default with --dir: every region)."`
	Config        string   `placeholder:"F" help:"With --address: the cluster's configuration file (default: the one that the source nodes store)."`
	// RegionDelay shows what a read in another region costs, so set it when a test diverts reads. It is off by default
	// to keep runs comparable with those of earlier releases (journal/fault-injection.md).
	RegionDelay bool `help:"With --dir: clients pay the cluster's --round-trips to the caches of other regions."`

	Duration      time.Duration       `default:"30s" help:"How long to offer load."`
	StartAt       time.Time           `placeholder:"TIME" help:"Offer no load before this time, such as 2030-01-31T12:00:00Z, to align it with scheduled faults."`
	ReadRate      float64             `default:"2000" help:"Read requests per second, of 10 keys on average."`
	WriteRate     float64             `default:"500" help:"Transactions per second."`
	FeedRate      float64             `help:"Rows per second of a bulk feed into prices, stock and recommendations."`
	Step          []workload.RateStep `placeholder:"TIME:NAME=RATE" help:"Change a rate during the run, such as 20s:read-rate=4000."`
	Keys          int                 `default:"100000" help:"Keys in the catalog."`
	CatalogRate   uint                `help:"Rows per second at which the catalog is written (default: as fast as the source commits)."`
	Stores        int                 `default:"100" help:"Stores in the catalog."`
	FirstStore    int                 `help:"Number of the first store."`
	HotStoreShare float64             `help:"Share of the requests, from 0 to 1, that goes to the first store."`
	WideReadShare float64             `help:"Share of the reads, from 0 to 1, whose keys are of several stores and tables."`
	PageShare     float64             `help:"Share of the reads, from 0 to 1, that are up to three pages of a range."`
	Sessions      int                 `default:"10000" help:"Shopper sessions."`
	ClientCount   int                 `default:"1" help:"Independent clients in each region, which share its sessions. Without --region, each --address is a region."`
	Seed          uint64              `default:"1" help:"Seed of the arrivals and keys."`
	SamplePeriod  time.Duration       `default:"50ms" help:"Time between samples of a source's escalation counter."`

	SendImmediately bool `help:"Set that option of the Go client: lower latency, for more processor time."`

	Overwrite bool `help:"Also write into stores with rows that no load command has written. Their prices, stock, recommendations and orders are lost."`

	Catalog  bool   `default:"true" negatable:"" help:"Write the catalog first. Without, the values of an earlier run cannot be verified."`
	Check    bool   `default:"true" negatable:"" help:"Check the history at the end."`
	History  string `placeholder:"F" help:"Keep the history in this file (default: a temporary one, kept if it is rejected)."`
	Timeline string `placeholder:"F" help:"Write each second's figures to this .csv or .jsonl file."`
	Summary  string `placeholder:"F" help:"Write the totals to this file as JSON."`
	Profile  string `placeholder:"F" help:"Write a CPU profile of the load generator to this file."`

	generatorFlags `group:"Several machines"`
}

// generatorFlags make a load command one of several that share a run.
type generatorFlags struct {
	Generators     []string      `placeholder:"HOST:PORT" help:"The address of every generator, in the same order on each. Rates, keys and stores are then totals."`
	GeneratorIndex int           `help:"This generator's index in --generators. Generator 0 reports the whole run."`
	StoreGroups    int           `default:"1" help:"Split the stores into this many groups, assigned to the generators in turn. Each generator's checker holds the rows of one group."`
	GroupBySlot    bool          `help:"Give each group the stores of adjacent slots, so that a generator uses few caches."`
	ListenHost     string        `placeholder:"HOST" help:"Listen on this host, such as 0.0.0.0, in place of that of the address. Beyond loopback it needs --identity-dir."`
	PeerTimeout    time.Duration `default:"2m" help:"How long another generator may be unreachable before and after the load."`
}

func (f *generatorFlags) getShare() workload.Share {
	if len(f.Generators) == 0 {
		return workload.Share{}
	}
	return workload.Share{Index: f.GeneratorIndex, GeneratorCount: len(f.Generators), GroupCount: f.StoreGroups, GroupsBySlot: f.GroupBySlot}
}

func (c *loadCommand) Validate() error {
	if err := workload.CheckTimelineName(c.Timeline); err != nil {
		return err
	}
	if c.Duration < 0 {
		return fmt.Errorf("--duration=%v must not be negative", c.Duration)
	}
	if c.ClientCount < 1 {
		return fmt.Errorf("--client-count=%d must be at least 1", c.ClientCount)
	}
	if c.Dir != "" && (c.Config != "" || len(c.SourceAddress) > 0) {
		return errors.New("--dir supplies the configuration and the source addresses; omit --config and --source-address")
	}
	if c.RegionDelay && c.Dir == "" {
		return errors.New("--region-delay needs --dir")
	}
	if len(c.Generators) == 0 && (c.GeneratorIndex != 0 || c.StoreGroups != 1 || c.ListenHost != "") {
		return errors.New("--generator-index, --store-groups and --listen-host need --generators")
	}
	for _, address := range c.Generators {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return fmt.Errorf("--generators: %w", err)
		}
	}
	return nil
}

func (c *loadCommand) Run(ctx context.Context) (err error) {
	run := &generatorRun{loadCommand: c}
	defer func() { err = run.leaveGroup(ctx, err) }()
	if !c.Check && c.History == "" {
		return run.generateLoad(ctx, nil)
	}
	historyFile, err := c.createHistoryFile()
	if err != nil {
		return err
	}
	output := workload.NewHistoryFile(historyFile)
	err = errors.Join(run.generateLoad(ctx, output), output.Close())
	if err == nil && c.Check {
		fmt.Println()
		if err = printVerdict(run.checkHistory(ctx, historyFile.Name())); errors.Is(err, history.ErrRejected) {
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

func (c *loadCommand) findLocalTarget(ctx context.Context) (workload.Target, error) {
	manifest, err := localcluster.ReadManifest(c.Dir)
	target := workload.NewLocalTarget(manifest)
	if err == nil && c.Region != "" {
		if target = target.SelectRegion(c.Region); len(target.Regions) == 0 {
			err = fmt.Errorf("--region=%q: the cluster in %s has no cache there", c.Region, c.Dir)
		}
	}
	if err != nil || !c.RegionDelay {
		return target, err
	}
	if len(manifest.RoundTrips) == 0 {
		return target, fmt.Errorf("--region-delay: the cluster in %s was started without --round-trips", c.Dir)
	}
	// The connections outlast an interrupt, so that the commits in flight get their outcomes.
	return workload.NewClientNetwork(context.WithoutCancel(ctx), manifest).WrapTarget(target), nil
}

// findTarget gives each --address a client of its own, which prefers that cache's region.
// listRegionOptions takes each address for a region of its own, unless --region is set.
func (c *loadCommand) listRegionOptions(addresses []string) (regions []freshpath.Options) {
	if c.Region != "" {
		return []freshpath.Options{{Addresses: addresses, Region: c.Region}}
	}
	for _, address := range addresses {
		regions = append(regions, freshpath.Options{Addresses: []string{address}})
	}
	return regions
}

func (c *loadCommand) findTarget(ctx context.Context) (target workload.Target, cfg *config.Config, err error) {
	addresses, err := c.listCacheAddresses()
	if err != nil {
		return target, nil, err
	}
	if c.Dir != "" {
		if target, err = c.findLocalTarget(ctx); err != nil {
			return target, nil, err
		}
	} else {
		target.Regions, target.SourceAddresses = c.listRegionOptions(addresses), c.SourceAddress
	}
	if c.Config != "" || len(target.SourceAddresses) == 0 {
		cfg, err = config.LoadStored(c.Config)
		return target, cfg, err
	}
	document, err := fleet.FetchDocument(ctx, target.SourceAddresses)
	if err != nil {
		return target, nil, fmt.Errorf("fetch the configuration from the source: %w", err)
	}
	cfg, err = document.ParseConfig()
	return target, cfg, err
}

package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/betterfield/freshpath/internal/testing/executable"
	"github.com/betterfield/freshpath/internal/testing/scenario"
	"github.com/betterfield/freshpath/internal/testing/workload"
)

type scenarioCommand struct {
	Name       string        `arg:"" optional:"" help:"The scenario. Without one, they are listed."`
	Scale      float64       `default:"1" help:"Share of the peak of 1,000,000 keys read and 30,000 writes per second on 1,000,000 keys, which needs 32 cores."`
	ReadRate   float64       `help:"Read requests per second, in place of the scaled peak."`
	WriteRate  float64       `help:"Transactions per second, in place of the scaled peak."`
	Keys       int           `help:"Keys in the catalog, in place of the scaled peak."`
	MaxRate    int           `help:"escalation.max_rate, in place of the scenario's share of the keys read."`
	Gateways   int           `help:"Gateways in each region, in place of the scenario's."`
	Shards     int           `help:"Shards of a fleet scenario, each of about 40 nodes, in place of 20."`
	Cores      int           `help:"Pin the nodes to this many CPUs and the generator to the others. Without a rate, the load is then 90% of the measured capacity."`
	Duration   time.Duration `help:"Length of the main phase. In the lag scenarios it is the only lag."`
	Seed       uint64        `default:"1" help:"Seed of the arrivals, keys and random faults."`
	Delay      bool          `default:"true" negatable:"" help:"Put the regions 30, 60 and 80 ms apart."`
	Check      bool          `default:"true" negatable:"" help:"Check the history at the end."`
	Dir        string        `placeholder:"D" help:"Keep the logs, the timeline and the history in this new directory, and let the nodes serve /debug/pprof/."`
	Timeline   string        `placeholder:"F" help:"Write each second's figures to this .csv or .jsonl file."`
	Profile    bool          `help:"Write CPU profiles of the main phase to --dir."`
	Valkey     string        `placeholder:"EXECUTABLE" help:"Compare: read through cache-aside on this valkey-server, with TTL = budget, over the same replicas."`
	Faketime   string        `type:"existingfile" placeholder:"LIBRARY" help:"With --valkey: step its wall clocks through this libfaketime.so.1."`
	BasePort   int           `help:"First port (default: free ones)."`
	Executable string        `type:"path" help:"The freshpath binary. The default is built from the module in the working directory."`
}

func (c *scenarioCommand) Validate() error { return workload.CheckTimelineName(c.Timeline) }

func (c *scenarioCommand) Run(ctx context.Context) error {
	if c.Name == "" {
		for _, listed := range scenario.List() {
			fmt.Printf("%-22s %s\n", listed.Name, listed.Summary)
		}
		return nil
	}
	directory, err := os.MkdirTemp("", "freshpath-build")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(directory) }()
	if c.Executable == "" {
		if c.Executable, err = executable.Build(ctx, directory); err != nil {
			return err
		}
	}
	return scenario.Run(ctx, scenario.Options{
		Executable: c.Executable, Name: c.Name, Scale: c.Scale, ReadRate: c.ReadRate, WriteRate: c.WriteRate, KeyCount: c.Keys, Duration: c.Duration, Seed: c.Seed, CoreCount: c.Cores, GatewayCount: c.Gateways,
		OmitsRegionDelay: !c.Delay, SkipsCheck: !c.Check, Directory: c.Dir, TimelineFile: c.Timeline, TakesProfiles: c.Profile,
		FleetShardCount: c.Shards, MaxRate: c.MaxRate, ValkeyExecutable: c.Valkey, FaketimeLibrary: c.Faketime, BasePort: c.BasePort, Output: os.Stdout,
	})
}

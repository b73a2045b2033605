package benchmark

import (
	"context"
	"fmt"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"
)

// ampleMemoryBytes is a max_memory that holds every dataset whole.
const ampleMemoryBytes = 4 << 30

func init() {
	registerCase("reads", "Keys per server CPU second over the Redis protocol, and memory per key, against the peers.", &readsCase{})
}

// datasetFlags are shared by the cases that read one dataset.
type datasetFlags struct {
	Keys       int `default:"2000000" help:"Number of keys."`
	ValueBytes int `default:"100" help:"Size of each value."`
	WriteRate  int `default:"30000" help:"Keys that are rewritten each second during a run."`
}

// peerFlags select the servers beside freshpath.
type peerFlags struct {
	Peers    []string `default:"valkey,redis,memcached" enum:"valkey,redis,memcached" help:"Peers to compare with."`
	Baseline []string `help:"Other freshpath binaries to compare with." type:"existingfile"`
}

type readsCase struct {
	datasetFlags
	peerFlags
	Connections   int      `default:"64" help:"Connections, each with one batch in flight."`
	BatchKeys     int      `default:"32" help:"Keys of one batch or pipeline."`
	Modes         []string `default:"mget,pipeline,fmget,get" enum:"mget,pipeline,fmget,get" help:"Kinds of read."`
	Distributions []string `default:"zipf,uniform" enum:"zipf,uniform,hot" help:"Distributions of keys."`
}

// Run implements Case.
func (c *readsCase) Run(ctx context.Context, h *Harness) error {
	d, err := newDataset(c.Keys, c.ValueBytes, c.ValueBytes)
	if err != nil {
		return err
	}
	servers, err := h.startServers(ctx, c.peerFlags)
	if err != nil {
		return err
	}
	emptyUsages, err := readUsages(servers)
	if err != nil {
		return err
	}
	if err := loadServers(ctx, servers, d); err != nil {
		return err
	}
	h.printComparisonHeader(fmt.Sprintf("%d keys of %d B, %d writes/s", c.Keys, c.ValueBytes, c.WriteRate), servers)
	rows := map[string]struct {
		mode      mode
		batchKeys int
		target    float64
	}{"mget": {modeMGet, c.BatchKeys, 2}, "pipeline": {modeGet, c.BatchKeys, 2}, "fmget": {modeFMGet, c.BatchKeys, 1.5}, "get": {modeGet, 1, 1}}
	for _, distribution := range c.Distributions {
		keyTrace := newTrace(distribution, c.Keys)
		for _, name := range c.Modes {
			row := rows[name]
			load := readLoad{mode: row.mode, batchKeys: row.batchKeys, connectionCount: c.Connections, trace: keyTrace, writeRate: c.WriteRate}
			if err := h.compareReads(ctx, servers, load, row.target); err != nil {
				return err
			}
		}
	}
	return h.reportMemory(servers, emptyUsages, c.Keys)
}

// startServers starts freshpath, which comes first, the baselines and the peers, all on the same single core.
func (h *Harness) startServers(ctx context.Context, flags peerFlags) ([]*server, error) {
	plan, err := h.planCores(1)
	if err != nil {
		return nil, err
	}
	cache, err := h.startFreshpath(ctx, ampleMemoryBytes, plan)
	servers := []*server{cache}
	for i := 0; i < len(flags.Baseline) && err == nil; i++ {
		executable := h.Executable
		h.Executable = flags.Baseline[i]
		if cache, err = h.startFreshpath(ctx, ampleMemoryBytes, plan); err == nil {
			cache.name, servers = nameBaseline, append(servers, cache)
		}
		h.Executable = executable
	}
	for i := 0; i < len(flags.Peers) && err == nil; i++ {
		var peer *server
		peer, err = h.startPeer(ctx, flags.Peers[i], plan.server)
		servers = append(servers, peer)
	}
	return servers, err
}

func loadServers(ctx context.Context, servers []*server, d dataset) error {
	loads, ctx := errgroup.WithContext(ctx)
	for _, s := range servers {
		loads.Go(func() error { return s.loadDataset(ctx, d) })
	}
	return loads.Wait()
}

func readUsages(servers []*server) (usages []usage, err error) {
	usages = make([]usage, len(servers))
	for i := 0; i < len(servers) && err == nil; i++ {
		usages[i], err = readUsage(servers[i].pid)
	}
	return usages, err
}

func (h *Harness) reportMemory(servers []*server, empty []usage, keyCount int) error {
	loaded, err := readUsages(servers)
	if err != nil {
		return err
	}
	formatShare := func(byteCount uint64) string { return fmt.Sprintf("%.0f", float64(int64(byteCount))/float64(keyCount)) }
	h.printHeader("Resident bytes per key after the runs", "server", "growth from empty", "without the executable", "whole process")
	for i, s := range servers {
		h.printRow(s.name, formatShare(loaded[i].residentBytes-empty[i].residentBytes), formatShare(loaded[i].anonymousBytes), formatShare(loaded[i].residentBytes))
	}
	return nil
}

func (h *Harness) printComparisonHeader(conditions string, servers []*server) {
	columns := []string{"read"}
	for _, s := range servers {
		columns = append(columns, s.name)
	}
	h.printHeader("Thousand keys per server CPU second, median (range): "+conditions, append(columns, "ratio to the fastest peer", "target")...)
}

// compareReads prints one row. memcached gets a multi-get, and the other peers MGET in place of FMGET.
func (h *Harness) compareReads(ctx context.Context, servers []*server, load readLoad, target float64) error {
	results, err := h.runAlternately(len(servers), func(i int) (float64, error) {
		result, err := h.measureReads(ctx, servers[i], load)
		return result.perCPUSecond, err
	})
	if err != nil {
		return err
	}
	cells := []string{load.describe()}
	for _, result := range results {
		cells = append(cells, result.format(1000, max(0, 2-int(math.Log10(result.computeMedian()/1000+1)))))
	}
	verdicts := []string{"", ""}
	if firstPeer := slices.IndexFunc(servers, (*server).isPeer); firstPeer > 0 {
		ratios := results[0].divideBy(findHighest(results[firstPeer:]))
		verdicts = []string{ratios.format(1, 2), formatTarget(ratios, target)}
	}
	h.printRow(slices.Concat(cells, verdicts)...)
	return nil
}

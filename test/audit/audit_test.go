package audit

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
)

var (
	seedFlag      = flag.Uint64("seed", 1, "first seed of the faults and the requests; it also selects the numbers of shards and gateways")
	seedCountFlag = flag.Uint64("seed-count", 2, "number of consecutive seeds, each with a new cluster")
	durationFlag  = flag.Duration("duration", time.Second, "time after which a seed starts no further episode of faults")
	pauseFlag     = flag.Duration("pause", 10*time.Millisecond, "mean pause between the requests of each of the 26 sessions")
	cachesFlag    = flag.Int("caches", 2, "caches of each shard in each region")
	pinningFlag   = flag.Bool("pinning", false, "use values and caches so large that Redis replies are sent from the entry table")
	directoryFlag = flag.String("dir", "", "directory in which each seed's cluster and logs are kept")
	binaryFlag    = flag.String("binary", "", "absolute path of the executable to check; the default builds it")
)

var interfaceNames = []string{interfaceGo, interfaceGoLocal, interfaceFGet, interfaceSlow, interfacePlain, interfaceHTTP}

func TestPromises(t *testing.T) {
	binary := buildBinary(t)
	for seed := *seedFlag; seed < *seedFlag+*seedCountFlag; seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			directory := t.TempDir()
			if *directoryFlag != "" {
				directory = filepath.Join(*directoryFlag, fmt.Sprint(seed))
				require.NoError(t, os.MkdirAll(directory, 0o700))
			}
			random := rand.New(rand.NewPCG(seed, 0))
			c := startCluster(t, binary, directory, makeRandomConfig(random, false), []int{3, 1, 2}[seed%3], []int{2, 0, 2, 1}[seed%4])
			r := recordRun(c, random)
			resolveTransactions(c, r)
			c.checkLogsForCrashes()
			reportVerdict(t, r, checkRecord(r))
		})
	}
}

func recordRun(c *cluster, random *rand.Rand) *record {
	r := &record{pauses: map[string][]interval{}}
	ctx, stopClients := context.WithCancel(c.t.Context())
	stallCtx, stopStalls := context.WithCancel(c.t.Context())
	var clients, stallRecorder sync.WaitGroup
	defer func() {
		stopClients()
		clients.Wait()
		stopStalls()
		stallRecorder.Wait()
	}()
	stallRecorder.Go(func() { r.recordStalls(stallCtx) })
	for _, member := range c.selectNodes("source") {
		clients.Go(func() { r.recordArrivals(ctx, member) })
	}
	startShopper := func(run func(*shopper)) {
		s := &shopper{record: r, random: rand.New(rand.NewPCG(random.Uint64(), 0)), caches: c.caches, impossibleFloorShare: 0.003}
		s.resetFloors()
		clients.Go(func() { run(s) })
	}
	plainClients, cachingClients := c.dialClients(0), c.dialClients(1<<20)
	// Sessions that only read keep reading while commits block, and those that mostly write keep the keys changing.
	for _, writeShare := range []float64{0, 0, 0.1, 0.1, 0.9} {
		startShopper(func(s *shopper) {
			s.runSessions(ctx, &goClient{shopper: s, interfaceName: interfaceGo, clients: plainClients}, writeShare)
		})
		startShopper(func(s *shopper) {
			s.runSessions(ctx, &goClient{shopper: s, interfaceName: interfaceGoLocal, clients: cachingClients}, writeShare)
		})
		startShopper(func(s *shopper) { s.runSessions(ctx, webClient{s}, writeShare) })
		startShopper(func(s *shopper) { s.runPipelines(ctx, writeShare/2, false) })
		startShopper(func(s *shopper) { s.runPipelines(ctx, writeShare/4, false) })
	}
	startShopper(func(s *shopper) { s.runPipelines(ctx, 0, true) })
	faults := &schedule{cluster: c, record: r, random: random, damagedMember: pick(random, c.selectNodes("source")...).Name}
	faults.runEpisodes(*durationFlag)
	waitUntil(c.t, "every interface had a fresh answer", func() bool {
		c.restartExitedNodes()
		r.mutex.Lock()
		defer r.mutex.Unlock()
		return !slices.ContainsFunc(interfaceNames, func(name string) bool {
			return !slices.ContainsFunc(r.reads, func(answer read) bool { return answer.interfaceName == name && answer.status == statusFresh })
		})
	})
	return r
}

// resolveTransactions reads every marker from the source's disks alone, and records a last read of every key.
func resolveTransactions(c *cluster, r *record) {
	c.injectFault("kill %s", strings.Join(c.listRoles(), ","))
	c.injectFault("restart source")
	c.injectFault("restart %s --wipe", strings.Join(c.listRoles()[1:], ","))
	session := c.dialClients(0)[0].NewSession()
	var barrier uint64
	waitUntil(c.t, "a commit succeeded after the restart", func() bool {
		barrier, _ = session.Commit(c.t.Context(), freshpath.Set("marker:barrier", nil))
		return barrier != 0
	})
	for _, p := range paths {
		require.NoError(c.t, session.RaiseFloor(p.name, barrier))
	}
	keys := map[string]bool{}
	for _, t := range r.transactions {
		for _, w := range t.writes {
			keys[w.key] = true
		}
	}
	for i := range r.reads {
		keys[r.reads[i].key] = true
	}
	versions := map[string]uint64{}
	for batch := range slices.Chunk(slices.Collect(maps.Keys(keys)), 1000) {
		waitUntil(c.t, "the final state was read", func() bool {
			start, request := readClock(), int(lastID.Add(1))
			results, err := session.GetMany(c.t.Context(), batch)
			require.NoError(c.t, err)
			var refusedKeys []string
			for i, result := range results {
				if versions[batch[i]] = result.Version; result.Err != nil {
					refusedKeys = append(refusedKeys, batch[i])
					continue
				}
				answer := read{interval: interval{start, readClock()}, interfaceName: interfaceGo, key: batch[i], floor: barrier, request: request}
				answer.setGoResult(&result)
				r.reads = append(r.reads, answer)
			}
			batch = refusedKeys
			return len(batch) == 0
		})
	}
	for _, t := range r.transactions {
		t.index = versions[t.marker]
	}
}

func reportVerdict(t *testing.T, r *record, result verdict) {
	counts := map[string]int{"stalls of the recorder": len(r.stalls)}
	for i := range r.reads {
		counts["keys "+r.reads[i].interfaceName+" "+r.reads[i].status]++
		if code := r.reads[i].refusalCode; code != "" {
			counts["refusals "+code]++
		}
		if r.reads[i].cacheLifetime > 0 {
			counts["keys http with s-maxage"]++
		}
	}
	for _, transaction := range r.transactions {
		for _, a := range transaction.attempts {
			if counts["commits "+string(a.outcome)]++; a.sentAt != 0 && a.end-a.sentAt > maxReplyTime {
				counts["commits held by a paused cache, "+string(a.outcome)]++
			}
		}
	}
	for _, arrival := range r.arrivals {
		counts["escalations"] += int(arrival.count)
	}
	for rule, count := range result.checkedCounts {
		counts["checked: "+rule] = count
	}
	for rule, count := range result.skippedCounts {
		counts["skipped: "+rule] = count
	}
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("%9d %s", counts[name], name)
	}
	assert.Positive(t, counts["commits committed"])
	for rule, violations := range result.violations {
		t.Errorf("%d violations of %q:\n%s", len(violations), rule, strings.Join(violations[:min(len(violations), 6)], "\n"))
	}
}

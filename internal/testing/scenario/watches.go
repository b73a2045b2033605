package scenario

import (
	"io"
	"time"

	"github.com/betterfield/freshpath/internal/control/fleet"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/testing/workload"
)

const watcherCount, replicatedStoreCount = 60, 20

// runWatches records watches and replicated reads through each kind of fault.
func runWatches(r *run) {
	var prefixes []string
	for store := range replicatedStoreCount {
		prefixes = append(prefixes, workload.ListStorePrefixes(store)...)
	}
	r.require(r.clientStore.Replicate(r.ctx, prefixes))
	watchers := r.driver.StartWatchers(r.ctx, r.clientStore, watcherCount)
	defer func() { r.require(watchers.Stop()) }()
	r.measureCalm()
	// Several caches fail together, so that some have watches.
	const caches = "cache-r1-0,cache-r1-1,cache-r2-2"
	hold := func() { r.sleep(r.getDuration(6 * time.Second)) }
	for _, fault := range []struct {
		name  string
		apply func()
	}{
		{"no fault", hold},
		{"caches killed", func() {
			r.apply(localcluster.ActionKill, caches)
			hold()
			r.apply(localcluster.ActionRestart, caches)
		}},
		{"caches paused", func() {
			r.apply(localcluster.ActionPause, caches)
			hold()
			r.apply(localcluster.ActionResume, caches)
		}},
		{"caches cut off", func() { r.isolate(caches); hold(); r.heal() }},
		{"a builder and a gateway restarted", func() {
			r.apply(localcluster.ActionRestart, "view-r1-0", "gateway-r1-0")
			hold()
		}},
		{"a split", func() {
			document, err := fleet.FetchDocument(r.ctx, []string{r.findLeader().HTTPAddress})
			if r.require(err); err == nil {
				operator := &fleet.Fleet{Document: document, Timeout: time.Minute, Output: io.Discard}
				r.require(operator.SplitShard(r.ctx, keyspace.AllSlots.GetPart(0, 2)))
			}
		}},
		{"a source outage", func() {
			r.apply(localcluster.ActionKill, roleSource)
			hold()
			r.apply(localcluster.ActionRestart, roleSource)
		}},
	} {
		stateCount, noticeCount := watchers.StateCount.Load(), watchers.StaleNoticeCount.Load()
		readCount := r.clientStore.CountReplicaReads()
		fault.apply()
		r.waitUntilCurrent(roleCache)
		r.waitUntil("every watch is fresh", func() bool { return watchers.StaleCount.Load() == 0 })
		r.expectAtLeast(fault.name+": states", float64(watchers.StateCount.Load()-stateCount), 1, formatCount)
		r.reportValue(
			fault.name+": notices of staleness",
			float64(watchers.StaleNoticeCount.Load()-noticeCount),
			formatCount,
		)
		r.expectAtLeast(
			fault.name+": in-process reads",
			float64(r.clientStore.CountReplicaReads()-readCount),
			1,
			formatCount,
		)
	}
}

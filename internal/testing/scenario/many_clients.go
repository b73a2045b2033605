package scenario

import (
	"fmt"
	"slices"
	"time"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/testing/workload"
)

// runManyClients measures what idle clients cost, and then overloads the caches through clients that each send little.
func runManyClients(r *run) {
	r.measureIdleClients()
	r.overloadWith("reads", workload.Rates{Reads: 4 * r.computeSearchStart().Reads}, func(interval *workload.Interval) *workload.Series { return &interval.Reads })
}

// measureIdleClients doubles the clients of the region for one period of their route refresh.
func (r *run) measureIdleClients() {
	r.setRates(workload.Rates{})
	r.sleep(time.Second)
	duration := r.getDuration(20 * time.Second)
	before := r.measureFor(duration)
	keys := make([]string, storeCount)
	for i := range keys {
		keys[i] = fmt.Sprintf("stock:{%d}", i)
	}
	for _, options := range slices.Repeat(workload.NewLocalTarget(r.cluster.GetManifest()).Regions, r.scenario.setup.clientCount) {
		client, err := freshpath.Dial(r.ctx, options)
		if err != nil {
			r.fail(err)
			return
		}
		defer func() { r.require(client.Close()) }()
		// This opens a connection to every cache.
		_, err = client.NewSession().GetMany(r.ctx, keys)
		r.require(err)
	}
	r.sleep(time.Second)
	after := r.measureFor(duration)
	addedCores := after.computeMetricRate(metricCPU, topology.RoleCache) - before.computeMetricRate(metricCPU, topology.RoleCache)
	r.expectAtMost(fmt.Sprintf("%d idle clients: share of a core, on all caches", r.scenario.setup.clientCount), addedCores, 0.02, formatShare)
}

package simulation

import (
	"fmt"

	"github.com/prometheus/client_golang/prometheus"
)

// partitionCountsFormat is the line of a seed's log that shows how far it has exercised complete partitions.
const partitionCountsFormat = "partitions: loaded=%d copied=%d dropped=%d"

func (c *cluster) addRegistry(registry prometheus.Gatherer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.registries = append(c.registries, registry)
}

// countPartitions sums up the counters of all processes, which have ended.
func (c *cluster) countPartitions() string {
	counts := map[string]int{}
	for _, registry := range c.registries {
		families, _ := registry.Gather() // The result has every family that could be collected.
		for _, family := range families {
			for _, metric := range family.GetMetric() {
				switch count := int(metric.GetCounter().GetValue()); family.GetName() {
				case "freshpath_cache_partition_loads_total":
					counts[metric.GetLabel()[0].GetValue()] += count
				case "freshpath_cache_partition_drops_total":
					counts["dropped"] += count
				}
			}
		}
	}
	return fmt.Sprintf(partitionCountsFormat, counts["loaded"], counts["copied"], counts["dropped"])
}

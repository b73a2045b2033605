package cache

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

func (r *watchRegistry) registerMetrics(registerer prometheus.Registerer) {
	factory := promauto.With(registerer)
	addGauge := func(name, help string, value *atomic.Int64) {
		factory.NewGaugeFunc(
			prometheus.GaugeOpts{Name: name, Help: help},
			func() float64 { return float64(value.Load()) },
		)
	}
	addCounter := func(name, help string, value *atomic.Int64) {
		factory.NewCounterFunc(
			prometheus.CounterOpts{Name: name, Help: help},
			func() float64 { return float64(value.Load()) },
		)
	}
	addGauge("freshpath_cache_watches", "Open watches.", &r.watchCount)
	addGauge("freshpath_cache_watched_targets", "Keys and prefixes of the open watches.", &r.targetCount)
	addGauge("freshpath_cache_watch_queue_bytes", "Changes that wait for their watchers.", &r.queueBudget.UsedBytes)
	addCounter("freshpath_cache_watch_merges_total", "Merges of the changes that waited for a slow watcher.",
		&r.queueBudget.MergeCount)
	addCounter("freshpath_cache_watch_overflows_total", "Resets of watches whose changes exceeded their memory.",
		&r.queueBudget.OverflowCount)
	addCounter("freshpath_cache_watch_resets_total", "Resets of watches for an overflow, a gap or a table's status.",
		&r.reloadCount)
}

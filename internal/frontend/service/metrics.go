package service

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

// CountRefusal counts a key of read that its reply refuses with code. The Reader has counted its own refusals.
func (s *Service) CountRefusal(read *Read, itemIndex int, code lookup.Code) {
	if read.Batch.Items[itemIndex].State == lookup.StateAnswered {
		lookup.CountRefusal(s.Reader, read.GetPathName(itemIndex), code)
	}
}

// KeyCounts holds the number of a path's keys with each freshness.Status.
type KeyCounts [statusCount]int

const statusCount = 3

// KeyCounters are a front end's counters of keys, by path and by the status of their reply.
type KeyCounters struct {
	*prometheus.CounterVec
	// byPath is indexed by PathID.
	byPath atomic.Pointer[[][statusCount]prometheus.Counter]
}

// NewKeyCounters registers a metric with the labels path and status.
func (s *Service) NewKeyCounters(options prometheus.CounterOpts) *KeyCounters {
	k := &KeyCounters{CounterVec: promauto.With(s.Env.Metrics).NewCounterVec(options, []string{"path", "status"})}
	k.resolveCounters(s.LoadCatalog())
	return k
}

// PublishCounts adds counts to the shared counters of path, and clears it.
func (k *KeyCounters) PublishCounts(catalog *Catalog, path PathID, counts *KeyCounts) {
	byPath := *k.byPath.Load()
	if len(byPath) < len(catalog.PathNames) {
		byPath = k.resolveCounters(catalog)
	}
	for status, count := range counts {
		if count > 0 {
			byPath[path][status].Add(float64(count))
		}
	}
	*counts = KeyCounts{}
}

func (k *KeyCounters) resolveCounters(catalog *Catalog) [][statusCount]prometheus.Counter {
	byPath := make([][statusCount]prometheus.Counter, len(catalog.PathNames))
	for path, name := range catalog.PathNames {
		for status := range statusCount {
			byPath[path][status] = k.WithLabelValues(name, freshness.Status(status).String())
		}
	}
	k.byPath.Store(&byPath)
	return byPath
}

package simulation

import (
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/betterfield/freshpath/internal/testing/workload"
)

// arrivalLog holds the exact virtual time of every escalation that arrives at any source member. The
// member's own increment of its counter appends to it, so no arrival is dated by a later event.
type arrivalLog struct {
	mutex sync.Mutex
	times []time.Time
	// hasCounter says that a member has registered the counter. Without it the log proves nothing.
	hasCounter atomic.Bool
}

// arrivalRegistry connects the escalation counter that is registered with it to an arrivalLog.
type arrivalRegistry struct {
	*prometheus.Registry
	log *arrivalLog
}

// MustRegister implements prometheus.Registerer.
func (r arrivalRegistry) MustRegister(collectors ...prometheus.Collector) {
	for _, collector := range collectors {
		if vector, isCounter := collector.(*prometheus.CounterVec); isCounter {
			r.log.interceptCounter(vector)
		}
	}
	r.Registry.MustRegister(collectors...)
}

// interceptCounter ignores every vector but that of workload.EscalationMetric.
func (l *arrivalLog) interceptCounter(vector *prometheus.CounterVec) {
	descriptions := make(chan *prometheus.Desc, 1)
	vector.Describe(descriptions)
	description, original := <-descriptions, *vector
	if !strings.Contains(description.String(), strconv.Quote(workload.EscalationMetric)) {
		return
	}
	l.hasCounter.Store(true)
	vector.MetricVec = prometheus.NewMetricVec(description, func(labelValues ...string) prometheus.Metric {
		return arrivalCounter{Counter: original.WithLabelValues(labelValues...), log: l}
	})
}

type arrivalCounter struct {
	prometheus.Counter
	log *arrivalLog
}

func (c arrivalCounter) Inc() { c.Add(1) }

func (c arrivalCounter) Add(count float64) {
	c.Counter.Add(count)
	c.log.mutex.Lock()
	defer c.log.mutex.Unlock()
	c.log.times = append(c.log.times, slices.Repeat([]time.Time{time.Now()}, int(count))...)
}

// findPeak returns the most arrivals in any half-open window of one second, and when it starts.
func (l *arrivalLog) findPeak() (peakCount int, peakStart time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	first := 0
	for last, arrivedAt := range l.times {
		for arrivedAt.Sub(l.times[first]) >= time.Second {
			first++
		}
		if count := last - first + 1; count > peakCount {
			peakCount, peakStart = count, l.times[first]
		}
	}
	return peakCount, peakStart
}

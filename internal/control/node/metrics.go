package node

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// counterIndex is a Registry that can also serve one labeled counter alone. A load generator samples the
// escalations 20 times a second, and gathering every metric that often takes 8% of a source member's CPU.
type counterIndex struct {
	Registry
	// handlers maps the description of each counter to its http.Handler.
	handlers sync.Map
	// sampled holds only the collectors of rateCounters. Gathering all took a tenth of an idle cache's CPU.
	sampled *prometheus.Registry
}

// trafficCollector is a prometheus.Collector that can omit all but its counters of requests.
type trafficCollector interface {
	CollectTraffic(output chan<- prometheus.Metric)
}

// Register implements prometheus.Registerer.
func (x *counterIndex) Register(collector prometheus.Collector) error {
	err := x.Registry.Register(collector)
	if err == nil {
		x.indexCollector(collector)
	}
	return err
}

func (x *counterIndex) indexCollector(collector prometheus.Collector) {
	if traffic, hasTraffic := collector.(trafficCollector); hasTraffic {
		x.sampled.MustRegister(uncheckedCollector(traffic.CollectTraffic))
		return
	}
	var description *prometheus.Desc
	switch counter := collector.(type) {
	case *prometheus.CounterVec:
		alone, descriptions := prometheus.NewRegistry(), make(chan *prometheus.Desc, 1)
		alone.MustRegister(counter)
		counter.Describe(descriptions)
		description = <-descriptions
		x.handlers.Store(description.String(), promhttp.HandlerFor(alone, promhttp.HandlerOpts{}))
	case prometheus.Metric:
		description = counter.Desc()
	default:
		return
	}
	for name := range rateCounters {
		if describesName(description.String(), name) {
			x.sampled.MustRegister(collector)
		}
	}
}

// MustRegister implements prometheus.Registerer.
func (x *counterIndex) MustRegister(collectors ...prometheus.Collector) {
	x.Registry.MustRegister(collectors...)
	for _, collector := range collectors {
		x.indexCollector(collector)
	}
}

func describesName(description, name string) bool {
	return strings.Contains(description, "fqName: "+strconv.Quote(name))
}

// uncheckedCollector is a prometheus.Collector whose series come and go.
type uncheckedCollector func(output chan<- prometheus.Metric)

func (uncheckedCollector) Describe(chan<- *prometheus.Desc)          {}
func (c uncheckedCollector) Collect(output chan<- prometheus.Metric) { c(output) }

// serveMetrics serves every metric, or the labeled counter that the parameter "counter" names.
func (n *node) serveMetrics(response http.ResponseWriter, request *http.Request) {
	name := request.URL.Query().Get("counter")
	if name == "" {
		promhttp.HandlerFor(prometheus.Gatherers{n.options.Metrics, n.options.ProcessMetrics}, promhttp.HandlerOpts{}).ServeHTTP(response, request)
		return
	}
	for description, handler := range n.options.Metrics.(*counterIndex).handlers.Range {
		if describesName(description.(string), name) {
			handler.(http.Handler).ServeHTTP(response, request)
			return
		}
	}
	writeText(response, http.StatusNotFound, fmt.Sprintf("counter=%.200q is no labeled counter of this node", name))
}

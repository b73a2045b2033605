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
}

// MustRegister implements prometheus.Registerer.
func (x *counterIndex) MustRegister(collectors ...prometheus.Collector) {
	x.Registry.MustRegister(collectors...)
	for _, collector := range collectors {
		if vector, isCounter := collector.(*prometheus.CounterVec); isCounter {
			alone, descriptions := prometheus.NewRegistry(), make(chan *prometheus.Desc, 1)
			alone.MustRegister(vector)
			vector.Describe(descriptions)
			x.handlers.Store((<-descriptions).String(), promhttp.HandlerFor(alone, promhttp.HandlerOpts{}))
		}
	}
}

// serveMetrics serves every metric, or the labeled counter that the parameter "counter" names.
func (n *node) serveMetrics(response http.ResponseWriter, request *http.Request) {
	name := request.URL.Query().Get("counter")
	if name == "" {
		promhttp.HandlerFor(prometheus.Gatherers{n.options.Metrics, n.options.ProcessMetrics}, promhttp.HandlerOpts{}).ServeHTTP(response, request)
		return
	}
	quotedName := "fqName: " + strconv.Quote(name)
	for description, handler := range n.options.Metrics.(*counterIndex).handlers.Range {
		if strings.Contains(description.(string), quotedName) {
			handler.(http.Handler).ServeHTTP(response, request)
			return
		}
	}
	writeText(response, http.StatusNotFound, fmt.Sprintf("counter=%.200q is no labeled counter of this node", name))
}

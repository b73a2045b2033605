package node

import (
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/betterfield/freshpath/internal/control/diagnosis"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/replication/streaming"
)

var (
	lagThresholdMetric = prometheus.NewDesc("freshpath_node_lag_threshold_seconds", "Age above which subscribers leave a node.", nil, nil)
	leaderMetric       = prometheus.NewDesc("freshpath_source_is_leader", "1 if the member believes that it leads, otherwise 0.", nil, nil)
	maxRateMetric      = prometheus.NewDesc("freshpath_source_max_escalation_rate", "escalation.max_rate, for the whole cluster.", nil, nil)
	pathAgeMetric      = prometheus.NewDesc("freshpath_path_age_seconds", "Age of the path's oldest table on this cache; +Inf while it is unknown.", []string{"path"}, nil)
	pathFreshAgeMetric = prometheus.NewDesc("freshpath_path_max_fresh_age_seconds", "The path's budget less its delivery reserve.", []string{"path"}, nil)
)

// budgetCollector exports the configured limits beside the ages that they bound, so that alert rules
// follow a change of the configuration.
type budgetCollector struct{ node *node }

// Describe implements prometheus.Collector. The series depend on the role, so the collector is unchecked.
func (budgetCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c budgetCollector) Collect(output chan<- prometheus.Metric) {
	sendGauge := func(description *prometheus.Desc, value float64, labels ...string) {
		output <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, labels...)
	}
	configuration, status := c.node.env.Config.Load(), c.node.getStatus()
	sendGauge(lagThresholdMetric, streaming.ComputeEjectionThreshold(configuration).Seconds())
	switch status.Role {
	case topology.RoleSource:
		isLeader := 0.0
		if status.IsLeader() {
			isLeader = 1
		}
		sendGauge(leaderMetric, isLeader)
		sendGauge(maxRateMetric, float64(configuration.Escalation.MaxRate))
	case topology.RoleCache:
		report, err := status.buildReport()
		if err != nil {
			output <- prometheus.NewInvalidMetric(pathAgeMetric, err)
			return
		}
		for _, path := range configuration.Paths {
			_, age := report.FindOldestTable(path)
			sendGauge(pathAgeMetric, convertToSeconds(age), path.Name)
			sendGauge(pathFreshAgeMetric, convertToSeconds(diagnosis.ComputeMaxFreshAge(configuration, path)), path.Name)
		}
	}
}

func convertToSeconds(age diagnosis.Age) float64 {
	if age == diagnosis.UnknownAge {
		return math.Inf(1)
	}
	return time.Duration(age).Seconds()
}

// scrapeTarget is an element of the document of Prometheus's HTTP service discovery.
type scrapeTarget struct {
	Targets []string          `json:"targets"`
	Labels  map[string]string `json:"labels"`
}

// listScrapeTargets omits standby nodes, so that a joining or drained node fires no alert.
func listScrapeTargets(placement *topology.Map) (targets []scrapeTarget) {
	for _, member := range placement.Nodes {
		targets = append(targets, scrapeTarget{
			Targets: []string{member.HTTPAddress},
			Labels:  map[string]string{"node": member.Name, "role": string(member.Role), "region": member.Region},
		})
	}
	return targets
}

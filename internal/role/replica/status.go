package replica

import (
	"math"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// upstreamDetail is the key of the upstream's name in environment.Status.Details.
const upstreamDetail = "upstream"

// GetStatus implements environment.Role. It describes the shard of the assigned slots.
func (r *Replica) GetStatus() environment.Status {
	shards := r.shards.Load()
	if len(shards) == 0 {
		return environment.Status{IsStoreClosed: true}
	}
	s := shards[len(shards)-1]
	// A store that opens between these two loads must not appear open and empty.
	isStoreClosed := s.store.Load() == nil
	progress := s.loadProgress()
	status := environment.Status{
		AppliedIndex: progress.Position, Moment: progress.Newest.Moment, IsReady: s.isCaughtUp(), IsStoreClosed: isStoreClosed,
		Details: map[string]any{"slots": s.slots.String()},
	}
	for _, other := range shards {
		status.UnservedIndex = max(status.UnservedIndex, freshness.CommitIndex(other.earlierPosition.Load()))
	}
	if failure := s.diskFailure.Load(); failure != nil {
		status.Details["waiting_for"] = "free disk space: " + (*failure).Error()
	}
	if follower := s.follower.Load(); follower != nil {
		if upstream := follower.GetUpstream(); upstream != nil {
			status.Details[upstreamDetail] = upstream.Name
		}
	}
	return status
}

type metrics struct{ rebuildCount, diskFullCount prometheus.Counter }

func (r *Replica) registerMetrics() {
	r.metrics.rebuildCount = promauto.With(r.env.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "freshpath_replica_rebuilds_total", Help: "Corrupt stores that were discarded and fetched again.",
	})
	r.metrics.diskFullCount = promauto.With(r.env.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "freshpath_replica_disk_full_total", Help: "Times that a store was closed, or could not be opened, because the disk was full.",
	})
	r.env.Metrics.MustRegister(statusCollector{r})
}

var (
	appliedIndexMetric = prometheus.NewDesc("freshpath_replica_applied_index", "Commit index through which every change is applied.", nil, nil)
	ageMetric          = prometheus.NewDesc("freshpath_replica_age_seconds", "Age of the applied state, +Inf while it is unknown.", nil, nil)
	upstreamMetric     = prometheus.NewDesc("freshpath_replica_upstream", "1 for the node of the current subscription.", []string{upstreamDetail}, nil)
)

// statusCollector exports GetStatus at each scrape.
type statusCollector struct{ replica *Replica }

func (statusCollector) Describe(output chan<- *prometheus.Desc) {
	output <- appliedIndexMetric
	output <- ageMetric
	output <- upstreamMetric
}

func (c statusCollector) Collect(output chan<- prometheus.Metric) {
	status := c.replica.GetStatus()
	ageSeconds := math.Inf(1)
	if age := status.Moment.ComputeAge(c.replica.env.Clock.Now()); age != freshness.UnknownAge {
		ageSeconds = age.Seconds()
	}
	output <- prometheus.MustNewConstMetric(appliedIndexMetric, prometheus.GaugeValue, float64(status.AppliedIndex))
	output <- prometheus.MustNewConstMetric(ageMetric, prometheus.GaugeValue, ageSeconds)
	if upstream, hasUpstream := status.Details[upstreamDetail].(string); hasUpstream {
		output <- prometheus.MustNewConstMetric(upstreamMetric, prometheus.GaugeValue, 1, upstream)
	}
}

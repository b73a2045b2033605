package node

import (
	"cmp"
	"context"
	"encoding/json"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/betterfield/freshpath/internal/control/diagnosis"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/transport/delivery"
)

const (
	sampleInterval = time.Second
	// rateSampleCount spans more than the longest request, so a client that fails one after another is always seen.
	rateSampleCount = 5
)

// counterSample holds the totals, since the node started, of the fields of diagnosis.Rates.
type counterSample struct {
	totals  diagnosis.Rates
	takenAt time.Time
}

type labelValues = map[string]string

// rateCounters add the value of one series to totals, by the name of its metric.
var rateCounters = map[string]func(totals *diagnosis.Rates, labels labelValues, value float64){
	"freshpath_source_escalations_total":   func(r *diagnosis.Rates, _ labelValues, v float64) { r.Escalations += v },
	"freshpath_source_bypass_bytes_total":  func(r *diagnosis.Rates, _ labelValues, v float64) { r.BypassBytes += v },
	"freshpath_node_shed_reads_total":      func(r *diagnosis.Rates, _ labelValues, v float64) { r.ShedReads += v },
	"freshpath_http_expired_replies_total": func(r *diagnosis.Rates, _ labelValues, v float64) { r.ExpiredReplies += v },
	"freshpath_resp_dropped_connections_total": func(r *diagnosis.Rates, labels labelValues, v float64) {
		if labels["reason"] == delivery.DropExpiredReply {
			r.ExpiredReplies += v
		}
	},
	"freshpath_cache_hits_total":   addReads,
	"freshpath_cache_misses_total": addReads,
	"freshpath_cache_degraded_total": func(r *diagnosis.Rates, labels labelValues, v float64) {
		r.AddToPath(labels["path"], diagnosis.Traffic{Degraded: 1}, v)
	},
	"freshpath_cache_refusals_total": func(r *diagnosis.Rates, labels labelValues, v float64) {
		r.AddRefusals(labels["path"], labels["code"], v)
	},
	"freshpath_forwarding_transactions_total": func(r *diagnosis.Rates, labels labelValues, v float64) {
		r.Commits.Total += v
		if outcome := labels["outcome"]; outcome == "unavailable" || outcome == "unknown" {
			r.Commits.AddScaled(diagnosis.Traffic{Failures: map[string]float64{outcome: 1}}, v)
		}
	},
}

func addReads(totals *diagnosis.Rates, labels labelValues, value float64) {
	totals.AddToPath(labels["path"], diagnosis.Traffic{Total: 1}, value)
}

func takeCounterSample(metrics prometheus.Gatherer) counterSample {
	var totals diagnosis.Rates
	// Gather returns the valid families together with any error.
	families, _ := metrics.Gather()
	for _, family := range families {
		add, isSampled := rateCounters[family.GetName()]
		if !isSampled {
			continue
		}
		for _, metric := range family.GetMetric() {
			labels := map[string]string{}
			for _, label := range metric.GetLabel() {
				labels[label.GetName()] = label.GetValue()
			}
			add(&totals, labels, metric.GetCounter().GetValue())
		}
	}
	return counterSample{totals: totals, takenAt: time.Now()}
}

// buildAgeReport is buildReport for the ages and CannotCommit alone, at a fraction of its cost.
func (s Status) buildAgeReport() (diagnosis.Report, error) {
	report := diagnosis.Report{Stream: diagnosis.Stream{AgeMilliseconds: s.AgeMilliseconds}, CannotCommit: s.CannotCommit}
	streams, hasStreams := s.Details["streams"]
	if !hasStreams {
		return report, nil
	}
	content, err := json.Marshal(streams)
	if err == nil {
		err = json.Unmarshal(content, &report.Streams)
	}
	return report, err
}

// sampleRates keeps Status.Rates and the peak age up to date until ctx ends. It runs without viewers too, because it
// records when an impairment began.
func (n *node) sampleRates(ctx context.Context) {
	samples := []counterSample{{takenAt: time.Now()}}
	// startTimes are by path. That of commits has the empty key.
	startTimes := map[string]time.Time{}
	var ages []diagnosis.Age
	for {
		// The margin keeps the time of a sample from moving the next one to an earlier tick.
		dueAt := time.Now().Add(watch.AlignDelay(n.env.Self.Name, sampleInterval+sampleInterval/20))
		if !watch.Sleep(ctx, time.Until(dueAt)) {
			return
		}
		// A paused node can catch up before it takes its next sample.
		pause := diagnosis.Age(time.Since(dueAt))
		report, err := n.getStatus().buildAgeReport() // An empty report has an unknown age.
		ages = n.recordPeakAge(ages, max(report.GetOwnAge(n.env.Self.Role), pause))
		if role := n.env.Self.Role; role != topology.RoleSource && role != topology.RoleCache {
			continue
		}
		oldest, newest := samples[0], takeCounterSample(n.options.Metrics.(*counterIndex).sampled)
		samples = append(samples[max(0, len(samples)+1-rateSampleCount):], newest)
		var increase, rates diagnosis.Rates
		increase.AddScaled(newest.totals, 1)
		increase.AddScaled(oldest.totals, -1)
		rates.AddScaled(increase, 1/newest.takenAt.Sub(oldest.takenAt).Seconds())
		addDuration := func(name string, traffic diagnosis.Traffic, isImpaired bool) diagnosis.Traffic {
			if !isImpaired && !traffic.IsImpaired() {
				delete(startTimes, name)
				return traffic
			}
			startTimes[name] = cmp.Or(startTimes[name], newest.takenAt.Add(-sampleInterval))
			traffic.ImpairedMilliseconds = newest.takenAt.Sub(startTimes[name]).Milliseconds()
			return traffic
		}
		if err == nil && n.env.Self.Role == topology.RoleCache {
			configuration := n.env.Config.Load()
			rates.Commits = addDuration("", rates.Commits, report.CannotCommit)
			paths := map[string]diagnosis.Traffic{}
			for _, path := range configuration.Paths {
				_, age := report.FindOldestTable(path)
				paths[path.Name] = addDuration(path.Name, rates.Paths[path.Name], age > diagnosis.ComputeMaxFreshAge(configuration, path))
			}
			rates.Paths = paths
		}
		n.rates.Store(&rates)
	}
}

package consensus

import (
	"context"
	"fmt"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	term, isRecovering prometheus.Gauge
	syncSeconds        prometheus.Histogram
	snapshotBytes      prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	return &metrics{
		term: factory.NewGauge(prometheus.GaugeOpts{Name: "freshpath_consensus_term", Help: "The member's Raft term."}),
		isRecovering: factory.NewGauge(prometheus.GaugeOpts{
			Name: "freshpath_consensus_recovering", Help: "1 while the member cannot trust its disk and has not caught up.",
		}),
		syncSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "freshpath_consensus_log_sync_seconds", Help: "Duration of one group commit of the Raft log.",
			Buckets: prometheus.ExponentialBuckets(0.0001, 2, 16),
		}),
		snapshotBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "freshpath_consensus_snapshot_sent_bytes_total", Help: "Snapshot bytes sent to other members.",
		}),
	}
}

func (m *metrics) recordStatus(status Status) {
	m.term.Set(float64(status.Term))
	if status.IsRecovering() {
		m.isRecovering.Set(1)
	} else {
		m.isRecovering.Set(0)
	}
}

// raftLogger implements raft.Logger. Raft's info messages describe single votes, so they become debug messages.
type raftLogger struct{ logger *slog.Logger }

func (l raftLogger) logFormatted(level slog.Level, format string, values ...any) {
	if l.logger.Enabled(context.Background(), level) {
		l.logger.Log(context.Background(), level, "raft: "+fmt.Sprintf(format, values...))
	}
}

func (l raftLogger) Debug(...any)          {}
func (l raftLogger) Debugf(string, ...any) {}
func (l raftLogger) Info(values ...any)    { l.Infof("%s", fmt.Sprint(values...)) }
func (l raftLogger) Warning(values ...any) { l.Warningf("%s", fmt.Sprint(values...)) }
func (l raftLogger) Error(values ...any)   { l.Errorf("%s", fmt.Sprint(values...)) }
func (l raftLogger) Fatal(values ...any)   { panic(fmt.Sprint(values...)) }
func (l raftLogger) Panic(values ...any)   { panic(fmt.Sprint(values...)) }

func (l raftLogger) Infof(format string, values ...any) {
	l.logFormatted(slog.LevelDebug, format, values...)
}

func (l raftLogger) Warningf(format string, values ...any) {
	l.logFormatted(slog.LevelWarn, format, values...)
}

func (l raftLogger) Errorf(format string, values ...any) {
	l.logFormatted(slog.LevelError, format, values...)
}

func (l raftLogger) Fatalf(format string, values ...any) { panic(fmt.Sprintf(format, values...)) }
func (l raftLogger) Panicf(format string, values ...any) { panic(fmt.Sprintf(format, values...)) }

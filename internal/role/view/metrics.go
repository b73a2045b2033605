package view

import (
	"fmt"
	"log/slog"
	"math"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/viewlang"
)

const rowErrorLogInterval = time.Minute

// viewMetrics are the metrics of one view. They are registered while the configuration has its definition.
type viewMetrics struct {
	registerer   prometheus.Registerer
	collectors   []prometheus.Collector
	isRegistered bool

	inputChanges, backfills, checkpoints, diskErrors prometheus.Counter
	stateRows, stateBytes, outOfMemory               prometheus.Gauge
	rowErrors                                        *prometheus.CounterVec

	logger        *slog.Logger
	rowErrorLog   rate.Sometimes
	rowErrorCount atomic.Uint64
	// lastRowError is only a reason, because any credential may read the status.
	lastRowError   atomic.Pointer[viewlang.Reason]
	failedRowCount atomic.Int64
	memberPresence atomic.Pointer[viewlang.MemberPresence]
	// loadingBytes is the memory of a backfill or a recovery in progress.
	servingBytes, loadingBytes atomic.Int64
	// diskMemoryBytes is the part of servingBytes that belongs to a disk.
	diskMemoryBytes atomic.Int64
}

func newViewMetrics(registerer prometheus.Registerer, logger *slog.Logger, viewName string) *viewMetrics {
	m := &viewMetrics{
		registerer: prometheus.WrapRegistererWith(prometheus.Labels{"view": viewName}, registerer),
		logger:     logger, rowErrorLog: rate.Sometimes{Interval: rowErrorLogInterval},
	}
	newCounter := func(name, help string) prometheus.Counter {
		return addCollector(m, prometheus.NewCounter(prometheus.CounterOpts{Name: name, Help: help}))
	}
	newGauge := func(name, help string) prometheus.Gauge {
		return addCollector(m, prometheus.NewGauge(prometheus.GaugeOpts{Name: name, Help: help}))
	}
	m.inputChanges = newCounter("freshpath_view_input_changes_total", "Changes of base tables that the view has applied.")
	m.backfills = newCounter("freshpath_view_backfills_total", "Backfills from a snapshot that have started.")
	m.checkpoints = newCounter("freshpath_view_checkpoints_total", "Checkpoints written.")
	m.diskErrors = newCounter("freshpath_view_disk_errors_total", "Failures to read or write the view's state on disk.")
	m.stateRows = newGauge("freshpath_view_state_rows", "Input rows and groups that the view holds in memory.")
	m.stateBytes = newGauge("freshpath_view_state_bytes", "Encoded size of the view's input rows and groups, without indexes.")
	addCollector(m, prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "freshpath_view_failed_rows", Help: "Input rows and groups that cannot be evaluated at present.",
	}, func() float64 { return float64(m.failedRowCount.Load()) }))
	m.outOfMemory = newGauge("freshpath_view_out_of_memory", "1 if the view is stopped because of builder.max_memory, otherwise 0.")
	addCollector(m, prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "freshpath_view_memory_bytes", Help: "Memory of the view that counts toward builder.max_memory.",
	}, func() float64 { return float64(m.getMemoryBytes()) }))
	m.rowErrors = addCollector(m, prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "freshpath_view_row_errors_total", Help: "Evaluations that gave no value.",
	}, []string{"reason"}))
	for _, reason := range []viewlang.Reason{
		viewlang.ReasonExpression, viewlang.ReasonKey, viewlang.ReasonRowSize, viewlang.ReasonInput,
		viewlang.ReasonDuplicateKey,
	} {
		m.rowErrors.WithLabelValues(string(reason))
	}
	return m
}

func (m *viewMetrics) getMemoryBytes() int64 { return m.servingBytes.Load() + m.loadingBytes.Load() }

func addCollector[T prometheus.Collector](m *viewMetrics, collector T) T {
	m.collectors = append(m.collectors, collector)
	return collector
}

func (m *viewMetrics) addProgressGauges(nodeClock clock.Clock, tracker *freshness.Tracker) {
	addCollector(m, prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "freshpath_view_applied_index", Help: "Commit index through which the view is built.",
	}, func() float64 { return float64(tracker.Load().Position) }))
	addCollector(m, prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "freshpath_view_age_seconds", Help: "Age of the view, or +Inf until it has caught up.",
	}, func() float64 {
		if age := tracker.Load().ComputeAge(nodeClock.Now()); age != freshness.UnknownAge {
			return age.Seconds()
		}
		return math.Inf(1)
	}))
}

func (m *viewMetrics) registerAll() {
	if !m.isRegistered {
		m.registerer.MustRegister(m.collectors...)
	}
	m.isRegistered = true
}

func (m *viewMetrics) unregisterAll() {
	for i := 0; i < len(m.collectors) && m.isRegistered; i++ {
		m.registerer.Unregister(m.collectors[i])
	}
	m.isRegistered = false
}

func (m *viewMetrics) reportRowError(key []byte, rowError *viewlang.RowError) {
	m.rowErrors.WithLabelValues(string(rowError.Reason)).Inc()
	m.rowErrorCount.Add(1)
	m.lastRowError.Store(&rowError.Reason)
	m.rowErrorLog.Do(func() {
		m.logger.Warn("a row cannot be evaluated", "key", fmt.Sprintf("%.200s", key), "reason", rowError.Reason, "error", rowError.Cause)
	})
}

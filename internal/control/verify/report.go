package verify

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// maxListedViolations bounds Report.Violations for each Kind.
const maxListedViolations = 10

// maxFailureDuration is how long every read of a cache may have failed at the end of an audit. It exceeds the time
// for which verify and a cache can have different configurations during a change.
const maxFailureDuration = 10 * time.Second

// Kind says which rule a Violation breaks.
type Kind string

// The kinds. docs/operate/verify.md describes them.
const (
	KindBudget   Kind = "budget"
	KindAge      Kind = "age"
	KindValue    Kind = "value"
	KindPage     Kind = "page"
	KindSnapshot Kind = "snapshot"
	KindHistory  Kind = "history"
	KindSQL      Kind = "sql"
)

// Violation is an answer that contradicts the source.
type Violation struct {
	Kind  Kind      `json:"kind"`
	Time  time.Time `json:"time"`
	Path  string    `json:"path"`
	Table string    `json:"table"`
	// Cache is empty for KindHistory and KindSQL, which concern the source.
	Cache  string                `json:"cache,omitempty"`
	Key    string                `json:"key,omitempty"`
	AsOf   freshness.CommitIndex `json:"as_of,omitempty"`
	Detail string                `json:"detail"`
	// Route and Findings are those of `freshpath explain`, at about Time.
	Route    []string `json:"route,omitempty"`
	Findings []string `json:"findings,omitempty"`
}

// Counts are of rows in answers. An empty page counts as one.
type Counts struct {
	// CheckedCount rows were compared with the source. ViolationCount can include rows of which only the age was.
	CheckedCount   int64 `json:"checked_count"`
	ViolationCount int64 `json:"violation_count"`
	// UndecidedCount rows could not be compared, RefusedCount were refused, and FailedCount got no reply.
	UndecidedCount int64 `json:"undecided_count"`
	RefusedCount   int64 `json:"refused_count"`
	FailedCount    int64 `json:"failed_count"`
}

type outcome string

const (
	outcomeChecked   outcome = "checked"
	outcomeUndecided outcome = "undecided"
	outcomeRefused   outcome = "refused"
	outcomeFailed    outcome = "failed"
	// outcomeViolation counts in addition to one of the others.
	outcomeViolation outcome = "violation"
)

func (c *Counts) addOutcome(result outcome, rowCount int) {
	*map[outcome]*int64{
		outcomeChecked: &c.CheckedCount, outcomeUndecided: &c.UndecidedCount, outcomeRefused: &c.RefusedCount,
		outcomeFailed: &c.FailedCount, outcomeViolation: &c.ViolationCount,
	}[result] += int64(rowCount)
}

// TableReport is the part of a Report that concerns one table or view.
type TableReport struct {
	Table string `json:"table"`
	Path  string `json:"path"`
	Counts
	// MaxAgeMilliseconds is the highest age of an answer, and MaxProvenAgeMilliseconds that which a commit proves.
	MaxAgeMilliseconds       int64 `json:"max_age_ms"`
	MaxProvenAgeMilliseconds int64 `json:"max_proven_age_ms"`
	// SlotCount is the size of the latest sample. Note says why that compares no rows, or is empty.
	SlotCount int    `json:"slot_count"`
	Note      string `json:"note,omitempty"`
}

// CacheReport is the part of a Report that concerns one cache.
type CacheReport struct {
	Cache string `json:"cache"`
	Counts
	LastFailure string `json:"last_failure,omitempty"`
	// IsUnchecked says that the last topology lists the cache, and that no row of it was checked, or that its reads
	// were still failing at the end.
	IsUnchecked bool `json:"is_unchecked"`
	isRequired  bool
	// failingSince is zero if the last read got a reply.
	failingSince time.Time
}

// Report is the result of an audit.
type Report struct {
	Counts
	DurationMilliseconds int64 `json:"duration_ms"`
	// CanaryCount is the number of acknowledged canary writes, and SQLRowCount that of rows compared with SQL.
	CanaryCount int64 `json:"canary_count"`
	SQLRowCount int64 `json:"sql_row_count"`
	// LastSourceFailure is that of a canary write or a comparison with SQL.
	LastSourceFailure string        `json:"last_source_failure,omitempty"`
	Tables            []TableReport `json:"tables"`
	Caches            []CacheReport `json:"caches"`
	// Violations has the first ones of each Kind.
	Violations []Violation `json:"violations"`
}

// recorder accumulates a Report and its metrics. It is safe for concurrent use.
type recorder struct {
	rowCounts, violationCounts            *prometheus.CounterVec
	provenAges                            *prometheus.HistogramVec
	slotCounts                            *prometheus.GaugeVec
	canaryWrites, sqlRows, sourceFailures prometheus.Counter

	mutex      sync.Mutex
	totals     Report
	tables     map[string]*TableReport
	caches     map[string]*CacheReport
	kindCounts map[Kind]int
}

func newRecorder(registerer prometheus.Registerer) *recorder {
	factory := promauto.With(registerer)
	return &recorder{
		rowCounts: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "freshpath_verify_rows_total", Help: "Rows read from caches, by outcome.",
		}, []string{"path", "cache", "outcome"}),
		violationCounts: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "freshpath_verify_violations_total", Help: "Answers that contradict the source.",
		}, []string{"path", "cache"}),
		provenAges: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "freshpath_verify_proven_age_seconds", Help: "Lower bound of an answer's true age.",
			Buckets: prometheus.ExponentialBuckets(1.0/32, 2, 16),
		}, []string{"path"}),
		slotCounts: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "freshpath_verify_sampled_slots", Help: "Slots whose rows can be compared now.",
		}, []string{"table"}),
		canaryWrites: factory.NewCounter(prometheus.CounterOpts{
			Name: "freshpath_verify_canary_writes_total", Help: "Acknowledged writes of the canary.",
		}),
		sqlRows: factory.NewCounter(prometheus.CounterOpts{
			Name: "freshpath_verify_sql_rows_total", Help: "Rows of the connectors that were compared with SQL.",
		}),
		sourceFailures: factory.NewCounter(prometheus.CounterOpts{
			Name: "freshpath_verify_source_failures_total", Help: "Failed canary writes and comparisons with SQL.",
		}),
		tables: map[string]*TableReport{}, caches: map[string]*CacheReport{}, kindCounts: map[Kind]int{},
	}
}

// requireCaches makes caches the ones of which the Report must have checked rows.
func (r *recorder) requireCaches(caches []*cacheNode) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, report := range r.caches {
		report.isRequired = false
	}
	for _, cache := range caches {
		r.caches[cache.Name] = cmp.Or(r.caches[cache.Name], &CacheReport{Cache: cache.Name})
		r.caches[cache.Name].isRequired = true
	}
}

// updateReports calls update under the lock. The CacheReport of an empty cache is discarded.
func (r *recorder) updateReports(table *config.Table, cache string, update func(*TableReport, *CacheReport)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.tables[table.Name] == nil {
		r.tables[table.Name] = &TableReport{Table: table.Name}
	}
	if r.caches[cache] == nil {
		r.caches[cache] = &CacheReport{Cache: cache}
	}
	r.tables[table.Name].Path = table.Path.Name
	update(r.tables[table.Name], r.caches[cache])
}

func (r *recorder) countRows(table *config.Table, cache string, result outcome, rowCount int) {
	// The series exists before the first violation, so that increase() shows that one.
	if violations := r.violationCounts.WithLabelValues(table.Path.Name, cache); result == outcomeViolation {
		violations.Add(float64(rowCount))
	} else {
		r.rowCounts.WithLabelValues(table.Path.Name, cache, string(result)).Add(float64(rowCount))
	}
	r.updateReports(table, cache, func(tableReport *TableReport, cacheReport *CacheReport) {
		for _, counts := range []*Counts{&r.totals.Counts, &tableReport.Counts, &cacheReport.Counts} {
			counts.addOutcome(result, rowCount)
		}
		if result != outcomeFailed {
			cacheReport.failingSince = time.Time{}
		} else if cacheReport.failingSince.IsZero() {
			cacheReport.failingSince = time.Now()
		}
	})
}

func (r *recorder) recordFailure(table *config.Table, cache string, rowCount int, cause error) {
	r.countRows(table, cache, outcomeFailed, rowCount)
	r.updateReports(table, cache, func(_ *TableReport, report *CacheReport) { report.LastFailure = cause.Error() })
}

func (r *recorder) recordAge(table *config.Table, l *label, provenAge time.Duration) {
	r.provenAges.WithLabelValues(table.Path.Name).Observe(provenAge.Seconds())
	r.updateReports(table, "", func(report *TableReport, _ *CacheReport) {
		report.MaxAgeMilliseconds = max(report.MaxAgeMilliseconds, l.AgeMilliseconds)
		report.MaxProvenAgeMilliseconds = max(report.MaxProvenAgeMilliseconds, provenAge.Milliseconds())
	})
}

// recordSample takes a note if no row of table can be compared.
func (r *recorder) recordSample(table *config.Table, slotCount int, note string) {
	if note != "" {
		slotCount = 0
	}
	r.slotCounts.WithLabelValues(table.Name).Set(float64(slotCount))
	r.updateReports(table, "", func(report *TableReport, _ *CacheReport) {
		report.SlotCount, report.Note = slotCount, note
	})
}

func (r *recorder) updateTotals(update func(*Report)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(&r.totals)
}

// countViolation reports whether Report.Violations has room for it.
func (r *recorder) countViolation(table *config.Table, violation *Violation) (isListed bool) {
	r.countRows(table, violation.Cache, outcomeViolation, 1)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.kindCounts[violation.Kind]++
	return r.kindCounts[violation.Kind] <= maxListedViolations
}

func (r *recorder) buildReport() Report {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	report := r.totals
	report.Tables, report.Caches = []TableReport{}, []CacheReport{}
	report.Violations = append([]Violation{}, report.Violations...)
	slices.SortFunc(report.Violations, func(a, b Violation) int { return a.Time.Compare(b.Time) })
	for _, name := range slices.Sorted(maps.Keys(r.tables)) {
		report.Tables = append(report.Tables, *r.tables[name])
	}
	for _, name := range slices.Sorted(maps.Keys(r.caches)) {
		if cache := *r.caches[name]; name != "" {
			isFailing := !cache.failingSince.IsZero() && time.Since(cache.failingSince) > maxFailureDuration
			cache.IsUnchecked = cache.isRequired && (cache.CheckedCount == 0 || isFailing)
			report.Caches = append(report.Caches, cache)
		}
	}
	return report
}

func (r *recorder) countCanaryWrite() {
	r.canaryWrites.Inc()
	r.updateTotals(func(report *Report) { report.CanaryCount++ })
}

func (r *recorder) countSQLRow() {
	r.sqlRows.Inc()
	r.updateTotals(func(report *Report) { report.SQLRowCount++ })
}

func (r *recorder) recordSourceFailure(cause error) {
	r.sourceFailures.Inc()
	r.updateTotals(func(report *Report) { report.LastSourceFailure = cause.Error() })
}

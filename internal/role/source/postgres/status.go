package postgres

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
)

// The states of a table. A load ends by itself, and a blocked table needs an operator.
const (
	stateReady   = "ready"
	stateLoading = "loading"
	stateBlocked = "blocked"
	// stateReplacing is a load beside the earlier mapping, which stays current.
	stateReplacing = "replacing"
)

var (
	tableStateMetric = prometheus.NewDesc("freshpath_postgres_table_state", "1 for the state of each mapped table: ready, replacing, loading or blocked. A view appears only while it is blocked.", []string{"table", "state"}, nil)
	failedRowsMetric = prometheus.NewDesc("freshpath_postgres_failed_rows", "Rows whose keys are refused, because they cannot be converted.", []string{"table"}, nil)
	streamingMetric  = prometheus.NewDesc("freshpath_postgres_streaming", "1 while the connector follows its slot.", nil, nil)
	unfencedMetric   = prometheus.NewDesc("freshpath_postgres_unfenced_standby",
		"1 while the primary has a connected standby without a quorum or external fencing.", nil, nil)
)

// tableStatus holds no key and no value, because every credential may read it.
type tableStatus struct {
	Table          string `json:"table"`
	State          string `json:"state"`
	Cause          string `json:"cause"`
	FailedRowCount int    `json:"failed_row_count"`
}

func (c *Connector) listTableStatuses() (statuses []tableStatus) {
	tables := c.tables.Load()
	for _, name := range slices.Sorted(maps.Keys(tables)) {
		table, status := tables[name], tableStatus{Table: name, State: stateReady}
		status.FailedRowCount, status.Cause = c.failedRows.summarizeTable(name)
		switch {
		case table.IsUnmapped:
			continue
		case table.Shape == nil:
			status.State, status.Cause = stateBlocked, table.Cause
		case table.isLoading() || table.Suspension != "":
			status.State, status.Cause = stateLoading, cmp.Or(table.start.Backlog.Cause, table.Suspension, table.Cause)
			if table.describeRefusal() == "" {
				status.State = stateReplacing
			}
			if delayCause, isKnown := c.loadDelayCauses.Load(table.getLoadID()); isKnown {
				status.Cause += "; " + delayCause.(string)
			}
		}
		statuses = append(statuses, status)
	}
	problems := c.viewCheck.Load().ViewProblems
	for _, view := range slices.Sorted(maps.Keys(problems)) {
		// A base table can have had the same name under the previous configuration.
		if table := tables[view]; table == nil || table.IsUnmapped {
			statuses = append(statuses, tableStatus{Table: view, State: stateBlocked, Cause: problems[view]})
		}
	}
	return statuses
}

func (c *Connector) reportViewCheck(check *catalog.ViewCheck) {
	for view, cause := range check.ViewProblems {
		if c.viewCheck.Load().ViewProblems[view] != cause {
			c.env.Logger.Error("a view is refused until its problem is repaired", "view", view, "cause", cause)
		}
	}
	c.viewCheck.Store(check)
}

func (c *Connector) collectMetrics(output chan<- prometheus.Metric) {
	sendFlag := func(description *prometheus.Desc, isSet bool, labels ...string) {
		value := 0.0
		if isSet {
			value = 1
		}
		output <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, labels...)
	}
	sendFlag(streamingMetric, c.streaming.Load() != nil)
	warnings := c.warnings.Load()
	sendFlag(unfencedMetric, warnings != nil && warnings.HasUnfencedStandby)
	for _, status := range c.listTableStatuses() {
		output <- prometheus.MustNewConstMetric(failedRowsMetric, prometheus.GaugeValue, float64(status.FailedRowCount), status.Table)
		for _, state := range []string{stateReady, stateReplacing, stateLoading, stateBlocked} {
			sendFlag(tableStateMetric, status.State == state, status.Table, state)
		}
	}
}

func (c *Connector) observeHeartbeat(stage string, sentAt freshness.Moment) {
	c.metrics.heartbeatSeconds.WithLabelValues(stage).Observe(time.Duration(freshness.NewMoment(c.env.Clock.Now()) - sentAt).Seconds())
}

// setActivity states what the connector waits for, and logs it if it is new.
func (c *Connector) setActivity(format string, arguments ...any) {
	activity := fmt.Sprintf(format, arguments...)
	if previous := c.activity.Swap(&activity); previous != nil && *previous != activity {
		c.env.Logger.Info("the connector waits", "for", activity)
	}
}

func (c *Connector) reportFailure(err error) {
	activity := "PostgreSQL: " + err.Error()
	if *c.activity.Swap(&activity) != activity {
		c.env.Logger.Warn("the connector cannot follow PostgreSQL", "error", err)
	}
}

// GetWaitingFor describes what must happen before the connector serves, or returns "". Through an
// outage of the database it keeps serving, and its age grows.
func (c *Connector) GetWaitingFor() string {
	if c.isServing.Load() {
		return ""
	}
	return *c.activity.Load()
}

// GetDetails returns the fields of the status document that describe the connection.
func (c *Connector) GetDetails() map[string]any {
	problems := slices.DeleteFunc(c.listTableStatuses(), func(status tableStatus) bool { return status.Cause == "" })
	details := map[string]any{"database": "postgres", "table_problems": problems}
	if warnings := c.warnings.Load(); warnings != nil {
		details["warnings"] = warnings.Texts
	}
	if s := c.streaming.Load(); s == nil {
		details["waiting_for"] = *c.activity.Load()
	} else {
		details["primary"], details["timeline"], details["slot"] = FormatAddress(s.host), s.timeline, s.slot
		details["index_offset"], details["synchronous_standby_names"] = s.offset, s.catalog.StandbyNames
	}
	return details
}

package cache

import (
	"time"

	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// streamStatus describes a dataset's stream in the status document.
type streamStatus struct {
	Upstream string                `json:"upstream,omitempty"`
	Position freshness.CommitIndex `json:"position"`
	// AgeMilliseconds is null while the age is unknown.
	AgeMilliseconds *int64 `json:"age_ms"`
	// IsAgeUnverified says that the age may omit a freeze of an upstream, so that no answer is fresh.
	IsAgeUnverified bool `json:"is_age_unverified,omitempty"`
	WindowBytes     int  `json:"window_bytes"`
}

// GetStatus implements environment.Role. The cache is ready once its base stream has a known age: a
// missing view builder makes only that view unavailable.
func (c *Cache) GetStatus() environment.Status {
	current := c.layout.Load()
	base := current.getBaseDataset()
	progress := base.rows.Tracker.Load()
	status := environment.Status{AppliedIndex: progress.Position, Moment: progress.Newest.Moment, IsReady: progress.Newest.Moment != freshness.UnknownMoment}
	streams := map[string]streamStatus{}
	for _, d := range current.datasets {
		streams[d.getLabel()] = d.describeStream()
		if len(d.upstreams.Load().nodes) > 0 {
			status.Moment = min(status.Moment, d.rows.Tracker.Load().Newest.Moment)
		}
	}
	statistics := current.store.GetStatistics()
	status.Details = map[string]any{
		"streams": streams, "entry_count": statistics.EntryCount, "resident_bytes": statistics.ResidentBytes,
		"partition_count": statistics.PartitionCount, "partition_bytes": statistics.PartitionBytes,
	}
	status.Details["serving_state"] = current.getServingState()
	status.Details["optional_members"] = current.listOptionalMembers()
	if c.awaitsSettings.Load() {
		status.IsReady, status.Details["waiting_for"] = false, "the cluster's settings"
	}
	return status
}

func (d *dataset) describeStream() streamStatus {
	progress, follower := d.rows.Tracker.Load(), d.follower.Load()
	described := streamStatus{Position: progress.Position, WindowBytes: d.getWindowBytes()}
	if age := progress.ComputeAge(d.cache.env.Clock.Now()); age != freshness.UnknownAge {
		described.AgeMilliseconds = new(freshness.RoundUpToMilliseconds(age))
	}
	described.IsAgeUnverified = progress.Newest.Moment.IsUnverified()
	if follower != nil {
		if node := follower.GetUpstream(); node != nil {
			described.Upstream = node.Name
		}
	}
	return described
}

func (d *dataset) getWindowBytes() int {
	d.store.Lock()
	defer d.store.Unlock()
	return d.rows.GetWindowBytes()
}

// listOptionalMembers returns the viewlang.MemberPresence of the rows that the cache has computed, by view.
func (l *layout) listOptionalMembers() map[string]map[string]bool {
	members := map[string]map[string]bool{}
	for _, table := range l.config.Tables {
		if table.View != nil && table.View.IsComputedOnRead() {
			members[table.Name] = table.View.ComputedMembers.ListMembers()
		}
	}
	return members
}

// GetBaseAge returns the age of the stream of the base tables.
func (c *Cache) GetBaseAge() time.Duration {
	return c.layout.Load().getBaseDataset().rows.Tracker.Load().ComputeAge(c.env.Clock.Now())
}

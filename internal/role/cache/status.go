package cache

import (
	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/config/environment"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/replication/stream"
)

// streamStatus describes a dataset's stream or a bypass window in the status document.
type streamStatus struct {
	Upstream string                `json:"upstream,omitempty"`
	Position freshness.CommitIndex `json:"position"`
	// AgeMilliseconds is null while the age is unknown.
	AgeMilliseconds *int64            `json:"age_ms"`
	Form            config.BypassForm `json:"form,omitempty"`
	ChangeCount     int               `json:"change_count,omitempty"`
}

// GetStatus implements environment.Role. The cache is ready once its base stream has a known age: a
// missing view builder makes only that view unavailable.
func (c *Cache) GetStatus() environment.Status {
	current := c.layout.Load()
	base := current.getBaseDataset()
	progress := base.tracker.Load()
	status := environment.Status{AppliedIndex: progress.Position, Moment: progress.Newest.Moment, IsReady: progress.Newest.Moment != freshness.UnknownMoment}
	streams, windows := map[string]streamStatus{}, map[string]streamStatus{}
	for _, d := range current.datasets {
		streams[d.getLabel()] = c.describeStream(d.tracker, d.follower)
		if len(*d.upstreams.Load()) > 0 {
			status.Moment = min(status.Moment, d.tracker.Load().Newest.Moment)
		}
	}
	for _, w := range *base.windows.Load() {
		described := c.describeStream(w.tracker, w.follower.Load())
		if described.Form, described.ChangeCount = config.BypassValues, w.countChanges(); w.isHashesOnly.Load() {
			described.Form = config.BypassHashes
		}
		windows[w.path] = described
	}
	statistics := current.store.table.GetStatistics()
	status.Details = map[string]any{
		"streams": streams, "bypass_windows": windows, "entry_count": statistics.EntryCount, "resident_bytes": statistics.ResidentBytes,
	}
	if c.awaitsSettings.Load() {
		status.IsReady, status.Details["waiting_for"] = false, "the cluster's settings"
	}
	return status
}

func (c *Cache) describeStream(tracker *freshness.Tracker, follower *stream.Follower) streamStatus {
	progress := tracker.Load()
	described := streamStatus{Position: progress.Position}
	if age := progress.ComputeAge(c.env.Clock.Now()); age != freshness.UnknownAge {
		described.AgeMilliseconds = new(freshness.RoundUpToMilliseconds(age))
	}
	if follower != nil {
		if node := follower.GetUpstream(); node != nil {
			described.Upstream = node.Name
		}
	}
	return described
}

func (w *window) countChanges() int {
	w.dataset.store.mutex.Lock()
	defer w.dataset.store.mutex.Unlock()
	return len(w.changes)
}

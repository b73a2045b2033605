package cache

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/replication/escalation"
	"github.com/betterfield/freshpath/internal/replication/relay"
	"github.com/betterfield/freshpath/internal/replication/stream"
	"github.com/betterfield/freshpath/internal/store/entrytable"
)

const (
	// relayDelay lets the first cache of a group open its window before the others look for a relay.
	relayDelay = 150 * time.Millisecond
	// maxRelayCount is how many of the earlier caches of a group are candidates.
	maxRelayCount = 3
	// recoveryDelay is how long the stream must keep up before a window closes.
	recoveryDelay = time.Second
	// demandDuration is how long a floor that the stream had not reached counts as a need for a window.
	demandDuration = 2 * time.Second
	// A window that was truncated, or that overflowed and would fetch the same changes again, is retried after these.
	truncatedRetryDelay = time.Second
	overflowRetryDelay  = 30 * time.Second

	// A window may use a quarter of max_memory for hashes and an eighth for values, and at least these.
	minWindowHashBytes  = 128 << 20
	minWindowValueBytes = 64 << 20
	bytesPerChange      = 48
	// relayTailBytes is how far a cache may fall behind its relay before it must turn to the source.
	relayTailBytes = 16 << 20
)

func listBaseTables(path *config.Path) (names []string) {
	for _, table := range path.Tables {
		if table.View == nil {
			names = append(names, table.Name)
		}
	}
	return names
}

// listRelays returns the caches that precede this one in its group, so relays never form a cycle.
func (l *layout) listRelays() []topology.Node {
	group := l.placement.ListGroup(l.self)
	position := slices.IndexFunc(group, func(node topology.Node) bool { return node.Name == l.self.Name })
	return group[:min(max(position, 0), maxRelayCount)]
}

// updateWindows opens a window for each path that the base stream's lag threatens, and closes them all
// once the stream has recovered.
func (c *Cache) updateWindows(current *layout, now clock.Time) {
	base := current.getBaseDataset()
	progress := base.tracker.Load()
	age, isEnabled := progress.ComputeAge(now), current.config.Escalation.MaxBypassBandwidth > 0
	if age > stream.ComputeEjectionThreshold(current.config) {
		base.lastLaggingAt = time.Now()
	}
	hasRecovered := time.Since(base.lastLaggingAt) > recoveryDelay
	isDeferred := c.outage.isEnding.Load()
	for _, w := range *base.windows.Load() {
		path := current.config.FindPath(w.path)
		if failure := w.failure.Load(); failure != nil {
			c.env.Logger.Warn("bypass window failed", "path", w.path, "error", *failure)
			c.metrics.windowFailures.WithLabelValues(w.path).Inc()
			if base.windowRetryTimes[w.path] = time.Now().Add(truncatedRetryDelay); errors.Is(*failure, errWindowFull) {
				base.windowRetryTimes[w.path] = time.Now().Add(overflowRetryDelay)
			}
			base.removeWindow(w)
		} else if !isEnabled || path == nil || !slices.Equal(w.tables, listBaseTables(path)) || hasRecovered || isDeferred {
			c.env.Logger.Info("bypass window closed", "path", w.path)
			base.removeWindow(w)
		}
	}
	mayOpen, hasFailed := isEnabled && progress.Position > 0 && !hasRecovered && !isDeferred, false
	for _, retryAt := range base.windowRetryTimes {
		hasFailed = hasFailed || time.Since(retryAt) < demandDuration
	}
	if base.canOpenWindows.Store(mayOpen && !hasFailed && escalation.Health(c.sourceHealth.Load()) == escalation.HealthCurrent); !mayOpen {
		return
	}
	for _, path := range current.config.Paths {
		tables := listBaseTables(path)
		if len(tables) > 0 && base.findWindow([]byte(tables[0])) == nil && time.Now().After(base.windowRetryTimes[path.Name]) &&
			age > current.computeWindowThreshold(path, now) {
			c.openWindow(current, path, tables)
		}
	}
}

// isBypassSufficient reports whether there are windows, each has values and half of its budget left, and
// each path without one has as much left on the stream.
func (l *layout) isBypassSufficient(now clock.Time) bool {
	base := l.getBaseDataset()
	if len(*base.windows.Load()) == 0 {
		return false
	}
	for _, path := range l.config.Paths {
		tables, tracker := listBaseTables(path), base.tracker
		if len(tables) == 0 {
			continue
		}
		if w := base.findWindow([]byte(tables[0])); w != nil {
			if tracker = w.tracker; w.isHashesOnly.Load() {
				return false
			}
		}
		if tracker.Load().ComputeAge(now) > path.Limits.Budget/2 {
			return false
		}
	}
	return true
}

// computeWindowThreshold returns the age of the base stream above which path needs a window. A loose
// path needs one early only if sessions have floors that the stream cannot reach.
func (l *layout) computeWindowThreshold(path *config.Path, now clock.Time) time.Duration {
	threshold := stream.ComputeLagThreshold(path.Limits.Budget)
	for _, table := range path.Tables {
		if table.View == nil && l.tables[table.Index].windowDemand.isRecent(now) {
			threshold = stream.ComputeEjectionThreshold(l.config)
		}
	}
	if len(l.listRelays()) > 0 {
		threshold += relayDelay
	}
	return threshold
}

// windowDemand is when a read, or a cache that wants a relay, last needed an index beyond the stream's.
type windowDemand struct{ recordedAt atomic.Uint64 }

func (d *windowDemand) record(now clock.Time) { d.recordedAt.Store(uint64(freshness.NewMoment(now))) }

func (d *windowDemand) isRecent(now clock.Time) bool {
	return freshness.Moment(d.recordedAt.Load()).ComputeAge(now) <= demandDuration
}

func (c *Cache) openWindow(current *layout, path *config.Path, tables []string) {
	maxMemory := current.config.Cache.MaxMemory
	values, err := entrytable.New(max(maxMemory/8, minWindowValueBytes))
	if err != nil {
		c.env.Logger.Warn("cannot open a bypass window", "path", path.Name, "error", err)
		current.getBaseDataset().windowRetryTimes[path.Name] = time.Now().Add(overflowRetryDelay)
		return
	}
	w := &window{path: path.Name, tables: tables, openedAt: c.env.Clock.Now(), values: values, maxChangeCount: int(max(maxMemory/4, minWindowHashBytes) / bytesPerChange)}
	w.isHashesOnly.Store(current.config.Escalation.BypassForm == config.BypassHashes)
	current.getBaseDataset().addWindow(w)
	c.env.Logger.Info("bypass window opened", "path", path.Name, "position", w.tracker.Load().Position)
	c.startGoroutine(func() {
		form := newFormSelector(w, path.Limits.Budget, w.dataset.tracker.Load().ComputeAge(c.env.Clock.Now()))
		for w.ctx.Err() == nil {
			if err := c.followWindow(w, form); err != nil {
				w.failure.Store(&err)
				return
			}
		}
	})
}

// followWindow follows the bypass stream in one form, until the form changes or the window closes.
func (c *Cache) followWindow(w *window, form *formSelector) error {
	follower := stream.NewFollower(c.env, stream.FollowerOptions{
		Request: stream.Request{
			Filter:       change.Filter{Slots: w.dataset.request.Filter.Slots, Tables: w.tables, HashesOnly: w.isHashesOnly.Load()},
			IdleInterval: stream.ComputeIdleInterval(form.budget),
		},
		ListCandidates: func() []stream.Candidate {
			return slices.Concat(stream.NewCandidates(c.layout.Load().listRelays()), relay.ListCandidates(c.env), c.source.ListBypassCandidates())
		},
		GetBudget: func() time.Duration { return form.budget },
		Pool:      c.pool, Sink: w, Tracker: w.tracker,
	})
	w.follower.Store(follower)
	ctx, cancel := context.WithCancel(w.ctx)
	defer cancel()
	ended := make(chan error, 1)
	go func() {
		defer cancel()
		ended <- follower.Run(ctx)
	}()
	for watch.Sleep(ctx, formCheckInterval) {
		if isHashesOnly := form.selectForm(c.layout.Load().config.Escalation.BypassForm, c.env.Clock.Now()); isHashesOnly != w.isHashesOnly.Swap(isHashesOnly) {
			cancel()
		}
	}
	return <-ended
}

// findRelayFeed serves the region's stream, or an open window to a cache whose request it covers exactly.
func (c *Cache) findRelayFeed(request *stream.Request) (stream.Feed, error) {
	if c.relay.Covers(request) {
		return c.relay.FindFeed(request)
	}
	current := c.layout.Load()
	base, filter := current.getBaseDataset(), &request.Filter
	for _, w := range *base.windows.Load() {
		if request.Dataset == stream.BaseDataset && request.Reset == stream.ResetNever && slices.Equal(filter.Tables, w.tables) &&
			base.request.Filter.Slots.Covers(filter.Slots) && (filter.HashesOnly || !w.isHashesOnly.Load()) {
			return w, nil
		}
	}
	for _, name := range filter.Tables {
		if table := current.config.FindTable([]byte(name)); table != nil {
			current.tables[table.Index].windowDemand.record(c.env.Clock.Now())
		}
	}
	return nil, fmt.Errorf("no bypass window holds tables=%v slots=%s hashes_only=%t", filter.Tables, filter.Slots, filter.HashesOnly)
}

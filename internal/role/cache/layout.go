package cache

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/replication/stream"
)

// layout is what a Cache derives from one configuration and one placement map. It is immutable, and
// each read uses a single one.
type layout struct {
	config    *config.Config
	placement *topology.Map
	self      topology.Node
	store     *store
	// datasets starts with that of the base tables.
	datasets []*dataset
	// tables is indexed as config.Tables.
	tables []tableRoute
	// cacheRoutes lists those of the local region first.
	cacheRoutes []cacheRoute
	// heads are the replicas that hold every slot.
	heads []*upstream
}

// tableRoute is a table with the dataset that covers it.
type tableRoute struct {
	*config.Table
	// keyPrefix is the name and a colon.
	keyPrefix    string
	name         []byte
	dataset      *dataset
	counters     *pathCounters
	windowDemand *windowDemand
	shortage     *atomic.Pointer[tokenShortage]
}

func (l *layout) getBaseDataset() *dataset { return l.datasets[0] }

// updateLayout publishes the layout of new settings, and starts and stops streams to match.
func (c *Cache) updateLayout(configuration *config.Config, placement *topology.Map) error {
	previous := c.layout.Load()
	next := previous
	if configuration != previous.config || placement != previous.placement {
		var err error
		if next, err = c.buildLayout(previous, configuration, placement); err != nil {
			return err
		}
		c.layout.Store(next)
		for _, d := range previous.datasets {
			if !slices.Contains(next.datasets, d) {
				d.cancel()
			}
		}
		if next.store != previous.store {
			previous.store.closeTable()
		}
	}
	for _, d := range next.datasets {
		if !d.isStarted {
			d.isStarted = c.startGoroutine(d.followStream)
		}
	}
	return nil
}

// buildLayout keeps each dataset of previous whose slots, definition and memory are unchanged.
func (c *Cache) buildLayout(previous *layout, configuration *config.Config, placement *topology.Map) (*layout, error) {
	next := &layout{config: configuration, placement: placement, self: c.env.Self, store: previous.store}
	if self, isFound := placement.FindNode(c.env.Self.Name); isFound {
		next.self = self
	}
	if next.store == nil || configuration.Cache.MaxMemory != previous.config.Cache.MaxMemory {
		var err error
		if next.store, err = newStore(configuration.Cache.MaxMemory); err != nil {
			return nil, err
		}
	}
	baseBudget := time.Hour
	for _, table := range configuration.Tables {
		if table.View == nil {
			baseBudget = min(baseBudget, table.Path.Limits.Budget)
		}
	}
	base := c.addDataset(previous, next, nil, baseBudget)
	for _, table := range configuration.Tables {
		route := tableRoute{
			Table: table, keyPrefix: table.Name + ":", name: []byte(table.Name), dataset: base,
			counters: c.metrics.getPathCounters(table.Path.Name), windowDemand: new(windowDemand), shortage: new(atomic.Pointer[tokenShortage]),
		}
		if table.View != nil {
			route.dataset = c.addDataset(previous, next, table.View, table.Path.Limits.Budget)
		}
		next.tables = append(next.tables, route)
	}
	next.cacheRoutes = c.buildCacheRoutes(next)
	next.heads = c.listUpstreams(next, topology.RoleReplica, keyspace.AllSlots)
	return next, nil
}

// addDataset adds the dataset of view, or of the base tables if view is nil, to next.
func (c *Cache) addDataset(previous, next *layout, view *config.View, budget time.Duration) *dataset {
	request := stream.Request{
		Dataset: stream.BaseDataset, Reset: stream.ResetToPosition, IdleInterval: stream.ComputeIdleInterval(budget),
	}
	request.Filter.Slots = next.self.Slots
	role := topology.RoleReplica
	if view != nil {
		request.Dataset, request.Definition, role = view.Name, view.Fingerprint, topology.RoleView
	}
	var selected *dataset
	for _, d := range previous.datasets {
		if d.store == next.store && d.request.Dataset == request.Dataset && d.request.Definition == request.Definition && d.request.Filter.Slots == next.self.Slots {
			selected = d
		}
	}
	if selected == nil {
		selected = newDataset(c, next.store, request, view)
	}
	upstreams := c.listUpstreams(next, role, next.self.Slots)
	selected.upstreams.Store(&upstreams)
	selected.budget.Store(int64(budget))
	next.datasets = append(next.datasets, selected)
	return selected
}

package cache

import (
	"fmt"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/replication/streaming"
	"github.com/betterfield/freshpath/internal/stream"
)

// layout is what a Cache derives from one configuration and one placement map. It is immutable, and
// each read uses a single one.
type layout struct {
	config    *config.Config
	placement *topology.Map
	// settings is a version that config and the node's credentials include.
	settings freshness.SettingsVersion
	self     topology.Node
	// ownedSlots are the part of self.Slots for which clients ask this cache first.
	ownedSlots keyspace.SlotRange
	store      *store
	// datasets starts with that of the base tables.
	datasets []*dataset
	// tables is indexed as config.Tables.
	tables []tableRoute
	// computedPrefixes are those of the tables with isComputed.
	computedPrefixes []keyspace.TablePrefix
	// cacheRoutes lists those of the local region first.
	cacheRoutes []cacheRoute
	// currentAge is the largest age of a healthy stream.
	currentAge time.Duration
}

// tableRoute is a table with the dataset that covers it.
type tableRoute struct {
	*config.Table
	keyPrefix keyspace.TablePrefix
	// definitionID is what an item must be bound to.
	definitionID lookup.DefinitionID
	// otherPrefixes are those of the further tables of a view's inputs.
	otherPrefixes []keyspace.TablePrefix
	dataset       *dataset
	counters      *pathCounters
	// valueBytes estimates the size of a value, if large ones have been fetched. It is guarded by the store's lock.
	valueBytes int
	// holdsJSON says that a value can be a row failure.
	holdsJSON bool
	// inputs is nil unless the table is a view whose input keys follow from its keys. It is the route of those
	// inputs, under the view's path. isComputed says that every read takes it, so that the view needs no stream.
	inputs     *tableRoute
	isComputed bool
}

func (r *tableRoute) hasKey(key []byte) bool {
	if r.keyPrefix.HasKey(key) {
		return true
	}
	for i := range r.otherPrefixes {
		if r.otherPrefixes[i].HasKey(key) {
			return true
		}
	}
	return false
}

// findTableRoute returns the route of item's key in batch, or gives the item its outcome and returns nil.
func (l *layout) findTableRoute(batch *lookup.Batch, item *lookup.Item) *tableRoute {
	table, err := l.config.ResolveKey(item.Key)
	if err == nil && !batch.Range.IsSet() {
		err = table.CheckKeyRead()
	}
	if err == nil && batch.InputsOf == "" {
		return &l.tables[table.Index]
	}
	if err == nil {
		if view := l.config.FindTable([]byte(batch.InputsOf)); view != nil {
			route := &l.tables[view.Index]
			if route.inputs != nil && route.inputs.hasKey(item.Key) {
				return route.inputs
			} else if route.View != nil && route.applyViewRefusal(item) {
				// A refused view has no inputs, and the sender can have other settings.
				return nil
			}
		}
		err = fmt.Errorf("%w: table=%s is no input of view=%.80q", config.ErrInvalidKey, table.Name, batch.InputsOf)
	}
	item.Answer = lookup.Answer{State: lookup.StateInvalid, Reason: err.Error()}
	if reason := l.getBaseDataset().cache.env.DescribeUnconfirmedTable(err); reason != "" {
		item.Refuse(reason)
	}
	return nil
}

// selectSettings returns the oldest settings under which a cache checks or labels the answers of batch.
func (l *layout) selectSettings(batch *lookup.Batch) freshness.SettingsVersion {
	if batch.Settings == (freshness.SettingsVersion{}) {
		return l.settings
	}
	return l.settings.Intersect(batch.Settings)
}

// hasReplaced reports whether l has another definition for the table of route, which is of an earlier layout.
func (l *layout) hasReplaced(route *tableRoute) bool {
	table := l.config.FindTable([]byte(route.Name))
	return table != nil && table.ComputeDefinitionID() != route.ComputeDefinitionID()
}

func (l *layout) getBaseDataset() *dataset { return l.datasets[0] }

// updateLayout publishes the layout of new settings, and starts and stops streams to match.
func (c *Cache) updateLayout(
	configuration *config.Config, placement *topology.Map, settings freshness.SettingsVersion,
) error {
	previous := c.layout.Load()
	next := previous
	if configuration != previous.config || placement != previous.placement || settings != previous.settings {
		var err error
		if next, err = c.buildLayout(previous, configuration, placement, settings); err != nil {
			return err
		}
		if base := previous.getBaseDataset(); base != next.getBaseDataset() {
			c.earlierKeys.Store(previous.listHotKeys(keyspace.AllSlots))
		}
		c.layout.Store(next)
		c.reportScopeChange()
		for _, d := range previous.datasets {
			if !slices.Contains(next.datasets, d) {
				d.cancel()
			}
		}
		if next.store != previous.store {
			previous.store.Close()
		}
	}
	for _, d := range next.datasets {
		if !d.isStarted {
			if d.isStarted = c.startGoroutine(d.followStream); d.usesPeers() {
				c.startGoroutine(d.watchLag)
			}
		}
	}
	return nil
}

// buildLayout keeps each dataset of previous whose slots and definition are unchanged.
func (c *Cache) buildLayout(
	previous *layout, configuration *config.Config, placement *topology.Map, settings freshness.SettingsVersion,
) (*layout, error) {
	next := &layout{
		config: configuration, placement: placement, settings: settings, self: c.env.FindSelf(placement),
		store: previous.store,
	}
	if maxBytes := configuration.Cache.MaxMemory; next.store == nil ||
		maxBytes != previous.config.Cache.MaxMemory && !previous.getBaseDataset().startResize(maxBytes) {
		var err error
		if next.store, err = newStore(c.env, maxBytes); err != nil {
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
			Table: table, keyPrefix: keyspace.NewTablePrefix(table.Name + ":"), definitionID: table.ComputeDefinitionID(), dataset: base,
			counters: c.metrics.getPathCounters(table.Path.Name), holdsJSON: table.View != nil || configuration.Postgres != nil,
		}
		if view := table.View; view != nil {
			if route.inputs, route.isComputed = buildInputRoute(route), view.IsComputedOnRead(); !route.isComputed {
				route.dataset = c.addDataset(previous, next, view, table.Path.Limits.Budget)
			} else {
				next.computedPrefixes = append(next.computedPrefixes, route.keyPrefix)
			}
		}
		next.tables = append(next.tables, route)
	}
	next.cacheRoutes, next.ownedSlots = c.buildCacheRoutes(next), findOwnedSlots(placement, next.self)
	next.currentAge = streaming.ComputeEjectionThreshold(configuration)
	return next, nil
}

// buildInputRoute returns the tableRoute.inputs of a view's route, whose dataset is still the base one.
func buildInputRoute(route tableRoute) *tableRoute {
	if !route.View.CanEscalate {
		return nil
	}
	var prefixes []keyspace.TablePrefix
	for _, name := range route.View.BaseTables {
		prefixes = append(prefixes, keyspace.NewTablePrefix(name+":"))
	}
	// The view decides what a failed input does to a row.
	route.keyPrefix, route.otherPrefixes, route.holdsJSON = prefixes[0], prefixes[1:], false
	// An input is the same base row under every definition of the view.
	route.definitionID = lookup.ComputeDefinitionID(route.Path.Name, "")
	return &route
}

// addDataset adds the dataset of view, or of the base tables if view is nil, to next.
func (c *Cache) addDataset(previous, next *layout, view *config.View, budget time.Duration) *dataset {
	request := stream.Request{
		Dataset: stream.BaseDataset, Reset: stream.ResetToPosition, NeedsEveryTick: view == nil,
	}
	request.Filter.Slots = next.self.Slots
	role := topology.RoleReplica
	if view != nil {
		request.Dataset, request.Definition, role = view.Name, view.Fingerprint, topology.RoleView
	}
	var selected *dataset
	for _, d := range previous.datasets {
		// A node's own file can name another kind of source than the cluster's, and a generation depends on that.
		hasSameSource := (previous.config.Postgres == nil) == (next.config.Postgres == nil)
		if hasSameSource && d.store == next.store && d.request.Dataset == request.Dataset &&
			d.request.Definition == request.Definition && d.request.Filter.Slots == next.self.Slots {
			selected = d
		}
	}
	if selected == nil {
		selected = newDataset(c, next.store, request, view)
	}
	selected.upstreams.Store(c.listUpstreams(next, role))
	selected.budget.Store(int64(budget))
	next.datasets = append(next.datasets, selected)
	return selected
}

package cache

import (
	"fmt"
	"slices"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/paging"
	"github.com/betterfield/freshpath/internal/protocol/rowwatch"
	"github.com/betterfield/freshpath/internal/stream/fanout"
)

// watchPlan is what a watch derives from its targets under one layout.
type watchPlan struct {
	layout *layout
	// keys and prefixes are the targets.
	keys, prefixes []watchTarget
	// inputs is indexed by fanout.Selector.Tag.
	inputs []watchInput
	feeds  []watchFeed
	routes []*tableRoute
	// limits are the tightest of all paths.
	limits freshness.Limits
	// refusal, if it has a reason, is why the watch has no state under the layout.
	refusal failure
}

type watchTarget struct {
	route *tableRoute
	// index is rowwatch.Row.TargetIndex.
	index int
	// key starts the keys that the watcher sees. storedKey starts those of the range that lists them, which for a
	// computed view is in its `from` table.
	key, storedKey []byte
}

// selectRow returns the target of one of the rows of t.
func (t watchTarget) selectRow(key []byte) watchTarget {
	return watchTarget{route: t.route, index: t.index, key: key}
}

// watchInput is a subscription. A changed key, with target.key in place of its first length bytes, is that of a row.
type watchInput struct {
	target watchTarget
	length int
}

type watchFeed struct {
	*fanout.Feed
	id        feedID
	dataset   *dataset
	selectors []fanout.Selector
	release   func()
}

// planWatch fails if a target is invalid, or authorize rejects its table. Otherwise the plan needs releaseFeeds.
func (c *Cache) planWatch(
	current *layout, request *rowwatch.Request, authorize func(*config.Table) error,
) (*watchPlan, error) {
	p := &watchPlan{layout: current}
	if current.config.Restore.IsRunning {
		p.refusal.reason = config.RestoringReason
	}
	for i, target := range request.Targets {
		table, err := current.config.ResolveKey(target.Key)
		if err != nil && current.config.Restore.IsRunning {
			continue // The backup's configuration can have the table.
		} else if err == nil {
			err = authorize(table)
		}
		if err == nil {
			err = p.addTarget(c, &current.tables[table.Index], target, i)
		}
		if err != nil {
			p.releaseFeeds()
			return nil, &rowwatch.TargetError{Index: i, Err: err}
		}
	}
	if len(p.routes) > 0 {
		p.limits = p.routes[0].Path.Limits.TightenBudget(request.Budget)
	}
	for _, route := range p.routes {
		p.limits = p.limits.Intersect(route.Path.Limits)
	}
	return p, nil
}

func (p *watchPlan) releaseFeeds() {
	for _, feed := range p.feeds {
		feed.release()
	}
}

func (p *watchPlan) addTarget(c *Cache, route *tableRoute, target rowwatch.Target, targetIndex int) error {
	if !slices.Contains(p.routes, route) {
		p.routes = append(p.routes, route)
	}
	item := lookup.Item{DefinitionID: target.DefinitionID}
	if !item.BindDefinition(route.definitionID) || route.View != nil && route.applyViewRefusal(&item) {
		p.refusal = failure{item.Code, item.Reason}
		return nil
	}
	added, streamKeys, err := resolveTarget(route, target)
	if err != nil {
		return err
	}
	if added.index = targetIndex; target.IsPrefix {
		p.prefixes = append(p.prefixes, added)
	} else {
		p.keys = append(p.keys, added)
	}
	for _, key := range streamKeys {
		id, isFound := p.layout.identifyFeed(route.dataset, keyspace.ComputeSlot(key))
		if !isFound {
			p.refusal.reason = fmt.Sprintf("no cache found for slot=%d", keyspace.ComputeSlot(key))
			return nil
		}
		position := slices.IndexFunc(p.feeds, func(feed watchFeed) bool { return feed.id == id })
		if position < 0 {
			feed, release := c.acquireFeed(route.dataset, id)
			position, p.feeds = len(p.feeds), append(p.feeds, watchFeed{Feed: feed, id: id, dataset: route.dataset, release: release})
		}
		feed := &p.feeds[position]
		feed.selectors = append(
			feed.selectors,
			fanout.Selector{Key: key, IsPrefix: target.IsPrefix, Tag: len(p.inputs)},
		)
		p.inputs = append(p.inputs, watchInput{target: added, length: len(key)})
	}
	return nil
}

// resolveTarget also returns the keys or the prefixes, in the stream of route, on which the rows of target depend.
func resolveTarget(route *tableRoute, target rowwatch.Target) (_ watchTarget, streamKeys [][]byte, err error) {
	resolved := watchTarget{route: route, key: target.Key, storedKey: target.Key}
	switch {
	case route.isComputed && target.IsPrefix:
		if streamKeys, err = listInputPrefixes(route.View, target.Key); err == nil {
			resolved.storedKey, err = streamKeys[0], route.CheckKeyStart(target.Key)
			if standIn := route.View.FindFromStandInPrefix(resolved.storedKey); standIn != nil {
				streamKeys = append(streamKeys, standIn)
			}
		}
		return resolved, streamKeys, err
	case route.isComputed:
		// A key without inputs has no row, but its absence needs the watermarks of a stream too.
		streamKeys = [][]byte{target.Key}
		for i := range 1 + len(route.View.Joins) {
			if key, exists := route.View.AppendInputKey(nil, target.Key, i); exists {
				streamKeys = append(streamKeys, key)
			}
		}
		return resolved, streamKeys[min(1, len(streamKeys)-1):], nil
	case target.IsPrefix:
		table := paging.Table{IsOrdered: route.IsOrdered()}
		resolved.storedKey = table.AppendStoredPrefix(nil, target.Key)
		resolved.key = table.AppendKeyPrefix(nil, resolved.storedKey)
		streamKeys = [][]byte{resolved.storedKey}
		if standIn := route.FindStandInPrefix(resolved.storedKey); standIn != nil {
			streamKeys = append(streamKeys, standIn)
		}
		return resolved, streamKeys, route.CheckPrefix(resolved.storedKey)
	default:
		return resolved, [][]byte{target.Key}, route.CheckKeyRead()
	}
}

// listInputPrefixes returns that of the `from` table first.
func listInputPrefixes(view *config.View, prefix []byte) ([][]byte, error) {
	fromPrefix, isMapped := view.OutputMapping.AppendFromKey(nil, prefix)
	if !isMapped || keyspace.GetPartitionPrefix(prefix) == nil {
		return nil, fmt.Errorf("%w: prefix=%.80q must start as the keys of view=%s do, through a whole hash tag",
			config.ErrInvalidKey, prefix, view.Name)
	}
	prefixes := [][]byte{fromPrefix}
	for _, join := range view.Joins {
		if join.Mapping == nil {
			return nil, fmt.Errorf("%w: the rows of view=%s share their row of table=%s; watch their keys",
				config.ErrInvalidKey, view.Name, join.Table)
		}
		prefixes = append(prefixes, join.Mapping.AppendMappedKey(nil, fromPrefix))
	}
	return prefixes, nil
}

// listDependencies returns fanout.Queue.Tables and Views.
func (p *watchPlan) listDependencies() (tables, views []string) {
	for _, route := range p.routes {
		if tables = append(tables, route.BaseTables...); route.View != nil {
			views = append(views, route.View.Fingerprint)
		}
	}
	return tables, views
}

func (p *watchPlan) hasView() bool {
	return slices.ContainsFunc(p.routes, func(route *tableRoute) bool { return route.View != nil })
}

// continuesFrom reports whether the subscriptions and the rows of previous are those of p. Another configuration can
// give a view other rows under the same fingerprint.
func (p *watchPlan) continuesFrom(previous *watchPlan) bool {
	isSameFeed := func(a, b watchFeed) bool {
		return a.Feed == b.Feed && slices.EqualFunc(a.selectors, b.selectors, func(a, b fanout.Selector) bool {
			return a.Tag == b.Tag
		})
	}
	before, after := previous.layout.config, p.layout.config
	return p.refusal.reason == "" && slices.EqualFunc(p.feeds, previous.feeds, isSameFeed) &&
		(before == after || !p.hasView() && !previous.hasView() && before.Restore.Equal(after.Restore))
}

// computeMinAsOf returns the lowest index that a read under the layout accepts.
func (p *watchPlan) computeMinAsOf() freshness.CommitIndex {
	index := p.layout.config.Restore.Floor
	if p.layout.config.Postgres == nil {
		index = max(index, p.layout.getBaseDataset().rows.Tracker.GetLineage().GetStart())
	}
	return index
}

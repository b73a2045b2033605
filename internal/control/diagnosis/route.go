package diagnosis

import (
	"cmp"
	"slices"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

const (
	baseDataset       = "base"
	viewDatasetPrefix = "view:"
)

// Hop is one node on the way of a table's changes to a cache.
type Hop struct {
	Node *Node
	Age  Age
	// AddedAge is Age less that of the preceding hops. Nodes report at slightly different moments, so it
	// is accurate to about one watermark interval.
	AddedAge Age
}

func hasBuilders(table *config.Table) bool {
	return table.View != nil && !table.View.IsComputedOnRead()
}

// findStream returns the stream on which a node receives table.
func findStream(role topology.Role, report *Report, table *config.Table) Stream {
	switch {
	case role == topology.RoleView:
		return report.Views[table.Name].Stream
	case role != topology.RoleCache:
		return report.Stream
	case hasBuilders(table):
		return report.Streams[viewDatasetPrefix+table.Name]
	default:
		return report.Streams[baseDataset]
	}
}

// FindOldestTable returns the table of path whose stream is oldest on the cache that sent r.
func (r *Report) FindOldestTable(path *config.Path) (oldest *config.Table, age Age) {
	for _, table := range path.Tables {
		if found := findStream(topology.RoleCache, r, table); oldest == nil || found.GetAge() > age {
			oldest, age = table, found.GetAge()
		}
	}
	return oldest, age
}

// TraceRoute returns the hops of table that end at cache. The first is a source member, unless the source
// is current and a node has no upstream or does not answer.
func (f *Fleet) TraceRoute(cache *Node, table *config.Table) (route []Hop) {
	for node := cache; node != nil && !slices.ContainsFunc(route, func(hop Hop) bool { return hop.Node == node }); {
		found := findStream(node.Role, &node.Report, table)
		route, node = append(route, Hop{Node: node, Age: found.GetAge()}), f.FindNode(found.Upstream)
	}
	if members := f.listActive(topology.RoleSource, ""); route[len(route)-1].Node.Role != topology.RoleSource && len(members) > 0 && !f.isSourceCurrent() {
		youngest := slices.MinFunc(members, func(a, b *Node) int { return cmp.Compare(a.GetAge(), b.GetAge()) })
		route = append(route, Hop{Node: youngest, Age: youngest.GetAge()})
	}
	// A subscriber's age bounds what its upstream has passed on. That charges a silent upstream with the
	// whole age, and corrects one that reported later than its subscriber.
	bound := UnknownAge
	for i := range route {
		bound = min(bound, route[i].Age)
		route[i].AddedAge = bound
		if i > 0 && route[i-1].AddedAge != UnknownAge {
			route[i-1].AddedAge -= bound
		}
	}
	slices.Reverse(route)
	return route
}

package diagnosis

import (
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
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
	// IsBypass says that the node receives the table on a bypass stream.
	IsBypass bool
}

// HasBypass reports whether any hop of route is on a bypass stream.
func HasBypass(route []Hop) bool {
	return slices.ContainsFunc(route, func(hop Hop) bool { return hop.IsBypass })
}

// findStream returns the youngest stream on which node receives table.
func findStream(role topology.Role, report *Report, table *config.Table) (found Stream, isBypass bool) {
	switch {
	case role == topology.RoleView:
		return report.Views[table.Name], false
	case role != topology.RoleCache:
		return report.Stream, false
	case table.View != nil:
		return report.Streams[viewDatasetPrefix+table.Name], false
	}
	if window := report.BypassWindows[table.Path.Name]; window.GetAge() < report.Streams[baseDataset].GetAge() {
		return window, true
	}
	return report.Streams[baseDataset], false
}

// FindOldestTable returns the table of path whose stream is oldest on the cache that sent r.
func (r *Report) FindOldestTable(path *config.Path) (oldest *config.Table, age Age) {
	for _, table := range path.Tables {
		if found, _ := findStream(topology.RoleCache, r, table); oldest == nil || found.GetAge() > age {
			oldest, age = table, found.GetAge()
		}
	}
	return oldest, age
}

// TraceRoute returns the hops of table that end at cache. The first is a source member, unless a node
// has no upstream or does not answer.
func (f *Fleet) TraceRoute(cache *Node, table *config.Table) (route []Hop) {
	for node := cache; node != nil && !slices.ContainsFunc(route, func(hop Hop) bool { return hop.Node == node }); {
		found, isBypass := findStream(node.Role, &node.Report, table)
		upstream := f.FindNode(found.Upstream)
		isBypass = isBypass || node.Role == topology.RoleView && upstream != nil && upstream.Role == topology.RoleSource
		route, node = append(route, Hop{Node: node, Age: found.GetAge(), IsBypass: isBypass}), upstream
	}
	slices.Reverse(route)
	// An upstream that reported later than its subscriber can appear older, so the cache's age bounds all.
	cacheAge, precedingAge := route[len(route)-1].Age, Age(0)
	for i := range route {
		if route[i].AddedAge = UnknownAge; route[i].Age != UnknownAge {
			route[i].AddedAge = max(0, min(route[i].Age, cacheAge)-precedingAge)
			precedingAge += route[i].AddedAge
		}
	}
	return route
}

// PathState describes one path in one region by the oldest of its tables on any cache that answers.
type PathState struct {
	Path   string `json:"path"`
	Region string `json:"region"`
	// IsStale says that a resident key is no longer fresh, so the path's policy applies.
	IsStale bool    `json:"is_stale"`
	Causes  []Cause `json:"causes,omitempty"`

	Policy freshness.Policy `json:"-"`
	Budget time.Duration    `json:"-"`
	Age    Age              `json:"-"`
	// Route is empty if no cache of the region answers.
	Route []Hop `json:"-"`
}

// ListPathStates returns the states by path, tightest first, and then by region.
func (f *Fleet) ListPathStates() (states []PathState) {
	for _, path := range f.Config.Paths {
		for _, region := range f.listRegions() {
			if caches := f.listActive(topology.RoleCache, region); len(caches) > 0 {
				states = append(states, f.computePathState(path, region, selectNodes(caches, hasAnswered)))
			}
		}
	}
	return states
}

func (f *Fleet) computePathState(path *config.Path, region string, caches []*Node) PathState {
	state := PathState{Path: path.Name, Region: region, Policy: path.Policy, Budget: path.Limits.Budget, Age: UnknownAge}
	oldestTable := path.Tables[0]
	for _, cache := range caches {
		if table, age := cache.FindOldestTable(path); state.Route == nil || age > state.Age {
			oldestTable, state.Age, state.Route = table, age, f.TraceRoute(cache, table)
		}
	}
	if state.IsStale = state.Age > ComputeMaxFreshAge(f.Config, path); state.IsStale {
		for _, finding := range f.SelectFindings(region, oldestTable) {
			if !slices.Contains(state.Causes, finding.Cause) {
				state.Causes = append(state.Causes, finding.Cause)
			}
		}
	}
	return state
}

// ComputeMaxFreshAge returns the budget of path less its delivery reserve.
func ComputeMaxFreshAge(configuration *config.Config, path *config.Path) Age {
	return Age(path.Limits.Budget - path.Limits.ComputeReserve(configuration.Cache.DeliveryReserve))
}

// ComputeBudgetPercent returns age as a share of the budget, without a limit of 100.
func (s PathState) ComputeBudgetPercent(age Age) float64 {
	return 100 * float64(age) / float64(s.Budget)
}

// Describe returns the state in one word, with its causes.
func (s PathState) Describe() string {
	switch {
	case s.IsStale && len(s.Causes) > 0:
		return "stale: " + joinLimited(s.Causes)
	case s.IsStale:
		return "stale"
	case HasBypass(s.Route):
		return "fresh, on a bypass stream"
	default:
		return "fresh"
	}
}

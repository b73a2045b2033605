package diagnosis

import (
	"maps"
	"slices"
	"strings"
)

// ComputeAgeWithoutStalledViews returns the age of the oldest stream of cache, without the views that others,
// which are builders and caches, do not have within maxAge for each of its slots.
func ComputeAgeWithoutStalledViews(cache *Node, others []*Node, maxAge Age) Age {
	age := cache.Streams[baseDataset].GetAge()
	for dataset, stream := range cache.Streams {
		name, isView := strings.CutPrefix(dataset, viewDatasetPrefix)
		if isView && isCovered(cache, others, func(other *Node) bool {
			return min(other.Streams[dataset].GetAge(), other.Views[name].GetAge()) <= maxAge
		}) {
			age = max(age, stream.GetAge())
		}
	}
	return age
}

// LacksViewOfOthers reports whether builder has dropped a view that one of others has within maxAge.
func LacksViewOfOthers(builder *Node, others []*Node, maxAge Age) bool {
	for name, view := range builder.Views {
		if view.State == viewOutOfMemory && slices.ContainsFunc(others, func(other *Node) bool { return other.Views[name].GetAge() <= maxAge }) {
			return true
		}
	}
	return false
}

// HasDroppedView reports whether the builder that sent r has dropped a view.
func (r *Report) HasDroppedView() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(r.Views)), func(view View) bool { return view.State == viewOutOfMemory })
}

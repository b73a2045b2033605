package diagnosis

import "strings"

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

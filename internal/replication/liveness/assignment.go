package liveness

import (
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/topology"
)

// condition is why a cache is omitted. It is empty for a healthy one.
type condition string

const (
	conditionDead  condition = "dead"
	conditionStale condition = "stale"
)

// reassignSlots divides the range of each omitted cache among the others of its shard, or else among all
// others, and moves no other range.
func reassignSlots(assignments []topology.Assignment, conditions map[string]condition) (reassigned []topology.Assignment) {
	isOmitted := func(node topology.Node) bool { return conditions[node.Name] != "" }
	var healthy []topology.Node
	for _, assignment := range assignments {
		if owner := assignment.Caches[0]; !isOmitted(owner) {
			healthy = append(healthy, owner)
		}
	}
	if len(healthy) == 0 {
		return assignments
	}
	for i, assignment := range assignments {
		switch group := slices.DeleteFunc(slices.Clone(assignment.Caches), isOmitted); {
		case !isOmitted(assignment.Caches[0]):
			reassigned = append(reassigned, topology.Assignment{Slots: assignment.Slots, Caches: group})
		case len(group) == 0:
			reassigned = append(reassigned, topology.Assignment{Slots: assignment.Slots, Caches: healthy[i%len(healthy):][:1]})
		default:
			partCount := min(len(group), int(assignment.Slots.End-assignment.Slots.Start))
			for part := range partCount {
				reassigned = append(reassigned, topology.Assignment{Slots: assignment.Slots.GetPart(part, partCount), Caches: slices.Concat(group[part:], group[:part])})
			}
		}
	}
	return reassigned
}

package audit

import (
	"math"
	"slices"
)

// snapshotGroup is equal for the answers that must have one as-of.
type snapshotGroup struct {
	request int
	table   string
}

func getSnapshotGroup(answer *read) snapshotGroup {
	if answer.isSnapshot || answer.interfaceName == interfacePlain && !isViewKey(answer.key) {
		return snapshotGroup{request: answer.request}
	}
	return snapshotGroup{answer.request, getTable(answer.key)}
}

func (c *checker) checkSnapshots() {
	groups := map[snapshotGroup][]*read{}
	for i := range c.reads {
		if answer := &c.reads[i]; answer.status != statusRefused {
			group := getSnapshotGroup(answer)
			groups[group] = append(groups[group], answer)
		}
	}
	for _, answers := range groups {
		switch first := answers[0]; {
		case len(answers) == 1:
		case first.interfaceName == interfacePlain:
			c.applyRule(rulePlainSnapshot, c.hasCommonState(answers), first, len(answers))
		default:
			c.applyRule(ruleSnapshot, !slices.ContainsFunc(answers, func(other *read) bool { return other.asOf != first.asOf }), first, len(answers))
		}
	}
}

// hasCommonState reports whether all answers were their keys' states at one index.
func (c *checker) hasCommonState(answers []*read) bool {
	var index uint64
	for isRaised := true; isRaised; {
		isRaised = false
		for _, answer := range answers {
			lowestIndex, isFound := c.getTimeline(answer.key).findIndex(answer.digest, index, math.MaxUint64)
			if !isFound {
				return false
			}
			index, isRaised = lowestIndex, isRaised || lowestIndex > index
		}
	}
	return true
}

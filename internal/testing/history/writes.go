package history

import "slices"

// checkWrites checks that the commit indexes are a serial order of all transactions that respects
// real time and their conditions.
func (c *checker) checkWrites(transactions []*transaction) {
	report := &c.report
	for i, index := range c.order.indexes {
		if index == 0 || i > 0 && index == c.order.indexes[i-1] {
			report.addViolation(RuleDurable, "commit index=%d is zero or was given to two transactions", index)
		}
	}
	for _, t := range transactions {
		if t.isFromPeer {
			continue
		}
		switch t.outcome {
		case OutcomeCommitted:
			report.CommittedCount++
		case OutcomeConflict:
			report.ConflictCount++
			c.checkConflict(t)
		case OutcomeRejected:
			report.RejectedCount++
		case OutcomeUnknown:
			report.UnknownCount++
			if t.isApplied() {
				report.ResolvedCount++
			}
		}
		if t.index != 0 {
			c.checkCommit(t)
		}
	}
}

func (c *checker) checkCommit(t *transaction) {
	if earlier := c.order.findAcknowledgedBefore(t.start); earlier >= t.index {
		c.report.addViolation(RuleDurable, "a write sent at time=%v got index=%d, but index=%d was acknowledged before", t.start, t.index, earlier)
	}
	for _, condition := range t.conditions {
		line := c.state.findTimeline(condition.Key)
		current := line.findRevision(t.index - 1)
		if c.state.isDetermined(current, t.index-1) && t.index <= line.uncertainFrom && current.getVersion() != condition.Version {
			c.report.addViolation(RuleDurable, "index=%d committed on condition key=%s version=%d, but the key had version=%d",
				t.index, condition.Key, condition.Version, current.getVersion())
		}
	}
}

// checkConflict requires that some condition was false at some index that the write can have seen.
func (c *checker) checkConflict(t *transaction) {
	first, last := c.order.findAcknowledgedBefore(t.start), c.order.findStartedAfter(t.end)-1
	canFail := func(condition Condition) bool {
		line := c.state.findTimeline(condition.Key)
		current := line.findRevision(first)
		return !c.state.isDetermined(current, first) || line.uncertainFrom <= last ||
			current.getVersion() != condition.Version || line.countRevisions(last) > line.countRevisions(first)
	}
	if !slices.ContainsFunc(t.conditions, canFail) {
		c.report.addViolation(RuleDurable, "a write sent at time=%v was a conflict, but conditions=%v held throughout", t.start, t.conditions)
	}
}

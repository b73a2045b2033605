package history

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// The bounds of the sample that porcupine checks. checkWrites covers every transaction, by another
// method.
const (
	maxLinearizedKeyCount      = 256
	maxLinearizedRevisionCount = 500
	linearizationTimeout       = 10 * time.Second
)

// registerOperation is the part of one transaction that concerns one key.
type registerOperation struct {
	// index is zero for a conflict.
	index uint64
	// previousIndex is that of the key's preceding write, which confines the search to commit order.
	previousIndex    uint64
	hasCondition     bool
	conditionVersion uint64
	isWrite          bool
	isFound          bool
}

// registerModel is a versioned register with compare-and-set. Its state is a revision, whose index
// is zero until the first recorded write; conditions are not judged until then.
var registerModel = porcupine.Model{
	Init: func() any { return revision{} },
	Step: func(state, input, _ any) (bool, any) {
		current, operation := state.(revision), input.(registerOperation)
		isConflict := operation.index == 0
		if operation.hasCondition && current.index != 0 && (current.getVersion() == operation.conditionVersion) == isConflict {
			return false, state
		}
		if operation.isWrite {
			state = revision{index: operation.index, isFound: operation.isFound}
		}
		return isConflict || current.index == operation.previousIndex, state
	},
}

// checkLinearizability checks the first writes of the most written keys.
func (c *checker) checkLinearizability(ctx context.Context, transactions []*transaction) error {
	lines := c.selectLinearizedKeys()
	positions := map[string]int{}
	for i, line := range lines {
		positions[line.key] = i
	}
	operations := make([][]porcupine.Operation, len(lines))
	for _, t := range transactions {
		// A conflict on several conditions says nothing about one key.
		if t.index == 0 && (t.outcome != OutcomeConflict || len(t.conditions) != 1) {
			continue
		}
		for _, key := range t.listSelectedKeys(positions) {
			if operation, isSampled := c.projectTransaction(t, lines[positions[key]]); isSampled {
				operations[positions[key]] = append(operations[positions[key]], operation)
			}
		}
	}
	results := make([]porcupine.CheckResult, len(lines))
	err := runParallel(ctx, len(lines), func(i int) error {
		results[i] = porcupine.CheckOperationsTimeout(registerModel, operations[i], linearizationTimeout)
		return nil
	})
	for i, result := range results {
		switch result {
		case porcupine.Ok:
			c.report.LinearizedKeyCount++
		case porcupine.Illegal:
			c.report.addViolation(RuleDurable, "the writes of key=%s are not linearizable", lines[i].key)
		}
	}
	return err
}

func (c *checker) selectLinearizedKeys() []*timeline {
	var lines []*timeline
	for tableIndex, table := range c.state.tables {
		for _, line := range table {
			if len(c.header.Tables[tableIndex].Inputs) == 0 && len(line.revisions) > 1 && line.uncertainFrom == noIndex {
				lines = append(lines, line)
			}
		}
	}
	slices.SortFunc(lines, func(a, b *timeline) int {
		return cmp.Or(cmp.Compare(len(b.revisions), len(a.revisions)), cmp.Compare(a.key, b.key))
	})
	return lines[:min(len(lines), maxLinearizedKeyCount)]
}

// listSelectedKeys returns the distinct keys of t that are in positions.
func (t *transaction) listSelectedKeys(positions map[string]int) []string {
	var keys []string
	addKey := func(key string) {
		if _, isSelected := positions[key]; isSelected && !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	for _, condition := range t.conditions {
		addKey(condition.Key)
	}
	for i := range t.mutations {
		if t.index != 0 {
			addKey(t.mutations[i].key)
		}
	}
	return keys
}

// projectTransaction returns t as an operation on line, unless it can follow the sampled revisions.
func (c *checker) projectTransaction(t *transaction, line *timeline) (porcupine.Operation, bool) {
	operation := registerOperation{index: t.index}
	lastVisibleIndex := c.order.findStartedAfter(t.end) - 1
	if t.index != 0 {
		lastVisibleIndex = t.index
		current := line.findRevision(t.index)
		operation.previousIndex = line.findRevision(t.index - 1).index
		operation.isWrite, operation.isFound = current.index == t.index, current.isFound
	}
	for _, condition := range t.conditions {
		if condition.Key == line.key {
			operation.hasCondition, operation.conditionVersion = true, condition.Version
		}
	}
	end := t.end + c.options.ClockUncertainty
	if t.outcome == OutcomeUnknown {
		end = noTime
	}
	return porcupine.Operation{Input: operation, Call: int64(t.start), Return: int64(end)},
		line.countRevisions(lastVisibleIndex) <= maxLinearizedRevisionCount
}

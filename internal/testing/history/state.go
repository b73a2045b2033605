package history

import (
	"cmp"
	"context"
	"fmt"
	"math/bits"
	"slices"
	"sort"
	"strings"
	"sync"
	"sync/atomic"
)

// revision is the state of a key from a commit index until the next revision.
type revision struct {
	index    uint64
	checksum uint32
	isFound  bool
	// isSelfContained says that the recorded writes determine the state whatever was inherited.
	isSelfContained bool
	// mayBeUnchanged says that a view's row may already have had this state, because the inputs that were deleted
	// at index may have been inherited as absent.
	mayBeUnchanged bool
}

// getVersion returns the version that a base table reports for r.
func (r revision) getVersion() uint64 {
	if r.isFound {
		return r.index
	}
	return 0
}

// timeline is every state of one key.
type timeline struct {
	key       string
	revisions []revision
	// An unresolved write can have changed the key from uncertainFrom on, and can have deleted it from
	// deletableFrom on. Both are noIndex otherwise.
	uncertainFrom, deletableFrom uint64
	// needsReadBack is false for a key that only peers have written.
	needsReadBack bool
	isReadBack    atomic.Bool
}

// countRevisions returns the number of revisions at or before asOf.
func (t *timeline) countRevisions(asOf uint64) int {
	return sort.Search(len(t.revisions), func(i int) bool { return t.revisions[i].index > asOf })
}

// findRevision returns the revision at asOf, or the zero revision before the first.
func (t *timeline) findRevision(asOf uint64) revision {
	if count := t.countRevisions(asOf); count > 0 {
		return t.revisions[count-1]
	}
	return revision{}
}

// appendRevision lets the last write of a transaction to the key replace the earlier ones.
func (t *timeline) appendRevision(next revision) {
	if count := len(t.revisions); count > 0 && t.revisions[count-1].index == next.index {
		t.revisions = t.revisions[:count-1]
	}
	t.revisions = append(t.revisions, next)
}

// timelineTable holds the timelines of one table, by key hash.
type timelineTable map[uint64]*timeline

var emptyTimeline = timeline{uncertainFrom: noIndex, deletableFrom: noIndex}

// find returns emptyTimeline for a key that was never written.
func (table timelineTable) find(keyHash uint64) *timeline {
	if found := table[keyHash]; found != nil {
		return found
	}
	return &emptyTimeline
}

func (table timelineTable) findOrCreate(key string) *timeline {
	keyHash := hashKey(key)
	if table[keyHash] == nil {
		table[keyHash] = &timeline{key: key, uncertainFrom: noIndex, deletableFrom: noIndex}
	}
	return table[keyHash]
}

// stateIndex is the source's state at every commit index, as the recorded writes determine it.
type stateIndex struct {
	header *Header
	// tables is by table index. It holds nil for a view that the checker cannot evaluate.
	tables       []timelineTable
	sortedTables []sortedTimelines
	// knownFrom is the index of Recorder.DeclareKnownState, or noIndex.
	knownFrom uint64
	// firstIndex is the lowest recorded commit index. Inherited versions are below it.
	firstIndex uint64
	// failedValues holds the values of the writes that must never be visible.
	failedValues map[valueID]bool
	// unresolvedValues holds the lowest index at which each value of an unresolved write can have committed.
	unresolvedValues map[valueID]uint64
	// inherited maps a key hash to the revision that its first read showed before any recorded write.
	inherited sync.Map
	// unchangedCards maps the key of a card to a version that is right only if its stock was inherited as absent.
	unchangedCards sync.Map
}

// declareKnownState keeps the largest index of Recorder.DeclareKnownState. It ignores a nil index.
func (c *checker) declareKnownState(index *uint64) {
	if index != nil && (c.knownFrom == noIndex || *index > c.knownFrom) {
		c.knownFrom = *index
	}
}

func (c *checker) buildStateIndex(ctx context.Context, transactions []*transaction) (*stateIndex, error) {
	s := &stateIndex{header: c.header, knownFrom: c.knownFrom, firstIndex: noIndex, failedValues: map[valueID]bool{}, unresolvedValues: map[valueID]uint64{}}
	applied := slices.DeleteFunc(slices.Clone(transactions), func(t *transaction) bool { return !t.isApplied() })
	slices.SortFunc(applied, func(a, b *transaction) int { return cmp.Compare(a.index, b.index) })
	if len(applied) > 0 {
		s.firstIndex = applied[0].index
	}
	var unresolved []unresolvedWrite
	for _, t := range transactions {
		if t.isUnresolved() {
			unresolved = append(unresolved, unresolvedWrite{t, c.order.findAcknowledgedBefore(t.start) + 1})
		} else if !t.isApplied() {
			for _, m := range t.mutations {
				s.failedValues[valueID{hashKey(m.key), m.checksum}] = true
			}
		}
	}
	for _, t := range unresolved {
		for _, m := range t.mutations {
			id := valueID{hashKey(m.key), m.checksum}
			s.unresolvedValues[id] = min(t.minIndex, cmp.Or(s.unresolvedValues[id], noIndex))
		}
	}
	s.tables = make([]timelineTable, len(c.header.Tables))
	s.sortedTables = make([]sortedTimelines, len(c.header.Tables))
	return s, runParallel(ctx, len(s.tables), func(tableIndex int) error {
		table := &c.header.Tables[tableIndex]
		if len(table.Inputs) == 0 {
			s.tables[tableIndex] = buildBaseTable(table.Name, applied, unresolved)
		} else if newView := defaultViews[table.Name]; newView != nil && table.IsDefaultView {
			s.tables[tableIndex] = buildViewTable(newView, applied, unresolved)
		}
		return nil
	})
}

// unresolvedWrite may have committed at any index from minIndex on.
type unresolvedWrite struct {
	*transaction
	minIndex uint64
}

func buildBaseTable(name string, applied []*transaction, unresolved []unresolvedWrite) timelineTable {
	table := timelineTable{}
	for _, t := range applied {
		for i := range t.mutations {
			if m := &t.mutations[i]; hasTable(m.key, name) {
				line := table.findOrCreate(m.key)
				line.appendRevision(revision{index: t.index, checksum: m.checksum, isFound: !m.isDelete, isSelfContained: true})
				line.needsReadBack = line.needsReadBack || !t.isFromPeer
			}
		}
	}
	for _, t := range unresolved {
		for _, m := range t.mutations {
			if hasTable(m.key, name) {
				line := table.findOrCreate(m.key)
				line.uncertainFrom = min(line.uncertainFrom, t.minIndex)
				if m.isDelete {
					line.deletableFrom = min(line.deletableFrom, t.minIndex)
				}
			}
		}
	}
	return table
}

func hasTable(key, name string) bool {
	return len(key) > len(name) && key[len(name)] == ':' && key[:len(name)] == name
}

func (s *stateIndex) findTimeline(key string) *timeline {
	if tableIndex := s.header.findTable(key); tableIndex >= 0 {
		return s.tables[tableIndex].find(hashKey(key))
	}
	return &emptyTimeline
}

// isDetermined reports whether r, found at asOf, does not depend on inherited state.
func (s *stateIndex) isDetermined(r revision, asOf uint64) bool {
	return r.isSelfContained || asOf >= s.knownFrom
}

// describeKey returns the key of a, or its table and hash if it was never written.
func (s *stateIndex) describeKey(a *answer) string {
	if key := s.tables[a.tableIndex].find(a.keyHash).key; key != "" {
		return key
	}
	return fmt.Sprintf("%s:#%016x", s.header.Tables[a.tableIndex].Name, a.keyHash)
}

// locateAnswers finds the timeline of each answer, and the number of its revisions through the as-of. It
// takes one step of every search at a time, so that their cache misses overlap.
func (s *stateIndex) locateAnswers(answers []answer) {
	for i := range answers {
		answers[i].line, answers[i].revisionCount = s.tables[answers[i].tableIndex].find(answers[i].keyHash), 0
	}
	maxCount := 0
	for i := range answers {
		maxCount = max(maxCount, len(answers[i].line.revisions))
	}
	for step := 1 << bits.Len(uint(maxCount)) / 2; step > 0; step /= 2 {
		for i := range answers {
			a := &answers[i]
			if count := a.revisionCount + step; count <= len(a.line.revisions) {
				// A branch on the loaded index would stall the other searches.
				_, isLater := bits.Sub64(a.asOf, a.line.revisions[count-1].index, 0)
				a.revisionCount = count - step*int(isLater)
			}
		}
	}
}

// verifyAnswer follows locateAnswers. It compares a with the state at its as-of. mismatch is empty unless they differ.
func (s *stateIndex) verifyAnswer(a *answer, isReadBack bool) (isVerified bool, mismatch string) {
	if a.version > a.asOf || a.isFound != (a.version != 0) {
		return false, "the version must be at most the as-of, and zero exactly for an absent key"
	}
	if s.tables[a.tableIndex] == nil {
		return false, ""
	}
	line, expected := a.line, revision{}
	if a.revisionCount > 0 {
		expected = line.revisions[a.revisionCount-1]
	}
	if len(s.header.Tables[a.tableIndex].Inputs) > 0 {
		return s.verifyViewRow(a, line, expected)
	}
	if count := len(line.revisions); isReadBack && count > 0 && a.asOf >= line.revisions[count-1].index {
		line.isReadBack.Store(true)
	}
	isDetermined := s.isDetermined(expected, a.asOf)
	switch {
	case isDetermined && a.version == expected.getVersion() && a.checksum == expected.checksum:
		return true, ""
	case !a.isFound && a.asOf >= line.deletableFrom:
		return false, ""
	case a.isFound && s.failedValues[valueID{a.keyHash, a.checksum}]:
		return false, "it is the value of a write that was reported as a conflict or as not written"
	case !isDetermined:
		return false, s.compareInherited(a)
	default:
		return false, describeExpected(expected)
	}
}

func (s *stateIndex) verifyViewRow(a *answer, line *timeline, expected revision) (isVerified bool, mismatch string) {
	// The row's real last change can precede an index at which the evaluation lacked inherited inputs.
	isVersionValid := !a.isFound || a.version >= expected.index || !expected.isSelfContained && expected.index <= s.knownFrom
	if !isVersionValid && expected.mayBeUnchanged && expected.index <= s.knownFrom && a.version >= line.findRevision(expected.index-1).index {
		if isVersionValid = true; a.asOf < line.uncertainFrom {
			s.unchangedCards.Store(line.key, a.version)
		}
	}
	switch {
	case !s.isDetermined(expected, a.asOf):
		return false, ""
	case a.isFound == expected.isFound && a.checksum == expected.checksum && isVersionValid:
		return true, ""
	case a.asOf >= line.uncertainFrom:
		return false, ""
	default:
		return false, describeExpected(expected)
	}
}

// checkUnchangedCards follows the reads, which are checked in no order.
func (c *checker) checkUnchangedCards() {
	for key, version := range c.state.unchangedCards.Range {
		stockKey := "stock:" + strings.TrimPrefix(key.(string), "card:")
		if stock, isSeen := c.state.inherited.Load(hashKey(stockKey)); isSeen && stock.(revision).isFound {
			c.report.addViolation(RuleState, "key=%s kept version=%d through the delete of key=%s, but a read has shown the row", key, version, stockKey)
		}
	}
}

// compareInherited checks the state that a key had before the history's first write.
func (s *stateIndex) compareInherited(a *answer) (mismatch string) {
	if a.version >= s.firstIndex {
		return "no recorded write of the key has this version"
	}
	if a.asOf < s.firstIndex {
		return ""
	}
	actual := revision{index: a.version, checksum: a.checksum, isFound: a.isFound}
	first, isSeen := s.inherited.Load(a.keyHash)
	if !isSeen {
		first, _ = s.inherited.LoadOrStore(a.keyHash, actual)
	}
	if first := first.(revision); first != actual {
		return fmt.Sprintf("another read showed version=%d checksum=%08x, and no recorded write changed the key", first.index, first.checksum)
	}
	return ""
}

func describeExpected(expected revision) string {
	if !expected.isFound {
		return fmt.Sprintf("expected it absent since index=%d", expected.index)
	}
	return fmt.Sprintf("expected version=%d checksum=%08x", expected.index, expected.checksum)
}

func (s *stateIndex) countReadBacks() (writtenCount, readBackCount int) {
	for tableIndex, table := range s.tables {
		if len(s.header.Tables[tableIndex].Inputs) > 0 {
			continue
		}
		for _, line := range table {
			if line.needsReadBack {
				writtenCount++
			}
			if line.needsReadBack && line.isReadBack.Load() {
				readBackCount++
			}
		}
	}
	return writtenCount, readBackCount
}

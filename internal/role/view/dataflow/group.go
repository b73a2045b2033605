package dataflow

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/role/view/rowtable"
	"github.com/betterfield/freshpath/internal/viewlang"
)

// These numbers are above that of any aggregate. Their entries are a group's members with viewlang.Terms.Boundaries,
// and its failed members.
const (
	boundaryTermNumber = 126
	failureTermNumber  = 127
)

var errAmbiguousKey = errors.New("different values of the placeholders give this key, because one contains the separator after it")

// delta adds a contribution to its group, or retracts one.
type delta struct {
	outputKey []byte
	// keySuffix is the `from` key without its table's name.
	keySuffix               []byte
	terms                   viewlang.Terms
	outputHash              rowtable.Hash
	isRetraction, isFailure bool
}

// group is the value of a row in stageTables.outputs.
type group struct {
	// output is the view's row, which can be a failure.
	output []byte
	// boundedCount is the number of members with boundaries.
	memberCount, boundedCount int
	// id stands for the output key in groupSet.entries. It is not zero.
	id uint64
	// summary holds an aggregate's sums. For a top-k it is the last entry in output if that has
	// reached its limit: a change after this boundary leaves output as it is.
	summary []byte
	// inlineEntries is the group's entrySet, unless hasSharedEntries.
	inlineEntries    []byte
	hasSharedEntries bool
}

func decodeOutput(encoded []byte) (output []byte) {
	if len(encoded) > 0 {
		output, _ = codec.CutBytes(encoded)
	}
	return output
}

func (g *group) decode(encoded []byte) {
	if len(encoded) == 0 {
		return
	}
	g.output, encoded = codec.CutBytes(encoded)
	memberCount, encoded := codec.CutUint(encoded)
	boundedCount, encoded := codec.CutUint(encoded)
	g.memberCount, g.boundedCount, g.hasSharedEntries = int(memberCount), int(boundedCount), encoded[0] != 0
	g.id, encoded = codec.CutUint(encoded[1:])
	g.summary, g.inlineEntries = codec.CutBytes(encoded)
}

func (g *group) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(codec.AppendBytes(buffer, g.output), g.memberCount), g.boundedCount)
	buffer = codec.AppendUint(codec.AppendBool(buffer, g.hasSharedEntries), g.id)
	return append(codec.AppendBytes(buffer, g.summary), g.inlineEntries...)
}

// transactionEnd follows the deltas of the transaction at index.
type transactionEnd struct {
	index      freshness.CommitIndex
	deltaCount int
}

// groupSet combines the contributions that share an output key.
type groupSet struct {
	stage   *stage
	entries entrySet
	// deltas are those of transactionEnds, and then of the stage's current transaction. The first prefetchedCount have
	// their outputHash.
	deltas          []delta
	transactionEnds []transactionEnd
	prefetchedCount int
	// index is that of the deltas that are being applied.
	index  freshness.CommitIndex
	lastID uint64
	// initialOutputs holds, for each group that a transaction of several chunks has changed, its output before that.
	initialOutputs     map[string][]byte
	initialOutputBytes int
	// While defersLists, a large top-k gets an empty output and an element of deferredLists. Listing it again for each
	// chunk would take quadratic time.
	defersLists   bool
	deferredLists map[string]bool

	sums                               []viewlang.Decimal
	term                               viewlang.Decimal
	entryKey, output, summary, encoded []byte
}

func newGroupSet(s *stage) *groupSet {
	entries := entrySet{shared: addSortedTable(s.pipeline, entriesTable, getTermPrefix)}
	return &groupSet{stage: s, entries: entries, sums: make([]viewlang.Decimal, len(s.view.Aggregates))}
}

func (g *groupSet) addDelta(fromKey []byte, contribution viewlang.Contribution, isRetraction bool) {
	if len(contribution) == 0 {
		return
	}
	g.deltas = slices.Grow(g.deltas, 1)[:len(g.deltas)+1]
	d := &g.deltas[len(g.deltas)-1]
	d.outputKey = contribution.SplitInto(&d.terms)
	d.keySuffix = fromKey[len(g.stage.view.FromTable):]
	d.isRetraction, d.isFailure = isRetraction, contribution.GetExtent() != viewlang.ExtentNotFailed
}

// endTransaction leaves the stage's current transaction to applyEndedTransactions.
func (g *groupSet) endTransaction() {
	g.transactionEnds = append(g.transactionEnds, transactionEnd{index: g.stage.index, deltaCount: len(g.deltas)})
}

// applyEndedTransactions overlaps the cache misses of several transactions, and then applies them in turn.
func (g *groupSet) applyEndedTransactions() {
	g.prefetchGroups()
	start := 0
	for _, end := range g.transactionEnds {
		if g.stage.pipeline.err == nil && (start < end.deltaCount || g.initialOutputs != nil || g.deferredLists != nil) {
			g.applyDeltas(g.deltas[start:end.deltaCount], end.index)
			if g.deferredLists != nil {
				g.completeDeferredLists()
			}
			g.emitChangedOutputs()
		}
		start = end.deltaCount
	}
	g.transactionEnds = g.transactionEnds[:0]
	g.removeDeltas(start)
}

// applyChunk applies the deltas of the current transaction so far. It requires that no other has ended.
func (g *groupSet) applyChunk() {
	if g.initialOutputs == nil && g.emitsChanges() {
		g.initialOutputs = map[string][]byte{}
	}
	g.prefetchGroups()
	g.defersLists = true
	g.applyDeltas(g.deltas, g.stage.index)
	g.defersLists = false
	g.removeDeltas(len(g.deltas))
}

func (g *groupSet) completeDeferredLists() {
	p := g.stage.pipeline
	for key := range g.deferredLists {
		g.updateGroup([]byte(key), g.stage.outputs.HashKey([]byte(key)), nil)
		if p.isLoading {
			p.offerSpill()
		} else {
			p.checkProgress()
		}
		if p.err != nil {
			break
		}
	}
	g.deferredLists = nil
}

// emitsChanges is false during a load, which ends with emitLoadedRows.
func (g *groupSet) emitsChanges() bool { return g.stage.ordered == nil && !g.stage.pipeline.isLoading }

// emitLoadedRows passes each group to the consumer.
func (g *groupSet) emitLoadedRows() {
	s, p := g.stage, g.stage.pipeline
	s.beginRun()
	for row := range s.outputs.All() {
		s.emitRow(p.Index, row.Key, decodeOutput(row.Value))
		s.runRowCount, s.remainingRunBytes = s.runRowCount+1, s.remainingRunBytes-len(row.Value)
		if s.runRowCount == p.ChunkLength || s.isRunComplete() {
			if p.offerSpill(); p.err != nil {
				return
			}
			s.beginRun()
		}
	}
}

func (g *groupSet) removeDeltas(count int) {
	if g.deltas = slices.Delete(g.deltas, 0, count); len(g.deltas) == 0 {
		g.deltas = resetSlice(g.deltas)
	}
	g.prefetchedCount = len(g.deltas)
}

// compareDeltas puts the retractions of a group first, since an addition can reuse their entry.
func compareDeltas(a, b *delta) int {
	return cmp.Or(bytes.Compare(a.outputKey, b.outputKey), a.getSign()-b.getSign())
}

// applyDeltas updates each group once.
func (g *groupSet) applyDeltas(deltas []delta, index freshness.CommitIndex) {
	if g.index = index; len(deltas) == 2 && compareDeltas(&deltas[0], &deltas[1]) > 0 {
		deltas[0], deltas[1] = deltas[1], deltas[0]
	} else if len(deltas) > 2 {
		slices.SortFunc(deltas, func(a, b delta) int { return compareDeltas(&a, &b) })
	}
	for remaining := deltas; len(remaining) > 0; {
		length := 1
		for length < len(remaining) && !startsGroup(remaining, length) {
			length++
		}
		g.updateGroup(remaining[0].outputKey, remaining[0].outputHash, remaining[:length])
		remaining = remaining[length:]
	}
}

// emitChangedOutputs ends a transaction of several chunks.
func (g *groupSet) emitChangedOutputs() {
	if g.initialOutputs == nil {
		return
	}
	for _, key := range slices.Sorted(maps.Keys(g.initialOutputs)) {
		if output := decodeOutput(g.stage.outputs.Get([]byte(key)).Value); !bytes.Equal(output, g.initialOutputs[key]) {
			g.stage.emitRow(g.index, []byte(key), output)
		}
	}
	g.initialOutputs, g.initialOutputBytes = nil, 0
}

package dataflow

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"

	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/role/view/rowtable"
	"github.com/betterfield/freshpath/internal/role/view/tiered"
	"github.com/betterfield/freshpath/internal/viewlang"
)

func (d *delta) getSign() int {
	if d.isRetraction {
		return -1
	}
	return 1
}

func (g *groupSet) updateGroup(outputKey []byte, outputHash rowtable.Hash, deltas []delta) {
	var row rowtable.Cursor
	var current group
	g.stage.outputs.Seek(&row, outputKey, outputHash, tiered.AllTiers)
	if current.decode(row.Value); row.Version == 0 {
		g.lastID++
		current.id = g.lastID
	}
	previousOutput := current.output
	for i := range deltas {
		current.memberCount += deltas[i].getSign()
	}
	g.entries.selectGroup(&current)
	g.updateOutput(&current, outputKey, deltas)
	if current.inlineEntries, current.hasSharedEntries = g.entries.inline, g.entries.isShared; current.memberCount == 0 {
		current.output = nil
	}
	hasChanged, version := !bytes.Equal(previousOutput, current.output), row.Version
	if hasChanged || version == 0 {
		version = g.index
	}
	if hasChanged && g.stage.ordered != nil {
		g.stage.replaceGroupFailure(g.index, outputKey, previousOutput, current.output)
	}
	if hasChanged && g.initialOutputs != nil && g.initialOutputs[string(outputKey)] == nil {
		g.initialOutputs[string(outputKey)] = append([]byte{}, previousOutput...)
		g.initialOutputBytes += len(outputKey) + len(previousOutput)
	}
	if current.memberCount == 0 {
		g.stage.outputs.Delete(&row)
	} else if hasChanged || !current.hasSameState(row.Value) {
		g.encoded = current.appendTo(resetSlice(g.encoded))
		current.output = decodeOutput(row.Put(g.encoded, version))
	}
	if hasChanged && g.initialOutputs == nil && g.emitsChanges() {
		g.stage.emitRow(g.index, outputKey, current.output)
	}
}

// hasSameState reports whether g equals the encoded group in all but its output, which can be large.
func (g *group) hasSameState(encoded []byte) bool {
	var previous group
	previous.decode(encoded)
	return g.memberCount == previous.memberCount && g.boundedCount == previous.boundedCount &&
		g.hasSharedEntries == previous.hasSharedEntries && bytes.Equal(g.summary, previous.summary) &&
		bytes.Equal(g.inlineEntries, previous.inlineEntries)
}

// updateOutput keeps the sums and entries of a failed group up to date, so that its repair needs no scan.
func (g *groupSet) updateOutput(current *group, outputKey []byte, deltas []delta) {
	s := g.stage
	canHaveFailure := viewlang.IsFailure(current.output)
	if canHaveFailure && g.findFailure(current.id) == nil {
		s.pipeline.failureCount--
	}
	for i := range deltas {
		if deltas[i].isFailure {
			_, failure := deltas[i].terms.ReadNext()
			g.updateEntry(current.id, &deltas[i], failureTermNumber, nil, failure)
			canHaveFailure = true
		}
	}
	var failure []byte
	if canHaveFailure {
		failure, deltas = g.findFailure(current.id), slices.DeleteFunc(deltas, func(d delta) bool { return d.isFailure })
	}
	boundaries, isAmbiguous := g.updateBoundaries(current, deltas)
	switch s.view.Kind {
	case viewlang.KindAggregate:
		g.updateAggregates(current, deltas)
	case viewlang.KindTop:
		g.updateList(current, outputKey, deltas, failure != nil || isAmbiguous)
	case viewlang.KindProjection:
		g.updateProjection(current, outputKey, deltas)
	case viewlang.KindOrdered:
		current.output = nil
	}
	switch {
	case failure != nil && current.memberCount > 1:
		current.output = viewlang.StripKnownFields(failure)
	case failure != nil:
		current.output = failure
	case isAmbiguous:
		s.reportError(outputKey, &viewlang.RowError{Reason: viewlang.ReasonDuplicateKey, Cause: errAmbiguousKey})
		current.output = s.view.EncodeFailure(outputKey, errAmbiguousKey)
	case len(current.output) > viewlang.MaxRowBytes:
		s.reportError(outputKey, &viewlang.RowError{Reason: viewlang.ReasonRowSize, Cause: viewlang.ErrRowSize})
		current.output, g.output = s.view.EncodeFailure(outputKey, viewlang.ErrRowSize), nil
	case boundaries != nil && s.consumer != nil && !viewlang.IsFailure(current.output):
		current.output = viewlang.AttachBoundaries(current.output, boundaries)
	}
	if failure == nil && viewlang.IsFailure(current.output) {
		s.pipeline.failureCount++
	}
}

// updateBoundaries returns the boundaries of the members, or that their output keys come from different values.
func (g *groupSet) updateBoundaries(current *group, deltas []delta) (common []byte, isAmbiguous bool) {
	if g.stage.view.Kind == viewlang.KindProjection {
		return nil, false
	}
	for i := range deltas {
		if boundaries := deltas[i].terms.Boundaries; len(boundaries) > 0 {
			current.boundedCount += deltas[i].getSign()
			g.updateEntry(current.id, &deltas[i], boundaryTermNumber, codec.AppendBytes(nil, boundaries), nil)
		}
	}
	if current.boundedCount < current.memberCount {
		return nil, current.boundedCount > 0
	}
	g.entryKey = appendEntryPrefix(g.entryKey[:0], current.id, boundaryTermNumber)
	if firstKey, _ := g.entries.findFirstEntry(g.entryKey); firstKey != nil {
		boundaries, keySuffix := codec.CutBytes(firstKey[len(g.entryKey):])
		return slices.Clone(boundaries), g.findNextRank(firstKey[:len(firstKey)-len(keySuffix)]) != nil
	}
	return nil, false
}

// findNextRank returns the key of the first entry with the prefix g.entryKey after those that start with rankedPrefix, or nil.
func (g *groupSet) findNextRank(rankedPrefix []byte) []byte {
	// A keySuffix follows the rank, and starts with a colon.
	return g.entries.findKey(slices.Concat(rankedPrefix, []byte{0xFF}), g.entryKey)
}

// findFailure returns a copy of the failure of the group's lowest failed input key, or nil.
func (g *groupSet) findFailure(groupID uint64) []byte {
	g.entryKey = appendEntryPrefix(g.entryKey[:0], groupID, failureTermNumber)
	_, failure := g.entries.findFirstEntry(g.entryKey)
	return slices.Clone(failure)
}

func (g *groupSet) updateAggregates(current *group, deltas []delta) {
	aggregates := g.stage.view.Aggregates
	sums := codec.NewDecoder(current.summary)
	g.output, g.summary = resetSlice(g.output), g.summary[:0]
	for number := range aggregates {
		aggregate := &aggregates[number]
		g.output = append(g.output, aggregate.Prefix...)
		sum := &g.sums[number]
		if aggregate.Function == viewlang.FunctionSum {
			sum.DecodeBinary(sums.ReadBytes())
		}
		for i := range deltas {
			switch rank, value := deltas[i].terms.ReadNext(); {
			case len(rank) == 0:
			case aggregate.Function == viewlang.FunctionSum:
				g.term.DecodeBinary(rank)
				sum.Add(&g.term, deltas[i].isRetraction)
			default:
				g.updateEntry(current.id, &deltas[i], number, rank, value)
			}
		}
		switch aggregate.Function {
		case viewlang.FunctionCount:
			g.output = strconv.AppendInt(g.output, int64(current.memberCount), 10)
		case viewlang.FunctionSum:
			g.output = sum.AppendJSON(g.output)
			g.encoded = sum.AppendBinary(g.encoded[:0])
			g.summary = codec.AppendBytes(g.summary, g.encoded)
		case viewlang.FunctionMin, viewlang.FunctionMax:
			if g.appendEntries(current.id, number, 1) == nil {
				g.output = append(g.output, "null"...)
			}
		}
	}
	g.output = append(g.output, '}')
	current.output, current.summary = g.output, g.summary
}

func (g *groupSet) updateList(current *group, outputKey []byte, deltas []delta, hasFailedMember bool) {
	view := g.stage.view
	isAffected := len(current.summary) == 0
	for i := range deltas {
		rank, value := deltas[i].terms.ReadNext()
		g.updateEntry(current.id, &deltas[i], 0, rank, value)
		isAffected = isAffected || bytes.Compare(g.entryKey, current.summary) <= 0
	}
	if hasFailedMember {
		current.summary = nil
	}
	if hasFailedMember || !isAffected {
		return
	}
	if g.defersLists && g.entries.isShared {
		if g.deferredLists == nil {
			g.deferredLists = map[string]bool{}
		}
		g.deferredLists[string(outputKey)], current.output, current.summary = true, []byte("[]"), nil
		return
	}
	g.output = append(resetSlice(g.output), '[')
	g.summary = append(g.summary[:0], g.appendEntries(current.id, 0, view.Limit)...)
	g.output = append(g.output, ']')
	g.stage.pipeline.appliedChangeCount += min(current.memberCount, view.Limit) / listEntriesPerChange
	current.output, current.summary = g.output, g.summary
}

// updateProjection fails the row if two members have different values. Their ranks are hashes of those, so the
// first entry after the first rank has another value.
func (g *groupSet) updateProjection(current *group, outputKey []byte, deltas []delta) {
	for i := range deltas {
		rank, value := deltas[i].terms.ReadNext()
		g.updateEntry(current.id, &deltas[i], 0, rank, value)
	}
	g.output = resetSlice(g.output)
	firstKey := g.appendEntries(current.id, 0, 1)
	if current.output = g.output; current.memberCount < 2 || firstKey == nil {
		return
	}
	rankEnd := len(g.entryKey) + viewlang.ValueHashBytes
	if otherKey := g.findNextRank(firstKey[:rankEnd]); otherKey != nil {
		table := g.stage.view.FromTable
		cause := fmt.Errorf("the input rows %.200q and %.200q give different values for it",
			table+string(firstKey[rankEnd:]), table+string(otherKey[rankEnd:]))
		g.stage.reportError(outputKey, &viewlang.RowError{Reason: viewlang.ReasonDuplicateKey, Cause: cause})
		current.output = g.stage.view.EncodeFailure(outputKey, cause)
	}
}

// updateEntry leaves the entry's key in g.entryKey.
func (g *groupSet) updateEntry(groupID uint64, d *delta, termNumber int, rank, value []byte) {
	key := g.buildEntryKey(groupID, d, termNumber, rank)
	if d.isRetraction {
		g.entries.deleteEntry(key)
	} else {
		g.entries.putEntry(key, value)
	}
}

func (g *groupSet) buildEntryKey(groupID uint64, d *delta, termNumber int, rank []byte) []byte {
	g.entryKey = append(append(appendEntryPrefix(g.entryKey[:0], groupID, termNumber), rank...), d.keySuffix...)
	return g.entryKey
}

func appendEntryPrefix(buffer []byte, groupID uint64, termNumber int) []byte {
	return codec.AppendUint(codec.AppendUint(buffer, groupID), termNumber)
}

// appendEntries appends the first values of a term to g.output, with commas between them. It returns
// the key of the last one if it stopped at limit or past MaxRowBytes, and nil if the entries ran out.
func (g *groupSet) appendEntries(groupID uint64, termNumber, limit int) (lastKey []byte) {
	g.entryKey = appendEntryPrefix(g.entryKey[:0], groupID, termNumber)
	for entries, count := g.entries.seekTerm(g.entryKey, limit), 0; ; {
		key, value := entries.ReadNext(g.entryKey)
		if key == nil {
			return nil
		}
		if count++; count > 1 {
			g.output = append(g.output, ',')
		}
		if g.output = append(g.output, value...); count == limit || len(g.output) > viewlang.MaxRowBytes {
			return key
		}
	}
}

package postgres

import (
	"bytes"
	"errors"
	"hash/maphash"
	"maps"
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/memory"
	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
	"github.com/betterfield/freshpath/internal/store/storage"
)

const (
	// maxLogBytes bounds the changes of one table in one transaction that a commit reads into memory. It does not
	// follow max_transaction_size, which can change while connectors are at different points of that transaction.
	maxLogBytes = 512 << 20
	// entryOverheadBytes bounds what a logEntry and its index take beyond the key and the value.
	entryOverheadBytes = 128
	// changeOverheadBytes bounds what the encoding of a change adds to its key and value.
	changeOverheadBytes = 20
)

var (
	// truncateKey is the key of the entry for a TRUNCATE.
	truncateKey = []byte{}
	keyHashSeed = maphash.MakeSeed()
)

var errTransactionTooLarge = errors.New("a transaction exceeded max_transaction_size")

// changeLog holds the converted changes of one table in one transaction. Its content does not depend on whether the
// transaction was received while it ran, with its aborted subtransactions, or after its commit.
// It has no pointer for each row, because the garbage collector would follow each many times.
type changeLog struct {
	table   *tableState
	entries []logEntry
	// content holds the keys and values of entries.
	content []byte
	// lastNumbers holds the number of the last entry with each key hash. Numbers start at 1.
	lastNumbers map[uint32]int32
	// partialRows holds the updates with unchanged TOAST values, by the number of their entry.
	partialRows map[int32]*partialRow
	// formats are those of partialRows.
	formats   []*catalog.RowFormat
	byteCount int
	// hasDroppedEntries says that neither memory nor a spool had room for one.
	hasDroppedEntries bool
	// firstChanges holds that of each leaf, if the table has a leaf index.
	firstChanges map[uint32]leafChange
	// leafRuns divides the entries by their leaf then, at least while they are within maxLogBytes.
	leafRuns []leafRun
	// spool, if set, continues entries. createSpool, unless it is nil, returns one if memory is short.
	spool       *changeSpool
	createSpool func() *changeSpool
	// checkedBytes is byteCount at the last call of createSpool.
	checkedBytes int
	// problem says why changes are missing, and newFacts are those that the table's record lacked.
	problem  string
	newFacts map[catalog.Fact]bool
	// hasWideIdentity is that of any binding of the changes.
	hasWideIdentity bool
	// earlier holds the same changes under the mapping that table replaces. It is set at the commit.
	earlier *changeLog
	// laterBytes is the size of the transaction's logs that apply after this one. It is set at the commit.
	laterBytes int
}

type leafChange struct {
	sequence int
	index    freshness.CommitIndex
}

// leafRun is a series of consecutive changes of one leaf.
type leafRun struct {
	firstSequence int
	oid           uint32
}

type logEntry struct {
	// sequence is the number of the entry's message in the transaction.
	sequence   int
	key, value contentRange
	// previousNumber is that of the previous entry with the same key hash, or zero.
	previousNumber int32
	isSuperseded   bool
}

// contentRange is a part of changeLog.content. A value follows its key, so only that of a delete is zero.
type contentRange struct{ start, end uint32 }

// partialRow is an update with unchanged TOAST values. Those are in the entry sourceNumber or, if that is
// zero, in the stored value of sourceKey.
type partialRow struct {
	fields       []catalog.Field
	formatIndex  int
	sourceKey    []byte
	sourceNumber int32
	// incomplete is set by resolveEntries.
	incomplete *incompleteRow
}

func newChangeLog(table *tableState) *changeLog {
	return &changeLog{table: table, lastNumbers: map[uint32]int32{}, partialRows: map[int32]*partialRow{}}
}

func computeKeyHash(key []byte) uint32 { return uint32(maphash.Bytes(keyHashSeed, key)) }

// addContent returns the zero range for nil, and getContent nil for the zero range.
func (l *changeLog) addContent(added []byte) contentRange {
	if added == nil {
		return contentRange{}
	}
	// The collector allows as much garbage as there is capacity, also capacity that maxLogBytes leaves unused.
	if length := len(l.content) + len(added); length > cap(l.content) && length > maxLogBytes/2 && length <= maxResidentBytes {
		l.content = append(make([]byte, 0, maxResidentBytes), l.content...)
	}
	l.content = append(memory.GrowByDoubling(l.content, len(added)), added...)
	return contentRange{start: uint32(len(l.content) - len(added)), end: uint32(len(l.content))}
}

func (l *changeLog) getContent(part contentRange) []byte {
	if part.end == 0 {
		return nil
	}
	return l.content[part.start:part.end:part.end]
}

// findLastNumber returns the number of the last entry of key, or zero.
func (l *changeLog) findLastNumber(key []byte) int32 {
	return l.findNumber(key, l.lastNumbers[computeKeyHash(key)])
}

// findNumber searches for key from the entry with number backwards.
func (l *changeLog) findNumber(key []byte, number int32) int32 {
	for number != 0 && !bytes.Equal(l.getContent(l.entries[number-1].key), key) {
		number = l.entries[number-1].previousNumber
	}
	return number
}

// markPredecessor sets isSuperseded in the previous entry with the key of entry, if there is one.
func (l *changeLog) markPredecessor(entry logEntry, isSuperseded bool) {
	if number := l.findNumber(l.getContent(entry.key), entry.previousNumber); number != 0 {
		l.entries[number-1].isSuperseded = isSuperseded
	}
}

func (l *changeLog) computeLastEntrySize() int {
	return computeEntrySize(len(l.content)-int(l.entries[len(l.entries)-1].key.start), l.partialRows[int32(len(l.entries))])
}

func computeEntrySize(contentBytes int, partial *partialRow) int {
	size := entryOverheadBytes + contentBytes
	if partial != nil {
		for _, field := range partial.fields {
			size += entryOverheadBytes/2 + len(field.Text)
		}
	}
	return size
}

func (l *changeLog) newPartialRow(sourceKey []byte, row []catalog.Field) *partialRow {
	fields := slices.Clone(row)
	for i := range fields {
		fields[i].Text = slices.Clone(fields[i].Text)
	}
	return &partialRow{fields: fields, sourceKey: slices.Clone(sourceKey), sourceNumber: l.findLastNumber(sourceKey)}
}

func (l *changeLog) noteFact(fact catalog.Fact) {
	if l.table.Shape.HasFact(fact) {
		return
	} else if l.newFacts == nil {
		l.newFacts = map[catalog.Fact]bool{}
	}
	l.newFacts[fact] = true
}

func (l *changeLog) addFormat(format *catalog.RowFormat) (formatIndex int) {
	if formatIndex = slices.Index(l.formats, format); formatIndex < 0 {
		formatIndex, l.formats = len(l.formats), append(l.formats, format)
	}
	return formatIndex
}

func (l *changeLog) noteLeaf(oid uint32, noted leafChange) {
	if l.firstChanges == nil {
		l.firstChanges = map[uint32]leafChange{}
	}
	if _, isKnown := l.firstChanges[oid]; !isKnown {
		l.firstChanges[oid] = noted
	}
	if count := len(l.leafRuns); (count == 0 || l.leafRuns[count-1].oid != oid) && !l.exceedsLimit() {
		l.leafRuns = append(l.leafRuns, leafRun{firstSequence: noted.sequence, oid: oid})
	}
}

// changesRemovedLeaf reports whether a record of table has removed a leaf since the transaction changed it.
func (l *changeLog) changesRemovedLeaf(table *tableState) bool {
	for oid, first := range l.firstChanges {
		if first.index < table.start.RemovedLeaves[oid] {
			return true
		}
	}
	return false
}

// appendEntry drops entries only after the one that exceeds maxLogBytes. A rollback that removes that one covers them
// too. value is nil for a delete, and if partial is set.
func (l *changeLog) appendEntry(sequence int, key, value []byte, partial *partialRow) {
	if l.spool == nil && l.createSpool != nil && l.byteCount >= l.checkedBytes+spoolChunkBytes {
		if l.checkedBytes, l.spool = l.byteCount, l.createSpool(); l.spool != nil {
			l.spool.firstSequence = sequence
		}
	}
	if l.spool != nil && (!l.spool.hasFailed || !l.exceedsLimit()) {
		l.spool.appendEntry(sequence, key, value, partial)
		return
	} else if l.spool != nil || l.byteCount > maxResidentBytes+spoolChunkBytes {
		l.hasDroppedEntries = true
		return
	}
	hash, number := computeKeyHash(key), int32(len(l.entries)+1)
	entry := logEntry{sequence: sequence, key: l.addContent(key), value: l.addContent(value), previousNumber: l.lastNumbers[hash]}
	l.markPredecessor(entry, true)
	l.entries, l.lastNumbers[hash] = append(memory.GrowByDoubling(l.entries, 1), entry), number
	if partial != nil {
		l.partialRows[number] = partial
	}
	l.byteCount += l.computeLastEntrySize()
}

// removeEntries undoes the messages from sequence on.
func (l *changeLog) removeEntries(sequence int) {
	maps.DeleteFunc(l.firstChanges, func(_ uint32, first leafChange) bool { return first.sequence >= sequence })
	for len(l.leafRuns) > 0 && l.leafRuns[len(l.leafRuns)-1].firstSequence >= sequence {
		l.leafRuns = l.leafRuns[:len(l.leafRuns)-1]
	}
	if l.spool != nil && sequence > l.spool.firstSequence {
		l.spool.removeEntries(sequence)
		return
	}
	l.closeSpool()
	for last := len(l.entries) - 1; last >= 0 && l.entries[last].sequence >= sequence; last-- {
		entry := l.entries[last]
		l.markPredecessor(entry, false)
		hash := computeKeyHash(l.getContent(entry.key))
		if l.lastNumbers[hash] = entry.previousNumber; entry.previousNumber == 0 {
			delete(l.lastNumbers, hash)
		}
		l.byteCount -= l.computeLastEntrySize()
		delete(l.partialRows, int32(last+1))
		l.entries, l.content = l.entries[:last], l.content[:entry.key.start]
	}
	l.checkedBytes = min(l.checkedBytes, l.byteCount)
}

// exceedsLimit can be false for a log that loadSpool would take past maxLogBytes.
func (l *changeLog) exceedsLimit() bool { return l.countBytes() > maxLogBytes }

// countBytes includes the spool.
func (l *changeLog) countBytes() int {
	if l.spool == nil {
		return l.byteCount
	}
	return l.byteCount + l.spool.last.byteCount
}

// isReplayable reports whether visitEntries gives the whole effect of the transaction.
func (l *changeLog) isReplayable() bool {
	return l.problem == "" && !l.hasDroppedEntries && len(l.partialRows) == 0 && l.findLastNumber(truncateKey) == 0 &&
		(l.spool == nil || !l.spool.hasOtherCalls)
}

// takeEntries moves the entries to a log that only supports visitEntries and closeSpool.
func (l *changeLog) takeEntries() *changeLog {
	taken := &changeLog{entries: l.entries, content: l.content, spool: l.spool}
	l.entries, l.content, l.spool = nil, nil, nil
	return taken
}

// visitEntries passes the key and the value of each entry to visit, in their order. It may be called once.
func (l *changeLog) visitEntries(visit func(key, value []byte) error) error {
	for _, entry := range l.entries {
		if err := visit(l.getContent(entry.key), l.getContent(entry.value)); err != nil {
			return err
		}
	}
	if l.entries, l.content = nil, nil; l.spool == nil {
		return nil
	}
	return l.spool.visitCalls(func(call *spooledCall) error { return visit(call.key, call.value) })
}

// addPreviousSizes adds to a result of resolveEntries what staging the entries would add.
func (l *changeLog) addPreviousSizes(store *storage.Store, byteCount, maxBytes int) (int, error) {
	status := l.table.describeRows()
	for _, entry := range l.entries {
		if key := l.getContent(entry.key); !entry.isSuperseded && l.table.stagesKey(key) {
			stored, err := readStoredRow(store, key)
			if err != nil {
				return 0, err
			} else if byteCount += len(status.ResolveRow(stored).Value); byteCount > maxBytes {
				return 0, errTransactionTooLarge
			}
		}
	}
	return byteCount, nil
}

// needsStore reports whether resolveEntries can read the Store.
func (l *changeLog) needsStore() bool {
	return l.spool != nil || l.findLastNumber(truncateKey) != 0 || len(l.partialRows) > 0
}

// resolveEntries leaves the net effect of the transaction in the entries that are not superseded, and returns its
// encoded size, or errTransactionTooLarge if that exceeds maxBytes. store must hold every commit before index.
func (l *changeLog) resolveEntries(store *storage.Store, index freshness.CommitIndex, maxBytes int) (byteCount int, err error) {
	if l.exceedsLimit() {
		return 0, errTransactionTooLarge
	}
	truncateNumber := int(l.findLastNumber(truncateKey))
	countEntry := func(entry *logEntry) error {
		if !entry.isSuperseded {
			byteCount += len(l.getContent(entry.key)) + len(l.getContent(entry.value)) + changeOverheadBytes
		}
		if byteCount > maxBytes || l.byteCount > maxLogBytes {
			return errTransactionTooLarge
		}
		return nil
	}
	for i := range l.entries {
		entry := &l.entries[i]
		if i < truncateNumber {
			entry.value, entry.isSuperseded = contentRange{}, entry.isSuperseded || bytes.Equal(l.getContent(entry.key), truncateKey)
		} else if partial := l.partialRows[int32(i+1)]; partial != nil {
			value, err := l.resolvePartialRow(store, index, l.getContent(entry.key), partial)
			if err != nil {
				return 0, err
			}
			if partial.incomplete != nil && !entry.isSuperseded {
				byteCount += len(partial.incomplete.known)
			}
			entry.value, l.byteCount = l.addContent(value), l.byteCount+len(value)
		}
		if err := countEntry(entry); err != nil {
			return 0, err
		}
	}
	if truncateNumber != 0 {
		err = scanRows(store, l.table.name+":", func(key, _ []byte) error {
			if l.findLastNumber(key) != 0 {
				return nil
			}
			l.entries = append(l.entries, logEntry{key: l.addContent(key)})
			return countEntry(&l.entries[len(l.entries)-1])
		})
	}
	return byteCount, err
}

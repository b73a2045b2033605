package postgres

import (
	"errors"
	"slices"

	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
	"github.com/betterfield/freshpath/internal/store/storage"
)

const (
	// maxLogBytes bounds the memory for the changes of one table in one transaction. It does not follow
	// max_transaction_size, which can change while connectors are at different points of that transaction.
	maxLogBytes = 512 << 20
	// entryOverheadBytes is about what a logEntry and its index take beyond the key and the value.
	entryOverheadBytes = 128
	// changeOverheadBytes bounds what the encoding of a change adds to its key and value.
	changeOverheadBytes = 20
	// truncateKey is the key of the entry for a TRUNCATE.
	truncateKey = ""
)

var errTransactionTooLarge = errors.New("a transaction exceeded max_transaction_size")

// changeLog holds the converted changes of one table in one transaction. Its content does not depend on whether the
// transaction was received while it ran, with its aborted subtransactions, or after its commit.
type changeLog struct {
	table   *tableState
	entries []logEntry
	// lastNumbers holds the number of the last entry of each key. Numbers start at 1.
	lastNumbers map[string]int32
	byteCount   int
	// problem says why changes are missing, and newFacts are those that the table's record lacked.
	problem  string
	newFacts map[catalog.Fact]bool
}

type logEntry struct {
	// sequence is the number of the entry's message in the transaction.
	sequence int
	key      string
	// value is nil for a delete.
	value   []byte
	partial *partialRow
	// previousNumber is that of the entry that this one supersedes, or zero.
	previousNumber int32
	isSuperseded   bool
}

// partialRow is an update with unchanged TOAST values. Those are in the entry sourceNumber or, if that is
// zero, in the stored value of sourceKey.
type partialRow struct {
	fields       []catalog.Field
	sourceKey    string
	sourceNumber int32
}

func (e *logEntry) computeSize() int {
	size := entryOverheadBytes + len(e.key) + len(e.value)
	if e.partial != nil {
		for _, field := range e.partial.fields {
			size += entryOverheadBytes/2 + len(field.Text)
		}
	}
	return size
}

func (l *changeLog) newPartialRow(sourceKey string, row []catalog.Field) *partialRow {
	fields := slices.Clone(row)
	for i := range fields {
		fields[i].Text = slices.Clone(fields[i].Text)
	}
	return &partialRow{fields: fields, sourceKey: sourceKey, sourceNumber: l.lastNumbers[sourceKey]}
}

func (l *changeLog) noteFact(fact catalog.Fact) {
	if l.table.facts[fact] {
		return
	} else if l.newFacts == nil {
		l.newFacts = map[catalog.Fact]bool{}
	}
	l.newFacts[fact] = true
}

// appendEntry drops entries after the one that exceeds maxLogBytes. A rollback that removes that one covers them too.
func (l *changeLog) appendEntry(entry logEntry) {
	if l.byteCount > maxLogBytes {
		return
	}
	if entry.previousNumber = l.lastNumbers[entry.key]; entry.previousNumber != 0 {
		l.entries[entry.previousNumber-1].isSuperseded = true
	}
	if len(l.entries) == cap(l.entries) {
		// append grows a large slice by a quarter, and the copies would hold up the WAL sender.
		l.entries = slices.Grow(l.entries, len(l.entries)+1)
	}
	l.entries, l.byteCount = append(l.entries, entry), l.byteCount+entry.computeSize()
	l.lastNumbers[entry.key] = int32(len(l.entries))
}

// removeEntries undoes the messages from sequence on.
func (l *changeLog) removeEntries(sequence int) {
	for last := len(l.entries) - 1; last >= 0 && l.entries[last].sequence >= sequence; last-- {
		entry := l.entries[last]
		delete(l.lastNumbers, entry.key)
		if entry.previousNumber != 0 {
			l.lastNumbers[entry.key], l.entries[entry.previousNumber-1].isSuperseded = entry.previousNumber, false
		}
		l.entries, l.byteCount = slices.Delete(l.entries, last, last+1), l.byteCount-entry.computeSize()
	}
}

// needsStore reports whether resolveEntries reads the Store.
func (l *changeLog) needsStore() bool {
	return l.lastNumbers[truncateKey] != 0 || slices.ContainsFunc(l.entries, func(entry logEntry) bool { return entry.partial != nil })
}

// resolveEntries leaves the net effect of the transaction in the entries that are not superseded, and returns its
// encoded size, or errTransactionTooLarge if that exceeds maxBytes. store must hold every earlier commit.
func (l *changeLog) resolveEntries(store *storage.Store, maxBytes int) (byteCount int, err error) {
	truncateNumber := int(l.lastNumbers[truncateKey])
	countEntry := func(entry *logEntry) error {
		if !entry.isSuperseded {
			byteCount += len(entry.key) + len(entry.value) + changeOverheadBytes
		}
		if byteCount > maxBytes || l.byteCount > maxLogBytes {
			return errTransactionTooLarge
		}
		return nil
	}
	for i := range l.entries {
		entry := &l.entries[i]
		if i < truncateNumber {
			entry.value, entry.isSuperseded = nil, entry.isSuperseded || entry.key == truncateKey
		} else if entry.partial != nil {
			previous, err := l.readSource(store, entry.partial)
			if err != nil {
				return 0, err
			}
			entry.value = l.table.Shape.EncodeValue([]byte(entry.key), entry.partial.fields, previous)
			l.byteCount += len(entry.value)
		}
		if err := countEntry(entry); err != nil {
			return 0, err
		}
	}
	if truncateNumber != 0 {
		err = scanRows(store, l.table.name+":", func(key, _ []byte) error {
			if l.lastNumbers[string(key)] != 0 {
				return nil
			}
			l.entries = append(l.entries, logEntry{key: string(key)})
			return countEntry(&l.entries[len(l.entries)-1])
		})
	}
	return byteCount, err
}

// readSource returns the value before an update, or nil if that is unknown.
func (l *changeLog) readSource(store *storage.Store, row *partialRow) ([]byte, error) {
	if row.sourceNumber != 0 {
		return l.entries[row.sourceNumber-1].value, nil
	}
	value, version, err := store.Get([]byte(row.sourceKey))
	if l.table.isLoading() && version <= l.table.start.Load {
		return nil, err
	}
	return value, err
}

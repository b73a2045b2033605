package postgres

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/memory"
	"github.com/betterfield/freshpath/internal/store/storage"
)

// The leaf index lists the keys of each partition, so that its removal needs neither its bounds nor a scan of the
// table. An entry is a private row with an empty value. It is written, loaded and patched as the table's own rows are.

// leafKeyPrefix, a table, a colon, the OID of a leaf and a key name an entry.
const leafKeyPrefix = "\x00postgres-leaf:"

var errKeyInDefaultLeaf = errors.New("a default partition has a key of a removed one")

func formatLeafIndexPrefix(table string) string { return leafKeyPrefix + table + ":" }

func appendLeafKey(buffer []byte, table string, leafOID uint32, key []byte) []byte {
	buffer = append(append(append(buffer, leafKeyPrefix...), table...), ':')
	return append(binary.BigEndian.AppendUint32(buffer, leafOID), key...)
}

// addLeafEntries adds the entry of each updated row, under tableState.needsLeafEntries. A scan can miss such a row,
// which has moved between its statements, and would then delete or omit the entry. It must follow loadSpool, and
// returns what it adds to the result of resolveEntries.
func (l *changeLog) addLeafEntries() (byteCount int) {
	if len(l.leafRuns) == 0 || l.exceedsLimit() {
		return 0
	}
	l.createSpool = nil
	runs := l.leafRuns
	var leafKey []byte
	for _, entry := range l.entries {
		for len(runs) > 1 && runs[1].firstSequence <= entry.sequence {
			runs = runs[1:]
		}
		if key := l.getContent(entry.key); !entry.isSuperseded && !keyspace.IsPrivate(key) {
			if leafKey = appendLeafKey(leafKey[:0], l.table.name, runs[0].oid, key); l.findLastNumber(leafKey) == 0 {
				l.appendEntry(entry.sequence, leafKey, []byte{}, nil)
				byteCount += len(leafKey) + changeOverheadBytes
			}
		}
	}
	return byteCount
}

// visitRemovedKeys passes the key of each row of the leaves removedOIDs, and that of its entry, to visit.
func visitRemovedKeys(
	store *storage.Store, table *tableState, removedOIDs []uint32, visit func(key []byte) error,
) error {
	var defaultKey []byte
	for _, oid := range removedOIDs {
		prefix := appendLeafKey(nil, table.name, oid, nil)
		err := scanRows(store, string(prefix), func(leafKey, _ []byte) error {
			for _, defaultOID := range table.DefaultLeaves {
				defaultKey = appendLeafKey(defaultKey[:0], table.name, defaultOID, leafKey[len(prefix):])
				if version, err := store.GetVersion(defaultKey); err != nil {
					return err
				} else if version != 0 {
					return errKeyInDefaultLeaf
				}
			}
			if err := visit(leafKey[len(prefix):]); err != nil {
				return err
			}
			return visit(leafKey)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// removeLeaves deletes the rows of the leaves removedOIDs at index, or leaves them to a backlog. The Store must hold
// every earlier commit.
func (d *decoder) removeLeaves(index freshness.CommitIndex, table *tableState, removedOIDs []uint32) error {
	var keys [][]byte
	byteCount := int64(0)
	err := visitRemovedKeys(d.Store, table, removedOIDs, func(key []byte) error {
		// The limit of a frame covers all tables of one record commit.
		byteCount += int64(len(key) + changeOverheadBytes)
		if byteCount > table.MaxTransactionSize || byteCount+int64(len(d.pending)) > config.MaxMaxTransactionSize {
			return errTransactionTooLarge
		}
		keys = append(memory.GrowByDoubling(keys, 1), slices.Clone(key))
		return nil
	})
	if errors.Is(err, errTransactionTooLarge) || errors.Is(err, errKeyInDefaultLeaf) {
		return d.beginBacklog(index, table, backlog{Cause: "a partition was removed", Leaves: removedOIDs}, nil)
	}
	d.pending = memory.GrowByDoubling(d.pending, int(byteCount))
	for i := 0; i < len(keys) && err == nil; i++ {
		err = d.writeRow(index, table, keys[i], nil)
	}
	return err
}

package postgres

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/tablestatus"
	"github.com/betterfield/freshpath/internal/store/storage"
)

// The prefixes of the private keys of a Store. All sort after checkpointKey.
const (
	// startKeyPrefix and a table name the row of its startIndexes.
	startKeyPrefix = "\x00postgres-start:"
	// tombstoneKeyPrefix and the hash of a key name a row whose version is that of the key's deletion during a load.
	tombstoneKeyPrefix = "\x00postgres-deleted:"
	// failureKeyPrefix and the hash of a key name a row that holds the key while its value is a row failure.
	failureKeyPrefix = "\x00postgres-failed:"
	// incompleteKeyPrefix and the hash of a key name the row of its incompleteRow.
	incompleteKeyPrefix = "\x00postgres-incomplete:"
)

func formatPrivateKey(prefix string, key []byte) []byte {
	return formatHashedKey(prefix, string(keyspace.GetTable(key)), key)
}

// formatTombstoneKey takes the key of a row of table, or of its entry in the leaf index.
func formatTombstoneKey(table string, key []byte) []byte {
	return formatHashedKey(tombstoneKeyPrefix, table, key)
}

func formatHashedKey(prefix, table string, key []byte) []byte {
	hash := sha256.Sum256(key)
	return append([]byte(prefix+table+":"), hash[:16]...)
}

// tableState is a record as of one commit of the stream. It is immutable.
type tableState struct {
	name string
	*record
	start startIndexes
	// backlogLog holds the changes of start.Backlog, if this session has decoded them, until a loader takes them.
	backlogLog chan *changeLog
	// backlogBytes is the memory of that log.
	backlogBytes int
	// isEarlier marks a result of newEarlierState.
	isEarlier bool
}

// startIndexes is what the stream adds to a record. The indexes are zero for what a snapshot of all tables has loaded.
type startIndexes struct {
	// Load is the index of the record that began the load. The maps hold those of the later records that have added a
	// leaf, removed one or added a column.
	Load          freshness.CommitIndex
	Leaves        map[uint32]freshness.CommitIndex
	RemovedLeaves map[uint32]freshness.CommitIndex `json:",omitempty"`
	Columns       map[string]freshness.CommitIndex `json:",omitempty"`
	Backlog       backlog                          `json:",omitzero"`
	// IsStaging says that each change of a row is stored as a tablestatus.StagedRow.
	IsStaging bool `json:",omitempty"`
	// HasEarlierRows says that the previous values are of an earlier mapping. Earlier is set while they are current.
	HasEarlierRows bool          `json:",omitempty"`
	Earlier        *startIndexes `json:",omitempty"`
	// These are from tablestatus.Status.
	Switch      freshness.CommitIndex    `json:",omitempty"`
	AddedFields []tablestatus.AddedField `json:",omitempty"`
}

// backlog is the last load that a commit of the stream began, without a new token.
type backlog struct {
	Index freshness.CommitIndex
	// Cause is empty once it has ended.
	Cause string
	// Leaves, unless it is nil, says that it only has to delete the rows of these.
	Leaves []uint32
	// AddedLeaves, unless it is nil, says that it only has to read the rows of these.
	AddedLeaves []uint32 `json:",omitempty"`
	// AwaitsWriters says that the stream omits some changes of transactions that were open at Index.
	AwaitsWriters bool `json:",omitempty"`
}

// clone returns a state that the caller may change.
func (t *tableState) clone() *tableState {
	next := new(*t)
	next.start.Leaves, next.start.RemovedLeaves = copyMap(t.start.Leaves), copyMap(t.start.RemovedLeaves)
	next.start.Columns, next.start.AddedFields = copyMap(t.start.Columns), slices.Clone(t.start.AddedFields)
	return next
}

// copyMap never returns nil.
func copyMap[K comparable, V any](source map[K]V) map[K]V { return maps.Collect(maps.All(source)) }

func (t *tableState) hasBacklog() bool { return t.start.Backlog.Cause != "" }

func (t *tableState) isLoading() bool { return t.record.isLoading() || t.hasBacklog() }

// needsLeafEntries reports whether the leaf index may lack the entry of an existing row.
func (t *tableState) needsLeafEntries() bool {
	return t.HasLeafIndex && (t.isLoading() || t.UsesBindingsRules && t.UnconfirmedLeaves != nil)
}

func (t *tableState) needsCleanup() bool {
	return t.start.Switch != 0 && t.Shape != nil && !t.isLoading()
}

// getLoadIndex returns the index after which the stream has carried every change of the table.
func (t *tableState) getLoadIndex() freshness.CommitIndex {
	return max(t.start.Load, t.start.Backlog.Index)
}

// getLoadID changes whenever the rows that a loader has read become outdated, or lack a column. It accepts a nil t.
func (t *tableState) getLoadID() string {
	if t == nil || t.start.Backlog.Index == 0 && len(t.start.Columns) == 0 {
		return t.getRecord().getToken()
	}
	return fmt.Sprint(t.Token, "/", t.start.Backlog.Index, "/", len(t.start.Columns))
}

// stagesKey is false for an entry of the leaf index.
func (t *tableState) stagesKey(key []byte) bool { return t.start.IsStaging && !keyspace.IsPrivate(key) }

// describeRows returns a status that resolves the stored rows.
func (t *tableState) describeRows() *tablestatus.Status {
	return &tablestatus.Status{SwitchIndex: t.start.Switch, AddedFields: t.start.AddedFields}
}

// describeRefusal returns the cause in the table's status row. It accepts a nil t.
func (t *tableState) describeRefusal() string {
	if t == nil {
		return "it is not loaded"
	} else if t.start.Earlier != nil {
		return t.Suspension
	} else if t.hasBacklog() {
		return "it is being loaded, because " + t.start.Backlog.Cause
	}
	return t.record.describeRefusal()
}

// takeBacklogLog returns nil if there is none, or an earlier call has taken it.
func (t *tableState) takeBacklogLog() *changeLog {
	select {
	case log := <-t.backlogLog:
		return log
	default:
		return nil
	}
}

// getRecord accepts a nil t.
func (t *tableState) getRecord() *record {
	if t == nil {
		return nil
	}
	return t.record
}

// loadTableStates reads c.tables and c.failedRows from the Store.
func (c *Connector) loadTableStates() error {
	tables := map[string]*tableState{}
	err := scanRows(c.Store, systemKeyPrefix+recordPrefix, func(key, value []byte) (err error) {
		state := &tableState{name: string(key[len(systemKeyPrefix+recordPrefix):])}
		if state.record, err = decodeRecord(slices.Clone(value)); err != nil {
			return err
		}
		tables[state.name] = state
		encoded, version, err := c.Get([]byte(startKeyPrefix + state.name))
		if err != nil || version == 0 {
			return err
		}
		return json.Unmarshal(encoded, &state.start)
	})
	if err != nil {
		return err
	}
	c.tables.Store(tables)
	c.failedRows.clear()
	return scanRows(c.Store, failureKeyPrefix, func(_, key []byte) error {
		value, _, err := readNextValue(c.Store, key)
		c.failedRows.recordValue(key, value)
		return err
	})
}

// scanRows is storage.Store.ScanPrefix, ended by the first error of visit.
func scanRows(store *storage.Store, prefix string, visit func(key, value []byte) error) error {
	var visitErr error
	err := store.ScanPrefix([]byte(prefix), func(key, value []byte, _ freshness.CommitIndex) bool {
		visitErr = visit(key, value)
		return visitErr == nil
	})
	return cmp.Or(err, visitErr)
}

func readStoredRow(store *storage.Store, key []byte) (tablestatus.Row, error) {
	value, version, err := store.Get(key)
	return tablestatus.Row{Value: value, IsFound: version != 0, Version: version}, err
}

// readNextValue is storage.Store.Get, with the next value of a staged row.
func readNextValue(store *storage.Store, key []byte) ([]byte, freshness.CommitIndex, error) {
	value, version, err := store.Get(key)
	return selectNextValue(value), version, err
}

func selectNextValue(stored []byte) []byte {
	if staged, isStaged := tablestatus.DecodeStagedRow(stored); isStaged {
		return staged.Next
	}
	return stored
}

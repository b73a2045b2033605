package postgres

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/tablestatus"
	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
)

// A mapping with the same table and keys is loaded beside the earlier one, which stays current until the switch. Each
// change is converted under both, into the previous and the next value of a staged row. The earlier mapping keeps its
// record, token and start indexes, so a transaction that spans the new record loses no change.

// maxEarlierRecordBytes leaves room for two shapes in one record.
const maxEarlierRecordBytes = keyspace.MaxValueBytes / 4

// listEarlierMappings returns the mappings that the catalog must describe beside those of a.cfg.
func (a *agreement) listEarlierMappings() (mappings []config.PostgresTable) {
	for _, mapping := range a.cfg.Postgres.Tables {
		if earlier := a.records[mapping.GetName()].findEarlierRecord(formatMapping(&mapping)); earlier != nil {
			mappings = append(mappings, earlier.Shape.DescribeMapping(earlier.mapsAllColumns()))
		}
	}
	return mappings
}

// findEarlierRecord returns the record that may be served while mapping is loaded, or nil. It accepts a nil r.
func (r *record) findEarlierRecord(mapping string) *record {
	switch {
	case r == nil || r.Mapping == "":
		return nil
	case r.Mapping == mapping:
		return r.Earlier
	case !r.IsLoaded || r.Shape == nil || r.UnconfirmedLeaves != nil || r.Suspension != "" ||
		len(r.encoded) > maxEarlierRecordBytes:
		return nil
	}
	return r
}

// canServeBeside reports whether r has the keys of next, and still describes its table in inspected.
func (r *record) canServeBeside(next *catalog.Shape, inspected *catalog.Catalog, table string) bool {
	current := inspected.EarlierShapes[table]
	return r != nil && current != nil && r.Shape.HasSameKeys(next) && len(current.Leaves) == len(r.Shape.Leaves) &&
		r.Shape.FindReloadCause(current) == "" && r.Shape.KeepsUniqueKey(current)
}

// listUnservedViews returns the views that must wait for the switch of a mapping in planned.
func (a *agreement) listUnservedViews(planned map[string]record) []string {
	tables := slices.DeleteFunc(slices.Collect(maps.Keys(planned)),
		func(table string) bool { return planned[table].Earlier == nil })
	return a.catalog.ListViewsOfNewMappings(tables)
}

// newEarlierState returns nil unless t follows an earlier mapping.
func (t *tableState) newEarlierState() *tableState {
	if t.start.Earlier == nil {
		return nil
	}
	return &tableState{name: t.name, record: t.Earlier, start: *t.start.Earlier, isEarlier: true}
}

// pairEarlierLogs moves each log of an earlier mapping into that of its table's new mapping.
func (d *decoder) pairEarlierLogs(t *transaction) {
	for _, log := range slices.Clone(t.logs) {
		current := d.tableStates[log.table.name]
		if current != nil && current.start.Earlier != nil && log.table.Token == current.EarlierToken {
			log.table = current.newEarlierState()
			t.getLog(current, nil).earlier = log
		}
	}
}

// hasOnlyEarlierKeys reports whether the transaction has changed a key only before the record of the new mapping.
func (l *changeLog) hasOnlyEarlierKeys() bool {
	return l.earlier != nil && slices.ContainsFunc(l.earlier.entries, func(entry logEntry) bool {
		return l.findLastNumber(l.earlier.getContent(entry.key)) == 0
	})
}

// resolveEarlierLog adds the size of the previous values to byteCount, a result of resolveEntries. It returns
// errTransactionTooLarge if the earlier mapping cannot follow the transaction.
func (d *decoder) resolveEarlierLog(index freshness.CommitIndex, log *changeLog, byteCount, maxBytes int) (int, error) {
	earlier := log.earlier
	if earlier == nil {
		return byteCount, nil
	} else if err := earlier.loadSpool(); err != nil {
		return 0, err
	} else if earlier.findLastNumber(truncateKey) != 0 || earlier.changesRemovedLeaf(earlier.table) {
		return 0, errTransactionTooLarge
	}
	earlierBytes, err := earlier.resolveEntries(d.Store, index, maxBytes-byteCount)
	return byteCount + earlierBytes, err
}

// findEarlierRow reports false unless the transaction has changed key under an earlier mapping.
func (l *changeLog) findEarlierRow(index freshness.CommitIndex, key []byte) (_ tablestatus.Row, isChanged bool) {
	if l.earlier == nil || keyspace.IsPrivate(key) {
		return tablestatus.Row{}, false
	}
	number := l.earlier.findLastNumber(key)
	if number == 0 {
		return tablestatus.Row{}, false
	}
	value := l.earlier.getContent(l.earlier.entries[number-1].value)
	return tablestatus.Row{Value: value, IsFound: value != nil, Version: index}, true
}

// writeBothValues applies a change from the stream under the earlier mapping and the new one.
func (d *decoder) writeBothValues(
	index freshness.CommitIndex, table *tableState, key []byte, previous tablestatus.Row, next []byte,
) {
	staged := tablestatus.StagedRow{Previous: previous, Next: next, ReplacesPrevious: true}
	d.stagedValue = staged.AppendTo(d.stagedValue[:0])
	d.pending = d.pending.AppendSet(index, key, d.stagedValue)
	d.getStatus(table.name).markReplaced(index)
	d.indexFailure(index, key, next)
}

// writeOnlyEarlierKeys applies the changes that precede the record of the new mapping. Their next values are unknown,
// so the load starts again. It has waited for this transaction, and read nothing yet.
func (d *decoder) writeOnlyEarlierKeys(index freshness.CommitIndex, log *changeLog) error {
	if !log.hasOnlyEarlierKeys() {
		return nil
	}
	for _, entry := range log.earlier.entries {
		key := log.earlier.getContent(entry.key)
		if row, isChanged := log.findEarlierRow(index, key); isChanged && !entry.isSuperseded &&
			log.findLastNumber(key) == 0 {
			d.writeBothValues(index, log.table, key, row, nil)
		}
	}
	return d.restartLoad(index, log.table)
}

// mapsAllColumns reports whether the result of formatMapping ends with no Columns and no ValueColumn. TakesNewColumns
// describes the mapping with which the table was loaded, and no record from before version.Partitions has it.
func (r *record) mapsAllColumns() bool { return strings.HasSuffix(r.Mapping, ` [] ""}`) }

func formatMapping(mapping *config.PostgresTable) string { return fmt.Sprintf("%q", *mapping) }

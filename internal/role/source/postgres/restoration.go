package postgres

import (
	"bytes"
	"context"
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/tablestatus"
)

// Between DDL and its record, every connector overwrites rows of the table, because one that has not noticed the DDL
// yet must publish the same changes. Those keys, often the busiest, would have no value during the load. So a connector
// that has noticed it keeps their earlier rows, and the first patch with those restores them as the previous values.

// maxRestorationBytes bounds those rows. Beyond it, their keys are refused until the load ends.
const maxRestorationBytes = keyspace.MaxValueBytes

// restoration holds the rows of an outdated table that have been overwritten since it was valid.
type restoration struct {
	// rows is the content of a patchRestoration. Its first change has no key, and holds the tablestatus.Interval.
	rows change.Batch
	keys map[string]bool
	// offeredLoadID is the last load for which a loader has got rows.
	offeredLoadID string
}

func newRestoration(valid tablestatus.Interval) *restoration {
	header := change.Change{Index: valid.Through, Value: codec.AppendUint(nil, valid.From)}
	return &restoration{rows: change.Batch(nil).Append(header), keys: map[string]bool{}}
}

// isBehindPeer reports whether another connector had published a commit after index when the session began. That one
// can serve the table at a later index, which a restoration of this connector would take from it.
func (g *gate) isBehindPeer(index freshness.CommitIndex) bool {
	return slices.ContainsFunc(g.known, func(known *checkpoint) bool {
		return known.offset == g.offset && known.computeIndex(known.last.lsn) > index
	})
}

// saveOverwrittenRows must precede the application of the pending changes, and follow addStatuses. It offers no rows
// beside an earlier mapping, whose previous values are current.
func (g *gate) saveOverwrittenRows() error {
	for name, status := range g.statuses {
		saved, table := status.restoration, g.tableStates[name]
		if saved == nil {
			continue
		}
		prefix := []byte(name + ":")
		for next := range g.pending.All() {
			if !bytes.HasPrefix(next.Key, prefix) || tablestatus.IsStaged(next.Value) || saved.keys[string(next.Key)] {
				continue
			} else if len(saved.rows) > maxRestorationBytes {
				status.restoration = nil
				break
			}
			stored, err := readStoredRow(g.Store, next.Key)
			if err != nil {
				return err
			}
			saved.addRow(next.Key, table.describeRows().ResolveRow(stored))
		}
		if status.restoration != nil && len(saved.keys) > 0 && table.start.IsStaging && table.start.Earlier == nil &&
			saved.offeredLoadID != table.getLoadID() {
			saved.offeredLoadID = table.getLoadID()
			g.restorations.Store(saved.offeredLoadID, saved.rows)
		}
	}
	return nil
}

func (r *restoration) addRow(key []byte, row tablestatus.Row) {
	saved := change.Change{Index: row.Version, Key: key, Value: row.Value}
	if !row.IsFound {
		saved.Kind = change.KindDelete
	}
	r.rows, r.keys[string(key)] = r.rows.Append(saved), true
}

// sendRestoration reports whether this connector had rows to restore. The table then gets another load.
func (l *loader) sendRestoration(ctx context.Context) (isSent bool, _ error) {
	rows, isFound := l.restorations.LoadAndDelete(l.table.getLoadID())
	if !isFound {
		return false, nil
	}
	return true, l.commitPatch(ctx, patchRestoration, rows.(change.Batch))
}

// restorePreviousRows starts the load again at index, because the version of each restored key is then that of no
// change.
func (d *decoder) restorePreviousRows(index freshness.CommitIndex, table *tableState, rows change.Batch) error {
	header, _ := rows.CutFirst()
	from, _ := codec.CutUint(header.Value)
	err := d.visitStoredRows(table, rows, func(saved *change.Change, stored tablestatus.Row) error {
		staged := tablestatus.StagedRow{ReplacesPrevious: true, Next: selectNextValue(stored.Value)}
		staged.Previous = tablestatus.Row{Value: saved.Value, IsFound: saved.Kind == change.KindSet,
			Version: saved.Index}
		if !staged.Previous.IsFound {
			staged.Previous.Version = header.Index
		}
		d.pending = d.pending.AppendSet(index, saved.Key, staged.AppendTo(nil))
		return nil
	})
	if err != nil {
		return err
	}
	if status := d.getStatus(table.name); status.LastValid.IsSet() {
		status.LastValid = tablestatus.Interval{From: freshness.CommitIndex(from), Through: header.Index}
		status.restoration, status.changedAt = nil, 0
	}
	return d.restartLoad(index, table)
}

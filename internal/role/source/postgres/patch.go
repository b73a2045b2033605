package postgres

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/memory"
	"github.com/betterfield/freshpath/internal/protocol/tablestatus"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
	"github.com/betterfield/freshpath/internal/store/storage"
)

// A patch is a logical message with which one connector's loader changes the rows of all. It travels in the WAL, so
// every connector applies it at the same commit. Every role may emit a message and some may read a load's ID, so a
// patch counts only if its transaction writes a system row.
//
// It holds an empty string, a patchKind, the ID of the load and a compressed change.Batch. That of a record without
// recordExtension.Mapping is of kind patchRows, and holds only the ID and the plain batch.
type patchKind uint8

const (
	// In patchRows, the Index of a change is the version that its key must have, or zero if the key must not have
	// changed since the load began.
	patchRows patchKind = iota
	patchBacklogEnd
	// patchCleanup has the keys of staged rows after their switch, and replaces those by plain ones.
	patchCleanup
	patchCleanupEnd
	// patchRestoration has restoration.rows.
	patchRestoration
	// patchDeltas is patchRows without versions, and with each value as a delta from the stored one. Every connector
	// has the same stored value unless the key has changed since the load began.
	patchDeltas
)

const (
	// patchBytes bounds the time for which one patch delays the commits after it.
	patchBytes = 512 << 10
	// maxPatchRate bounds the changes of a load, and maxPatchWALRate their WAL, in bytes per second.
	maxPatchRate    = 96 << 20
	maxPatchWALRate = 8 << 20
	// maxCleanupRate replaces maxPatchRate after a switch. No read waits for those patches, but a view that is still
	// applying the switch would have to apply them too before it is current.
	maxCleanupRate = 4 << 20
	// The stored rows of a patch are read on up to maxLookupCount goroutines, because every later commit waits for
	// that.
	maxLookupCount, minRowsPerLookup = 4, 512
	// maxDeltaFactor is about the most by which a patch is smaller than the rows that it writes.
	maxDeltaFactor = 16
	// maxDecodedPatchBytes exceeds patchBytes and one row.
	maxDecodedPatchBytes = 4 * keyspace.MaxValueBytes
)

// The options are valid.
var (
	getPatchEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
		return encoder
	})
	getPatchDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxDecodedPatchBytes),
			zstd.WithDecoderConcurrency(1))
		return decoder
	})
)

func encodePatch(table *tableState, kind patchKind, changes change.Batch) []byte {
	if table.Mapping == "" && kind == patchRows {
		return append(codec.AppendBytes(nil, table.getLoadID()), changes...)
	}
	header := codec.AppendBytes(codec.AppendUint(codec.AppendBytes(nil, ""), kind), table.getLoadID())
	return getPatchEncoder().EncodeAll(changes, header)
}

// decodePatch returns an empty loadID for a malformed patch.
func decodePatch(patch []byte) (kind patchKind, loadID string, changes change.Batch) {
	reader := codec.NewDecoder(patch)
	var err error
	if loadID = reader.ReadString(); loadID != "" {
		changes = reader.ReadRemaining()
	} else {
		kind, loadID = patchKind(reader.ReadUint()), reader.ReadString()
		changes, err = getPatchDecoder().DecodeAll(reader.ReadRemaining(), nil)
	}
	if err != nil || changes.Validate() != nil {
		return kind, "", nil
	}
	return kind, loadID, changes
}

// applyPatch ignores a patch of an earlier load. The Store must hold every earlier commit.
func (d *decoder) applyPatch(index freshness.CommitIndex, patch []byte) error {
	// The acknowledgement arrives while the patch is applied.
	d.requestHeartbeat()
	kind, loadID, changes := decodePatch(patch)
	d.pending = slices.Grow(d.pending, min(maxDeltaFactor*len(changes), patchBytes+patchBytes/2))
	for _, table := range d.tableStates {
		switch {
		case table.getLoadID() != loadID:
		case kind == patchRows || kind == patchDeltas:
			return d.patchRows(index, table, kind, changes)
		case kind == patchRestoration && table.start.IsStaging && len(changes) > 0:
			return d.restorePreviousRows(index, table, changes)
		case kind == patchBacklogEnd && table.hasBacklog():
			next := table.clone()
			next.start.Backlog = backlog{Index: table.start.Backlog.Index}
			return d.replaceState(index, next)
		case kind == patchCleanup && table.needsCleanup():
			return d.unstageRows(index, table, changes)
		case kind == patchCleanupEnd && table.needsCleanup():
			next := table.clone()
			next.start.Switch = 0
			return d.replaceState(index, next)
		}
	}
	return nil
}

// visitStoredRows passes each of changes that concerns table to visit, with the stored row of its key.
func (d *decoder) visitStoredRows(
	table *tableState, changes change.Batch, visit func(*change.Change, tablestatus.Row) error,
) error {
	rowPrefix, leafPrefix := []byte(table.name+":"), []byte(formatLeafIndexPrefix(table.name))
	var rows []patchedRow
	for next := range changes.All() {
		if bytes.HasPrefix(next.Key, rowPrefix) || bytes.HasPrefix(next.Key, leafPrefix) {
			rows = append(memory.GrowByDoubling(rows, 1), patchedRow{next: next})
		}
	}
	var readers errgroup.Group
	for part := range slices.Chunk(rows, max(minRowsPerLookup, len(rows)/maxLookupCount+1)) {
		readers.Go(func() error {
			return d.ReadInBulk(func(read storage.RowReader) error {
				return readRows(read,
					part)
			})
		})
	}
	err := readers.Wait()
	for i := 0; i < len(rows) && err == nil; i++ {
		err = visit(&rows[i].next, rows[i].stored)
	}
	return err
}

type patchedRow struct {
	next   change.Change
	stored tablestatus.Row
}

func readRows(readRow storage.RowReader, rows []patchedRow) error {
	// An empty value must not become nil.
	values := lookup.Arena{Storage: []byte{}}
	for i := range rows {
		value, version, err := readRow(rows[i].next.Key)
		if err != nil {
			return err
		} else if version != 0 {
			rows[i].stored = tablestatus.Row{Value: values.CopyBytes(value), IsFound: true, Version: version}
		}
	}
	return nil
}

func (d *decoder) patchRows(
	index freshness.CommitIndex, table *tableState, kind patchKind, changes change.Batch,
) error {
	var buffer []byte
	return d.visitStoredRows(table, changes, func(next *change.Change, stored tablestatus.Row) error {
		if next.Kind == change.KindDelete {
			next.Value = nil
		}
		isCurrent, err := d.checkPatchCondition(table, next, stored.Version)
		if isCurrent && kind == patchDeltas && next.Value != nil {
			buffer = tablestatus.ApplyDelta(buffer[:0], selectNextValue(stored.Value), next.Value)
			next.Value = buffer
		} else if err == nil && !isCurrent {
			next.Value, isCurrent, err = d.completeRow(table, next)
		}
		// No other patch of this load holds a row that this one deletes, so that needs no tombstone.
		if isCurrent && err == nil {
			d.replaceRow(index, table, next.Key, stored, next.Value)
		}
		return err
	})
}

func (d *decoder) checkPatchCondition(
	table *tableState, next *change.Change, version freshness.CommitIndex,
) (isMet bool, err error) {
	if next.Index != 0 {
		return version == next.Index, nil
	}
	if version == 0 && !table.stagesKey(next.Key) {
		version, err = d.GetVersion(formatTombstoneKey(table.name, next.Key))
	}
	return table.isLoading() && version <= table.getLoadIndex(), err
}

func (d *decoder) unstageRows(index freshness.CommitIndex, table *tableState, keys change.Batch) error {
	status := table.describeRows()
	return d.visitStoredRows(table, keys, func(next *change.Change, stored tablestatus.Row) error {
		if tablestatus.IsStaged(stored.Value) {
			d.replaceRow(index, table, next.Key, stored, status.ResolveRow(stored).Value)
		}
		return nil
	})
}

// patchWriter divides changes into the patches of one kind.
type patchWriter struct {
	*loader
	kind    patchKind
	changes change.Batch
	sentAt  time.Time
	delta   []byte
}

func (l *loader) newPatchWriter(kind patchKind) *patchWriter {
	return &patchWriter{loader: l, kind: kind, sentAt: time.Now()}
}

// addRow deletes key if value is nil. stored is its value in the Store, which may be staged.
func (w *patchWriter) addRow(ctx context.Context, key, stored, value []byte) error {
	// A receiver computes the slot, which would not compress.
	next := change.Change{Key: key, Value: value}
	if value == nil {
		next.Kind = change.KindDelete
	} else if w.kind == patchDeltas {
		w.delta = tablestatus.AppendDelta(w.delta[:0], selectNextValue(stored), value)
		next.Value = w.delta
	}
	if w.changes = w.changes.Append(next); w.kind != patchRows {
		w.impliedBytes += len(stored)
	}
	return w.sendIfDue(ctx)
}

// sendIfDue also keeps the connection from being idle.
func (w *patchWriter) sendIfDue(ctx context.Context) error {
	if len(w.changes)+w.impliedBytes < patchBytes && time.Since(w.sentAt) < keepAliveInterval {
		return nil
	}
	err := w.commitPatch(ctx, w.kind, w.changes)
	w.changes, w.sentAt = w.changes[:0], time.Now()
	return err
}

func (w *patchWriter) flushRows(ctx context.Context) error {
	if len(w.changes) == 0 {
		return nil
	}
	return w.commitPatch(ctx, w.kind, w.changes)
}

// commitPatch paces a load by its rates, and by this connector's stream, which may be one patch behind.
func (l *loader) commitPatch(ctx context.Context, kind patchKind, changes change.Batch) error {
	patch := encodePatch(l.table, kind, changes)
	watch.Sleep(ctx, time.Until(l.nextPatchAt))
	maxRate := time.Duration(maxPatchRate)
	if kind == patchCleanup {
		maxRate = maxCleanupRate
	}
	duration := max(time.Duration(len(changes)+l.impliedBytes)*time.Second/maxRate,
		time.Duration(len(patch))*time.Second/maxPatchWALRate)
	l.nextPatchAt, l.impliedBytes = time.Now().Add(duration), 0
	previous := freshness.CommitIndex(l.offset + uint64(l.lastPatchLSN))
	sql := "WITH written AS (INSERT INTO " + l.schema + ".system_rows VALUES ($3, '') ON CONFLICT (name) DO UPDATE SET value = '' RETURNING name)" +
		" SELECT pg_logical_emit_message(true, $1::text, $2::bytea) FROM written"
	err := l.conn.QueryRow(ctx, sql, l.name, patch, catalog.PatchRowPrefix+l.table.name).Scan(&l.lastPatchLSN)
	if err == nil {
		l.GetTracker().WaitForPosition(ctx, previous)
	}
	return cmp.Or(err, ctx.Err())
}

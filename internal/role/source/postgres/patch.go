package postgres

import (
	"context"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/watch"
)

// A patch is a logical message with rows that one connector has read with SQL. It travels in the WAL, so every
// connector applies it at the same commit. It holds the token of the table's record and a change.Batch. The Index of
// a change is the version that the key must have, or zero if the key must not have changed since the load began.

func encodePatch(token string, changes change.Batch) []byte {
	return append(codec.AppendBytes(nil, token), changes...)
}

// applyPatch ignores a patch of an earlier load. The Store must hold every earlier commit.
func (d *decoder) applyPatch(index freshness.CommitIndex, patch []byte) error {
	reader := codec.NewDecoder(patch)
	token, changes := reader.ReadString(), change.Batch(reader.ReadRemaining())
	for _, table := range d.tableStates {
		if table.Token != token {
			continue
		}
		for next := range changes.All() {
			isCurrent, err := d.checkPatchCondition(table, &next)
			if err != nil {
				return err
			} else if next.Kind == change.KindDelete {
				next.Value = nil
			}
			// No other patch of this load holds a row that this one deletes, so that needs no tombstone.
			if isCurrent {
				d.writeRow(index, nil, next.Key, next.Value)
			}
		}
	}
	return nil
}

func (d *decoder) checkPatchCondition(table *tableState, next *change.Change) (isMet bool, err error) {
	version, err := d.GetVersion(next.Key)
	if err != nil || next.Index != 0 {
		return version == next.Index, err
	}
	if version == 0 {
		version, err = d.GetVersion(formatPrivateKey(tombstoneKeyPrefix, next.Key))
	}
	return table.isLoading() && version <= table.start.Load, err
}

// commitPatch paces a load by maxPatchRate, and by this connector's stream, which may be one patch behind.
func (l *loader) commitPatch(ctx context.Context, changes change.Batch) error {
	watch.Sleep(ctx, time.Until(l.nextPatchAt))
	l.nextPatchAt = time.Now().Add(time.Duration(len(changes)) * time.Second / maxPatchRate)
	previous := freshness.CommitIndex(l.offset + uint64(l.lastPatchLSN))
	if err := l.conn.QueryRow(ctx, "SELECT pg_logical_emit_message(true, $1::text, $2::bytea)", l.name, encodePatch(l.table.Token, changes)).Scan(&l.lastPatchLSN); err != nil {
		return err
	}
	l.GetTracker().WaitForPosition(ctx, previous)
	return ctx.Err()
}

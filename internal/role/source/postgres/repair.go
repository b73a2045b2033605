package postgres

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
)

const (
	maxRepairKeyCount = 4096
	// The key count of a statement grows by keyCountFactor up to maxStatementKeyCount, since the size of the rows is unknown.
	keyCountFactor       = 4
	maxStatementKeyCount = 256
)

// repairRows reads rows whose value is catalog.IncompleteValue. A later change of an omitted field voids the patch.
func (l *loader) repairRows(ctx context.Context) error {
	var changes change.Batch
	var rowErr error
	// The server plans each key for each leaf, while it holds the locks.
	maxKeyCount := min(maxStatementKeyCount, max(1, chunkPageCount/max(1, len(l.table.Shape.Leaves))))
	err := l.runReader(ctx, func(reader *tableReader) error {
		keys, startedAt := l.failedRows.listIncompleteKeys(l.table.name, maxRepairKeyCount), time.Now()
		for keyCount := 1; len(keys) > 0 && len(changes) < keyspace.MaxValueBytes && time.Since(startedAt) < keepAliveInterval; {
			keyCount = min(keyCount, maxKeyCount, len(keys))
			extended, err := l.appendIncompleteRows(ctx, reader, changes, keys[:keyCount])
			switch {
			case err == nil:
				changes, keys, keyCount = extended, keys[keyCount:], keyCount*keyCountFactor
			case !isStatementError(err):
				return err
			case keyCount > 1:
				keyCount = 1
			default:
				rowErr, keys = err, keys[1:]
			}
		}
		return nil
	})
	var patch change.Batch
	for next := range changes.All() {
		if err == nil && len(patch) >= patchBytes {
			err, patch = l.commitPatch(ctx, patchRows, patch), patch[:0]
		}
		patch = patch.Append(next)
	}
	if err == nil && len(patch) > 0 {
		err = l.commitPatch(ctx, patchRows, patch)
	}
	return cmp.Or(err, rowErr)
}

// appendIncompleteRows reads those of keys that are still incomplete in one statement. It omits rows once changes is full.
func (l *loader) appendIncompleteRows(ctx context.Context, reader *tableReader, changes change.Batch, keys []string) (change.Batch, error) {
	versions := map[string]freshness.CommitIndex{}
	for _, key := range keys {
		if stored, version, err := readNextValue(l.Store, []byte(key)); err != nil {
			return nil, err
		} else if bytes.Equal(stored, catalog.IncompleteValue) {
			versions[key] = version
		}
	}
	if len(versions) == 0 {
		return changes, nil
	}
	err := reader.readKeys(ctx, slices.Collect(maps.Keys(versions)), func(_ uint32, key, value []byte) error {
		switch version, isRequested := versions[string(key)]; {
		case !isRequested || len(changes) >= keyspace.MaxValueBytes:
		case value == nil:
			changes = changes.AppendDelete(version, key)
		default:
			changes = changes.AppendSet(version, key, value)
		}
		return nil
	})
	return changes, err
}

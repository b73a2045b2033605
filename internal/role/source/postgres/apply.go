package postgres

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pglogrepl"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/memory"
	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
)

const (
	// maxTombstoneCleanupCount bounds the stall at the end of a load. Remaining tombstones only take space.
	maxTombstoneCleanupCount = 100_000
	// maxLoggedFailureCount is the number of failed rows of one table above which none is logged.
	maxLoggedFailureCount = 10
)

// commitTransaction adds the net effect of t to the pending changes.
func (d *decoder) commitTransaction(ctx context.Context, t *transaction, id commitID, end pglogrepl.LSN) error {
	if err := d.checkExpected(id); err != nil {
		return err
	}
	// The server sends the commit of an empty transaction only if it has sent blocks, which a replay need not do.
	if id == d.resumedAt || t.messageCount == 0 && !t.hasOwnMessage {
		return nil
	}
	// A commit that can change a record is published alone, so that one set of records describes all pending ones.
	hasSystemRows := slices.ContainsFunc(t.logs, func(log *changeLog) bool { return log.table == d.systemTable })
	if hasSystemRows || t.patch != nil || slices.ContainsFunc(t.logs, (*changeLog).needsStore) {
		if err := d.publishPending(ctx); err != nil {
			return err
		}
	}
	index := d.beginCommit(id, end, t.messageCount > 0)
	err := d.applyLogs(index, t.logs)
	if err == nil && t.patch != nil && hasSystemRows && len(t.logs) == 1 {
		err = d.applyPatch(index, t.patch)
	}
	switch {
	case err != nil:
		return err
	case t.moment != freshness.UnknownMoment:
		return d.publishWatermark(ctx, t.heartbeatLSN, t.moment)
	case hasSystemRows || d.isFull():
		return d.publishPending(ctx)
	case t.messageCount > 0 || t.patch != nil:
		d.requestHeartbeat()
	}
	return nil
}

func (d *decoder) applyLogs(index freshness.CommitIndex, logs []*changeLog) error {
	// The order decides which table exceeds the size of a frame. A record applies after the rest of its transaction.
	slices.SortFunc(logs, func(a, b *changeLog) int { return strings.Compare(b.table.Token, a.table.Token) })
	remainingBytes := config.MaxMaxTransactionSize
	for _, log := range logs {
		if current := d.tableStates[log.table.name]; current != nil && current.Token == log.table.Token {
			log.table = current
		} else if log.table != d.systemTable {
			continue
		}
		if err := log.loadSpool(); err != nil {
			return err
		}
		if log.table.isLoading() && log.findLastNumber(truncateKey) != 0 {
			log.problem = "table " + log.table.Shape.From + " was truncated during a load"
		}
		byteCount, err := log.resolveEntries(d.Store, index, min(remainingBytes, int(log.table.MaxTransactionSize)))
		if errors.Is(err, errTransactionTooLarge) {
			log.problem, err = fmt.Sprintf("%v=%d bytes", err, log.table.MaxTransactionSize), nil
		} else if err == nil {
			remainingBytes, d.pending = remainingBytes-byteCount, memory.GrowByDoubling(d.pending, byteCount)
			err = d.writeEntries(index, log)
		}
		// The next log can need as much memory.
		log.entries, log.content, log.lastNumbers, log.partialRows = nil, nil, nil, nil
		if err != nil {
			return err
		} else if log.table == d.systemTable && log.problem != "" {
			return &invalidation{offset: d.offset, reason: log.problem}
		} else if log.table != d.systemTable && (log.problem != "" || log.newFacts != nil || log.hasWideIdentity) {
			d.reloadHints = append(d.reloadHints, reloadHint{
				table: log.table, problem: log.problem, newFacts: log.newFacts, hasWideIdentity: log.hasWideIdentity,
			})
		}
	}
	return nil
}

func (d *decoder) writeEntries(index freshness.CommitIndex, log *changeLog) error {
	changeCount := 0
	for i := range log.entries {
		entry := &log.entries[i]
		if entry.isSuperseded {
			continue
		}
		key, value := log.getContent(entry.key), log.getContent(entry.value)
		d.writeRow(index, log.table, key, value)
		if incomplete := log.getIncompleteRow(int32(i + 1)); incomplete != nil {
			d.pending = d.pending.AppendSet(index, formatPrivateKey(incompleteKeyPrefix, key), incomplete.encode())
		}
		changeCount++
		if name, isRecord := bytes.CutPrefix(key, []byte(systemKeyPrefix+recordPrefix)); isRecord {
			if err := d.applyRecord(index, string(name), value); err != nil {
				return err
			}
		}
	}
	d.metrics.changeCount.Add(float64(changeCount))
	return nil
}

// writeRow deletes key if value is nil.
func (d *decoder) writeRow(index freshness.CommitIndex, table *tableState, key, value []byte) {
	if value != nil {
		d.pending = d.pending.AppendSet(index, key, value)
	} else {
		d.pending = d.pending.AppendDelete(index, key)
		if table != nil && table.isLoading() {
			d.pending = d.pending.AppendSet(index, formatPrivateKey(tombstoneKeyPrefix, key), nil)
		}
	}
	if !d.failedRows.recordValue(key, value) {
		return
	}
	cause, isFailure := lookup.DecodeRowFailure(value)
	if !isFailure {
		d.pending = d.pending.AppendDelete(index, formatPrivateKey(failureKeyPrefix, key)).AppendDelete(index, formatPrivateKey(incompleteKeyPrefix, key))
		return
	}
	d.pending = d.pending.AppendSet(index, formatPrivateKey(failureKeyPrefix, key), key)
	name, _, _ := strings.Cut(string(key), ":")
	if rowCount, _ := d.failedRows.summarizeTable(name); rowCount <= maxLoggedFailureCount && !bytes.Equal(value, catalog.IncompleteValue) {
		d.env.Logger.Warn("a key is refused until its row is repaired", "table", name, "key", fmt.Sprintf("%.200s", key), "cause", cause)
	}
}

// applyRecord follows the record of the table called name, which is deleted if encoded is nil. A record that no
// connector has written says nothing about the rows in the Store.
func (d *decoder) applyRecord(index freshness.CommitIndex, name string, encoded []byte) error {
	previous := d.tableStates[name]
	if previous != nil && bytes.Equal(previous.encoded, encoded) {
		return nil
	}
	next, err := decodeRecord(slices.Clone(encoded))
	if err != nil || next.Sequence != previous.getRecord().getSequence()+1 {
		return &invalidation{offset: d.offset, reason: "the record of table " + name + " in system_rows was restored, deleted or edited"}
	}
	d.tableStates = maps.Clone(d.tableStates)
	d.tablesVersion++
	d.tableStates[name] = newTableState(name, previous, next, index)
	start, err := json.Marshal(d.tableStates[name].start)
	d.pending = d.pending.AppendSet(index, []byte(startKeyPrefix+name), start)
	if !slices.Equal(previous.getRecord().getBlockedViews(), next.BlockedViews) {
		clear(d.statuses)
	}
	if err != nil || previous != nil && previous.Token == next.Token && previous.IsLoaded == next.IsLoaded {
		return err
	}
	// Every connector writes the status here, whatever it has written before.
	delete(d.statuses, name)
	switch {
	case next.IsUnmapped:
		d.env.Logger.Info("the rows of a table without a mapping are deleted", "table", name, "is_complete", next.IsLoaded)
	case next.Shape == nil:
		d.env.Logger.Error("a table is refused until its problem is repaired", "table", name, "cause", next.Cause)
	case !next.IsLoaded:
		d.env.Logger.Warn("a table is refused while it is loaded", "table", name, "cause", next.Cause)
		d.metrics.reloadCount.WithLabelValues(name).Inc()
	default:
		d.env.Logger.Info("a table is loaded", "table", name)
		remainingCount := maxTombstoneCleanupCount
		return d.ScanPrefix([]byte(tombstoneKeyPrefix+name+":"), func(key, _ []byte, _ freshness.CommitIndex) bool {
			d.pending = d.pending.AppendDelete(index, key)
			remainingCount--
			return remainingCount > 0
		})
	}
	return nil
}

package postgres

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pglogrepl"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/memory"
	"github.com/betterfield/freshpath/internal/protocol/tablestatus"
	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
)

// maxLoggedFailureCount is the number of failed rows of one table above which none is logged.
const maxLoggedFailureCount = 10

// commitTransaction adds the net effect of t to the pending changes.
func (d *decoder) commitTransaction(ctx context.Context, t *transaction, id commitID, end pglogrepl.LSN) error {
	if err := d.checkExpected(id); err != nil {
		return err
	}
	// The server sends the commit of an empty transaction only if it has sent blocks, which a replay need not do.
	if id == d.resumedAt || t.messageCount == 0 && !t.hasOwnMessage {
		return nil
	}
	d.pairEarlierLogs(t)
	// A commit that can change a tableState is published alone, so that one set of them describes all pending ones.
	hasSystemRows := slices.ContainsFunc(t.logs, func(log *changeLog) bool { return log.table == d.systemTable })
	if hasSystemRows || t.patch != nil || slices.ContainsFunc(t.logs, d.needsOwnSegment) {
		if err := d.publishPending(ctx); err != nil {
			return err
		}
	}
	index, tablesVersion := d.beginCommit(id, end, t.messageCount > 0), d.tablesVersion
	for _, r := range t.unknownLeaves {
		d.unknownLeafChanges = append(d.unknownLeafChanges, unknownLeafChange{relation: r, commit: id})
	}
	err := d.applyLogs(index, t.logs)
	if err == nil && t.patch != nil && hasSystemRows && len(t.logs) == 1 {
		err = d.applyPatch(index, t.patch)
	}
	switch {
	case err != nil:
		return err
	case t.moment != freshness.UnknownMoment:
		return d.publishWatermark(ctx, t.heartbeatLSN, t.moment)
	case hasSystemRows || d.tablesVersion != tablesVersion || d.isFull():
		return d.publishPending(ctx)
	case t.messageCount > 0 || t.patch != nil:
		d.requestHeartbeat()
	}
	return nil
}

// needsOwnSegment reports whether log can read the Store, or begin a backlog.
func (d *decoder) needsOwnSegment(log *changeLog) bool {
	current := d.tableStates[log.table.name]
	if current == nil {
		return log.needsStore()
	}
	byteCount := log.byteCount
	if current.needsLeafEntries() {
		byteCount *= 2
	}
	if log.earlier != nil {
		if byteCount += log.earlier.byteCount; log.hasOnlyEarlierKeys() || log.earlier.changesRemovedLeaf(log.earlier.table) {
			return true
		}
	}
	return log.needsStore() || int64(byteCount) > min(batchBytes, current.MaxTransactionSize) ||
		log.changesRemovedLeaf(current)
}

func (d *decoder) applyLogs(index freshness.CommitIndex, logs []*changeLog) error {
	// The order decides which table exceeds the size of a frame. A record applies after the rest of its transaction.
	slices.SortFunc(logs, func(a, b *changeLog) int { return strings.Compare(b.table.Token, a.table.Token) })
	for i := len(logs) - 1; i > 0; i-- {
		logs[i-1].laterBytes = logs[i].laterBytes + logs[i].countBytes()
	}
	remainingBytes := config.MaxMaxTransactionSize
	for _, log := range logs {
		if current := d.tableStates[log.table.name]; current != nil && current.Token == log.table.Token {
			log.table = current
		} else if log.table != d.systemTable {
			continue
		}
		byteCount, err := d.applyLog(index, log, remainingBytes)
		// The next log can need as much memory.
		log.entries, log.content, log.lastNumbers, log.partialRows = nil, nil, nil, nil
		remainingBytes -= byteCount
		if err != nil {
			return err
		} else if log.table == d.systemTable && log.problem != "" {
			return &invalidation{offset: d.offset, reason: log.problem}
		} else if log.table != d.systemTable {
			d.addReloadHint(log)
			d.addReloadHint(log.earlier)
		}
	}
	return nil
}

// addReloadHint accepts a nil log.
func (d *decoder) addReloadHint(log *changeLog) {
	if log != nil && (log.problem != "" || log.newFacts != nil || log.hasWideIdentity) {
		d.reloadHints = append(d.reloadHints, reloadHint{
			table: log.table, problem: log.problem, newFacts: log.newFacts, hasWideIdentity: log.hasWideIdentity,
		})
	}
}

// applyLog adds the changes of log to the pending ones, and returns their size. If that would exceed frameBytes or
// max_transaction_size, it leaves them to a load.
func (d *decoder) applyLog(index freshness.CommitIndex, log *changeLog, frameBytes int) (byteCount int, err error) {
	table := log.table
	if log.changesRemovedLeaf(table) {
		// Only a connector that received the transaction while it ran has those changes.
		const cause = "a transaction outlasted the removal of its partition"
		return 0, d.beginBacklog(index, table, backlog{Cause: cause}, nil)
	}
	if err := log.loadSpool(); err != nil {
		return 0, err
	}
	if table.isLoading() && log.findLastNumber(truncateKey) != 0 {
		log.problem = "table " + table.Shape.From + " was truncated during a load"
	}
	leafBytes := 0
	if table.needsLeafEntries() {
		leafBytes = log.addLeafEntries()
	}
	maxBytes := min(frameBytes, int(table.MaxTransactionSize))
	maxNewBytes, maxPreviousBytes := maxBytes, 0
	if table.UsesBindingsRules {
		// What a load adds to a transaction has its own limit. Otherwise a recurring feed would restart that load without end.
		maxNewBytes, maxPreviousBytes = min(frameBytes, maxBytes+leafBytes), maxBytes+leafBytes
	}
	byteCount, err = log.resolveEntries(d.Store, index, maxNewBytes)
	maxBytes = min(frameBytes, max(maxBytes, byteCount+maxPreviousBytes))
	if err == nil && table.start.Earlier != nil {
		byteCount, err = d.resolveEarlierLog(index, log, byteCount, maxBytes)
	} else if err == nil && table.start.IsStaging {
		byteCount, err = log.addPreviousSizes(d.Store, byteCount, maxBytes)
	}
	if err == nil {
		d.pending = memory.GrowByDoubling(d.pending, byteCount)
		return byteCount, d.writeEntries(index, log)
	} else if !errors.Is(err, errTransactionTooLarge) {
		return 0, err
	}
	cause := fmt.Sprintf("%v=%d bytes", err, table.MaxTransactionSize)
	if table.Mapping == "" {
		log.problem = cause
		return 0, nil
	} else if !log.isReplayable() {
		log = nil
	}
	return 0, d.beginBacklog(index, table, backlog{Cause: cause}, log)
}

func (d *decoder) writeEntries(index freshness.CommitIndex, log *changeLog) error {
	changeCount := 0
	for i := range log.entries {
		entry := &log.entries[i]
		if entry.isSuperseded {
			continue
		}
		key, value := log.getContent(entry.key), log.getContent(entry.value)
		if previous, isChanged := log.findEarlierRow(index, key); isChanged {
			d.writeBothValues(index, log.table, key, previous, value)
		} else if err := d.writeRow(index, log.table, key, value); err != nil {
			return err
		}
		if incomplete := log.getIncompleteRow(int32(i + 1)); incomplete != nil {
			d.pending = d.pending.AppendSet(index, formatPrivateKey(incompleteKeyPrefix, key), incomplete.encode())
		}
		if !keyspace.IsPrivate(key) {
			changeCount++
		}
		if name, isRecord := bytes.CutPrefix(key, []byte(systemKeyPrefix+recordPrefix)); isRecord {
			if err := d.applyRecord(index, string(name), value); err != nil {
				return err
			}
		}
	}
	d.metrics.changeCount.Add(float64(changeCount))
	return d.writeOnlyEarlierKeys(index, log)
}

// writeRow applies a change from the stream. It deletes key if value is nil. The pending commits need not be in the
// Store, because they leave the previous value of a staged row as it is.
func (d *decoder) writeRow(index freshness.CommitIndex, table *tableState, key, value []byte) (err error) {
	var stored tablestatus.Row
	if table.stagesKey(key) {
		stored, err = readStoredRow(d.Store, key)
	} else if value == nil && table.isLoading() {
		d.pending = d.pending.AppendSet(index, formatTombstoneKey(table.name, key), nil)
	}
	if err == nil {
		d.replaceRow(index, table, key, stored, value)
	}
	return err
}

// replaceRow needs stored only if table stages key. A staged delete is its own tombstone.
func (d *decoder) replaceRow(
	index freshness.CommitIndex, table *tableState, key []byte, stored tablestatus.Row, value []byte,
) {
	switch {
	case table.stagesKey(key):
		staged := tablestatus.StagedRow{Previous: table.describeRows().ResolveRow(stored), Next: value}
		if !stored.IsFound {
			staged.Previous.Version = table.getLoadIndex()
		}
		d.stagedValue = staged.AppendTo(d.stagedValue[:0])
		d.pending = d.pending.AppendSet(index, key, d.stagedValue)
	case value != nil:
		d.pending = d.pending.AppendSet(index, key, value)
	default:
		d.pending = d.pending.AppendDelete(index, key)
	}
	if keyspace.IsPrivate(key) {
		return
	} else if !table.start.IsStaging {
		d.getStatus(table.name).changedAt = index
	}
	d.indexFailure(index, key, value)
}

// indexFailure keeps d.failedRows and its private rows equal to value, the newest one of key.
func (d *decoder) indexFailure(index freshness.CommitIndex, key, value []byte) {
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

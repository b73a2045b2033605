package postgres

import (
	"context"
	"slices"
	"sort"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
)

// transaction collects the messages of one transaction. A large one arrives in blocks while it runs.
type transaction struct {
	logs []*changeLog
	// messageCount counts the row changes that are not known to be rolled back.
	messageCount int
	// xid is set if the transaction arrives in blocks. runs then divides the changes since its own last one by their
	// subtransaction. Earlier changes can only be rolled back with the whole transaction.
	xid  uint32
	runs []subtransactionRun
	// relations are the layouts that blocks have announced. Other transactions use them only after this one's commit.
	relations map[uint32]*relation
	// unknownLeaves are the changed relations with possibleParents.
	unknownLeaves []*relation

	// hasOwnMessage says that a connector has emitted a message. patch is set if that is one.
	hasOwnMessage bool
	patch         []byte
	// heartbeatLSN and moment are set in the session's own heartbeat.
	heartbeatLSN pglogrepl.LSN
	moment       freshness.Moment
}

// subtransactionRun is a series of consecutive row changes of one subtransaction.
type subtransactionRun struct {
	xid           uint32
	firstSequence int
	// checkedLSN is a position of the server after which the subtransaction was not yet rolled back. Whatever its
	// transaction writes after a rollback is above it.
	checkedLSN pglogrepl.LSN
}

// countMessage returns the sequence of the next row change, which belongs to the transaction or subtransaction xid.
func (t *transaction) countMessage(xid uint32) int {
	if xid == t.xid {
		t.runs = t.runs[:0]
	} else if len(t.runs) == 0 || t.runs[len(t.runs)-1].xid != xid {
		t.runs = append(t.runs, subtransactionRun{xid: xid, firstSequence: t.messageCount})
	}
	t.messageCount++
	return t.messageCount - 1
}

// getLastRun returns nil if there is none.
func (t *transaction) getLastRun() *subtransactionRun {
	if len(t.runs) == 0 {
		return nil
	}
	return &t.runs[len(t.runs)-1]
}

// countChange is countMessage for the current transaction's change at lsn. No rollback precedes a block that continues
// the last subtransaction.
func (d *decoder) countChange(ctx context.Context, lsn pglogrepl.LSN, xid uint32) (sequence int, err error) {
	if d.isAtBlockStart {
		d.isAtBlockStart = false
		if last := d.current.getLastRun(); last != nil && last.xid != xid {
			err = d.removeAbortedChanges(ctx, d.current, lsn)
		}
	}
	return d.current.countMessage(xid), err
}

// checkLastRuns returns the last subtransactions of the running transactions that are rolled back, and sets checkedLSN
// in the others. One round trip thus covers all that the stream is behind.
func (d *decoder) checkLastRuns(ctx context.Context) (abortedXIDs []uint32, _ error) {
	var xids []uint32
	for _, t := range d.running {
		if last := t.getLastRun(); last != nil {
			xids = append(xids, last.xid)
		}
	}
	var batch pgx.Batch
	var lsn pglogrepl.LSN
	batch.Queue("SELECT pg_current_wal_insert_lsn()").QueryRow(func(row pgx.Row) error { return row.Scan(&lsn) })
	batch.Queue("SELECT ARRAY(SELECT id FROM unnest($1::bigint[]) AS id WHERE "+catalog.FormatIsAbortedSQL("id")+")", xids).
		QueryRow(func(row pgx.Row) error { return row.Scan(&abortedXIDs) })
	if err := d.sendBatch(ctx, &batch); err != nil {
		return nil, err
	}
	for _, t := range d.running {
		if last := t.getLastRun(); last != nil && !slices.Contains(abortedXIDs, last.xid) {
			last.checkedLSN = lsn
		}
	}
	return abortedXIDs, nil
}

// removeAbortedChanges must precede the first change of each block of t, and its commit, which is at lsn. It asks the
// server, which omits the Stream Abort of a subtransaction that it has only sent from its spill files
// (ReorderBufferMaybeMarkTXNStreamed).
//
// A rollback follows the last block, since the call before that block has removed all earlier ones. It therefore
// covers a suffix of t.runs. That also holds for a rollback which the stream has not reached yet.
func (d *decoder) removeAbortedChanges(ctx context.Context, t *transaction, lsn pglogrepl.LSN) error {
	last := t.getLastRun()
	if last == nil || lsn < last.checkedLSN {
		return nil
	}
	abortedXIDs, err := d.checkLastRuns(ctx)
	if !slices.Contains(abortedXIDs, last.xid) {
		return err
	}
	isAborted := func(index int) (isAborted bool) {
		if err == nil {
			err = d.query(ctx, "SELECT "+catalog.FormatIsAbortedSQL("$1::bigint"), []any{t.runs[index].xid}, &isAborted)
		}
		return isAborted
	}
	first := sort.Search(len(t.runs)-1, isAborted)
	if err != nil {
		return err
	}
	t.messageCount, t.runs = t.runs[first].firstSequence, t.runs[:first]
	for _, log := range t.logs {
		log.removeEntries(t.messageCount)
	}
	return nil
}

func (t *transaction) getLog(table *tableState, createSpool func() *changeSpool) *changeLog {
	for _, log := range t.logs {
		if log.table == table || log.table.Token == table.Token {
			return log
		}
	}
	log := newChangeLog(table)
	log.createSpool, t.logs = createSpool, append(t.logs, log)
	return log
}

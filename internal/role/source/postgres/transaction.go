package postgres

import (
	"context"
	"sort"

	"github.com/jackc/pglogrepl"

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

// removeAbortedChanges must precede each block of t, and its commit. It asks the server, which omits the Stream Abort
// of a subtransaction that it has only sent from its spill files (ReorderBufferMaybeMarkTXNStreamed).
//
// A rollback follows the last block, since the call before that block has removed all earlier ones. It therefore
// covers a suffix of t.runs. That also holds for a rollback which the stream has not reached yet.
func (s *session) removeAbortedChanges(ctx context.Context, t *transaction) (err error) {
	isAborted := func(index int) (isAborted bool) {
		if err == nil {
			err = s.query(ctx, "SELECT "+catalog.FormatIsAbortedSQL("$1::bigint"), []any{t.runs[index].xid}, &isAborted)
		}
		return isAborted
	}
	last := len(t.runs) - 1
	if last < 0 || !isAborted(last) {
		return err
	}
	first := sort.Search(last, isAborted)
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

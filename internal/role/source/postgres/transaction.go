package postgres

import (
	"github.com/jackc/pglogrepl"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// transaction collects the messages of one transaction. A large one arrives in blocks while it runs.
type transaction struct {
	logs []*changeLog
	// messageCount counts the row changes that are not rolled back. firstSequences holds it as of the first one of
	// each subtransaction, which only blocks name.
	messageCount   int
	firstSequences map[uint32]int
	// relations are the layouts that blocks have announced. Other transactions use them only after this one's commit.
	relations map[uint32]*relation

	// hasOwnMessage says that a connector has emitted a message. patch is set if that is one.
	hasOwnMessage bool
	patch         []byte
	// heartbeatLSN and moment are set in the session's own heartbeat.
	heartbeatLSN pglogrepl.LSN
	moment       freshness.Moment
}

// countMessage returns the sequence of the next row change, which belongs to the subtransaction xid.
func (t *transaction) countMessage(xid uint32) int {
	if t.firstSequences != nil {
		if _, isKnown := t.firstSequences[xid]; !isKnown {
			t.firstSequences[xid] = t.messageCount
		}
	}
	t.messageCount++
	return t.messageCount - 1
}

// abortSubtransaction also removes the later changes, which all belong to descendants of xid.
func (t *transaction) abortSubtransaction(xid uint32) {
	if sequence, isKnown := t.firstSequences[xid]; isKnown {
		for _, log := range t.logs {
			log.removeEntries(sequence)
		}
		t.messageCount = min(t.messageCount, sequence)
		delete(t.firstSequences, xid)
	}
}

func (t *transaction) getLog(table *tableState) *changeLog {
	for _, log := range t.logs {
		if log.table == table || log.table.Token == table.Token {
			return log
		}
	}
	t.logs = append(t.logs, newChangeLog(table))
	return t.logs[len(t.logs)-1]
}

package consensus

import (
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/betterfield/freshpath/internal/protocol/clock"
)

// appendTimes bounds when a member's log received its entries. It is safe for concurrent use.
type appendTimes struct {
	mutex sync.Mutex
	// lastAt is the time of the last append, whose last entry had term. earlierAt is that of the last with a lower term.
	term              uint64
	lastAt, earlierAt clock.Time
}

// recordAppend takes no entries for a snapshot, or for the log that the member starts with.
func (a *appendTimes) recordAppend(entries []*raftpb.Entry, now clock.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	switch {
	case len(entries) == 0:
		a.earlierAt = now
	case entries[0].GetTerm() != entries[len(entries)-1].GetTerm():
		a.term, a.earlierAt = entries[len(entries)-1].GetTerm(), now
	case entries[0].GetTerm() != a.term:
		a.term, a.earlierAt = entries[0].GetTerm(), a.lastAt
	}
	a.lastAt = now
}

func (a *appendTimes) findTimeBefore(term uint64) clock.Time {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.term < term {
		return a.lastAt
	}
	return a.earlierAt
}

// GetAppendTimeBefore returns a time by which this member, if it leads term, had every entry of the earlier terms.
func (n *Node) GetAppendTimeBefore(term uint64) clock.Time { return n.appendTimes.findTimeBefore(term) }

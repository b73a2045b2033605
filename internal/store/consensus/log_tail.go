package consensus

import "github.com/zeebo/xxh3"

// maxTailLength bounds a logTail. Two histories that agree in their committed entries part within a batch of them.
const maxTailLength = 256

// logTail identifies the first entries that a member does not know as committed. No lineage covers those, and
// raft would keep one of another history if the leader's has the same term.
type logTail struct {
	FirstIndex uint64      `json:"first_index"`
	Entries    []tailEntry `json:"entries"`
}

type tailEntry struct {
	Term uint64 `json:"term"`
	Hash uint64 `json:"hash"`
}

// readLogTail starts later if the log does.
func (n *Node) readLogTail(firstIndex uint64) *logTail {
	tail := &logTail{FirstIndex: max(firstIndex, n.log.GetBase().Index+1)}
	if endIndex := min(tail.FirstIndex+maxTailLength, n.log.GetLastPosition().Index+1); tail.FirstIndex < endIndex {
		entries, err := n.log.Entries(tail.FirstIndex, endIndex, maxMessageBytes)
		if err != nil {
			panic(storageFailure{err})
		}
		for _, entry := range entries {
			tail.Entries = append(tail.Entries, tailEntry{Term: entry.GetTerm(), Hash: xxh3.Hash(entry.GetData())})
		}
	}
	return tail
}

// contradictsTail reports whether the log has other data than tail at one term and index.
func (n *Node) contradictsTail(tail *logTail) bool {
	if len(tail.Entries) == 0 {
		return false
	}
	own := n.readLogTail(tail.FirstIndex)
	other := tail.Entries[min(own.FirstIndex-tail.FirstIndex, uint64(len(tail.Entries))):]
	for i, entry := range own.Entries[:min(len(own.Entries), len(other))] {
		if entry.Term == other[i].Term && entry.Hash != other[i].Hash {
			return true
		}
	}
	return false
}

package embedded

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/store/storage"
	"github.com/betterfield/freshpath/internal/write"
)

const sessionPrefix = "\x00session:"

// sessionTable orders the batches of each forwarder. Each session is one private row.
type sessionTable struct {
	sessions map[uint64]*session
	// changedIDs lists the sessions whose rows are out of date, possibly more than once.
	changedIDs []uint64
}

type session struct {
	lastNumber uint64
	// lastIndex exceeds the KnownIndex of every applied batch.
	lastIndex freshness.CommitIndex
	// replies are those that the forwarder may ask for again, in order. They are not stored: a member
	// that has restarted answers from the request IDs, or with an unknown outcome.
	replies []savedReply
}

type savedReply struct {
	number  uint64
	results []byte
}

// admission is what a sessionTable decides about a batch.
type admission uint8

const (
	admissionNext admission = iota
	admissionDuplicate
	admissionRejected
)

// load replaces the content of t by the sessions in store.
func (t *sessionTable) load(store *storage.Store) error {
	*t = sessionTable{sessions: map[uint64]*session{}}
	var rowErr error
	err := store.ScanPrefix([]byte(sessionPrefix), func(key, value []byte, _ freshness.CommitIndex) bool {
		decoder := codec.NewDecoder(value)
		loaded := &session{lastNumber: decoder.ReadUint(), lastIndex: freshness.CommitIndex(decoder.ReadUint())}
		if decoder.Finish() != nil || len(key) != len(sessionPrefix)+8 {
			rowErr = fmt.Errorf("session key=%q: %w", key, codec.ErrMalformed)
			return false
		}
		t.sessions[binary.BigEndian.Uint64(key[len(sessionPrefix):])] = loaded
		return true
	})
	return errors.Join(err, rowErr)
}

// classifyBatch rejects a batch that follows a gap or lacks its Predecessor, and one whose session may have applied it and expired.
func (t *sessionTable) classifyBatch(batch *write.Batch, expiredThrough freshness.CommitIndex) admission {
	var lastNumber uint64
	if known := t.sessions[batch.Session]; known != nil {
		lastNumber = known.lastNumber
	} else if batch.KnownIndex < expiredThrough {
		return admissionRejected
	}
	switch {
	case batch.Number <= lastNumber:
		return admissionDuplicate
	case batch.Predecessor > 0 && batch.Predecessor > t.getLastNumber(batch.GetInteractiveSession()):
		return admissionRejected
	case batch.Number == max(lastNumber+1, batch.FirstPending):
		return admissionNext
	default:
		return admissionRejected
	}
}

func (t *sessionTable) getLastNumber(id uint64) uint64 {
	if known := t.sessions[id]; known != nil {
		return known.lastNumber
	}
	return 0
}

// recordBatch notes that batch was applied, which left the state at position.
func (t *sessionTable) recordBatch(batch *write.Batch, results []byte, position freshness.CommitIndex) {
	known := t.sessions[batch.Session]
	if known == nil {
		known = &session{}
		t.sessions[batch.Session] = known
	}
	for len(known.replies) > 0 && known.replies[0].number < batch.FirstPending {
		known.replies[0] = savedReply{}
		known.replies = known.replies[1:]
	}
	known.lastNumber, known.lastIndex = batch.Number, position+1
	known.replies = append(known.replies, savedReply{number: batch.Number, results: results})
	t.changedIDs = append(t.changedIDs, batch.Session)
}

// findResults returns the results of a duplicate batch, or nil if this member does not have them.
func (t *sessionTable) findResults(batch *write.Batch) []byte {
	replies := t.sessions[batch.Session].replies
	if i, ok := slices.BinarySearchFunc(replies, batch.Number, func(r savedReply, number uint64) int { return int(r.number - number) }); ok {
		return replies[i].results
	}
	return nil
}

func (t *sessionTable) expireSessions(expiredThrough freshness.CommitIndex) {
	for id, known := range t.sessions {
		if known.lastIndex <= expiredThrough {
			delete(t.sessions, id)
			t.changedIDs = append(t.changedIDs, id)
		}
	}
}

// appendChanges saves the changed sessions at index.
func (t *sessionTable) appendChanges(changes change.Batch, index freshness.CommitIndex) change.Batch {
	slices.Sort(t.changedIDs)
	for _, id := range slices.Compact(t.changedIDs) {
		key := binary.BigEndian.AppendUint64([]byte(sessionPrefix), id)
		if known := t.sessions[id]; known != nil {
			changes = changes.AppendSet(index, key, codec.AppendUint(codec.AppendUint(nil, known.lastNumber), known.lastIndex))
		} else {
			changes = changes.AppendDelete(index, key)
		}
	}
	t.changedIDs = t.changedIDs[:0]
	return changes
}

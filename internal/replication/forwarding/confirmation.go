package forwarding

import (
	"hash/maphash"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/commit"
)

const (
	reasonWithdrawn = "the client has closed its connection or stalled behind a backlog, and a later write can have overtaken this one"
	// maxCacheHistoryKeys bounds a cache's writeHistory to about 30 MB.
	maxCacheHistoryKeys = 100_000
)

// hashConnection returns the session of connection in the cache's writeHistory. The Go client's requests share one.
func (f *Forwarder) hashConnection(connection commit.Connection) uint64 {
	return maphash.Comparable(f.history.seed, connection)
}

// isOvertakenLocally reports whether another connection of this cache has changed a key of writes since entry was sent.
// A cache that was busy or paused reads its connections in any order. The caller holds the mutex.
func (f *Forwarder) isOvertakenLocally(writes []commit.Write, entry *submission) bool {
	isByOtherConnection, _ := f.history.findChanges(writes, f.hashConnection(entry.connection), entry.sentAfter)
	return isByOtherConnection || f.history.mayLackChanges(f.hashConnection(entry.connection), entry.sentAfter)
}

// mayBeAbandoned reports whether the connection of entry has closed, or its client can have timed out in a stall and
// a backlog can have hidden its close since. The caller holds the mutex.
func (f *Forwarder) mayBeAbandoned(entry *submission, now clock.Time) bool {
	timedOutAt, hasStalled := f.stalls.findLastTimeout(entry.waitingSince, now)
	return entry.connection.HasPeerClosed() || hasStalled && entry.connection.MayHideClose(timedOutAt)
}

// closedClient is what a confirmation states of a request that may be abandoned. A half-close counts.
type closedClient struct {
	sentAfter clock.Time
	// isOvertakenLocally says that another connection of the same cache has since changed one of the request's keys.
	isOvertakenLocally bool
	// abandonedAfter is sentAfter if a close was seen, and otherwise the earliest timeout in a stall.
	abandonedAfter clock.Time
}

// sendConfirmation answers challenge, which is for batch, or else for one that is resolved. See holdQueue.
func (f *Forwarder) sendConfirmation(challenge *attemptReply, batch *pendingBatch, now clock.Time) {
	confirmation := attempt{Batch: Batch{Session: challenge.session, Number: challenge.number, FirstPending: challenge.number}, ordinal: challenge.ordinal, isConfirmation: true}
	if batch != nil {
		confirmation.Requests, confirmation.deadline, confirmation.sentAfter = codec.AppendBytes(nil, f.encodeClosedClients(batch, now)), batch.deadline, batch.sentAfter
		confirmation.cost = len(confirmation.Requests)
	}
	if f.route.link != nil {
		f.route.sendAttempts([]attempt{confirmation}, now)
	}
}

func (f *Forwarder) encodeClosedClients(batch *pendingBatch, now clock.Time) (buffer []byte) {
	var request commit.Request
	var connection commit.Connection
	var abandonedAfter clock.Time
	isClosed, index := false, 0
	for encodedRequest := range SplitList(batch.Requests) {
		entry := &batch.submissions[index]
		// The first request of a run has waited longest.
		if entry.connection != connection {
			connection, isClosed = entry.connection, entry.connection != nil && f.mayBeAbandoned(entry, now)
			if abandonedAfter = batch.sentAfter; isClosed && !connection.HasPeerClosed() {
				abandonedAfter = f.stalls.findFirstTimeout(entry.waitingSince)
			}
		}
		if isClosed {
			entry.mayBeWithdrawn = true
			buffer = codec.AppendUint(codec.AppendUint(buffer, index), subtractDrift(entry.sentAfter.Sub(batch.sentAfter)))
			buffer = codec.AppendBool(buffer, request.Decode(encodedRequest) == nil && f.isOvertakenLocally(request.Writes, entry))
			buffer = codec.AppendUint(buffer, subtractDrift(max(abandonedAfter, entry.sentAfter).Sub(batch.sentAfter)))
		}
		index++
	}
	return buffer
}

// decodeClosedClients returns them by the indexes of their requests.
func decodeClosedClients(confirmation *attempt) (clients map[int]closedClient) {
	for encodedClients := range SplitList(confirmation.Requests) {
		for decoder := codec.NewDecoder(encodedClients); len(decoder.GetRemaining()) > 0; {
			if clients == nil {
				clients = map[int]closedClient{}
			}
			index := int(decoder.ReadUint())
			clients[index] = closedClient{sentAfter: confirmation.sentAfter.Add(decoder.ReadDuration()), isOvertakenLocally: decoder.ReadBool(), abandonedAfter: confirmation.sentAfter.Add(decoder.ReadDuration())}
		}
	}
	return clients
}

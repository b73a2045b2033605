package write

import (
	"hash/maphash"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/commit"
)

const (
	reasonWithdrawn = "the client can have closed its connection, and a later write can have overtaken this one"
	// probeMargin ends a probe before confirmationTimeout, which would also fail the other requests of its batch.
	probeMargin = 150 * time.Millisecond
	// maxCacheHistoryKeys bounds a cache's writeHistory to about 30 MB.
	maxCacheHistoryKeys = 100_000
)

// hashConnection returns the session of connection in the cache's writeHistory. The Go client's requests share one.
func (f *Forwarder) hashConnection(connection commit.Connection) uint64 {
	return maphash.Comparable(f.history.seed, connection)
}

// hasLocalConcurrentWrite reports whether another connection of this cache has changed a key of request since entry
// was sent. A cache that was busy or paused reads its connections in any order. The caller holds the mutex.
func (f *Forwarder) hasLocalConcurrentWrite(request *commit.Request, entry *submission) bool {
	isByOtherConnection, _ := f.history.findChanges(request, f.hashConnection(entry.connection), entry.sentAfter)
	return isByOtherConnection || f.history.mayLackChanges(f.hashConnection(entry.connection), entry.sentAfter)
}

// closedClient is what a confirmation states of a request that may be abandoned. A half-close counts.
type closedClient struct {
	sentAfter clock.Time
	// hasLocalConcurrentWrite says that another connection of the same cache has since changed one of the request's keys.
	hasLocalConcurrentWrite bool
}

// answerChallenge confirms batch, which is nil if it is resolved, once each of its connections is known to be open or
// closed. The caller holds the mutex. See holdQueue.
func (f *Forwarder) answerChallenge(challenge attemptReply, batch *pendingBatch) {
	if batch == nil {
		f.sendConfirmation(&challenge, nil, nil)
		return
	}
	var probes []peerProbe
	// The last resort of a probe is the start of a success, which a write that will expire must not get.
	timeLeft := batch.deadline.Sub(f.env.Clock.Now()) - batch.roundTrip
	areOpen := map[commit.Connection]bool{nil: true}
	for i := range batch.submissions {
		entry := &batch.submissions[i]
		if _, isKnown := areOpen[entry.connection]; isKnown {
			continue
		}
		if entry.connection.MayHideClose() {
			probe := f.newProbe(entry)
			probe.isForOldest = timeLeft > 2*probeMargin && entry.index <= entry.sequence.resolvedCount
			probes = append(probes, probe)
		}
		areOpen[entry.connection] = !entry.connection.HasPeerClosed()
	}
	if len(probes) == 0 {
		f.sendConfirmation(&challenge, batch, areOpen)
		return
	}
	timeout := max(probeMargin, min(timeLeft, batch.getConfirmationTimeout()-batch.roundTrip)-probeMargin)
	go func() {
		runProbes(probes, timeout)
		for _, probe := range probes {
			areOpen[probe.connection] = probe.isOpen
		}
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.sendConfirmation(&challenge, f.lanes[challenge.session&laneBulk].findUnresolved(challenge.number), areOpen)
	}()
}

// sendConfirmation withdraws the whole attempt if batch is nil.
func (f *Forwarder) sendConfirmation(challenge *attemptReply, batch *pendingBatch, areOpen map[commit.Connection]bool) {
	confirmation := attempt{Batch: Batch{Session: challenge.session, Number: challenge.number, FirstPending: challenge.number}, ordinal: challenge.ordinal, isConfirmation: true}
	if batch != nil {
		confirmation.Requests, confirmation.deadline, confirmation.sentAfter = codec.AppendBytes(nil, f.encodeClosedClients(batch, areOpen)), batch.deadline, batch.sentAfter
		confirmation.cost = len(confirmation.Requests)
	}
	if f.route.link != nil {
		f.route.sendAttempts([]attempt{confirmation}, f.env.Clock.Now())
	}
}

func (f *Forwarder) encodeClosedClients(batch *pendingBatch, areOpen map[commit.Connection]bool) (buffer []byte) {
	var request commit.Request
	index := 0
	for encodedRequest := range SplitList(batch.Requests) {
		if entry := &batch.submissions[index]; !areOpen[entry.connection] {
			entry.mayBeWithdrawn = true
			buffer = codec.AppendUint(codec.AppendUint(buffer, index), subtractDrift(entry.sentAfter.Sub(batch.sentAfter)))
			hasConcurrentWrite := request.Decode(encodedRequest) == nil && f.hasLocalConcurrentWrite(&request, entry)
			buffer = codec.AppendBool(buffer, hasConcurrentWrite)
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
			clients[index] = closedClient{
				sentAfter: confirmation.sentAfter.Add(decoder.ReadDuration()), hasLocalConcurrentWrite: decoder.ReadBool(),
			}
		}
	}
	return clients
}

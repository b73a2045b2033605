package write

import (
	"hash/maphash"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/commit"
)

const (
	// confirmationTimeout cancels a held attempt. It leaves the attempts behind it half of their time.
	confirmationTimeout = commit.MaxOrderingDelay / 2
	// A challenge reserves keys for 1.5 round trips plus reservationMargin.
	reservationMargin = 50 * time.Millisecond
)

// getConfirmationTimeout leaves a bulk attempt its whole time, because a probe of its connection can wait for an earlier reply.
func (a *attempt) getConfirmationTimeout() time.Duration {
	if a.getLane() == laneBulk {
		return commit.MaxOrderingDelay
	}
	return confirmationTimeout
}

// heldAttempt has left its queue, and waits for a confirmation from its cache and for its blockers.
type heldAttempt struct {
	*attempt
	heldAt, challengedAt clock.Time
	// challengeRoute is its origin, or that of its last confirmation, because the cache can have left the first.
	challengeRoute *downlink
	// keyHashes are those of its requests that are not fenced. Later writes to them wait until reservedUntil.
	keyHashes     []uint64
	reservedUntil clock.Time
	// It waits for the release of sessionBlockers, and for that of keyBlockers while their reservations last.
	sessionBlockers, keyBlockers                 []*heldAttempt
	awaitsConfirmation, wasConfirmed, isReleased bool
	// windowCost is the part of its cost that still counts in the window of its lane.
	windowCost int
	// closedClients has the last confirmation, by the index of the request.
	closedClients map[int]closedClient
}

// holdQueue keeps the write of a stock client from overwriting what that client wrote after it had lost its
// connection. Such a write is overtaken: another session has written one of its keys since it was sent. So are
// most writes to a hot key, and only the cache can tell them apart, by whether it and the connection still exist.
//
// An overtaken write starts only if its connection was open after each write that has overtaken it reached the
// leader. Its attempt is therefore held and challenged, and challenged again if it is overtaken meanwhile. So that
// this ends on a hot key, a challenge reserves the attempt's keys for about a round trip to its cache. No promise
// depends on a reservation (journal/bugs/stock-retry-overwrites-remainder.md).
type holdQueue struct {
	history  writeHistory
	attempts []*heldAttempt
	// queues are those of the scheduler, and costs is what each does not count in its window.
	queues *[laneCount]attemptQueue
	costs  [laneCount]int
	// bySession has the last held attempt of each session, and byKey the last that has reserved each key's hash.
	bySession, byKey map[uint64]*heldAttempt
	seed             maphash.Seed
	// request and keyHashes are scratch memory.
	request   commit.Request
	keyHashes []uint64
}

func newHoldQueue(queues *[laneCount]attemptQueue, now clock.Time) holdQueue {
	q := holdQueue{queues: queues, bySession: map[uint64]*heldAttempt{}, byKey: map[uint64]*heldAttempt{}, seed: maphash.MakeSeed()}
	q.history.reset(0, now, now)
	return q
}

// hashKeys returns the hashes of the keys that a request writes. They are valid until the next call.
func (q *holdQueue) hashKeys(encodedRequest []byte) []uint64 {
	q.keyHashes = q.keyHashes[:0]
	if q.request.Decode(encodedRequest) == nil {
		for i := range q.request.Writes {
			q.keyHashes = append(q.keyHashes, maphash.Bytes(q.seed, q.request.Writes[i].Key))
		}
	}
	return q.keyHashes
}

func appendBlocker(blockers []*heldAttempt, blocker *heldAttempt) []*heldAttempt {
	if blocker == nil || slices.Contains(blockers, blocker) {
		return blockers
	}
	return append(blockers, blocker)
}

// findKeyBlockers returns the held attempts that have reserved a key of next.
func (q *holdQueue) findKeyBlockers(next *attempt, now clock.Time) (blockers []*heldAttempt) {
	if len(q.byKey) == 0 {
		return nil
	}
	for encodedRequest := range SplitList(next.Requests) {
		for _, keyHash := range q.hashKeys(encodedRequest) {
			if blocker := q.byKey[keyHash]; blocker != nil && now < blocker.reservedUntil {
				blockers = appendBlocker(blockers, blocker)
			}
		}
	}
	return blockers
}

// hasConcurrentWrite reports whether a request of next, other than those of closedClients, was overtaken from since on.
func (q *holdQueue) hasConcurrentWrite(next *attempt, since clock.Time, closedClients map[int]closedClient) bool {
	index := 0
	for encodedRequest := range SplitList(next.Requests) {
		if _, isClosed := closedClients[index]; !isClosed && !isFenced(encodedRequest) {
			if isByOtherSession, _ := q.history.checkRequest(encodedRequest, next.Session, since); isByOtherSession {
				return true
			}
		}
		index++
	}
	return false
}

// holdAttempt reports whether it keeps next. It then challenges the cache.
func (q *holdQueue) holdAttempt(next *attempt, now clock.Time) bool {
	sessionBlockers := appendBlocker(appendBlocker(nil, q.bySession[next.Session]), q.bySession[next.GetInteractiveSession()])
	keyBlockers := q.findKeyBlockers(next, now)
	if len(sessionBlockers)+len(keyBlockers) == 0 && !next.needsChallenge &&
		!q.hasConcurrentWrite(next, next.sentAfter, nil) {
		return false
	}
	held := &heldAttempt{attempt: next, challengeRoute: next.origin, heldAt: now, reservedUntil: now, sessionBlockers: sessionBlockers, keyBlockers: keyBlockers, windowCost: next.cost}
	for encodedRequest := range SplitList(next.Requests) {
		if !isFenced(encodedRequest) {
			held.keyHashes = append(held.keyHashes, q.hashKeys(encodedRequest)...)
		}
	}
	// Its blockers can overtake it, so the cache must show that it still runs.
	if len(held.keyHashes) > 0 {
		q.sendChallenge(held, now)
	}
	held.updateBlockers(now)
	q.attempts, q.bySession[next.Session] = append(q.attempts, held), held
	return true
}

// sendChallenge reserves the keys of held, unless its cache is too distant to confirm it in time. The ordinal of a
// challenge, which the confirmation echoes, is its time.
func (q *holdQueue) sendChallenge(held *heldAttempt, now clock.Time) {
	held.challengedAt, held.awaitsConfirmation = now, true
	held.challengeRoute.sendReply(&attemptReply{Reply: Reply{Verdict: verdictChallenged}, session: held.Session, number: held.Number, ordinal: uint64(now)})
	if timeout := min(confirmationTimeout, held.deadline.Sub(now)); held.roundTrip < timeout {
		// A connection with a backlog can serve only a few challenges, and a cache that has confirmed one still runs.
		if !held.precedesBacklog && !held.wasConfirmed {
			// The attempt's own age shows a delay that its cache has not measured yet.
			timeout = min(timeout, max(held.roundTrip, held.arrivedAt.Sub(held.sentAt))*3/2+reservationMargin)
		}
		held.reservedUntil = max(held.reservedUntil, now.Add(timeout))
	}
	for _, keyHash := range held.keyHashes {
		q.byKey[keyHash] = held
	}
}

// repeatChallenge challenges held again, and reports true, if a write that reached the leader after the last challenge
// has overtaken a request with a waiting client. That client can have closed its connection since, and sent that write.
func (q *holdQueue) repeatChallenge(held *heldAttempt, now clock.Time) bool {
	if !q.hasConcurrentWrite(held.attempt, held.challengedAt+1, held.closedClients) {
		return false
	}
	q.sendChallenge(held, now)
	return true
}

// updateBlockers reports whether h has a blocker left. Its reservation lasts as long as theirs.
func (h *heldAttempt) updateBlockers(now clock.Time) bool {
	h.sessionBlockers = slices.DeleteFunc(h.sessionBlockers, func(blocker *heldAttempt) bool { return blocker.isReleased })
	h.keyBlockers = slices.DeleteFunc(h.keyBlockers, func(blocker *heldAttempt) bool { return blocker.isReleased || now >= blocker.reservedUntil })
	for _, blockers := range [...][]*heldAttempt{h.sessionBlockers, h.keyBlockers} {
		for _, blocker := range blockers {
			h.reservedUntil = max(h.reservedUntil, blocker.reservedUntil)
		}
	}
	return len(h.sessionBlockers)+len(h.keyBlockers) > 0
}

// recordConfirmation also confirms the earlier attempts of the batch, whose challenge a change of route can have lost.
func (q *holdQueue) recordConfirmation(confirmation *attempt, now clock.Time) {
	isOfBatch := func(held *heldAttempt) bool {
		return held.Session == confirmation.Session && held.Number == confirmation.Number && held.awaitsConfirmation
	}
	challengedAt := clock.Time(confirmation.ordinal)
	last := slices.IndexFunc(q.attempts, func(held *heldAttempt) bool { return isOfBatch(held) && held.challengedAt == challengedAt })
	for _, held := range q.attempts[:last+1] {
		switch {
		case !isOfBatch(held) || held.challengedAt > challengedAt:
		case confirmation.isCanceled():
			q.cancelAttempt(held, now)
		default:
			held.closedClients, held.awaitsConfirmation, held.roundTrip = decodeClosedClients(confirmation), false, now.Sub(challengedAt)
			held.challengedAt, held.challengeRoute, held.wasConfirmed = challengedAt, confirmation.origin, true
			// The attempts of a session repeat their challenges concurrently, rather than each at its release.
			q.repeatChallenge(held, now)
		}
	}
}

// withdrawRequests empties each request that is abandoned and overtaken by now, which keeps the indexes of the results.
// The source finds it invalid. Only the cache can tell whether a write of its other lane is of another connection.
func (q *holdQueue) withdrawRequests(held *heldAttempt) {
	if len(held.closedClients) == 0 {
		return
	}
	var remaining []byte
	index := 0
	for encodedRequest := range SplitList(held.Requests) {
		if client, isClosed := held.closedClients[index]; isClosed {
			_, isByOtherCache := q.history.checkRequest(encodedRequest, held.Session, client.sentAfter)
			isPassed, _ := q.history.checkRequest(encodedRequest, held.Session, held.challengedAt+1)
			if isPassed || isByOtherCache || client.hasLocalConcurrentWrite {
				encodedRequest = nil
			}
		}
		remaining, index = codec.AppendBytes(remaining, encodedRequest), index+1
	}
	held.Requests = remaining
}

func (q *holdQueue) cancelAttempt(held *heldAttempt, now clock.Time) {
	q.setWindowCost(held, 0)
	q.costs[held.getLane()] -= held.cost
	held.deadline, held.awaitsConfirmation = now, false
	held.refuse(now)
}

func (q *holdQueue) setWindowCost(held *heldAttempt, cost int) {
	q.queues[held.getLane()].startedCost += cost - held.windowCost
	q.costs[held.getLane()] -= cost - held.windowCost
	held.windowCost = cost
}

// releaseAttempts passes the attempts that no longer wait to start, in order. One that has expired is canceled.
func (q *holdQueue) releaseAttempts(now clock.Time, start func(*attempt)) {
	q.attempts = slices.DeleteFunc(q.attempts, func(held *heldAttempt) bool {
		if now >= held.deadline || held.awaitsConfirmation && now.Sub(held.challengedAt) >= held.getConfirmationTimeout() {
			q.cancelAttempt(held, now)
		} else if now.Sub(held.heldAt) >= q.queues[held.getLane()].pacingCredit {
			// It is no longer part of a burst that the window must limit, and would only keep other caches out.
			q.setWindowCost(held, 0)
		}
		if held.updateBlockers(now) || held.awaitsConfirmation || q.repeatChallenge(held, now) {
			return false
		}
		for _, keyHash := range held.keyHashes {
			if q.byKey[keyHash] == held {
				delete(q.byKey, keyHash)
			}
		}
		if q.bySession[held.Session] == held {
			delete(q.bySession, held.Session)
		}
		q.setWindowCost(held, held.cost)
		held.isReleased = true
		q.withdrawRequests(held)
		start(held.attempt)
		return true
	})
}

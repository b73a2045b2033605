package write

import (
	"bytes"
	"hash/maphash"
	"math"
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/commit"
)

// historyDuration exceeds commit.MaxOrderingDelay, because a write can have waited behind a backlog before it arrived.
const historyDuration = commit.MaxOrderingDelay * 3 / 2

// writeHistory remembers which keys a leader's sessions have written in at least the last historyDuration.
// A cache keeps one too, whose sessions are its clients' connections. It is a pure state machine.
type writeHistory struct {
	seed maphash.Seed
	term uint64
	// current has the writes from rotatedAt, and previous those from startedAt until then.
	current, previous    generation
	startedAt, rotatedAt clock.Time
	// maxKeyCount, unless it is zero, bounds current, and so shortens the history under load.
	maxKeyCount int
	// sessions has the writers of any key.
	sessions recentValues
	// pending has the newest writes of current, which its table lacks until applyPendingWrites.
	pending []pendingWrite
	// request is scratch memory.
	request commit.Request
}

// maxPendingWriteCount is the number of writes whose cache misses overlap.
const maxPendingWriteCount = 32

type pendingWrite struct {
	// valueHash is zero for a delete.
	keyHash, valueHash, session uint64
	writtenAt                   clock.Time
}

// generation has the writes of one period, by a key's hash.
type generation struct {
	writes writeTable[keyWrites]
	// bulkTimes has only the time of the Go client's bulk transactions, which are most of the rows and never a stock client's.
	bulkTimes writeTable[clock.Time]
}

// newGeneration has space for the keys of last.
func newGeneration(last generation) generation {
	return generation{newWriteTable[keyWrites](last.writes.keyCount), newWriteTable[clock.Time](last.bulkTimes.keyCount)}
}

// keyWrites has the sessions that have written a key, their caches, and the hashes of their values.
type keyWrites struct {
	sessions, caches, values recentValues
	deletedAt                clock.Time
}

// recentValues has the last value of a series, and the time of the last one that differed from it.
type recentValues struct {
	last            uint64
	lastAt, otherAt clock.Time
}

var noValues = recentValues{lastAt: math.MinInt64, otherAt: math.MinInt64}

// addValue never lowers a time: a held attempt is recorded after later ones.
func (r *recentValues) addValue(value uint64, addedAt clock.Time) {
	r.last, r.lastAt, r.otherAt = value, max(addedAt, r.lastAt), r.findOtherTime(value)
}

// findOtherTime returns the time of the last value that differs from value.
func (r *recentValues) findOtherTime(value uint64) clock.Time {
	if value == r.last {
		return r.otherAt
	}
	return r.lastAt
}

// reset begins the history of term. It lacks the writes of earlier leaders, which precede startedAt. The first term has none.
func (h *writeHistory) reset(term uint64, startedAt, now clock.Time) {
	*h = writeHistory{seed: maphash.MakeSeed(), term: term, current: newGeneration(generation{}), startedAt: startedAt, rotatedAt: now, sessions: noValues}
	if term == 1 {
		h.startedAt = math.MinInt64
	}
}

func (h *writeHistory) findWrites(keyHash uint64) keyWrites {
	if writes := h.current.writes.findWrites(keyHash); writes != nil {
		return *writes
	} else if writes = h.previous.writes.findWrites(keyHash); writes != nil {
		return *writes
	}
	return keyWrites{noValues, noValues, noValues, math.MinInt64}
}

func (h *writeHistory) hashKey(write *commit.Write) uint64 {
	return maphash.Bytes(h.seed, write.Key) | 1
}

func (h *writeHistory) hashValue(write *commit.Write) uint64 {
	if write.IsDelete {
		return 0
	}
	return maphash.Bytes(h.seed, write.Value) | 1
}

// isFenced reports whether the sender of the request lets it expire before its caller continues, as the Go client does.
func isFenced(encodedRequest []byte) bool {
	id, isFirstAttempt := commit.DecodeHeader(encodedRequest)
	return len(id) > 0 && isFirstAttempt
}

// recordAttempt adds the writes of an attempt that takes its position now. They were sent before it arrived.
func (h *writeHistory) recordAttempt(started *attempt) {
	for encodedRequest := range SplitList(started.Requests) {
		switch {
		case h.request.Decode(encodedRequest) != nil:
		case started.getLane() == laneBulk && isFenced(encodedRequest):
			h.recordBulkWrites(h.request.Writes, started.arrivedAt)
		default:
			h.recordWrites(h.request.Writes, started.Session, started.arrivedAt)
		}
	}
}

func (h *writeHistory) recordBulkWrites(writes []commit.Write, writtenAt clock.Time) {
	h.rotateGenerations(writtenAt)
	var keyHashes [maxPendingWriteCount]uint64
	for group := range slices.Chunk(writes, len(keyHashes)) {
		for i := range group {
			keyHashes[i] = h.hashKey(&group[i])
			h.current.bulkTimes.prefetchKey(keyHashes[i])
		}
		for _, keyHash := range keyHashes[:len(group)] {
			if previousAt := h.current.bulkTimes.findWrites(keyHash); previousAt == nil {
				h.current.bulkTimes.addKey(keyHash, writtenAt)
			} else {
				*previousAt = max(*previousAt, writtenAt)
			}
		}
	}
}

func (h *writeHistory) rotateGenerations(writtenAt clock.Time) {
	isFull := h.maxKeyCount > 0 && h.current.writes.keyCount+len(h.pending) >= h.maxKeyCount
	if isFull || writtenAt.Sub(h.rotatedAt) >= historyDuration {
		h.applyPendingWrites()
		h.current, h.previous = newGeneration(h.current), h.current
		h.startedAt, h.rotatedAt = h.rotatedAt, writtenAt
	}
}

func (h *writeHistory) recordWrites(writes []commit.Write, session uint64, writtenAt clock.Time) {
	h.rotateGenerations(writtenAt)
	h.sessions.addValue(session, writtenAt)
	for i := range writes {
		h.pending = append(h.pending, pendingWrite{h.hashKey(&writes[i]), h.hashValue(&writes[i]), session, writtenAt})
		if len(h.pending) == maxPendingWriteCount {
			h.applyPendingWrites()
		}
	}
}

func (h *writeHistory) applyPendingWrites() {
	for i := range h.pending {
		h.current.writes.prefetchKey(h.pending[i].keyHash)
		h.previous.writes.prefetchKey(h.pending[i].keyHash)
	}
	for _, next := range h.pending {
		recent := h.current.writes.findWrites(next.keyHash)
		if recent == nil {
			recent = h.current.writes.addKey(next.keyHash, h.findWrites(next.keyHash))
		}
		recent.sessions.addValue(next.session, next.writtenAt)
		recent.caches.addValue(next.session&^laneBulk, next.writtenAt)
		recent.values.addValue(next.valueHash, next.writtenAt)
		if next.valueHash == 0 {
			recent.deletedAt = max(recent.deletedAt, next.writtenAt)
		}
	}
	h.pending = h.pending[:0]
}

func (g *generation) hasBulkWrite(keyHash uint64, since clock.Time) bool {
	writtenAt := g.bulkTimes.findWrites(keyHash)
	return writtenAt != nil && *writtenAt >= since
}

// findChanges reports whether another session, and one of another cache, can have given a key of request another value from since on.
// A change that fails a condition of request does not count. Only a delete can restore a version.
func (h *writeHistory) findChanges(request *commit.Request, session uint64, since clock.Time) (isByOtherSession, isByOtherCache bool) {
	h.applyPendingWrites()
	writes := request.Writes
	for i := 0; i < len(writes) && !isByOtherCache; i++ {
		keyHash := h.hashKey(&writes[i])
		if h.current.hasBulkWrite(keyHash, since) || h.previous.hasBulkWrite(keyHash, since) {
			return true, true
		}
		recent := h.findWrites(keyHash)
		if recent.sessions.findOtherTime(session) >= since && recent.values.findOtherTime(h.hashValue(&writes[i])) >= since &&
			(recent.deletedAt >= since || !hasCondition(request, writes[i].Key)) {
			isByOtherSession, isByOtherCache = true, recent.caches.findOtherTime(session&^laneBulk) >= since
		}
	}
	return isByOtherSession, isByOtherCache
}

// hasCondition can miss a condition of a large request.
func hasCondition(request *commit.Request, key []byte) bool {
	const maxSearchedCount = 32
	conditions := request.Conditions[:min(len(request.Conditions), maxSearchedCount)]
	return slices.ContainsFunc(conditions, func(condition commit.Condition) bool { return bytes.Equal(condition.Key, key) })
}

// mayLackChanges reports whether it can have forgotten a write of another session from since on.
func (h *writeHistory) mayLackChanges(session uint64, since clock.Time) bool {
	return since < h.startedAt && h.sessions.findOtherTime(session) >= since
}

// checkRequest is findChanges for an encoded request. It assumes a change if the history began after since.
func (h *writeHistory) checkRequest(encodedRequest []byte, session uint64, since clock.Time) (isByOtherSession, isByOtherCache bool) {
	if since < h.startedAt || h.request.Decode(encodedRequest) != nil {
		return true, true
	}
	return h.findChanges(&h.request, session, since)
}

package audit

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"
)

const (
	// requestTimeout ends a request to a cache that is paused for long.
	requestTimeout = 8 * time.Second
	// largePaddingBytes exceeds the size from which a Redis reply sends a value without a copy.
	largePaddingBytes = 9 << 10
	// pinnedPaddingBytes exceeds the size from which it is sent from the entry table.
	pinnedPaddingBytes = 65 << 10
	// impossibleFloor exceeds every commit index, as the floor of an edited session token can.
	impossibleFloor = 1 << 62
)

// lastID numbers the transactions, the reads and the connections.
var lastID atomic.Int64

// shopper generates the requests of one session at a time, and tracks its floors.
type shopper struct {
	*record
	random *rand.Rand
	caches []node
	// impossibleFloorShare is the probability that a read has impossibleFloor.
	impossibleFloorShare float64
	// floors, by path, is what the checker requires. A batch read sends only readFloors, by path, and
	// writeFloors, by table, from which the cache must derive it.
	floors, readFloors, writeFloors map[string]uint64
	// seen is the last version that was read of a base key.
	seen condition
	// recentKey is the last key that was written.
	recentKey string
	// lastCommit is the last acknowledged transaction whose request ID is its marker.
	lastCommit *transaction
}

// pickSkewed returns a number below count, and 0 most often.
func (s *shopper) pickSkewed(count int) int {
	return int(math.Pow(s.random.Float64(), 3) * float64(count))
}

func (s *shopper) isDrawn(probability float64) bool { return s.random.Float64() < probability }

func (s *shopper) pickKey(tables ...string) string {
	table := pick(s.random, tables...)
	prefix := fmt.Sprintf("%s:{s%d}:", table, s.pickSkewed(storeCount))
	switch table {
	case "order":
		return fmt.Sprintf("%su%d:o%d", prefix, s.pickSkewed(shopperCount), s.pickSkewed(orderCount))
	case "open_orders":
		return fmt.Sprintf("%su%d", prefix, s.pickSkewed(shopperCount))
	case "aisle_stock":
		return fmt.Sprintf("%sa%d", prefix, s.pickSkewed(aisleCount))
	default:
		return fmt.Sprintf("%sk%d", prefix, s.pickSkewed(skuCount))
	}
}

// makeReads returns the keys of one request, with the session's floors.
func (s *shopper) makeReads(interfaceName, nodeName string, keyCount int) []read {
	reads, tables := make([]read, keyCount), []string{"order", "price", "card", "stock", "open_orders", "aisle_stock"}
	if s.isDrawn(0.5) {
		tables = findPath(pick(s.random, tables...)).tables
	}
	var budget time.Duration
	if interfaceName != interfacePlain && s.isDrawn(0.2) {
		budget = pickDuration(s.random, 40*time.Millisecond, 4*time.Second)
	}
	request, hasOptions := int(lastID.Add(1)), interfaceName != interfacePlain
	isSnapshot := hasOptions && s.isDrawn(0.3)
	for i := range reads {
		key := s.pickKey(tables...)
		if s.recentKey != "" && s.isDrawn(0.1) {
			key = s.recentKey
		}
		reads[i] = read{interfaceName: interfaceName, node: nodeName, key: key, floor: s.floors[findPath(key).name], budget: budget, status: statusRefused}
		reads[i].request, reads[i].isSnapshot = request, isSnapshot
	}
	if hasOptions && s.isDrawn(s.impossibleFloorShare) {
		for i := range reads {
			reads[i].floor = impossibleFloor
		}
	}
	return reads
}

// selectReadFloors returns the floors, by path, that the request of reads sends.
func (s *shopper) selectReadFloors(reads []read) map[string]uint64 {
	if reads[0].floor != impossibleFloor {
		return s.readFloors
	}
	floors := map[string]uint64{}
	for _, p := range paths {
		floors[p.name] = impossibleFloor
	}
	return floors
}

// recordReads completes and records the reads of a request that was sent at start and has just ended.
func (s *shopper) recordReads(reads []read, start instant) {
	end := readClock()
	for i := range reads {
		answer := &reads[i]
		answer.interval, answer.measuredAfter = interval{start, end}, max(start, answer.measuredAfter)
		answer.deliveredAfter = max(answer.measuredAfter, answer.deliveredAfter)
		raiseFloor(s.floors, findPath(answer.key).name, answer.asOf)
		raiseFloor(s.readFloors, findPath(answer.key).name, answer.asOf)
		if answer.asOf != 0 && !isViewKey(answer.key) {
			s.seen = condition{answer.key, answer.version}
		}
	}
	appendLocked(s.record, &s.reads, reads...)
}

func raiseFloor(floors map[string]uint64, name string, index uint64) {
	floors[name] = max(floors[name], index)
}

func (s *shopper) resetFloors() {
	s.floors, s.readFloors, s.writeFloors = map[string]uint64{}, map[string]uint64{}, map[string]uint64{}
}

func (s *shopper) makePadding() string {
	if *pinningFlag && s.isDrawn(0.05) {
		// Different letters reveal a value that was overwritten while it was sent.
		return strings.Repeat(pick(s.random, "a", "b", "c", "d"), pinnedPaddingBytes)
	}
	if s.isDrawn(0.03) {
		return strings.Repeat("x", largePaddingBytes)
	}
	return strings.Repeat("x", s.pickSkewed(1000))
}

// makeTransaction returns one that writes its marker and keyCount other keys, which can repeat.
func (s *shopper) makeTransaction(keyCount int, isPlain bool) *transaction {
	t := &transaction{marker: fmt.Sprintf("marker:%d", lastID.Add(1)), hasGeneratedID: isPlain}
	for i := range keyCount {
		s.recentKey = s.pickKey("order", "price", "stock")
		value := encodeJSON(row{
			Writer: fmt.Sprintf("%s/%d", t.marker, i), Status: pick(s.random, "placed", "picking", "delivered"), SKU: fmt.Sprintf("k%d", s.random.IntN(skuCount)),
			Quantity: s.random.IntN(20), Aisle: s.random.IntN(aisleCount), Padding: s.makePadding(),
		})
		if !isPlain && s.isDrawn(0.15) {
			value = ""
		}
		t.writes = append(t.writes, write{s.recentKey, value})
	}
	t.writes = append(t.writes, write{t.marker, "1"})
	if !isPlain && s.seen.key != "" && s.isDrawn(0.3) {
		t.conditions = []condition{s.seen}
	}
	appendLocked(s.record, &s.transactions, t)
	return t
}

func (s *shopper) recordAttempt(t *transaction, start, sentAt instant, result outcome, index uint64) {
	t.attempts = append(t.attempts, attempt{interval{start, readClock()}, result, index, sentAt})
	if result == outcomeCommitted && !t.hasGeneratedID {
		s.lastCommit = t
	}
	for _, name := range listAffectedPaths(t.writes) {
		raiseFloor(s.floors, name, index)
	}
	for _, w := range t.writes {
		raiseFloor(s.writeFloors, getTable(w.key), index)
	}
}

// hasRecentID reports whether a request that is sent now is well within the lifetime of t's request ID.
func (t *transaction) hasRecentID() bool { return readClock()-t.attempts[0].start < 20*time.Second }

// needsRetry reports whether to send t again: usually after an unknown outcome, and sometimes after a final one.
func (s *shopper) needsRetry(t *transaction) bool {
	last := t.attempts[len(t.attempts)-1]
	return !t.hasGeneratedID && len(t.attempts) < 3 && t.hasRecentID() &&
		(s.isDrawn(0.1) || last.outcome == outcomeUnknown && s.isDrawn(0.7))
}

func (s *shopper) reportMalformed(format string, arguments ...any) {
	appendLocked(s.record, &s.malformedReplies, fmt.Sprintf("at=%v ", readClock())+fmt.Sprintf(format, arguments...))
}

// client is one interface to the cluster.
type client interface {
	startSession()
	sendRead(keyCount int)
	sendCommit(t *transaction)
}

// runSessions sends a client's requests until ctx ends. writeShare is the probability of a commit.
func (s *shopper) runSessions(ctx context.Context, c client, writeShare float64) {
	for ctx.Err() == nil {
		s.resetFloors()
		c.startSession()
		for count := pick(s.random, 1, 3, 30, 300); count > 0 && ctx.Err() == nil; count-- {
			if time.Sleep(pickDuration(s.random, 0, 2**pauseFlag)); !s.isDrawn(writeShare) {
				c.sendRead(pick(s.random, 1, 1, 4, 12))
				continue
			}
			t := s.makeTransaction(pick(s.random, 1, 1, 1, 2, 2, 4, 4, 60), false)
			for c.sendCommit(t); s.needsRetry(t) && ctx.Err() == nil; {
				c.sendCommit(t)
			}
		}
	}
}

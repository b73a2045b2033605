package resp

import (
	"maps"

	"github.com/zeebo/xxh3"

	"github.com/betterfield/freshpath/internal/frontend/service"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

// minHazardSweepCount is the size from which hazards removes finished reads.
const minHazardSweepCount = 4096

// barrier holds the sequences that follow the last reads that a write could change.
type barrier struct {
	// replySequence follows a session read. It is repeated until it meets the floors of the earlier commands, so the
	// write is held until its reply is made.
	replySequence uint64
	// lookupSequence follows an FGET, FMGET or FRANGE, which holds the write only until it has its answers. Its reply
	// waits for earlier commits, so holding the write until then would serialize those of a shared connection.
	lookupSequence uint64
}

func (b barrier) mergeWith(other barrier) barrier {
	return barrier{max(b.replySequence, other.replySequence), max(b.lookupSequence, other.lookupSequence)}
}

// hazards finds the queued reads that a write could change.
type hazards struct {
	// keyReads has the hash of a base key or of a page's partition prefix, and viewReads a path. Any row of a view
	// may depend on any key of its inputs.
	keyReads   map[uint64]barrier
	viewReads  map[service.PathID]barrier
	sweepCount int
}

func (h *hazards) reset() {
	if len(h.keyReads) > minHazardSweepCount/16 {
		*h = hazards{}
	}
	clear(h.keyReads)
}

// recordJob notes the remaining reads of j and sets the barrier of each of its writes.
func (h *hazards) recordJob(j *job) {
	for i := j.encodedCount; i < len(j.commands); i++ {
		switch c, nextSequence := &j.commands[i], j.firstSequence+uint64(i)+1; {
		case c.kind.isSessionRead():
			h.recordRead(j, c, barrier{replySequence: nextSequence})
		case c.kind.isRead():
			h.recordRead(j, c, barrier{lookupSequence: nextSequence})
		case c.kind == kindWrite:
			h.setBarrier(j.writes[c.start])
		}
	}
}

func (h *hazards) recordRead(j *job, c *command, added barrier) {
	if h.keyReads == nil {
		h.keyReads, h.viewReads = map[uint64]barrier{}, map[service.PathID]barrier{}
	}
	for i := int(c.start); i < int(c.end); i++ {
		if route := j.Routes[i]; route.IsView {
			h.viewReads[route.Path] = h.viewReads[route.Path].mergeWith(added)
			continue
		}
		hash := hashReadKey(c, j.Batch.Items[i].Key)
		h.keyReads[hash] = h.keyReads[hash].mergeWith(added)
	}
}

func hashReadKey(c *command, key []byte) uint64 {
	if c.kind == kindFRange {
		key = keyspace.GetPartitionPrefix(key)
	}
	return xxh3.Hash(key)
}

func (h *hazards) setBarrier(w *write) {
	if h.keyReads == nil {
		return
	}
	for i := range w.request.Writes {
		key := w.request.Writes[i].Key
		for _, read := range [...][]byte{key, keyspace.GetPartitionPrefix(key)} {
			hash := xxh3.Hash(read)
			last := h.keyReads[hash]
			if w.barrier = w.barrier.mergeWith(last); last.lookupSequence != 0 {
				w.readHashes = append(w.readHashes, hash)
			}
		}
	}
	for _, path := range w.paths.Written {
		w.barrier = w.barrier.mergeWith(h.viewReads[path])
	}
}

// removeEncoded keeps keyReads within twice the number of queued keys.
func (h *hazards) removeEncoded(encodedSequence uint64) {
	if len(h.keyReads) > max(h.sweepCount, minHazardSweepCount) {
		maps.DeleteFunc(h.keyReads, func(_ uint64, last barrier) bool {
			return max(last.replySequence, last.lookupSequence) <= encodedSequence
		})
		h.sweepCount = 2 * len(h.keyReads)
	}
}

// hasPassed reports whether no read before b still needs a lookup or a reply. It requires mutex.
func (q *queue) hasPassed(b barrier) bool {
	if b.replySequence > q.encodedSequence {
		return false
	}
	if b.lookupSequence <= max(q.encodedSequence, q.overtakenSequence) {
		return true
	}
	for _, j := range q.jobs {
		if j.firstSequence >= b.lookupSequence {
			break
		} else if !j.hasAnswers.Load() {
			return false
		}
	}
	return true
}

// collectOvertakenReads returns the hazards of the queued labeled reads that a submitted later write can have changed.
func (q *queue) collectOvertakenReads() hazards {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.overtakenSequence <= q.encodedSequence {
		return hazards{}
	}
	h := hazards{keyReads: map[uint64]barrier{}, viewReads: map[service.PathID]barrier{}}
	for _, j := range q.jobs {
		for _, w := range j.writes {
			if !w.isSubmitted || w.barrier.lookupSequence <= q.encodedSequence {
				continue
			}
			for _, hash := range w.readHashes {
				h.keyReads[hash] = h.keyReads[hash].mergeWith(w.barrier)
			}
			for _, path := range w.paths.Written {
				h.viewReads[path] = h.viewReads[path].mergeWith(w.barrier)
			}
		}
	}
	return h
}

// listItems returns the items of a labeled read that precede their lookupSequence in h.
func (h *hazards) listItems(j *job, commandIndex int) (items []*lookup.Item) {
	c := &j.commands[commandIndex]
	for i := int(c.start); i < int(c.end) && h.keyReads != nil && !c.kind.isSessionRead(); i++ {
		last := h.viewReads[j.Routes[i].Path]
		if !j.Routes[i].IsView {
			last = h.keyReads[hashReadKey(c, j.Batch.Items[i].Key)]
		}
		if j.firstSequence+uint64(commandIndex) < last.lookupSequence {
			items = append(items, &j.Batch.Items[i])
		}
	}
	return items
}

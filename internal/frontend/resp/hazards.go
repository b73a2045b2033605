package resp

import (
	"maps"

	"github.com/zeebo/xxh3"

	"github.com/betterfield/freshpath/internal/frontend/service"
)

// minHazardSweepCount is the size from which hazards removes finished reads.
const minHazardSweepCount = 4096

// hazards finds the queued reads that a write could change. Such a read may be repeated until its
// reply is made, so the write is held until then. FGET and FMGET hold nothing: their session is explicit.
type hazards struct {
	// keyReads maps the hash of a base key, and viewReads a path, to the sequence that follows the
	// last read. Any row of a view may depend on any key of its inputs.
	keyReads   map[uint64]uint64
	viewReads  map[service.PathID]uint64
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
		switch c := &j.commands[i]; {
		case c.kind.isSessionRead():
			h.recordRead(j, c, j.firstSequence+uint64(i)+1)
		case c.kind == kindWrite:
			h.setBarrier(j.writes[c.start])
		}
	}
}

func (h *hazards) recordRead(j *job, c *command, nextSequence uint64) {
	if h.keyReads == nil {
		h.keyReads, h.viewReads = map[uint64]uint64{}, map[service.PathID]uint64{}
	}
	for i := int(c.start); i < int(c.end); i++ {
		if route := j.Routes[i]; route.IsView {
			h.viewReads[route.Path] = nextSequence
		} else {
			h.keyReads[xxh3.Hash(j.Batch.Items[i].Key)] = nextSequence
		}
	}
}

func (h *hazards) setBarrier(w *write) {
	if h.keyReads == nil {
		return
	}
	for i := range w.request.Writes {
		w.barrierSequence = max(w.barrierSequence, h.keyReads[xxh3.Hash(w.request.Writes[i].Key)])
	}
	for _, path := range w.paths.Written {
		w.barrierSequence = max(w.barrierSequence, h.viewReads[path])
	}
}

// removeEncoded keeps keyReads within twice the number of queued keys.
func (h *hazards) removeEncoded(encodedSequence uint64) {
	if len(h.keyReads) > max(h.sweepCount, minHazardSweepCount) {
		maps.DeleteFunc(h.keyReads, func(_, nextSequence uint64) bool { return nextSequence <= encodedSequence })
		h.sweepCount = 2 * len(h.keyReads)
	}
}

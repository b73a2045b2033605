package resp

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/frontend/service"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/memory"
	"github.com/betterfield/freshpath/internal/transport/delivery"
)

// flushBytes is the output after which a write is made. Later replies get a later clock reading.
const flushBytes = 64 << 10

// labelDelayDivisor limits the part of the delivery reserve for which the end of an output can hold back a label.
const labelDelayDivisor = 2

// encodeState says why the encoding of replies stopped.
type encodeState uint8

const (
	stateEncoded encodeState = iota
	// stateWaiting needs a read or a commit to finish.
	stateWaiting
	// stateRepeat needs keys to be read again.
	stateRepeat
	// stateFull needs a flush.
	stateFull
)

// outputBuffer is held by a connection only while it has unwritten replies.
type outputBuffer struct {
	data         []byte
	writtenCount int
	service.Labeler
	memory memory.Reservation
	// awaitsWrite says that the next reply is that of a write without a result.
	awaitsWrite, hasWriteReply bool
	// labelEndOffset follows the last result of FGET or FMGET in data.
	labelEndOffset int
	// packedLabels is the scratch memory of appendResults.
	packedLabels []byte
	// paths is indexed by service.PathID.
	paths []pathOutput
	// floors holds those from before the current command.
	floors service.PathFloors
	valueReferences
}

var outputPool = sync.Pool{New: func() any { return new(outputBuffer) }}

// replyWriter makes the replies of one connection, in order, and holds its session.
type replyWriter struct {
	server *Server
	socket *delivery.Conn
	floors service.PathFloors
	output *outputBuffer
	probes probeOutput
	// allowsReferences says that the output is written before its job is released.
	allowsReferences bool
	// lastWriteIndex is the largest index of a write's result, and catalogRevision that of the latest job.
	lastWriteIndex  freshness.CommitIndex
	catalogRevision int
	// hasInvalidFloor says that the session has seen a lost commit. Only a new connection starts another session.
	hasInvalidFloor atomic.Bool
	// highestFloor is that of floors at the last checkFloorJumps.
	highestFloor freshness.CommitIndex
	floorJumps   []floorJump
}

func (w *replyWriter) hasOutput() bool { return w.output != nil }

// writeWithoutWaiting writes the leading replies of j that are ready, as far as the socket has space.
// It reports whether that was all of them.
func (w *replyWriter) writeWithoutWaiting(j *job) (isFinished bool, err error) {
	for now := j.StartedAt; ; now = w.server.env.Clock.Now() {
		w.allowsReferences = w.socket.CanWriteParts()
		state := w.encodeJob(j, false, now)
		w.allowsReferences = false
		if !w.hasOutput() {
			return state == stateEncoded, nil
		}
		w.socket.SetExpiry(w.output.ExpiresAt)
		if len(w.output.references) > 0 {
			err = w.tryWriteReferences()
		} else {
			w.output.writtenCount, err = w.socket.TryWrite(w.output.data)
		}
		if err != nil || w.output.writtenCount < len(w.output.data) {
			return false, err
		}
		w.releaseOutput()
		if state != stateFull {
			return state == stateEncoded, nil
		}
	}
}

// flush blocks until the output is written. Behind a backlog, it can reserve the end for probes until dueAt.
func (w *replyWriter) flush(dueAt time.Time) error {
	defer w.releaseOutput()
	reservedCount := 0
	if w.output.hasWriteReply && time.Now().Before(dueAt) && (w.socket.HasBacklog() || w.output.awaitsWrite && w.socket.MayHideClose()) {
		delay := time.Until(dueAt)
		if w.output.ExpiresAt != delivery.NoExpiry {
			delay = min(delay, w.output.ExpiresAt.Sub(w.server.env.Clock.Now())/reserveLifetimeDivisor)
		}
		if w.output.labelEndOffset > max(0, len(w.output.data)-maxReservedBytes) {
			delay = min(delay, w.output.MinReserve/labelDelayDivisor)
		}
		reservedCount, w.probes.reserveDeadline = maxReservedBytes, time.Now().Add(delay)
	}
	return w.probes.writeOutput(w.socket, w.output, reservedCount)
}

func (w *replyWriter) releaseOutput() {
	w.output.memory.Resize(0)
	if cap(w.output.data) <= maxPooledBytes {
		outputPool.Put(w.output)
	}
	w.output = nil
}

// encodeJobs makes the leading replies of jobs that are ready.
func (w *replyWriter) encodeJobs(jobs []*job) encodeState {
	for _, j := range jobs {
		// The clock is read after isReading, so after every lookup whose answer is labeled with it.
		isReading := j.isReading.Load()
		if state := w.encodeJob(j, isReading, w.server.env.Clock.Now()); state != stateEncoded {
			return state
		}
	}
	return stateEncoded
}

func (w *replyWriter) encodeJob(j *job, isReading bool, now clock.Time) (state encodeState) {
	if w.output == nil {
		w.output = outputPool.Get().(*outputBuffer)
		w.output.data, w.output.writtenCount, w.output.Labeler = w.output.data[:0], 0, service.NewLabeler()
		w.output.memory.Budget, w.output.awaitsWrite, w.output.hasWriteReply = &w.server.env.ReplyMemory, false, false
		w.output.labelEndOffset = 0
	}
	if j.Catalog.Revision > w.catalogRevision {
		j.Catalog.ExtendFloors(&w.floors, w.catalogRevision, w.lastWriteIndex)
		w.catalogRevision = j.Catalog.Revision
	}
	// The commands of a transaction share the snapshot that its first one has checked.
	if !isReading && (!j.isTransaction || j.encodedCount == 0) {
		w.server.service.ReopenOutdatedItems(&j.Read)
	}
	output := w.output
	pathCount := len(j.Catalog.PathNames)
	w.floors.RaiseFloor(service.PathID(pathCount-1), 0)
	for len(output.paths) < pathCount {
		output.paths = append(output.paths, pathOutput{})
	}
	for i := range output.paths[:pathCount] {
		output.paths[i].Invalidate()
	}
	firstCommand := j.encodedCount
	for state == stateEncoded && j.encodedCount < len(j.commands) {
		switch c := &j.commands[j.encodedCount]; {
		case len(output.data)+output.referencedBytes >= flushBytes:
			state = stateFull
		case c.kind == kindLiteral:
			output.data = append(output.data, j.literals[c.start:c.end]...)
		case c.kind == kindShedResults:
			output.data = appendShedResults(output.data, int(c.end))
		case c.kind == kindWrite:
			w.checkFloorJumps()
			state = w.encodeWrite(j.writes[c.start], c.isRESP3)
		case isReading:
			state = stateWaiting
		case c.kind == kindSnapshot:
			w.checkFloorJumps()
			state = w.checkSnapshot(j, c, now)
		default:
			if c.kind.isSessionRead() {
				w.refuseAfterLostFloor(j.getItems(c))
			}
			if c.kind == kindGet && !j.isTransaction {
				if count := w.encodeGets(j, now); count > 0 {
					j.encodedCount += count
					continue
				}
			}
			state = w.encodeRead(j, c, now)
		}
		if state == stateEncoded {
			j.encodedCount++
		}
	}
	w.publishKeyCounts(j.Catalog)
	w.recordReads(j, firstCommand, now)
	output.memory.Resize(len(output.data))
	if len(output.data) == 0 {
		w.releaseOutput()
	}
	return state
}

func (w *replyWriter) encodeWrite(pending *write, isRESP3 bool) encodeState {
	if !pending.raiseFloors(&w.floors) {
		w.output.awaitsWrite = true
		return stateWaiting
	}
	w.lastWriteIndex = max(w.lastWriteIndex, pending.result.Load().Index)
	w.output.data, w.output.hasWriteReply = pending.appendReply(w.output.data, isRESP3), true
	return stateEncoded
}

// publishKeyCounts touches the shared counters once per job, not once per key.
func (w *replyWriter) publishKeyCounts(catalog *service.Catalog) {
	for path := range catalog.PathNames {
		if counts := &w.output.paths[path].keyCounts; *counts != (service.KeyCounts{}) {
			w.server.metrics.keys.PublishCounts(catalog, service.PathID(path), counts)
		}
	}
}

package history

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// laneCount spreads sessions over locks while recording, and over cores while checking.
	laneCount  = 64
	flushBytes = 128 << 10
)

// Recorder writes one history. It is safe for concurrent use. Its first error is returned by Close.
type Recorder struct {
	header Header
	origin time.Time
	// isViewInput is by table index.
	isViewInput  []bool
	sessionCount atomic.Uint64
	lanes        [laneCount]lane

	// mutex is taken after a lane's.
	mutex sync.Mutex
	blockWriter
	samples []byte
}

type lane struct {
	openCount atomic.Int64
	mutex     sync.Mutex
	sessions  []byte
	writes    []byte
	_         [64]byte // keeps two lanes off one cache line
}

// NewRecorder starts a history on output, which needs no buffering.
func NewRecorder(output io.Writer, header Header) (*Recorder, error) {
	if err := header.validate(); err != nil {
		return nil, fmt.Errorf("invalid history header: %w", err)
	}
	r := &Recorder{header: header, origin: time.Now()}
	r.header.Origin = r.origin.UTC()
	for _, table := range header.Tables {
		r.isViewInput = append(r.isViewInput, slices.ContainsFunc(header.Tables, func(view Table) bool {
			return view.IsDefaultView && slices.Contains(view.Inputs, table.Name)
		}))
	}
	r.blockWriter = newBlockWriter(output, r.header)
	return r, r.err
}

// Now returns the history's time: the monotonic time since NewRecorder.
func (r *Recorder) Now() time.Duration { return time.Since(r.origin) }

// DeclareKnownState states that, from index on, the history's writes determine every key that it
// reads and every input of the views that it reads: a key without a recorded write is absent. Call it
// with 0 for an empty cluster. Without it, a key's state before its first write is inherited from an
// earlier run, and Check verifies only that all reads agree on it.
func (r *Recorder) DeclareKnownState(index uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.footer.KnownStateIndex = &index
}

// RecordSample adds a reading of an escalation counter. One node's samples must not overlap in time.
func (r *Recorder) RecordSample(sample Sample) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.samples = appendInterval(appendBytes(r.samples, sample.Node), sample.Start, sample.End)
	r.samples = binary.AppendUvarint(r.samples, sample.Count)
	if len(r.samples) >= flushBytes {
		r.writeBlock(blockSamples, 0, r.samples)
		r.samples = r.samples[:0]
	}
}

// Close completes the history, and does not close the output. An operation that was begun and not
// recorded counts as a request without a reply.
func (r *Recorder) Close() error {
	unfinishedCount := 0
	for laneIndex := range r.lanes {
		l := &r.lanes[laneIndex]
		l.mutex.Lock()
		r.flushLane(laneIndex, 1)
		l.mutex.Unlock()
		unfinishedCount += int(l.openCount.Load())
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.writeBlock(blockSamples, 0, r.samples)
	r.footer.UnfinishedCount = unfinishedCount
	r.writeJSONBlock(blockFooter, r.footer)
	r.output = io.Discard
	return r.err
}

// flushLane writes each of the lane's buffers that holds minBytes. The caller holds the lane's mutex.
func (r *Recorder) flushLane(laneIndex, minBytes int) {
	l := &r.lanes[laneIndex]
	flush := func(kind blockKind, buffer *[]byte) {
		if len(*buffer) >= minBytes {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.writeBlock(kind, laneIndex, *buffer)
			*buffer = (*buffer)[:0]
		}
	}
	flush(blockSessions, &l.sessions)
	flush(blockWrites, &l.writes)
}

// findTable returns the index of the table of key. An unknown table fails the recording.
func (r *Recorder) findTable(key string) (int, bool) {
	tableIndex := r.header.findTable(key)
	if tableIndex < 0 {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if r.err == nil {
			r.err = fmt.Errorf("key=%.80q belongs to no table of the history header", key)
		}
	}
	return tableIndex, tableIndex >= 0
}

// ConvertTime returns the history's time at moment, which is from time.Now.
func (r *Recorder) ConvertTime(moment time.Time) time.Duration { return moment.Sub(r.origin) }

// Session records the operations of one client session. They must not overlap: call Begin, perform
// the operation, and record it before the next Begin. No method retains its argument.
type Session struct {
	recorder *Recorder
	id       uint64
}

// NewSession returns a session that has seen nothing. It needs no closing.
func (r *Recorder) NewSession() Session { return Session{recorder: r, id: r.sessionCount.Add(1) - 1} }

// Begin announces an operation and returns its start time.
func (s Session) Begin() time.Duration {
	s.recorder.lanes[s.id%laneCount].openCount.Add(1)
	return s.recorder.Now()
}

func (s Session) lockLane() *lane {
	l := &s.recorder.lanes[s.id%laneCount]
	l.openCount.Add(-1)
	l.mutex.Lock()
	return l
}

func (s Session) unlockLane(l *lane) {
	s.recorder.flushLane(int(s.id%laneCount), flushBytes)
	l.mutex.Unlock()
}

func (s Session) appendRecordStart(buffer []byte, kind byte, start, end time.Duration) []byte {
	return appendInterval(binary.AppendUvarint(append(buffer, kind), s.id), start, end)
}

// RecordRead ends the operation that Begin announced.
func (s Session) RecordRead(read *Read) {
	l := s.lockLane()
	defer s.unlockLane(l)
	kind := byte(recordRead)
	if read.IsReadBack {
		kind = recordReadBack
	} else if read.Page != nil {
		kind = recordPage
	}
	buffer := append(s.appendRecordStart(l.sessions, kind, read.Start, read.End), byte(read.Scope))
	var returnDelay uint64 // One more than the delay, so that zero is unknown.
	if read.MeasuredAt > 0 && read.Start <= read.MeasuredAt && read.MeasuredAt <= read.End {
		returnDelay = uint64(read.End-read.MeasuredAt) + 1
	}
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, returnDelay), uint64(len(read.Answers)))
	var previous answer
	for i := range read.Answers {
		tableIndex, isKnown := int(previous.tableIndex), true
		if key := read.Answers[i].Key; i == 0 || !hasTable(key, s.recorder.header.Tables[tableIndex].Name) {
			tableIndex, isKnown = s.recorder.findTable(key)
		}
		if !isKnown {
			return
		}
		buffer = appendAnswer(buffer, &read.Answers[i], uint8(tableIndex), &previous)
	}
	if kind == recordPage {
		buffer = appendPage(buffer, read)
	}
	l.sessions = buffer
}

// RecordWrite ends the operation that Begin announced.
func (s Session) RecordWrite(write *Write) {
	l := s.lockLane()
	defer s.unlockLane(l)
	buffer := appendInterval(append(l.writes, byte(write.Outcome)), write.Start, write.End)
	buffer = binary.AppendUvarint(buffer, write.Index)
	buffer = binary.AppendUvarint(buffer, uint64(len(write.Conditions)))
	for _, condition := range write.Conditions {
		buffer = binary.AppendUvarint(appendBytes(buffer, condition.Key), condition.Version)
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(write.Mutations)))
	writtenTables := make([]byte, 0, 8)
	for i := range write.Mutations {
		tableIndex, isKnown := s.recorder.findTable(write.Mutations[i].Key)
		if !isKnown {
			return
		}
		if !slices.Contains(writtenTables, byte(tableIndex)) {
			writtenTables = append(writtenTables, byte(tableIndex))
		}
		buffer = appendMutation(buffer, &write.Mutations[i], s.recorder.isViewInput[tableIndex])
	}
	l.writes = buffer
	if write.Outcome == OutcomeCommitted {
		mark := s.appendRecordStart(l.sessions, recordCommit, write.Start, write.End)
		l.sessions = appendBytes(binary.AppendUvarint(mark, write.Index), writtenTables)
	}
}

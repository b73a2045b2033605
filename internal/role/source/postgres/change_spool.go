package postgres

import (
	"slices"

	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
	"github.com/betterfield/freshpath/internal/store/scratch"
)

const (
	// maxResidentBytes bounds the changeLogs of all open transactions in memory. It lets one of them reach its own limit.
	maxResidentBytes = maxLogBytes + 32<<20
	// spoolChunkBytes is the size of a write, and what a changeLog may grow by without a look at the others.
	spoolChunkBytes = 256 << 10
)

// changeSpool holds the later calls of appendEntry and removeEntries of a changeLog in a file. The log repeats them at
// its commit, so its content does not depend on the transactions that were open beside it.
type changeSpool struct {
	file   *scratch.Spool
	buffer []byte
	// No entry precedes firstSequence or follows last.sequence. They add at least last.byteCount to the log, or exceed its limit.
	firstSequence int
	last          spoolMark
	// marks holds last as of each write that no rollback has reached.
	marks []spoolMark
	// hasFailed says that the disk takes no more, so buffer holds all further calls.
	hasFailed bool
	// hasOtherCalls says that there is a rollback, a TRUNCATE or a partialRow.
	hasOtherCalls bool
}

// spooledCall is one of removeEntries unless isEntry. fields is nil unless the entry has a partialRow.
type spooledCall struct {
	isEntry               bool
	sequence, formatIndex int
	key, value, sourceKey []byte
	fields                []catalog.Field
}

type spoolMark struct{ sequence, byteCount int }

// createChangeSpool returns nil if it cannot create a file.
func createChangeSpool(env *environment.Environment) *changeSpool {
	file, err := scratch.CreateUnlinkedSpool(env.FileSystem, env.DataDirectory)
	if err != nil {
		return nil
	}
	return &changeSpool{file: file}
}

func (s *changeSpool) appendEntry(sequence int, key, value []byte, partial *partialRow) {
	s.buffer = codec.AppendUint(codec.AppendBool(s.buffer, true), sequence)
	s.buffer = codec.AppendBool(codec.AppendOptional(codec.AppendBytes(s.buffer, key), value), partial != nil)
	if s.hasOtherCalls = s.hasOtherCalls || partial != nil || len(key) == 0; partial != nil {
		s.buffer = codec.AppendUint(codec.AppendBytes(s.buffer, partial.sourceKey), partial.formatIndex)
		s.buffer = codec.AppendUint(s.buffer, len(partial.fields))
		for _, field := range partial.fields {
			s.buffer = codec.AppendBool(codec.AppendOptional(s.buffer, field.Text), field.IsUnchanged)
		}
	}
	s.last = spoolMark{sequence: sequence, byteCount: s.last.byteCount + computeEntrySize(len(key)+len(value), partial)}
	if len(s.buffer) < spoolChunkBytes || s.hasFailed {
		return
	}
	if s.hasFailed = s.file.AppendRecord(s.buffer) != nil; !s.hasFailed {
		s.buffer, s.marks = s.buffer[:0], append(s.marks, s.last)
	}
}

func (s *changeSpool) removeEntries(sequence int) {
	if sequence > s.last.sequence {
		return
	}
	s.buffer, s.hasOtherCalls = codec.AppendUint(codec.AppendBool(s.buffer, false), sequence), true
	s.marks = slices.DeleteFunc(s.marks, func(mark spoolMark) bool { return mark.sequence >= sequence })
	if s.last = (spoolMark{sequence: sequence - 1}); len(s.marks) > 0 {
		s.last.byteCount = s.marks[len(s.marks)-1].byteCount
	}
}

// closeSpool discards the spooled calls.
func (l *changeLog) closeSpool() {
	if l.spool != nil {
		_ = l.spool.file.Close() // It fails to remove the file again.
		l.spool = nil
	}
}

// loadSpool repeats the spooled calls, unless they are certain to exceed maxLogBytes.
func (l *changeLog) loadSpool() error {
	spool := l.spool
	if spool == nil || l.exceedsLimit() {
		return nil
	}
	defer func() { _ = spool.file.Close() }()
	l.spool, l.createSpool = nil, nil
	// Doubling would leave as much garbage again, for each large table of the transaction.
	l.content = slices.Grow(l.content, spool.last.byteCount+spoolChunkBytes)
	// These already reflect the rollbacks, after which later changes have had the same sequences.
	firstChanges, leafRuns := l.firstChanges, l.leafRuns
	l.firstChanges, l.leafRuns = nil, nil
	defer func() { l.firstChanges, l.leafRuns = firstChanges, leafRuns }()
	return spool.visitCalls(func(call *spooledCall) error {
		if !call.isEntry {
			l.removeEntries(call.sequence)
			return nil
		}
		var partial *partialRow
		if call.fields != nil {
			partial = l.newPartialRow(call.sourceKey, call.fields)
			partial.formatIndex = call.formatIndex
		}
		l.appendEntry(call.sequence, call.key, call.value, partial)
		return nil
	})
}

// visitCalls may be called once.
func (s *changeSpool) visitCalls(visit func(*spooledCall) error) error {
	for isLast := false; !isLast; {
		chunk, err := s.file.ReadRecord()
		if isLast = chunk == nil; isLast {
			chunk = s.buffer
		}
		var call spooledCall
		for decoder := codec.NewDecoder(chunk); err == nil && len(decoder.GetRemaining()) > 0; {
			call.decode(&decoder)
			err = visit(&call)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *spooledCall) decode(decoder *codec.Decoder) {
	if *c = (spooledCall{isEntry: decoder.ReadBool(), sequence: int(decoder.ReadUint())}); !c.isEntry {
		return
	}
	if c.key, c.value = decoder.ReadBytes(), decoder.ReadOptional(); decoder.ReadBool() {
		c.sourceKey, c.formatIndex = decoder.ReadBytes(), int(decoder.ReadUint())
		c.fields = make([]catalog.Field, decoder.ReadCount())
		for i := range c.fields {
			c.fields[i] = catalog.Field{Text: decoder.ReadOptional(), IsUnchanged: decoder.ReadBool()}
		}
	}
}

// createSpoolIfFull is changeLog.createSpool.
func (d *decoder) createSpoolIfFull() *changeSpool {
	residentBytes := d.current.countResidentBytes()
	for _, t := range d.running {
		if t != d.current {
			residentBytes += t.countResidentBytes()
		}
	}
	if residentBytes <= maxResidentBytes {
		return nil
	}
	return createChangeSpool(d.env)
}

func (t *transaction) countResidentBytes() (byteCount int) {
	for _, log := range t.logs {
		byteCount += log.byteCount
	}
	return byteCount
}

// closeSpools accepts a nil t.
func (t *transaction) closeSpools() {
	if t != nil {
		for _, log := range t.logs {
			log.closeSpool()
		}
	}
}

// closeSpools follows the end of the stream.
func (d *decoder) closeSpools() {
	d.current.closeSpools()
	for _, t := range d.running {
		t.closeSpools()
	}
}

package history

import (
	"encoding/binary"
	"time"
	"unsafe"
)

// maxPreallocatedCount bounds the memory that a malformed count can claim.
const maxPreallocatedCount = 4096

// answer is an Answer as a history stores it.
type answer struct {
	status     Status
	tableIndex uint8
	isFound    bool
	checksum   uint32
	keyHash    uint64
	version    uint64
	asOf       uint64
	age        time.Duration
	// line and revisionCount are set by stateIndex.locateAnswers.
	line          *timeline
	revisionCount int
}

func (a *answer) isAnswered() bool { return a.status == StatusFresh || a.status == StatusDegraded }

// appendAnswer omits the table, as-of and age where they equal those of previous, which it updates.
func appendAnswer(buffer []byte, a *Answer, tableIndex uint8, previous *answer) []byte {
	flagsIndex := len(buffer)
	flags := byte(a.Status) & flagStatusMask
	buffer = binary.LittleEndian.AppendUint64(append(buffer, 0), hashKey(a.Key))
	if tableIndex != previous.tableIndex {
		flags |= flagNewTable
		buffer, previous.tableIndex = append(buffer, tableIndex), tableIndex
	}
	if a.IsAnswered() {
		if a.AsOf != previous.asOf || a.Age != previous.age {
			flags |= flagNewStamp
			buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, a.AsOf), uint64(a.Age))
			previous.asOf, previous.age = a.AsOf, a.Age
		}
		if a.Version != 0 {
			flags |= flagHasVersion
			// The difference wraps around if the version exceeds the as-of, and so does the decoder's.
			buffer = binary.AppendUvarint(buffer, a.AsOf-a.Version)
		}
		if a.Found {
			flags |= flagFound
			buffer = binary.LittleEndian.AppendUint32(buffer, computeChecksum(a.Value))
		}
	}
	buffer[flagsIndex] = flags
	return buffer
}

// readAnswer replaces a, which holds the previous answer of the request, with the next one.
func (d *decoder) readAnswer(a *answer) {
	flags := d.readByte()
	a.status, a.isFound = Status(flags&flagStatusMask), flags&flagFound != 0
	a.keyHash, a.version, a.checksum = d.readUint64(), 0, 0
	if flags&flagNewTable != 0 {
		a.tableIndex = d.readByte()
	}
	if flags&flagNewStamp != 0 {
		a.asOf, a.age = d.readUvarint(), time.Duration(d.readUvarint())
	}
	if flags&flagHasVersion != 0 {
		a.version = a.asOf - d.readUvarint()
	}
	if a.isFound {
		a.checksum = d.readUint32()
	}
}

// sessionRecord is a read, or the mark that a committed write leaves in its session.
type sessionRecord struct {
	kind       byte
	sessionID  uint64
	start, end time.Duration
	answers    []answer
	scope      Scope
	page       *Page
	// returnDelay is the time from Read.MeasuredAt to end, or negative if that is unknown.
	returnDelay time.Duration
	// index and writtenTables belong to recordCommit.
	index         uint64
	writtenTables []byte
}

// readSessionRecord reuses the memory of record.
func (d *decoder) readSessionRecord(record *sessionRecord, offset time.Duration, tableCount int) {
	*record = sessionRecord{kind: d.readByte(), sessionID: d.readUvarint(), answers: record.answers[:0]}
	record.start, record.end = d.readInterval(offset)
	switch record.kind {
	case recordCommit:
		record.index, record.writtenTables = d.readUvarint(), d.readBytes()
		for _, tableIndex := range record.writtenTables {
			if int(tableIndex) >= tableCount {
				d.fail()
			}
		}
	case recordRead, recordReadBack, recordPage:
		record.scope = Scope(d.readByte())
		if record.returnDelay = time.Duration(d.readUvarint()) - 1; record.returnDelay > record.end-record.start || record.scope > ScopeValues {
			d.fail()
		}
		var current answer
		for count := d.readCount(); count > 0 && !d.hasFailed; count-- {
			d.readAnswer(&current)
			if int(current.tableIndex) >= tableCount {
				d.fail()
			}
			record.answers = append(record.answers, current)
		}
		if record.kind == recordPage {
			record.page = d.readPage(len(record.answers))
		}
	default:
		d.fail()
	}
}

// mutation is a Mutation as a history stores it. value is nil unless the key is a view's input.
type mutation struct {
	key      string
	value    []byte
	checksum uint32
	isDelete bool
}

func appendMutation(buffer []byte, m *Mutation, keepsValue bool) []byte {
	buffer = appendBytes(buffer, m.Key)
	switch {
	case m.IsDelete:
		return append(buffer, formDelete)
	case keepsValue:
		return appendBytes(append(buffer, formValue), m.Value)
	default:
		return binary.LittleEndian.AppendUint32(append(buffer, formChecksum), computeChecksum(m.Value))
	}
}

// transaction is a decoded Write.
type transaction struct {
	start, end time.Duration
	outcome    Outcome
	// isFromPeer marks a write of another generator, which checks its outcome and reads it back.
	isFromPeer bool
	// index is also set for an unknown outcome that a read has resolved.
	index      uint64
	conditions []Condition
	mutations  []mutation
}

// readTransaction returns a transaction whose keys and values alias the payload.
func (d *decoder) readTransaction(offset time.Duration) *transaction {
	t := &transaction{outcome: Outcome(d.readByte())}
	t.start, t.end = d.readInterval(offset)
	index := d.readUvarint()
	if t.outcome == OutcomeCommitted {
		t.index = index
	}
	for count := d.readCount(); count > 0 && !d.hasFailed; count-- {
		t.conditions = append(t.conditions, Condition{Key: string(d.readBytes()), Version: d.readUvarint()})
	}
	count := d.readCount()
	t.mutations = make([]mutation, 0, min(count, maxPreallocatedCount))
	for ; count > 0 && !d.hasFailed; count-- {
		// The payload is never modified, and a copy of every key would double its memory.
		key := d.readBytes()
		m := mutation{key: unsafe.String(unsafe.SliceData(key), len(key))}
		switch d.readByte() {
		case formDelete:
			m.isDelete = true
		case formChecksum:
			m.checksum = d.readUint32()
		case formValue:
			m.value = d.readBytes()
			m.checksum = computeChecksum(m.value)
		default:
			d.fail()
		}
		t.mutations = append(t.mutations, m)
	}
	if t.outcome > OutcomeRejected {
		d.fail()
	}
	return t
}

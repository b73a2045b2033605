package postgres

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/jackc/pglogrepl"

	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
)

// rowMessage is an Insert, Update or Delete message of pgoutput. Unlike pglogrepl, which allocates twice for
// each column, it reuses its memory (journal/large-transactions.md).
type rowMessage struct {
	// xid is zero outside a block.
	xid, relationID uint32
	isInsert        bool
	// A tuple is empty if the message lacks it. Its fields alias the message.
	oldTuple, newTuple []catalog.Field
}

func isRowMessage(data []byte) bool {
	return len(data) > 0 && slices.Contains([]pglogrepl.MessageType{pglogrepl.MessageTypeInsert, pglogrepl.MessageTypeUpdate, pglogrepl.MessageTypeDelete}, pglogrepl.MessageType(data[0]))
}

// decode requires isRowMessage(data).
func (m *rowMessage) decode(data []byte, isInBlock bool) error {
	*m = rowMessage{oldTuple: m.oldTuple[:0], newTuple: m.newTuple[:0]}
	kind, reader := pglogrepl.MessageType(data[0]), messageReader{remaining: data[1:]}
	if isInBlock {
		m.xid = reader.readUint(4)
	}
	m.relationID, m.isInsert = reader.readUint(4), kind == pglogrepl.MessageTypeInsert
	if kind == pglogrepl.MessageTypeDelete || kind == pglogrepl.MessageTypeUpdate && !bytes.HasPrefix(reader.remaining, []byte{pglogrepl.UpdateMessageTupleTypeNew}) {
		m.oldTuple = reader.appendTuple(m.oldTuple, pglogrepl.UpdateMessageTupleTypeKey, pglogrepl.UpdateMessageTupleTypeOld)
	}
	if kind != pglogrepl.MessageTypeDelete {
		m.newTuple = reader.appendTuple(m.newTuple, pglogrepl.UpdateMessageTupleTypeNew)
	}
	if reader.isMalformed || len(reader.remaining) > 0 {
		return fmt.Errorf("a message of type=%s length=%d is malformed", kind, len(data))
	}
	return nil
}

// messageReader sets isMalformed, and returns zero values, if too few bytes remain.
type messageReader struct {
	remaining   []byte
	isMalformed bool
}

func (r *messageReader) readBytes(count uint32) (data []byte) {
	if uint64(count) > uint64(len(r.remaining)) {
		r.isMalformed = true
		return nil
	}
	data, r.remaining = r.remaining[:count:count], r.remaining[count:]
	return data
}

// readUint reads a big-endian integer.
func (r *messageReader) readUint(byteCount uint32) (value uint32) {
	for _, next := range r.readBytes(byteCount) {
		value = value<<8 | uint32(next)
	}
	return value
}

// appendTuple reads a tuple of one of expectedTypes, in text format.
func (r *messageReader) appendTuple(tuple []catalog.Field, expectedTypes ...uint8) []catalog.Field {
	if !slices.Contains(expectedTypes, uint8(r.readUint(1))) {
		r.isMalformed = true
	}
	for columnCount := r.readUint(2); columnCount > 0 && !r.isMalformed; columnCount-- {
		switch dataType := uint8(r.readUint(1)); dataType {
		case pglogrepl.TupleDataTypeText:
			tuple = append(tuple, catalog.Field{Text: r.readBytes(r.readUint(4))})
		case pglogrepl.TupleDataTypeNull, pglogrepl.TupleDataTypeToast:
			tuple = append(tuple, catalog.Field{IsUnchanged: dataType == pglogrepl.TupleDataTypeToast})
		default:
			r.isMalformed = true
		}
	}
	return tuple
}

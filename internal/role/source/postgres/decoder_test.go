package postgres

import (
	"encoding/binary"
	"testing"

	"github.com/jackc/pglogrepl"
	"github.com/stretchr/testify/require"
)

// sendMessage passes d a message of pgoutput with fields, which are of a fixed size.
func sendMessage(t *testing.T, d *decoder, kind pglogrepl.MessageType, fields ...any) error {
	data := append(append([]byte{pglogrepl.XLogDataByteID}, make([]byte, 24)...), byte(kind))
	for _, field := range fields {
		var err error
		data, err = binary.Append(data, binary.BigEndian, field)
		require.NoError(t, err)
	}
	return d.handleCopyData(t.Context(), data)
}

func TestStreamedTransactionKeepsNewerLayout(t *testing.T) {
	const xid, oid = uint32(7), uint32(9)
	d := &decoder{gate: &gate{}, relations: map[uint32]*relation{}, running: map[uint32]*transaction{}}
	describeRelation := func(columnCount uint16, fields ...any) {
		fields = append(fields, oid, []byte("public\x00prices\x00d"), columnCount)
		for range columnCount {
			fields = append(fields, []byte("\x00name\x00"), uint64(0))
		}
		require.NoError(t, sendMessage(t, d, pglogrepl.MessageTypeRelation, fields...))
	}
	require.NoError(t, sendMessage(t, d, pglogrepl.MessageTypeStreamStart, xid, true))
	describeRelation(3, xid)
	require.NoError(t, sendMessage(t, d, pglogrepl.MessageTypeStreamStop))
	require.NoError(t, sendMessage(t, d, pglogrepl.MessageTypeBegin, [2]uint64{}, xid+1))
	describeRelation(2)
	require.NoError(t, sendMessage(t, d, pglogrepl.MessageTypeStreamCommit, xid, false, [3]uint64{}))
	require.Len(t, d.relations[oid].Columns, 2)

	require.NoError(t, sendMessage(t, d, pglogrepl.MessageTypeBegin, [2]uint64{}, xid+2))
	require.ErrorContains(t, sendMessage(t, d, pglogrepl.MessageTypeInsert, oid, []byte("N\x00\x01n")), "column_count=1, expected 2")
}

func TestLogsOfBacklogsAreBoundedTogether(t *testing.T) {
	t.Parallel()
	f := newFixture(t, plainTable+orderTable, `tables: [{from: prices, key: "price:id"}, `+orderMapping+"]")
	c := f.startConnector("a").waitUntilFresh()
	d := c.streaming.Load().newDecoder()
	beginBacklog := func(table string) {
		require.NoError(t, d.beginBacklog(1, c.tables.Load()[table], backlog{Cause: "size"}, &changeLog{byteCount: maxLogBytes}))
	}
	beginBacklog("price")
	beginBacklog("order")
	require.Nil(t, d.tableStates["order"].takeBacklogLog())
	require.NotNil(t, d.tableStates["price"].takeBacklogLog())
	beginBacklog("order")
	require.NotNil(t, d.tableStates["order"].takeBacklogLog())
}

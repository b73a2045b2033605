package postgres

import (
	"testing"

	"github.com/jackc/pglogrepl"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
)

// A tuple of a text, an empty text, a NULL and an unchanged TOAST value.
const sampleTuple = "\x00\x04t\x00\x00\x00\x02abt\x00\x00\x00\x00nu"

// sampleRowMessages are from a block, with xid=7 and relationID=9.
var sampleRowMessages = []string{
	"I\x00\x00\x00\x07\x00\x00\x00\x09N" + sampleTuple,
	"U\x00\x00\x00\x07\x00\x00\x00\x09N\x00\x01t\x00\x00\x00\x00",
	"U\x00\x00\x00\x07\x00\x00\x00\x09K\x00\x01nN" + sampleTuple,
	"D\x00\x00\x00\x07\x00\x00\x00\x09O" + sampleTuple,
}

func TestTruncatedRowMessageIsRejected(t *testing.T) {
	var message rowMessage
	for _, sample := range sampleRowMessages {
		require.NoError(t, message.decode([]byte(sample), true))
		for length := 1; length < len(sample); length++ {
			require.ErrorContains(t, message.decode([]byte(sample[:length]), true), "is malformed")
		}
	}
}

func convertTuple(tuple *pglogrepl.TupleData) (fields []catalog.Field) {
	if tuple != nil {
		for _, column := range tuple.Columns {
			fields = append(fields, catalog.Field{Text: column.Data, IsUnchanged: column.DataType == pglogrepl.TupleDataTypeToast})
		}
	}
	return fields
}

// FuzzRowMessage requires that pglogrepl agrees on every message that is accepted.
func FuzzRowMessage(f *testing.F) {
	for _, sample := range sampleRowMessages {
		f.Add([]byte(sample), true)
		f.Add([]byte(sample[:1]+sample[5:]), false)
	}
	f.Fuzz(func(t *testing.T, data []byte, isInBlock bool) {
		var actual, expected rowMessage
		if !isRowMessage(data) || actual.decode(data, isInBlock) != nil {
			return
		}
		parsed, err := pglogrepl.ParseV2(data, isInBlock)
		require.NoError(t, err)
		switch message := parsed.(type) {
		case *pglogrepl.InsertMessageV2:
			expected = rowMessage{message.Xid, message.RelationID, true, nil, convertTuple(message.Tuple)}
		case *pglogrepl.UpdateMessageV2:
			expected = rowMessage{message.Xid, message.RelationID, false, convertTuple(message.OldTuple),
				convertTuple(message.NewTuple)}
		case *pglogrepl.DeleteMessageV2:
			expected = rowMessage{message.Xid, message.RelationID, false, convertTuple(message.OldTuple), nil}
		}
		require.Equal(t, expected, actual)
	})
}

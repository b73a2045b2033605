package codec_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/codec"
)

func TestReceiverSkipsUnknownFields(t *testing.T) {
	message := codec.AppendUintField(codec.AppendBytesField(nil, 900, "unknown\x00"), 1, time.Second)
	message = codec.AppendBytesField(codec.AppendBoolField(message, 2, true), 3, "text")
	message = codec.AppendBytes(codec.EndFields(message), "after")

	decoder := codec.NewDecoder(message)
	fields := decoder.ReadFields()
	require.Equal(t, "after", decoder.ReadString())
	require.NoError(t, decoder.Finish())
	require.Equal(t, time.Second, fields.GetDuration(1))
	require.True(t, fields.GetBool(2))
	require.Equal(t, "text", fields.GetString(3))
	require.Zero(t, fields.GetUint(4))

	for size := range len(fields) + 1 {
		decoder := codec.NewDecoder(message[:size])
		require.Nil(t, decoder.ReadFields())
		require.ErrorIs(t, decoder.Finish(), codec.ErrMalformed, "size=%d", size)
	}
}

func TestAbsentFieldsCostOneByteAndNoAllocation(t *testing.T) {
	buffer, sum := make([]byte, 0, 1), uint64(0)
	require.Zero(t, testing.AllocsPerRun(10, func() {
		buffer = codec.AppendBoolField(codec.AppendUintField(buffer[:0], 1, 0), 2, false)
		buffer = codec.EndFields(codec.AppendBytesField(buffer, 3, ""))
		decoder := codec.NewDecoder(buffer)
		fields := decoder.ReadFields()
		sum += fields.GetUint(1) + uint64(len(fields.GetString(3)))
	}))
	require.Len(t, buffer, 1)
	require.Zero(t, sum)
}

func TestOversizedIntegerSaturates(t *testing.T) {
	fields := codec.Fields(codec.AppendBytesField(nil, 1, "123456789"))
	require.Equal(t, uint64(math.MaxUint64), fields.GetUint(1))
	require.Equal(t, time.Duration(math.MaxInt64), fields.GetDuration(1))
}

func FuzzFields(f *testing.F) {
	f.Add([]byte{1, 1, 7, 0}, uint64(256))
	f.Add([]byte{2, 200}, uint64(math.MaxUint64))
	f.Fuzz(func(t *testing.T, input []byte, value uint64) {
		decoder := codec.NewDecoder(input)
		forwarded := decoder.ReadFields()
		decoder = codec.NewDecoder(codec.EndFields(append(codec.AppendUintField(nil, 1, value|1), forwarded...)))
		require.Equal(t, value|1, decoder.ReadFields().GetUint(1))
		require.NoError(t, decoder.Finish())
	})
}

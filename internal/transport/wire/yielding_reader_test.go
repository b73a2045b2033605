package wire

import (
	"bytes"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/memory"
	"github.com/betterfield/freshpath/internal/testing/scheduling"
)

func TestLargeFrameOfFastClientYieldsProcessor(t *testing.T) {
	input := bytes.Repeat([]byte("0123456"), 1<<20)
	for _, refusal := range []error{nil, errors.New("forbidden")} {
		c := newConn(replayedSocket{input: bytes.NewReader(append(input, 'z'))})
		c.LimitInput(new(memory.InputBudget), func() error { return refusal })
		var payload []byte
		var err error
		yieldCount := scheduling.CountYields(func() { payload, err = c.readLargePayload(len(input)) })
		c.inputMemory.Resize(0)
		require.NoError(t, err)
		require.Equal(t, refusal == nil, bytes.Equal(input, payload))
		require.Greater(t, yieldCount, len(input)/yieldIntervalBytes/2)
		nextByte, err := c.takeInput(1)
		require.NoError(t, err)
		require.Equal(t, "z", string(nextByte))
	}
}

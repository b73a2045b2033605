package httpapi

import (
	"bufio"
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/memory"
	"github.com/betterfield/freshpath/internal/testing/scheduling"
)

func TestLargeBodyOfFastClientYieldsProcessor(t *testing.T) {
	const bodyBytes, maxTurnBytes = 8 << 20, 256 << 10
	for _, maxInputBytes := range []int{1, bodyBytes} {
		c := &connection{exchange: new(exchange), reader: bufio.NewReader(bytes.NewReader(make([]byte, bodyBytes)))}
		c.inputMemory.Budget = new(memory.InputBudget)
		c.inputMemory.Budget.SetMaxBytes(maxInputBytes)
		var err error
		yieldCount := scheduling.CountYields(func() { _, err = c.receiveBody(bodyBytes, maxJSONBytes) })
		require.Equal(t, maxInputBytes == bodyBytes, err == nil, err)
		require.Greater(t, yieldCount, bodyBytes/maxTurnBytes)
	}
}

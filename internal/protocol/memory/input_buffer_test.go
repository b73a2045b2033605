package memory

import (
	"bytes"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestInputBuffersKeepTheirInputApart(t *testing.T) {
	const bufferBytes = 4 * maxRemainderBytes
	rapid.Check(t, func(t *rapid.T) {
		pool := NewBufferPool(bufferBytes)
		var buffers [2]InputBuffer
		var expected [2][]byte
		for step := range 20 {
			i := rapid.IntRange(0, 1).Draw(t, "connection")
			b := &buffers[i]
			space := b.AcquireSpace(pool)
			input := bytes.Repeat([]byte{byte(step)}, rapid.IntRange(0, len(space)).Draw(t, "readCount"))
			b.Extend(copy(space, input))
			expected[i] = append(expected[i], input...)
			require.True(t, bytes.Equal(expected[i], b.Data))
			consumedCount := rapid.IntRange(0, len(b.Data)).Draw(t, "consumedCount")
			b.Data, expected[i] = b.Data[consumedCount:], expected[i][consumedCount:]
			b.Release()
			require.Equal(t, len(b.Data) > maxRemainderBytes, b.GetBufferBytes() > 0)
		}
	})
}

func TestTurnsAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var turns Turns
		var begunCount atomic.Int32
		for range maxTurnCount + 2 {
			go func() {
				turns.BeginTurn()
				begunCount.Add(1)
			}()
		}
		for _, expectedCount := range []int{maxTurnCount, maxTurnCount + 1, maxTurnCount + 2, maxTurnCount + 2} {
			synctest.Wait()
			require.EqualValues(t, expectedCount, begunCount.Load())
			turns.EndTurn()
		}
	})
}

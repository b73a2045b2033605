package resp

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/testing/fakecache"
)

func packLabel(status string, integers ...uint64) []byte {
	label, _ := binary.Append([]byte(status), binary.LittleEndian, integers)
	return label
}

func TestPackedReplyHasValuesAndThenLabels(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, c *client) {
		f.cache.SetRows("price:a", "1", "stock:a", "2")
		f.cache.SetBehavior(fakecache.Behavior{Age: 4700 * time.Millisecond})
		require.Equal(t,
			fmt.Sprintf("[1 nil %s%s]", packLabel("f", 2, 2, 4720, 280, 0), packLabel("f", 0, 2, 4720, 25280, 3600000)),
			c.runCommand("FMGET 2 price:a stock:b PACKED"))
		require.Equal(t,
			fmt.Sprintf("[budget_exceeded freshness budget exceeded: age=4.719s budget=1s 2 %s%s]",
				packLabel("r", 0, 0, 0, 0, 0), packLabel("d", 2, 2, 4720, 0, 3600000)),
			c.runCommand("FMGET 2 price:a stock:a PACKED BUDGET 1000"))
	})
}

func TestPackedReplyWithClockEndsWithAReading(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, c *client) {
		f.cache.SetRows("price:a", "1")
		readClock := func() (clockID, milliseconds uint64) {
			reply := []byte(c.runCommand("FMGET 1 price:a PACKED WITHCLOCK"))
			require.Len(t, reply, len("[1 ]")+packedLabelBytes+clockReadingBytes)
			reading := reply[len("[1 ")+packedLabelBytes:]
			return binary.LittleEndian.Uint64(reading), binary.LittleEndian.Uint64(reading[8:])
		}
		firstID, firstMilliseconds := readClock()
		time.Sleep(time.Second)
		secondID, secondMilliseconds := readClock()
		require.Equal(t, firstID, secondID)
		require.Equal(t, firstMilliseconds+1000, secondMilliseconds)
	})
}

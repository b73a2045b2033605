package resp

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/testing/fakecache"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// lendingReader lends every value that it may, and erases it when it is returned.
type lendingReader struct {
	lookup.Reader
	lentCount, returnedCount atomic.Int64
}

func (r *lendingReader) ReadResident(batch *lookup.Batch) bool {
	isComplete := r.Reader.ReadResident(batch)
	for i := range batch.Items {
		if item := &batch.Items[i]; batch.Arena.MayBorrowValues && len(item.Value) > 0 {
			item.Value = slices.Clone(item.Value)
			batch.Arena.BorrowValue(r, item, item.Value)
			r.lentCount.Add(1)
		}
	}
	return isComplete
}

func (r *lendingReader) UnpinValue(value []byte) {
	clear(value)
	r.returnedCount.Add(1)
}

func TestBorrowedValuesAreReturnedBeforeAnyWait(t *testing.T) {
	reader, value := &lendingReader{}, strings.Repeat("12345678901", 90_000)
	f := newFixture(t, wire.TCP{}, 1, func(s *Server) { reader.Reader, s.service.Reader = s.service.Reader, reader })
	f.cache.SetRows("rec:a", value, "rec:miss", "1")
	f.cache.SetBehavior(fakecache.Behavior{GetReadDelay: delayKeys(20*time.Millisecond, "miss")})
	expectedReplies := map[string]string{"GET rec:a": value, "MGET rec:a rec:miss": "[" + value + " 1]", "SET rec:b 1": "OK"}
	for _, commands := range [][]string{{"GET rec:a"}, slices.Repeat([]string{"GET rec:a"}, 20), {"MGET rec:a rec:miss"}, {"SET rec:b 1", "GET rec:a"}} {
		c, earlierCount := f.dialClient(), reader.lentCount.Load()
		c.sendCommands(commands...)
		require.Eventually(t, func() bool {
			lentCount := reader.lentCount.Load()
			return lentCount > earlierCount && reader.returnedCount.Load() == lentCount
		}, 10*time.Second, time.Millisecond)
		for i, reply := range c.readReplies(len(commands)) {
			require.True(t, reply == expectedReplies[commands[i]], "command=%s", commands[i])
		}
	}
}

package cache

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

func TestPageIsRefusedIfItsStandInIsDeletedDuringTheRead(t *testing.T) {
	const replyDelay = 20 * time.Millisecond
	prefix := "strict:{u1}" + strings.Repeat("d", 3000)
	runWithCluster(t, withPostgres, 1, func(t *testing.T, c *testCluster) {
		standIn := string(c.model.config.FindTable([]byte("strict")).FindStandInPrefix([]byte(prefix))) + "hash"
		require.Contains(t, standIn, "\x00")
		c.model.commitWrite("_table:strict", "", prefix+"a", "1", standIn, string(lookup.EncodeRowFailure("too long")))
		time.Sleep(settleDelay)
		for _, replica := range c.replicas {
			replica.replyDelay.Store(int64(replyDelay))
		}
		// The write follows the reply for the page, and precedes the one for its stand-ins.
		readDuringDelete := func(key string) pageOutcome {
			var writer sync.WaitGroup
			defer writer.Wait()
			writer.Go(func() {
				time.Sleep(replyDelay + time.Millisecond)
				c.model.commitWrite(key, "")
			})
			return c.readPage(0, prefix, lookup.Range{Limit: 5}, 0)
		}
		require.Equal(t, lookup.CodeRowFailed, readDuringDelete(standIn).Code)
		time.Sleep(settleDelay)
		require.Equal(t, []string{"a"}, readDuringDelete("strict:{u1}other").suffixes)

		// A replica dates the absence of the stand-ins by later writes of other keys.
		var writer sync.WaitGroup
		defer writer.Wait()
		writer.Go(func() {
			for range 1000 {
				c.model.commitWrite("strict:{u1}other", "")
				time.Sleep(time.Millisecond)
			}
		})
		for range 10 {
			require.Equal(t, []string{"a"}, c.requireFreshPage(prefix, lookup.Range{Limit: 5}, 0).suffixes)
		}
	})
}

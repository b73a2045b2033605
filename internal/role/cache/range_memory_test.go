package cache

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

func TestPageIsChargedForThePrefixOfEachRow(t *testing.T) {
	const rowCount = 100
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		prefix := "price:{s}:" + strings.Repeat("p", 3000)
		c.writeRange(prefix, 0, rowCount, "1")
		// Misses make the partition resident.
		for isResident, deadline := false, time.Now().Add(time.Minute); !isResident; time.Sleep(settleDelay) {
			require.True(t, time.Now().Before(deadline))
			batch := buildBatch(0, prefix)
			batch.Range.Limit, batch.Range.MaxBytes = lookup.MaxPageRows, lookup.MaxPageBytes
			if isResident = c.caches[0].ReadResident(batch); !isResident {
				c.caches[0].ReadPending(t.Context(), batch)
			}
			actualCount, _, _ := lookup.Page(batch.Items[0].Value).MeasureRows()
			require.GreaterOrEqual(t, batch.Arena.GetValueBytes(), actualCount*len(prefix))
			isResident = isResident && actualCount == rowCount
		}
	})
}

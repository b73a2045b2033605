package cache

import (
	"errors"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/replication/hotkeys"
)

func TestPartitionFileIsNotWrittenWhileCommitsWouldOutdateItAtOnce(t *testing.T) {
	runWithCluster(t, withoutBypass, 1, func(t *testing.T, c *testCluster) {
		c.completePartitions()
		readNextHeader := func() hotkeys.PartitionFileHeader {
			time.Sleep(minCheckpointInterval)
			file, err := c.caches[0].env.FileSystem.Open(partitionFileName)
			require.NoError(t, err)
			reader, err := hotkeys.NewPartitionFileReader(file)
			require.NoError(t, errors.Join(err, file.Close()))
			return reader.PartitionFileHeader
		}
		first := readNextHeader()
		// At this many commits in each interval, a file lasts minFileLifetime.
		limitCount := first.ByteCount / bytesPerCommit * int(minCheckpointInterval/minFileLifetime)
		commitWrites := func(count int) {
			for i := range count {
				c.model.commitWrite("order:a", strconv.Itoa(i))
			}
		}
		commitWrites(limitCount / 2)
		second := readNextHeader()
		require.Greater(t, second.Position, first.Position)
		commitWrites(2 * limitCount)
		require.Equal(t, second, readNextHeader())
		require.Greater(t, readNextHeader().Position, second.Position)
	})
}

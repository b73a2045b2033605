package resp

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The commands stand for a pipeline whose first command arrives in a segment of its own.
func TestNoCommandFollowsTheRefreshErrorOfGoRedis(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, c *client) {
		require.Equal(t, "OK", c.runCommand("CLIENT SETINFO LIB-NAME go-redis(,go1)"))
		ended := f.server.slotMigration.Swap(newSlotMigration())
		ended.isPlanned = true
		ended.cancel()
		time.Sleep(time.Second)
		for _, reply := range append(c.runCommands("SET price:a 1"), c.runCommands("SET price:a 2", "GET price:a", "DEL price:b")...) {
			require.Regexp(t, "^-READONLY", reply)
		}
		require.EqualValues(t, 1, f.cache.GetIndex())
	})
}

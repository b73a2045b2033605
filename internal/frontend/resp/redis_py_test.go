package resp

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSlotsListEachCacheAsMasterFirstForRedisPy(t *testing.T) {
	runSimulated(t, func(t *testing.T, _ *fixture, c *client) {
		first, second := fmt.Sprintf("[cache-0 3 %s []]", computeNodeID("cache-0")), fmt.Sprintf("[cache-1 3 %s []]", computeNodeID("cache-1"))
		requireScript(t, c, fmt.Sprintf(`
			CLIENT SETINFO LIB-NAME redis-py(django) => OK
			CLUSTER SLOTS => [[0 0 %[1]s] [8192 8192 %[2]s] [1 8191 %[1]s %[2]s] [8193 16383 %[2]s %[1]s]]`, first, second))
	})
}

func TestSlotsListMastersFirstUnlessAnotherLibraryIsNamed(t *testing.T) {
	for libraryName, expectsMastersFirst := range map[string]bool{
		"storefront": true, "": true, "ioredis": false, "node-redis": false, "go-redis(,go1.26)": false, "rueidis": false,
	} {
		t.Run(libraryName, func(t *testing.T) {
			runSimulated(t, func(t *testing.T, _ *fixture, c *client) {
				if libraryName != "" {
					c.runCommands("CLIENT SETINFO LIB-NAME " + libraryName)
				}
				reply := c.runCommands("CLIENT SETINFO LIB-VER 1", "CLUSTER SLOTS")[1]
				require.Equal(t, expectsMastersFirst, strings.HasPrefix(reply, "[[0 0 "), reply)
			})
		})
	}
}

package resp

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/testing/fakecache"
	"github.com/betterfield/freshpath/internal/testing/simnet"
)

const preemptedKey = "order:slow-last"

// preemptedReader loses its processor for a second before it looks up preemptedKey.
type preemptedReader struct{ lookup.Reader }

func (r preemptedReader) ReadResident(batch *lookup.Batch) bool {
	if string(batch.Items[0].Key) == preemptedKey {
		time.Sleep(time.Second)
	}
	return r.Reader.ReadResident(batch)
}

func TestParsingResumesIfFullQueueShrinksBeforeLastJob(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, simnet.New(), 1, func(server *Server) {
			server.service.Reader = preemptedReader{server.service.Reader}
		})
		f.cache.SetBehavior(fakecache.Behavior{GetReadDelay: delayKeys(100*time.Millisecond, "slow")})
		// GET and FGET cannot share a job.
		commands := slices.Repeat([]string{"GET order:a", "FGET order:a"}, maxQueuedJobs/2)
		commands[0] = "GET order:slow"
		replies := f.dialClient().runCommands(append(commands, "GET "+preemptedKey, "SET order:b placed")...)
		require.Equal(t, "OK", replies[len(replies)-1])
	})
}

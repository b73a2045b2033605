package forwarding

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/commit"
)

func TestRequestWithIDIsRefusedAfterLongPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		forwarders, _ := startForwarders(t, &fakeDatabase{}, 1, nil)
		f, request := forwarders[0], newRequest(1, 1)
		request.ID = []byte("id")
		requireOutcome := func(expected commit.Outcome) {
			t.Helper()
			require.Equal(t, expected, (<-submitRequest(f.NewSequence(), request)).Outcome)
		}
		time.Sleep(time.Minute)
		requireOutcome(commit.OutcomeCommitted)
		f.mutex.Lock()
		f.observedAt = f.observedAt.Add(-time.Minute)
		f.mutex.Unlock()
		requireOutcome(commit.OutcomeUnknown)
		time.Sleep(drainDuration)
		requireOutcome(commit.OutcomeCommitted)
	})
}

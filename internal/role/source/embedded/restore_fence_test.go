package embedded

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/write"
)

func TestOnlyTheCurrentRunCommitsDuringRestore(t *testing.T) {
	m, batchNumber := openMachine(t, vfs.NewMem()), uint64(0)
	defer func() { m.closeStore() }()
	applyRequests := func(requests ...commit.Request) (outcomes []commit.Outcome) {
		batchNumber++
		for _, result := range decodeResults(t,
			m.applyData(encodeEntry(0, write.Batch{Session: 2, Number: batchNumber, FirstPending: batchNumber},
				requests...))...) {
			outcomes = append(outcomes, result.Outcome)
		}
		return outcomes
	}
	newRestoreSet := func(runID string) commit.Request {
		request := newSet("price:1", runID)
		request.ID = commit.NewRestoreID(runID)
		return request
	}
	const committed, unavailable, invalid = commit.OutcomeCommitted, commit.OutcomeUnavailable, commit.OutcomeInvalid
	// This is how a log of the previous release marks a transaction of a restore.
	released := newSet("price:2", "")
	released.ID = []byte("_system:restore:ABC")
	require.Equal(t, []commit.Outcome{committed, invalid, invalid}, applyRequests(released, newRestoreSet("first"), newRestoreSet("")))

	require.Equal(t, []commit.Outcome{committed, committed, unavailable, committed, committed},
		applyRequests(newSet(RestoreRunKey, "first"), newRestoreSet("first"), newSet("price:1", "client"), newSet("_system:settings", ""), released))
	m = m.restart()
	require.Equal(t, []commit.Outcome{unavailable, committed, invalid, committed},
		applyRequests(newSet("price:1", "client"), newSet(RestoreRunKey, "second"), newRestoreSet("first"), newRestoreSet("second")))
	m = m.moveBySnapshot()
	require.Equal(t, []commit.Outcome{unavailable, invalid}, applyRequests(newSet("price:1", "client"), newRestoreSet("first")))

	completion := commit.Request{Writes: []commit.Write{{Key: []byte(RestoreRunKey), IsDelete: true}}}
	require.Equal(t, []commit.Outcome{committed, committed, invalid}, applyRequests(completion, newSet("price:1", "client"), newRestoreSet("second")))
	value, _, err := m.store.Get([]byte("price:1"))
	require.NoError(t, err)
	require.Equal(t, "client", string(value))
}

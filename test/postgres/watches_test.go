package postgres

import (
	"encoding/json"
	"errors"
	"maps"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
)

// startWatch returns the latest state of one watch of prefix, which lasts as long as the test.
func startWatch(t *testing.T, client *freshpath.Client, prefix string) *atomic.Pointer[freshpath.State] {
	latest, ended := new(atomic.Pointer[freshpath.State]), make(chan struct{})
	latest.Store(&freshpath.State{})
	t.Cleanup(func() { <-ended })
	go func() {
		defer close(ended)
		for state, err := range client.NewSession().Watch(t.Context(), []freshpath.Target{freshpath.Prefix(prefix)}) {
			if err == nil {
				state.Rows = maps.Clone(state.Rows)
				latest.Store(&state)
			} else if !errors.Is(err, freshpath.ErrStale) {
				assert.Error(t, t.Context().Err(), "the watch has ended: %v", err)
			}
		}
	}()
	return latest
}

// requireWatchedRows compares the first state from floor on with expected, in which null means absent.
func requireWatchedRows(
	t *testing.T,
	latest *atomic.Pointer[freshpath.State],
	prefix string,
	floor uint64,
	expected map[string]json.RawMessage,
) {
	t.Helper()
	poller.WaitUntil(t, "the watch reached the floor", func() bool { return latest.Load().AsOf >= floor })
	rows, rowCount := latest.Load().Rows, 0
	for key, value := range expected {
		if strings.HasPrefix(key, prefix) && string(value) != "null" {
			rowCount++
			require.JSONEq(t, string(value), string(rows[key].Value), "key=%s", key)
		}
	}
	require.Len(t, rows, rowCount)
}

// requireReplicaRejectsMalformedKeys needs the table of onlineConfig.
func requireReplicaRejectsMalformedKeys(t *testing.T, client *freshpath.Client) {
	require.NoError(t, client.Replicate(t.Context(), []string{"stock:{2}:"}))
	poller.WaitUntil(t, "the replica answered an absent key", func() bool {
		result, err := client.NewSession().Get(t.Context(), "stock:{2}:99999999")
		return err == nil && !result.Found && client.GetStatistics().ReplicaReadCount > 0
	})
	for _, key := range []string{"stock:{2}:07", "stock:{2}:x", "stock:{2}:99999999999999999999", "stock:{2}:1:1"} {
		_, err := client.NewSession().Get(t.Context(), key)
		require.ErrorIs(t, err, freshpath.ErrInvalid, key)
	}
}

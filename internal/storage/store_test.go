package storage

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestRowsAndLogSurviveRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem, history := vfs.NewCrashableMem(), newModel(1)
		store := openTestStore(t, fileSystem)
		history.applySegments(t, store, 5)
		require.NoError(t, history.restoreInto(store))
		resetIndex := history.position
		for range 4 {
			history.applySegments(t, store, 20)
			require.NoError(t, store.Close())
			store = openTestStore(t, fileSystem)
			require.Equal(t, history.position, store.GetTracker().Load().Position)
			history.requireState(t, store)
			for after := resetIndex; after <= history.position+1; after += 3 {
				require.NoError(t, history.verifyChanges(t, store, after))
			}
		}
		require.NoError(t, store.Close())
	})
}

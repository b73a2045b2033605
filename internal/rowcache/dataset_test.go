package rowcache

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/rowcache/entrytable"
	"github.com/betterfield/freshpath/internal/stream"
)

type countingOwner struct{ truncationCount, resetCount int }

func (*countingOwner) ComputeWindowLimit() int      { return 40 * changeOverheadBytes }
func (*countingOwner) HasTableStatuses() bool       { return false }
func (o *countingOwner) CountTruncations(count int) { o.truncationCount += count }
func (o *countingOwner) CountReset()                { o.resetCount++ }

// Random changes, gaps, trims and rows of earlier indexes are checked against the state at every index.
func TestDatasetMatchesModel(t *testing.T) {
	const keyCount = 20
	store, err := NewStore(1 << 20)
	require.NoError(t, err)
	defer store.Close()
	owner, random := &countingOwner{}, rand.New(rand.NewPCG(1, 1))
	dataset := NewDataset(store, owner)
	var sink stream.Sink = dataset
	// states has the value of each key at each index, or "" for an absence.
	states := [][keyCount]string{{}}
	hitCount, versionCount := 0, 0
	for range 20_000 {
		position, keyIndex := freshness.CommitIndex(len(states)-1), random.IntN(keyCount)
		key := fmt.Appendf(nil, "price:%d", keyIndex)
		hash, earlier := entrytable.ComputeHash(key), position-min(position, freshness.CommitIndex(random.IntN(60)))
		switch action := random.IntN(200); {
		case action < 100:
			next, changes := states[position], change.Batch(nil).AppendDelete(position+1, key)
			if next[keyIndex] = ""; action%4 != 1 {
				next[keyIndex] = fmt.Sprint(position)
				changes = change.Batch(nil).AppendSet(position+1, key, []byte(next[keyIndex]))
			}
			if states = append(states, next); action == 0 {
				reset, err := sink.BeginReset(position + 1)
				require.NoError(t, errors.Join(err, reset.Commit()))
			} else {
				require.NoError(t, sink.ApplySegment(change.Segment{From: position, Through: position + 1,
					Changes: changes}))
			}
		case action == 100:
			dataset.TrimWindow(earlier)
		default:
			value := states[earlier][keyIndex]
			entry := entrytable.Entry{Value: []byte(value), Found: value != "", ValidFrom: earlier}
			if dataset.PatchEntry(hash, key, earlier, &entry) {
				dataset.StoreEntry(hash, key, entry)
			}
		}
		var resident entrytable.Entry
		if dataset.PeekEntry(hash, key, &resident) {
			hitCount++
			for _, state := range states[resident.ValidFrom:] {
				require.Equal(t, state[keyIndex], string(resident.Value))
				require.Equal(t, state[keyIndex] != "", resident.Found)
			}
		}
		if version, isKnown := dataset.FindVersion(hash, key, earlier); isKnown {
			versionCount++
			require.Equal(t, states[earlier][keyIndex], string(version.Value))
		}
	}
	require.Positive(t, min(hitCount, versionCount, owner.truncationCount, owner.resetCount))
}

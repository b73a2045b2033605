package tablestatus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// switchingDataset passes a switch and its cleanup while it opens its first snapshot.
type switchingDataset struct {
	change.Snapshot
	openCount int
}

func (d *switchingDataset) Get([]byte) ([]byte, freshness.CommitIndex, error) {
	return new(Status).Encode(), freshness.CommitIndex(1 + min(d.openCount, 1)), nil
}

func (d *switchingDataset) OpenSnapshot(change.Filter) (change.Snapshot, error) {
	d.openCount++
	return d, nil
}

func (d *switchingDataset) Close() error { return nil }

func TestSnapshotIsOpenedAgainIfItsStatusHasChangedAndReturned(t *testing.T) {
	dataset := &switchingDataset{}
	_, err := OpenResolvedSnapshot(dataset, change.Filter{Tables: []string{"price"}, ResolvesRows: true})
	require.NoError(t, err)
	require.Equal(t, 2, dataset.openCount)
}

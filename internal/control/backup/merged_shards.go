package backup

import (
	"context"

	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/replication/serving"
	"github.com/betterfield/freshpath/internal/stream"
)

// GetSettingsSlots returns the slot of the settings row. Only a replica that holds it can send a snapshot.
func GetSettingsSlots() keyspace.SlotRange {
	slot := keyspace.ComputeSlot([]byte(settings.Key))
	return keyspace.SlotRange{Start: slot, End: slot + 1}
}

// mergedDataset has the system rows of the local shard, and snapshots of all shards.
type mergedDataset struct {
	serving.Dataset
	merge *stream.SnapshotMerge
}

func (d mergedDataset) OpenSnapshot(filter change.Filter) (change.Snapshot, error) {
	return d.merge.OpenSnapshot(filter)
}

// MergeShards is a FindDataset for a replica that lacks some slots.
func MergeShards(
	ctx context.Context, findFeed func(*stream.Request) (stream.Feed, error), merger stream.Merger, selection Selection,
) (serving.Dataset, error) {
	local, err := findFeed(&stream.Request{Filter: change.Filter{Slots: GetSettingsSlots()}})
	if err != nil {
		return nil, err
	}
	if selection.Parts != nil {
		merger.ListParts = func(keyspace.SlotRange) []stream.Part { return selection.Parts }
	}
	partial := stream.PartialFeed{LocalStore: local.(stream.LocalStore), Merger: &merger}
	merge, err := partial.NewSnapshotMerge(ctx, change.Filter{Slots: keyspace.AllSlots}, selection.AllowsStale)
	return mergedDataset{Dataset: local.(serving.Dataset), merge: merge}, err
}

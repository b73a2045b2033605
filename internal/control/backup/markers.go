package backup

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/watch"
)

const (
	// maxMarkerCount is how many chains of running or interrupted imports can continue. No age can show that one is
	// abandoned.
	maxMarkerCount      = 10_000
	markerPruneInterval = 10 * time.Minute
)

// PruneMarkers makes the leader delete the oldest rows of commit.MarkerTable beyond maxMarkerCount, until ctx ends.
func PruneMarkers(ctx context.Context, database settings.Database) {
	for watch.Sleep(ctx, markerPruneInterval) {
		if leadership, _ := database.WatchLeadership(); leadership.IsLeader {
			_ = deleteOldestMarkers(ctx, database) // The next interval repeats a failed call.
		}
	}
}

func deleteOldestMarkers(ctx context.Context, database settings.Database) error {
	markers, err := listMarkers(database)
	if err != nil || len(markers) <= maxMarkerCount {
		return err
	}
	slices.SortFunc(markers, func(a, b change.Change) int { return cmp.Compare(a.Index, b.Index) })
	request := &commit.Request{}
	for _, marker := range markers[:min(len(markers)-maxMarkerCount, keyspace.MaxBatchKeys)] {
		request.Writes = append(request.Writes, commit.Write{Key: marker.Key, IsDelete: true})
	}
	return settings.CommitSystemRows(ctx, database, request)
}

func listMarkers(database settings.Database) (markers []change.Change, _ error) {
	snapshot, err := database.OpenSnapshot(change.Filter{Slots: keyspace.AllSlots, Tables: []string{commit.MarkerTable}})
	if err != nil {
		return nil, err
	}
	defer func() { _ = snapshot.Close() }()
	for {
		rows, err := snapshot.ReadRows(targetFrameBytes)
		if errors.Is(err, io.EOF) {
			return markers, nil
		} else if err != nil {
			return nil, err
		}
		for row := range rows.All() {
			// Every filter also selects the status row of a restore.
			if _, isMarker := commit.CutMarkerKey(row.Key); isMarker {
				markers = append(markers, row)
			}
		}
	}
}

package node

import (
	"context"

	"github.com/betterfield/freshpath/internal/control/backup"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/replication/serving"
	"github.com/betterfield/freshpath/internal/role/replica"
	"github.com/betterfield/freshpath/internal/role/source"
	"github.com/betterfield/freshpath/internal/stream"
)

// registerBackupRoutes adds routes that only admins can call on a secured node, and starts the pruning of markers.
func (n *node) registerBackupRoutes(started *startedRole) {
	var findFeed func(*stream.Request) (stream.Feed, error)
	switch role := started.role.(type) {
	case *source.Source:
		findFeed = role.FindFeed
		backup.RegisterRestoreRoute(started.routes, n.env, role.GetDatabase(), n.settings.VerifyAdmin)
		if n.env.Config.Load().Postgres == nil {
			n.startTask(func(ctx context.Context) { backup.PruneMarkers(ctx, role.GetDatabase()) })
		}
	case *replica.Replica:
		findFeed = role.FindFeed
	default:
		return
	}
	backup.RegisterSnapshotRoute(started.routes, n.env, func(
		ctx context.Context, selection backup.Selection,
	) (serving.Dataset, error) {
		// A store that the embedded source's nodes do not serve can have its only copy of a write. PostgreSQL has its own.
		if selection.AllowsStale && n.env.Config.Load().Postgres == nil {
			switch role := started.role.(type) {
			case *source.Source:
				return role.GetDatabase(), nil
			case *replica.Replica:
				if store, err := role.FindEarlierStore(); store != nil || err != nil {
					return store, err
				}
			}
		}
		feed, err := findFeed(&stream.Request{Filter: change.Filter{Slots: keyspace.AllSlots}, AcceptsMerge: true})
		if err != nil {
			return nil, err
		} else if partial, isPartial := feed.(stream.PartialFeed); isPartial {
			return backup.MergeShards(ctx, findFeed, *partial.Merger, selection)
		}
		return feed.(serving.Dataset), nil // Both roles serve reads from their feed.
	}, n.settings.ParseRow)
}

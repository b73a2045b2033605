package node

import (
	"github.com/betterfield/freshpath/internal/backup"
	"github.com/betterfield/freshpath/internal/change"
	"github.com/betterfield/freshpath/internal/keyspace"
	"github.com/betterfield/freshpath/internal/replica"
	"github.com/betterfield/freshpath/internal/source"
	"github.com/betterfield/freshpath/internal/stream"
)

// registerBackupRoutes adds routes that only admins can call on a secured node.
func (n *node) registerBackupRoutes(started *startedRole) {
	var findFeed func(*stream.Request) (stream.Feed, error)
	switch role := started.role.(type) {
	case *source.Source:
		findFeed = role.FindFeed
		backup.RegisterRestoreRoute(started.routes, n.env, role.GetDatabase())
	case *replica.Replica:
		findFeed = role.FindFeed
	default:
		return
	}
	backup.RegisterSnapshotRoute(started.routes, n.env, func() (stream.Feed, error) {
		return findFeed(&stream.Request{Filter: change.Filter{Slots: keyspace.AllSlots}})
	})
}

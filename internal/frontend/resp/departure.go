package resp

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/topology"
)

// A cache sends no MOVED, so a cluster client would use a drained or stale one until its connection fails,
// and lose the commands in flight then. These two hints make it leave earlier (journal/stock-clients.md).
const (
	// migratedPush goes to a client that has sent CLIENT MAINT_NOTIFICATIONS ON, as go-redis and node-redis do.
	migratedPush = "SMIGRATED"
	// refreshError replaces the reply to one read of rueidis, which repeats the read and fetches the slots.
	refreshError = "-LOADING this cache no longer owns slots\r\n"
)

// departure is one period in which the node owns slots, and its end.
type departure struct {
	// ctx ends when the node is no longer advertised, after push is set.
	ctx    context.Context
	cancel context.CancelFunc
	push   string
}

func newDeparture() *departure {
	ctx, cancel := context.WithCancel(context.Background())
	return &departure{ctx: ctx, cancel: cancel}
}

// watchAssignments keeps s.departure current until ctx ends.
func (s *Server) watchAssignments(ctx context.Context) {
	var previous []topology.Assignment
	for ctx.Err() == nil {
		assignments, changed := s.assignments.Watch()
		owned := slices.DeleteFunc(slices.Clone(assignments), func(a topology.Assignment) bool { return a.Caches[0].Name != s.env.Self.Name })
		if len(owned) == 0 && len(previous) > 0 {
			ended := s.departure.Swap(newDeparture())
			ended.push = encodeMigration(previous[0].Caches[0].RESPAddress, assignments)
			ended.cancel()
		}
		previous = owned
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// encodeMigration moves every slot to its owner, because the client may ascribe any to sourceAddress.
func encodeMigration(sourceAddress string, assignments []topology.Assignment) string {
	moves := []any{}
	for _, assignment := range assignments {
		moves = append(moves, []any{sourceAddress, assignment.Caches[0].RESPAddress, fmt.Sprintf("%d-%d", assignment.Slots.Start, assignment.Slots.End-1)})
	}
	// Clients ignore a sequence ID that they have seen from any node.
	push := appendValue(nil, []any{migratedPush, int(rand.Int32()), moves}, true)
	push[0] = '>'
	return string(push)
}

// departureHint is the state of a connection's hints.
type departureHint struct {
	acceptsPush, acceptsRefreshError bool
	// isRefreshDue says that the next read gets refreshError.
	isRefreshDue bool
	// departure is nil unless the connection accepts a hint.
	departure     *departure
	stopDeparture func() bool
}

// watchDeparture makes the next departure end delivery.Conn.Receive with a timeout.
func (c *connection) watchDeparture() {
	if c.departure == nil {
		c.departure = c.server.departure.Load()
		c.stopDeparture = context.AfterFunc(c.departure.ctx, func() { _ = c.socket.SetReadDeadline(time.Now()) })
	}
}

// receiveCommands is delivery.Conn.Receive, with a hint between two commands at each departure.
func (c *connection) receiveCommands() error {
	for {
		err := c.socket.Receive(c)
		if c.departure == nil || c.stopDeparture() || !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
		_ = c.socket.SetReadDeadline(time.Time{})
		if c.acceptsPush && c.isRESP3 && !c.principal.IsAnonymous() {
			c.addLiteral(c.departure.push)
			c.dispatchJob()
		}
		if err := c.WaitForSpace(); err != nil {
			return err
		}
		c.isRefreshDue, c.departure = c.acceptsRefreshError, nil
		c.watchDeparture()
	}
}

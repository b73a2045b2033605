package resp

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
)

// A cache sends no MOVED, so a cluster client would use a removed one until its connection fails, and lose
// the commands in flight then. These notifications make it leave earlier (journal/stock-clients.md).
const (
	// migratedPush goes to a client that has sent CLIENT MAINT_NOTIFICATIONS ON.
	migratedPush = "SMIGRATED"
	// Each error replaces one command of a library, which repeats that command and fetches the slots.
	rueidisError = "-LOADING this cache no longer owns slots\r\n"
	goRedisError = "-READONLY this cache no longer owns slots\r\n"
)

const (
	// notificationDelay lets the other caches, from which the client fetches the slots, learn of the change.
	notificationDelay = 500 * time.Millisecond
	// goRedisErrorInterval, for each host, keeps a retry from getting the error of another pooled connection.
	goRedisErrorInterval = 100 * time.Millisecond
	// clientIdleTimeout is how long after its last command a client counts as active.
	clientIdleTimeout = 2 * time.Second
)

// slotMigration is one period in which the node owns slots, and its end.
type slotMigration struct {
	// ctx ends when the node is no longer advertised, after push and isPlanned are set.
	ctx    context.Context
	cancel context.CancelFunc
	push   string
	// isPlanned says that the node is drained, removed or stopping. A stale one sends no error as a notification.
	isPlanned bool

	mutex sync.Mutex
	// errorTimes holds when each host last got goRedisError.
	errorTimes map[string]time.Time
}

func newSlotMigration() *slotMigration {
	ctx, cancel := context.WithCancel(context.Background())
	return &slotMigration{ctx: ctx, cancel: cancel, errorTimes: map[string]time.Time{}}
}

// watchAssignments keeps s.slotMigration current until ctx ends.
func (s *Server) watchAssignments(ctx context.Context) {
	var previous []topology.Assignment
	for ctx.Err() == nil {
		assignments, changed := s.assignments.Watch()
		owned := slices.DeleteFunc(slices.Clone(assignments), func(a topology.Assignment) bool { return a.Caches[0].Name != s.env.Self.Name })
		if len(owned) == 0 && len(previous) > 0 && watch.Sleep(ctx, notificationDelay) {
			ended := s.slotMigration.Swap(newSlotMigration())
			ended.push = encodeMigration(previous[0].Caches[0].RESPAddress, assignments)
			self, isListed := s.env.Topology.Load().FindNode(s.env.Self.Name)
			ended.isPlanned = !isListed || self.State != topology.StateActive || s.env.IsStopping.Load()
			ended.cancel()
		}
		previous = owned
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// HasActiveNotifiedClient reports whether go-redis or rueidis has recently read or written here. Neither follows a
// notification in every case, so they could lose a command if the node stopped.
func (s *Server) HasActiveNotifiedClient() bool {
	return s.env.Clock.Now() < clock.Time(s.notifiedClientActiveUntil.Load())
}

// recordNotifiedCommand rarely writes, because all connections share the time.
func (s *Server) recordNotifiedCommand(now clock.Time) {
	until := now.Add(clientIdleTimeout)
	if until.Sub(clock.Time(s.notifiedClientActiveUntil.Load())) > clientIdleTimeout/16 {
		s.notifiedClientActiveUntil.Store(int64(until))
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

// topologyNotification is the state of a connection's notifications.
type topologyNotification struct {
	acceptsPush bool
	// refreshError is that of the client's library, if it has one. It is due while unannounced is set.
	refreshError        string
	unannounced         *slotMigration
	hasSentGoRedisError bool
	// slotMigration is nil unless the connection accepts a notification.
	slotMigration     *slotMigration
	stopSlotMigration func() bool
}

// watchSlotMigration makes the next slot migration end delivery.Conn.Receive with a timeout.
func (c *connection) watchSlotMigration() {
	if c.slotMigration == nil {
		c.slotMigration = c.server.slotMigration.Load()
		c.stopSlotMigration = context.AfterFunc(c.slotMigration.ctx, func() { _ = c.socket.SetReadDeadline(time.Now()) })
	}
}

// receiveCommands is delivery.Conn.Receive, with a notification between two commands at each slot migration.
func (c *connection) receiveCommands() error {
	for {
		err := c.socket.Receive(c, &c.server.env.InputMemory.Turns)
		if c.slotMigration == nil || c.stopSlotMigration() || !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
		_ = c.socket.SetReadDeadline(time.Time{})
		if c.acceptsPush && c.isRESP3 && !c.principal.IsAnonymous() {
			c.addLiteral(c.slotMigration.push)
			c.dispatchJob()
		}
		if err := c.WaitForSpace(); err != nil {
			return err
		}
		if c.refreshError != "" && c.slotMigration.isPlanned {
			c.unannounced = c.slotMigration
		}
		c.slotMigration = nil
		c.watchSlotMigration()
	}
}

// setLibrary takes the LIB-NAME of CLIENT SETINFO.
func (c *connection) setLibrary(name string) {
	name, _, _ = strings.Cut(name, "(")
	c.isNodeRedis, c.refreshError = name == "node-redis", map[string]string{"rueidis": rueidisError, "go-redis": goRedisError}[name]
	// The application chooses the name that redis-py sends, so only a known name rules it out.
	c.mayBeRedisPy = !c.isNodeRedis && c.refreshError == "" && name != "ioredis"
	c.hasLibraryName = true
	c.unannounced = nil
	if c.refreshError != "" {
		c.watchSlotMigration()
	}
}

// claimRefreshError reports whether the current command gets the refreshError that is due.
func (c *connection) claimRefreshError(class commandClass) bool {
	if c.refreshError == rueidisError {
		if class == classRead {
			c.unannounced = nil
		}
		return class == classRead
	}
	if class != classRead && class != classWrite {
		return false
	}
	// go-redis repeats a whole pipeline whose first command has failed, so none of its other commands may run,
	// even if they arrive later. It closes the connection after the error.
	if c.hasSentGoRedisError || !c.isSingleCommand {
		return c.hasSentGoRedisError
	}
	host, _, _ := net.SplitHostPort(c.socket.RemoteAddr().String())
	c.unannounced.mutex.Lock()
	defer c.unannounced.mutex.Unlock()
	if time.Since(c.unannounced.errorTimes[host]) < goRedisErrorInterval {
		return false
	}
	c.unannounced.errorTimes[host], c.hasSentGoRedisError = time.Now(), true
	return true
}

package forwarding

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/config/environment"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/replication/stream"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// watchDuration is the longest that a member of a small cluster holds a methodWatchLeadership call. The
// next call is what reveals a connection that a reboot has broken.
const watchDuration = 500 * time.Millisecond

func computeWatchDuration(env *environment.Environment) time.Duration {
	return stream.ComputeIntervalFactor(env.Topology.Load()).Multiply(watchDuration)
}

// Database is the source's end of a Forwarder.
type Database interface {
	// CommitBatch starts one attempt to commit an encoded Batch, which is well formed and which it must
	// not retain. It does not block. Attempts are applied in the order of the calls. onReply is called
	// once, on any goroutine; it does not block and does not retain the Reply.
	CommitBatch(encodedBatch []byte, onReply func(Reply))
	// WatchLeadership returns this member's Leadership and a channel that is closed when it may differ.
	WatchLeadership() (Leadership, <-chan struct{})
	// GetPosition returns a recent commit index.
	GetPosition() freshness.CommitIndex
	// GetBaseLatency returns the part of a commit's latency that does not depend on the load, such as
	// the round trip to a quorum.
	GetBaseLatency() time.Duration
}

// RegisterService serves wire.ServiceCommit from database.
func RegisterService(env *environment.Environment, database Database) {
	env.Server.Handle(wire.ServiceCommit, func(ctx context.Context, conn *wire.Conn) {
		var watcher sync.WaitGroup
		defer watcher.Wait()
		transit := newTransitBound(env.Clock)
		wire.ServeCalls(conn, func(call wire.Call) {
			var err error
			switch call.Method {
			case methodCommitBatch:
				if transit.isExceeded() {
					// The Forwarder sends the batch again on a new connection, unless it has timed out.
					conn.Close()
					return
				}
				err = startCommit(database, call)
			case methodWatchLeadership:
				decoder := codec.NewDecoder(call.Payload)
				known := readLeadership(&decoder)
				if err = decoder.Finish(); err == nil {
					// A Forwarder has one such call open, so this bounds the goroutines without blocking it.
					watcher.Wait()
					transit.recordWatchCall()
					// The replies to all callers share one wakeup.
					timeout := watch.ComputeTickDelay(env.Self.Name, computeWatchDuration(env))
					watcher.Go(func() { serveLeadership(ctx, database, call, known, timeout, transit) })
				}
			default:
				err = fmt.Errorf("method=%d is not offered by service=%s", call.Method, wire.ServiceCommit)
			}
			if err != nil {
				call.Fail(err)
			}
		})
	})
}

func startCommit(database Database, call wire.Call) error {
	if err := new(Batch).Decode(call.Payload); err != nil {
		return err
	}
	receivedAt := time.Now()
	database.CommitBatch(call.Payload, func(reply Reply) {
		queueing := max(0, time.Since(receivedAt)-database.GetBaseLatency())
		call.Reply(func(buffer []byte) []byte { return reply.appendTo(buffer, database.GetPosition(), queueing) })
	})
	return nil
}

func serveLeadership(ctx context.Context, database Database, call wire.Call, known Leadership, timeout time.Duration, transit *transitBound) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	current, changed := database.WatchLeadership()
	for current == known && ctx.Err() == nil {
		select {
		case <-changed:
			current, changed = database.WatchLeadership()
		case <-ctx.Done():
		}
	}
	position := database.GetPosition()
	transit.recordWatchReply()
	call.Reply(func(buffer []byte) []byte { return codec.AppendUint(current.appendTo(buffer), position) })
}

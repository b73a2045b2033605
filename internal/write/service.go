package write

import (
	"slices"
	"sync"

	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// backend serves wire.ServiceCommit: a scheduler on a member, a Relay on a gateway. No method blocks.
type backend interface {
	receiveFrame(senderName string, header attemptsHeader, attempts []attempt)
	// watchStatus returns a channel that is closed when the term or the epoch may have changed.
	watchStatus() (status, <-chan struct{})
}

// downlink is an accepted connection of wire.ServiceCommit.
type downlink struct {
	conn    *wire.Conn
	wakeups chan struct{}

	mutex                  sync.Mutex
	probe, probeReceivedAt clock.Time
	encodedReplies         []byte
}

// serveDownlink returns the downlink of conn when that has closed.
func serveDownlink(env *environment.Environment, conn *wire.Conn, target backend) *downlink {
	d := &downlink{conn: conn, wakeups: make(chan struct{}, 1)}
	var writer sync.WaitGroup
	defer writer.Wait()
	defer d.conn.Close()
	writer.Go(func() { d.writeReplies(env.Clock, target) })
	for {
		kind, payload, readErr := conn.ReadKnownFrame(lastKind)
		header, attempts, err := decodeAttempts(slices.Clone(payload))
		if readErr != nil || err != nil || kind != kindAttempts {
			return d
		}
		now := env.Clock.Now()
		d.mutex.Lock()
		d.probe, d.probeReceivedAt = header.probe, now
		d.mutex.Unlock()
		delay := max(conn.MeasureInputWait(), env.WriteDelay.GetLongest())
		for i, next := range attempts {
			attempts[i].origin, attempts[i].arrivedAt, attempts[i].writeDelay = d, now, max(next.writeDelay, delay)
			attempts[i].bulkPause = max(next.bulkPause, env.WriteDelay.GetLongestBulkPause())
		}
		target.receiveFrame(conn.Peer.Name, header, attempts)
		// The probe in the answer to a ping follows any freeze that the ping has revealed.
		if len(attempts) == 0 {
			watch.SendSignal(d.wakeups)
		}
	}
}

// sendReply does not block. Replies that are queued during one write share the next frame.
func (d *downlink) sendReply(reply *attemptReply) {
	d.mutex.Lock()
	backlogBytes := len(d.encodedReplies)
	d.encodedReplies = reply.appendTo(d.encodedReplies)
	d.mutex.Unlock()
	if backlogBytes == 0 {
		watch.SendSignal(d.wakeups)
	} else if backlogBytes > maxBacklogBytes {
		d.conn.CloseWithCause(wire.ErrBacklogged)
	}
}

func (d *downlink) writeReplies(nodeClock clock.Clock, target backend) {
	var header replyHeader
	var changed <-chan struct{}
	encode := func(buffer []byte) []byte {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		header.probe, header.wallTime = nodeClock.Now(), nodeClock.ReadWallTime().UnixNano()
		header.echo, header.held = d.probe, max(0, header.probe.Sub(d.probeReceivedAt))
		buffer = append(header.appendTo(buffer), d.encodedReplies...)
		d.encodedReplies = recycleBuffer(d.encodedReplies)
		return buffer
	}
	for err := error(nil); err == nil; err = d.conn.Write(kindReplies, encode) {
		select {
		case <-d.wakeups:
		case <-changed:
		case <-d.conn.Closed():
			return
		}
		header.status, changed = target.watchStatus()
	}
}

// recycleBuffer returns an empty buffer that reuses the memory of a small one.
func recycleBuffer(buffer []byte) []byte {
	const maxRetainedBytes = 1 << 20
	if cap(buffer) > maxRetainedBytes {
		return nil
	}
	return buffer[:0]
}

package liveness

import (
	"context"
	"errors"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	// kindReports is empty or has codec.Fields in a request. A reply holds how long the request was held, and those.
	// For each cache that is not silent follow the hash of its name, the age of its report in milliseconds,
	// report.isFresh, and codec.Fields.
	kindReports wire.Kind = 1
	// tagHasExited is the field of report.hasExited.
	tagHasExited codec.Tag = 1
	// tagReplyCount is the number of further replies that a request accepts, or that follow a reply.
	tagReplyCount codec.Tag = 1
	// A request costs a wakeup, and each second since it adds the tolerated drift to the ages.
	maxFurtherReplies = 3
	// minRedialDelay lets an exiting process close its listener after its connections.
	minRedialDelay = 10 * time.Millisecond
)

// serveReports holds each reply but the first until this node's next tick of pollInterval, or until an exit is
// reported.
func (d *Detector) serveReports(ctx context.Context, conn *wire.Conn) {
	_, exited := d.lastExited.Watch()
	var receivedAt clock.Time
	for isFirst, furtherCount := true, uint64(0); ; isFirst = false {
		if furtherCount > 0 {
			furtherCount--
		} else if _, payload, err := conn.ReadKnownFrame(kindReports); err == nil {
			decoder := codec.NewDecoder(payload)
			receivedAt, furtherCount = d.env.Clock.Now(), decoder.ReadFields().GetUint(tagReplyCount)
		} else {
			return
		}
		holdTime := watch.ComputeTickDelay(d.env.Self.Name, pollInterval)
		if isFirst {
			holdTime = 0
		}
		select {
		case <-time.After(holdTime):
		case <-exited:
		case <-ctx.Done():
			return
		}
		_, exited = d.lastExited.Watch()
		encode := func(buffer []byte) []byte { return d.appendReports(buffer, receivedAt, furtherCount) }
		if conn.Write(kindReports, encode) != nil {
			return
		}
	}
}

func (d *Detector) appendReports(buffer []byte, receivedAt clock.Time, furtherCount uint64) []byte {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := d.env.Clock.Now()
	buffer = codec.AppendUint(buffer, max(0, now.Sub(receivedAt)))
	buffer = codec.EndFields(codec.AppendUintField(buffer, tagReplyCount, furtherCount))
	for hash, state := range d.states {
		if age := state.issuedAt.ComputeAge(now); age <= idleTimeout {
			buffer = codec.AppendUint(codec.AppendUint(buffer, hash), freshness.RoundUpToMilliseconds(age))
			buffer = codec.AppendBool(buffer, state.isFresh)
			buffer = codec.EndFields(codec.AppendBoolField(buffer, tagHasExited, state.hasExited))
		}
	}
	return buffer
}

// mergeReports counts ages from requestedAt, so that a report that circulates only gets older.
func (d *Detector) mergeReports(payload []byte, requestedAt clock.Time) (hasFurtherReply bool, _ error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	decoder := codec.NewDecoder(payload)
	held := min(decoder.ReadDuration(), d.env.Clock.Now().Sub(requestedAt))
	hasFurtherReply = decoder.ReadFields().GetUint(tagReplyCount) > 0
	for len(decoder.GetRemaining()) > 0 {
		state := d.states[decoder.ReadUint()]
		age := time.Duration(decoder.ReadBoundedUint(uint64(idleTimeout.Milliseconds()))) * time.Millisecond
		received := report{issuedAt: freshness.ConvertAge(requestedAt, held, age), isFresh: decoder.ReadBool()}
		if received.hasExited = decoder.ReadFields().GetBool(tagHasExited); state != nil {
			d.mergeReport(state, received)
		}
	}
	return hasFurtherReply, decoder.Finish()
}

// mergeReport keeps the later report. The caller holds mutex.
func (d *Detector) mergeReport(state *cacheState, received report) {
	if received.issuedAt < state.issuedAt {
		return
	}
	if received.hasExited && !state.hasExited {
		d.lastExited.Store(state.name)
	}
	state.report = received
}

// recordDial reports an exit only for the first refusal after a connection, so that one rejecting firewall
// cannot keep a live cache omitted.
func (d *Detector) recordDial(name string, isRefused, wasConnected bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if state := d.states[xxh3.HashString(name)]; state != nil {
		if state.isRefusing = isRefused; isRefused && wasConnected {
			d.mergeReport(state, report{issuedAt: freshness.NewMoment(d.env.Clock.Now()), hasExited: true})
		}
	}
}

func (d *Detector) pollNeighbor(ctx context.Context, neighbor topology.Node) {
	for delay, wasConnected := rand.N(pollInterval), false; watch.Sleep(ctx, delay); delay = min(max(2*delay, minRedialDelay), pollInterval) {
		dialCtx, cancel := context.WithTimeout(ctx, idleTimeout)
		conn, err := d.env.Endpoint.Dial(dialCtx, neighbor.NodeAddress, wire.ServiceLiveness)
		cancel()
		isRefused := errors.Is(err, syscall.ECONNREFUSED)
		d.recordDial(neighbor.Name, isRefused, wasConnected)
		if wasConnected = err == nil || wasConnected && !isRefused; err == nil {
			d.pollConnection(ctx, conn)
			delay = 0
		}
	}
}

func (d *Detector) pollConnection(ctx context.Context, conn *wire.Conn) {
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Close)()
	timeout := time.AfterFunc(idleTimeout, conn.Close)
	defer timeout.Stop()
	request := codec.EndFields(codec.AppendUintField(nil, tagReplyCount, maxFurtherReplies))
	var requestedAt clock.Time
	for isOpen, hasFurtherReply := true, false; isOpen; isOpen = timeout.Reset(idleTimeout) {
		if !hasFurtherReply {
			if requestedAt = d.env.Clock.Now(); conn.Write(kindReports, wire.EncodeBytes(request)) != nil {
				return
			}
		}
		_, payload, err := conn.ReadKnownFrame(kindReports)
		if err == nil {
			hasFurtherReply, err = d.mergeReports(payload, requestedAt)
		}
		if err != nil {
			return
		}
	}
}

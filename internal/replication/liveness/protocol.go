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
	service wire.Service = "liveness"
	// kindReports is empty in a request. A reply holds, for each cache that is not silent, the hash of its
	// name, the age of its report in milliseconds and report.isFresh.
	kindReports wire.Kind = 1
)

func (d *Detector) serveReports(_ context.Context, conn *wire.Conn) {
	for {
		if _, _, err := conn.ReadFrame(); err != nil || conn.Write(kindReports, d.appendReports) != nil {
			return
		}
	}
}

func (d *Detector) appendReports(buffer []byte) []byte {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := d.env.Clock.Now()
	for hash, state := range d.states {
		if age := state.issuedAt.ComputeAge(now); age <= silenceTimeout {
			buffer = codec.AppendBool(codec.AppendUint(codec.AppendUint(buffer, hash), freshness.RoundUpToMilliseconds(age)), state.isFresh)
		}
	}
	return buffer
}

// mergeReports counts ages from requestedAt, so that a report that circulates only gets older.
func (d *Detector) mergeReports(payload []byte, requestedAt clock.Time) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	decoder := codec.NewDecoder(payload)
	for len(decoder.GetRemaining()) > 0 {
		state, age := d.states[decoder.ReadUint()], time.Duration(decoder.ReadBoundedUint(uint64(silenceTimeout.Milliseconds())))*time.Millisecond
		if received := (report{issuedAt: freshness.ConvertAge(requestedAt, 0, age), isFresh: decoder.ReadBool()}); state != nil && received.issuedAt > state.issuedAt {
			state.report = received
		}
	}
	return decoder.Finish()
}

func (d *Detector) pollNeighbor(ctx context.Context, neighbor topology.Node) {
	// Polls at different times pass a report on sooner than simultaneous ones.
	for delay := rand.N(pollInterval); watch.Sleep(ctx, delay); delay = pollInterval {
		dialCtx, cancel := context.WithTimeout(ctx, silenceTimeout)
		conn, err := d.env.Endpoint.Dial(dialCtx, neighbor.NodeAddress, service)
		cancel()
		d.mutex.Lock()
		if state := d.states[xxh3.HashString(neighbor.Name)]; state != nil {
			state.isRefusing = errors.Is(err, syscall.ECONNREFUSED)
		}
		d.mutex.Unlock()
		if err == nil {
			d.pollConnection(ctx, conn)
		}
	}
}

func (d *Detector) pollConnection(ctx context.Context, conn *wire.Conn) {
	defer conn.Close()
	defer context.AfterFunc(ctx, conn.Close)()
	timeout := time.AfterFunc(silenceTimeout, conn.Close)
	defer timeout.Stop()
	for isOpen := true; isOpen; isOpen = watch.Sleep(ctx, pollInterval) && timeout.Reset(silenceTimeout) {
		requestedAt := d.env.Clock.Now()
		if conn.Write(kindReports, nil) != nil {
			return
		}
		if _, payload, err := conn.ReadFrame(); err != nil || d.mergeReports(payload, requestedAt) != nil {
			return
		}
	}
}

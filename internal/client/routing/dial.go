package routing

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// dialRoundTripCount covers TCP, TLS, the Hello and one retransmission.
const dialRoundTripCount = 4

type connectDurationKey struct{}

// ReportConnectDuration lets the wire.Network of a Pool extend the dial of ctx. Behind a long queue every handshake
// would otherwise be discarded and repeated.
func ReportConnectDuration(ctx context.Context, duration time.Duration) {
	if stored, isSet := ctx.Value(connectDurationKey{}).(*atomic.Int64); isSet {
		stored.Store(int64(duration))
	}
}

// dial ends after wire.DialTimeout, or up to StartDialTimeout while its round trips are slow.
func (p *Peer) dial(ctx context.Context) (caller *wire.Caller, err error) {
	var connectDuration atomic.Int64
	ctx, cancel := context.WithCancelCause(context.WithValue(ctx, connectDurationKey{}, &connectDuration))
	timeout := wire.DialTimeout
	if p.pool.IsStarting.Load() {
		timeout = StartDialTimeout
	}
	// The handshake's large stack ends with its goroutine, while the calling one lasts as long as the connection.
	var handshake sync.WaitGroup
	handshake.Go(func() {
		defer cancel(nil)
		caller, err = p.pool.endpoint.DialCaller(ctx, p.Address, p.pool.service)
		err = watch.ExplainCancellation(ctx, err)
	})
	p.pool.sleepWithoutStalls(ctx, timeout)
	if extension := min(dialRoundTripCount*time.Duration(connectDuration.Load()), StartDialTimeout) - timeout; extension > 0 {
		if p.hasFailedExtension {
			p.pool.sleepWithoutStalls(ctx, extension)
		} else {
			p.waitWhileConnectsAreSlow(ctx, extension)
		}
		p.hasFailedExtension = true
	}
	cancel(context.DeadlineExceeded)
	handshake.Wait()
	p.hasFailedExtension = p.hasFailedExtension && err != nil
	return caller, err
}

// waitWhileConnectsAreSlow ends before timeout if a further connect is prompt. No queue then explains the silence of the
// handshake, whose node may have lost power.
func (p *Peer) waitWhileConnectsAreSlow(ctx context.Context, timeout time.Duration) {
	ctx, cancel := p.pool.endpoint.Stalls.WithTimeout(ctx, timeout)
	defer cancel()
	for ctx.Err() == nil {
		startedAt := time.Now()
		if socket, err := p.pool.endpoint.Network.Dial(ctx, p.Address); err == nil {
			_ = socket.Close()
		}
		if time.Since(startedAt) < maxRejectionLatency {
			return
		}
		watch.Sleep(ctx, maxRedialDelay-time.Since(startedAt))
	}
}

func (p *Pool) sleepWithoutStalls(ctx context.Context, duration time.Duration) {
	ctx, cancel := p.endpoint.Stalls.WithTimeout(ctx, duration)
	defer cancel()
	<-ctx.Done()
}

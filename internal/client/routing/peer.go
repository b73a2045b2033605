package routing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/prefetch"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	// pingTimeout ends a silent connection, whose retransmission timer may have backed off for minutes.
	pingTimeout = 3 * time.Second
	// A node is silent once it has sent nothing after a ping for minSilence, plus its expected latency, and has
	// lost a read. Without a loss that takes maxSilence, because the other nodes may be as busy.
	minSilence = 15 * time.Millisecond
	maxSilence = time.Second
	// A node that was silent has missed as much of its stream, and stays ejected for 1/catchUpDivisor of that time.
	catchUpDivisor = 4
	// prefetchInterval keeps the reads of a busy connection from pulling its memory between processors.
	prefetchInterval = time.Millisecond
	// idleTimeout closes the connection of a Peer that nobody uses.
	idleTimeout = 2 * time.Minute
	// An ejection lasts minEjection, doubled up to maxEjection while the next one follows within
	// backoffResetDelay. The first is short, because the other peers do not hold this one's keys.
	minEjection       = 25 * time.Millisecond
	maxEjection       = 3200 * time.Millisecond
	backoffResetDelay = 500 * time.Millisecond
)

// Peer is a connection to one node that is redialed while it is in use. An idle one sends nothing.
type Peer struct {
	// Address is the node's address for the Pool's service.
	Address string
	// ClockMonitor outlives the connections, which a freeze of the node can end.
	ClockMonitor freshness.ClockMonitor

	pool                           *Pool
	link                           *watch.Value[link]
	isRunning, isInUse             atomic.Bool
	standbyKeptAt                  atomic.Pointer[time.Time]
	isEjected, isEjectedRepeatedly atomic.Bool
	ejections, overdueSignals      chan struct{}
	redialState
	// isCatchingUp says that the node is ejected only because it was silent.
	isCatchingUp atomic.Bool
	ranking
	reportedState
	throttle throttle
	// workingSet is that of the open connection, or nil. prefetchedAt is the clock.Time of its last use.
	workingSet   atomic.Pointer[prefetch.Set]
	prefetchedAt atomic.Int64

	// These belong to the goroutine of maintainConnection. silentAt is zero unless the node is silent.
	silentAt      time.Time
	ejectionEnded <-chan time.Time
}

// link is a connection or the cause of its absence. Both are nil while a dial is worth waiting for.
type link struct {
	caller   *wire.Caller
	err      error
	isSilent bool
	// rejectedAt is the start of a dial that has failed within maxRejectionLatency, as one to a closed port does.
	rejectedAt time.Time
}

func newPeer(pool *Pool, address string) *Peer {
	return &Peer{
		Address: address, pool: pool, link: watch.NewValue(link{}), ejections: make(chan struct{}, 1),
		overdueSignals: make(chan struct{}, 1), redialState: newRedialState(),
		ClockMonitor: freshness.ClockMonitor{Clock: pool.clock},
	}
}

// IsEjected reports whether the node is silent, or has recently lost reads to other nodes.
func (p *Peer) IsEjected() bool { return p.isEjected.Load() || p.IsSilent() }

// acceptsRetry reports whether the node may answer what another has refused. One that has returned usually catches up
// long before its ejection ends, and in a rolling restart it is the alternative of the node that starts next.
func (p *Peer) acceptsRetry() bool { return !p.IsEjected() || p.isCatchingUp.Load() && !p.IsSilent() }

// IsSilent reports whether the node is unreachable or has stopped replying altogether. When that begins,
// the alarms of its open calls are raised.
func (p *Peer) IsSilent() bool { return p.link.Load().isSilent }

// IsSuspect reports whether the node is silent, or keeps being ejected within backoffResetDelay.
func (p *Peer) IsSuspect() bool { return p.IsSilent() || p.isEjectedRepeatedly.Load() }

// IsConnected reports whether the Peer has a connection, which may be silent.
func (p *Peer) IsConnected() bool { return p.link.Load().caller != nil }

// GetRoundTrip returns the lowest round trip measured on the current connection, or zero before any.
func (p *Peer) GetRoundTrip() time.Duration {
	if caller := p.link.Load().caller; caller != nil {
		return caller.GetLatency().RoundTrip
	}
	return 0
}

// Eject ranks the node last for a time, and until it is known not to be silent.
func (p *Peer) Eject() {
	if !p.isEjected.Swap(true) {
		watch.SendSignal(p.ejections)
	}
}

// ReportOverdue starts a check of whether the node is silent, unless one is running.
func (p *Peer) ReportOverdue() { watch.SendSignal(p.overdueSignals) }

// FindCaller returns the open connection without waiting, or nil while the Peer connects.
func (p *Peer) FindCaller() *wire.Caller {
	if !p.isInUse.Load() {
		p.isInUse.Store(true)
	}
	p.startConnection()
	return p.link.Load().caller
}

func (p *Peer) startConnection() {
	if !p.isRunning.Load() && !p.isRunning.Swap(true) {
		p.pool.startGoroutine(p.maintainConnection)
	}
}

// prefetchConnection precedes a read.
func (p *Peer) prefetchConnection(now clock.Time) {
	if set := p.workingSet.Load(); set != nil && now.Sub(clock.Time(p.prefetchedAt.Load())).Abs() >= prefetchInterval {
		set.Load()
		p.prefetchedAt.Store(int64(now))
	}
}

// GetCaller returns the open connection. It waits for a first dial and for the one after a reset, but
// fails at once, with wire.ErrNotSent, while the latest dial has failed.
func (p *Peer) GetCaller(ctx context.Context) (*wire.Caller, error) {
	for {
		current, changed := p.link.Watch()
		if caller := p.FindCaller(); caller != nil && caller.GetCloseCause() == nil {
			return caller, nil
		}
		err := current.err
		if err == nil {
			select {
			case <-changed:
				continue
			case <-ctx.Done():
				err = ctx.Err()
			case <-p.pool.ctx.Done():
				err = net.ErrClosed
			}
		}
		watch.SendSignal(p.failedCalls)
		return nil, fmt.Errorf("%w: address=%s: %w", wire.ErrNotSent, p.Address, err)
	}
}

// Call sends one request and waits for its reply.
func (p *Peer) Call(ctx context.Context, method wire.Kind, encode wire.Encoder) ([]byte, error) {
	caller, err := p.GetCaller(ctx)
	if err != nil {
		return nil, err
	}
	return caller.Call(ctx, method, encode)
}

var errIdle = errors.New("connection is idle")

func (p *Peer) maintainConnection() {
	ctx := p.pool.ctx
	// lastUse stays zero for a standby connection that no read has used.
	var lastUse time.Time
	if p.isInUse.Load() {
		lastUse = time.Now()
	}
	for timeoutCount := 0; ; {
		dialedAt := time.Now()
		err := p.runConnection(ctx)
		if p.isInUse.Swap(false) {
			lastUse = time.Now()
		}
		if errors.Is(err, errIdle) || time.Since(lastUse) >= p.getRedialDuration() {
			break
		}
		lost, duration := p.link.Load(), time.Since(dialedAt)
		isRejected := p.pool.discountStalls(duration) < maxRejectionLatency
		// A late rejection has waited in a queue, and counts as a timeout.
		if timeoutCount++; lost.caller != nil || isRejected {
			timeoutCount = 0
		}
		p.silentAt = cmp.Or(p.silentAt, time.Now())
		if lost.caller != nil && !lost.isSilent && duration >= redialDelay {
			// The connection may have been half-open since a reboot of the node's host.
			p.link.Store(link{isSilent: true})
			continue
		}
		failed := link{err: err, isSilent: true}
		if isRejected {
			failed.rejectedAt = dialedAt
		}
		// One timeout can be that of a handshake whose node has lost power, and is running again.
		if p.link.Store(failed); !p.waitForNextDial(ctx, timeoutCount > 1) {
			return
		}
	}
	p.setRedialed(false)
	p.endEjection()
	p.silentAt = time.Time{}
	p.isRunning.Store(false)
	p.link.Store(link{})
}

func (p *Peer) endEjection() {
	p.lossScore.Store(0)
	p.isEjected.Store(false)
	p.isCatchingUp.Store(false)
}

func (p *Peer) endSilence(caller *wire.Caller) {
	if ejection := min(time.Since(p.silentAt)/catchUpDivisor, maxEjection); !p.silentAt.IsZero() && ejection > minEjection {
		p.isCatchingUp.Store(true)
		p.isEjected.Store(true)
		p.ejectionEnded = time.After(ejection)
		if len(p.ejections) > 0 {
			<-p.ejections
		}
	}
	if p.link.Store(link{caller: caller}); !p.silentAt.IsZero() {
		p.pool.reconnections.Store(struct{}{})
	}
	p.silentAt = time.Time{}
}

func (p *Peer) runConnection(ctx context.Context) error {
	dialedAt := time.Now()
	caller, err := p.dial(ctx)
	if err != nil {
		return err
	}
	defer caller.Close()
	defer p.updateMinRoundTrip()
	defer context.AfterFunc(ctx, caller.Close)()
	defer p.isEjectedRepeatedly.Store(false)
	workingSet := caller.GetWorkingSet()
	workingSet.Add(p.link)
	p.workingSet.Store(&workingSet)
	defer p.workingSet.Store(nil)
	p.report.Store(nil)
	p.endEjection()
	p.endSilence(caller)
	p.recordConnection(caller.Peer.Region, time.Since(dialedAt))
	idleCheck := time.NewTicker(idleTimeout)
	defer idleCheck.Stop()
	var backoffEnded <-chan time.Time
	ejection := minEjection
	// The first ping only measures the round trip.
	for _, err = caller.StartCall(wire.MethodPing, nil, func([]byte, error) {}); err == nil; {
		select {
		case <-caller.Closed():
			err = caller.GetCloseCause()
		case <-idleCheck.C:
			if !p.isInUse.Swap(false) && !p.isStandby() {
				err = errIdle
			}
		case <-p.overdueSignals:
			err = p.detectSilence(caller)
		case <-p.ejections:
			p.isEjectedRepeatedly.Store(ejection > minEjection)
			p.ejectionEnded, backoffEnded = time.After(ejection), nil
			err = p.detectSilence(caller)
		case <-p.ejectionEnded:
			p.endEjection()
			ejection, backoffEnded = min(2*ejection, maxEjection), time.After(backoffResetDelay)
		case <-backoffEnded:
			ejection = minEjection
			p.isEjectedRepeatedly.Store(false)
		}
	}
	return err
}

// waitForPing repeats a ping that times out behind other replies, for as long as those can still end a read.
func (p *Peer) waitForPing(caller *wire.Caller) error {
	for startedAt := time.Now(); ; {
		err := p.sendPing(caller)
		if !errors.Is(err, context.DeadlineExceeded) || time.Since(startedAt) >= p.pool.ReadTimeout ||
			min(caller.MeasureSilence(), caller.MeasureFrameStall()) >= pingTimeout {
			return err
		}
	}
}

// sendPing waits for the reply, which measures the round trip.
func (p *Peer) sendPing(caller *wire.Caller) error {
	ctx, cancel := p.pool.endpoint.Stalls.WithTimeout(p.pool.ctx, pingTimeout)
	defer cancel()
	if _, err := caller.Call(ctx, wire.MethodPing, nil); err != nil {
		return fmt.Errorf("ping: %w", watch.ExplainCancellation(ctx, err))
	}
	return nil
}

// detectSilence tells a silent node from a busy one, whose replies keep arriving. It returns when a silence has ended.
func (p *Peer) detectSilence(caller *wire.Caller) error {
	if caller.MeasureSilence() < minSilence/2 {
		return nil
	}
	pingErrors := make(chan error, 1)
	go func() { pingErrors <- p.waitForPing(caller) }()
	timeout, pingedAt := minSilence+p.estimateMaxLatency(), time.Now()
	for delay := timeout; !p.IsSilent(); delay = time.Since(pingedAt) / 4 {
		startedAt := time.Now()
		select {
		case err := <-pingErrors:
			return err
		case <-time.After(delay):
		}
		silence := p.pool.discountStalls(min(caller.MeasureSilence(), time.Since(pingedAt)))
		isOnTime := time.Since(startedAt) <= delay+wire.StallDuration
		if isOnTime && (silence >= timeout && (p.lossScore.Load() > 0 || p.isEjected.Load()) || silence >= timeout+maxSilence) {
			p.silentAt = pingedAt
			p.link.Store(link{caller: caller, isSilent: true})
		}
	}
	caller.RaiseAlarms()
	err := <-pingErrors
	if err == nil {
		p.endSilence(caller)
	}
	return err
}

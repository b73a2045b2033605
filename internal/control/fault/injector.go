package fault

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/watch"
)

// Source supplies the current State and a channel that is closed when it is replaced. A
// *watch.Value[*State] and a *FileSource are Sources.
type Source interface {
	Watch() (*State, <-chan struct{})
}

// Injector applies the State of a Source to one node. It is that node's clock.Clock.
type Injector struct {
	name   string
	source Source
	clock  clock.Clock
	lag    *watch.Value[time.Duration]

	mutex   sync.Mutex
	applied atomic.Pointer[appliedState]

	// ctx ends when Run returns, and with it every connection.
	ctx    context.Context
	cancel context.CancelFunc
}

// appliedState is a State with the readings from which its drift accumulates.
type appliedState struct {
	state       *State
	skew        ClockSkew
	startedAt   clock.Time
	driftBefore time.Duration
}

func (a *appliedState) computeDrift(now clock.Time) time.Duration {
	return a.driftBefore + time.Duration(float64(now.Sub(a.startedAt))*a.skew.DriftPPM/1e6)
}

// NewInjector returns the Injector of the node called name, whose true clock is trueClock.
func NewInjector(name string, source Source, trueClock clock.Clock) *Injector {
	i := &Injector{name: name, source: source, clock: trueClock, lag: watch.NewValue(time.Duration(0))}
	i.ctx, i.cancel = context.WithCancel(context.Background())
	i.applied.Store(&appliedState{})
	i.watchState()
	return i
}

// Run keeps the lag and the drift current while the node is idle. When ctx ends it closes the
// node's dialed connections and discards the bytes that they hold.
func (i *Injector) Run(ctx context.Context) {
	defer i.cancel()
	for {
		_, replaced := i.watchState()
		select {
		case <-replaced:
		case <-ctx.Done():
			return
		}
	}
}

// GetLag returns the value for environment.Environment.InjectedLag.
func (i *Injector) GetLag() *watch.Value[time.Duration] { return i.lag }

// watchState returns the current State after applying its lag and skew.
func (i *Injector) watchState() (*appliedState, <-chan struct{}) {
	state, replaced := i.source.Watch()
	if applied := i.applied.Load(); applied.state == state {
		return applied, replaced
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	state, replaced = i.source.Watch()
	if previous := i.applied.Load(); previous.state != state {
		if lag := state.Lags[i.name]; lag != i.lag.Load() {
			i.lag.Store(lag)
		}
		now := i.clock.Now()
		i.applied.Store(&appliedState{state: state, skew: state.Clocks[i.name], startedAt: now, driftBefore: previous.computeDrift(now)})
	}
	return i.applied.Load(), replaced
}

// Now implements clock.Clock.
func (i *Injector) Now() clock.Time {
	applied, _ := i.watchState()
	now := i.clock.Now()
	return now.Add(applied.computeDrift(now))
}

// ReadWallTime implements clock.Clock.
func (i *Injector) ReadWallTime() time.Time {
	applied, _ := i.watchState()
	if applied.skew == (ClockSkew{}) {
		return i.clock.ReadWallTime()
	}
	return i.clock.ReadWallTime().Round(0).Add(applied.skew.Offset).Add(applied.computeDrift(i.clock.Now()))
}

package localcluster

import (
	"context"
	"syscall"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/watch"
)

const (
	// defaultSlowPeriod is below every timeout of the nodes, so they see a slow peer and not a paused one.
	defaultSlowPeriod = 30 * time.Millisecond
	minSlowPeriod     = 10 * time.Millisecond
	minSlowFraction   = 0.01
)

// slowdown lets a process run for fraction of each period. The zero value does not stop it.
type slowdown struct {
	fraction float64
	period   time.Duration
}

// slowNodes replaces the slowdown of names, also for their later processes.
func (c *Cluster) slowNodes(names []string, next slowdown) {
	for _, name := range names {
		c.slowdowns[name] = next
		c.processes[name].setSlowdown(next)
	}
}

// setSlowdown leaves a paused process stopped.
func (p *process) setSlowdown(next slowdown) {
	p.signalMutex.Lock()
	defer p.signalMutex.Unlock()
	if p.cancelSlowdown != nil {
		p.cancelSlowdown()
		if p.cancelSlowdown = nil; !p.isPaused {
			p.sendSignal(syscall.SIGCONT)
		}
	}
	if next != (slowdown{}) {
		ctx, cancel := context.WithCancel(context.Background())
		p.cancelSlowdown = cancel
		go p.alternateSignals(ctx, next)
	}
}

// alternateSignals starts the process at multiples of the period, so slow nodes stop together, as on one machine.
func (p *process) alternateSignals(ctx context.Context, cycle slowdown) {
	sendUnlessPaused := func(signal syscall.Signal) {
		p.signalMutex.Lock()
		defer p.signalMutex.Unlock()
		if ctx.Err() == nil && !p.isPaused {
			p.sendSignal(signal)
		}
	}
	for ctx.Err() == nil && !p.hasExited() {
		sendUnlessPaused(syscall.SIGSTOP)
		watch.Sleep(ctx, watch.ComputeTickDelay("", cycle.period))
		sendUnlessPaused(syscall.SIGCONT)
		watch.Sleep(ctx, time.Duration(cycle.fraction*float64(cycle.period)))
	}
}

// setPaused overrides a slowdown while isPaused is true.
func (p *process) setPaused(isPaused bool) {
	p.signalMutex.Lock()
	defer p.signalMutex.Unlock()
	if p.isPaused = isPaused; isPaused {
		p.sendSignal(syscall.SIGSTOP)
	} else {
		p.sendSignal(syscall.SIGCONT)
	}
}

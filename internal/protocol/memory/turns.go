package memory

import (
	"math"
	"sync"
	"sync/atomic"
)

// maxTurnCount exceeds the number of processors, so it delays only connections that would wait for one.
const maxTurnCount = 256

// Turns bounds the connections that read and serve input at one time, and thereby their buffers and the uncharged
// memory of their reads. A turn must not wait for a client. The zero value is ready for use, and nil is unlimited.
type Turns struct {
	// count includes the connections that wait.
	count       atomic.Int32
	handoffs    chan struct{}
	initialized sync.Once
}

// BeginTurn waits until fewer than maxTurnCount turns are in progress.
func (t *Turns) BeginTurn() {
	if t != nil && t.count.Add(1) > maxTurnCount {
		<-t.getHandoffs()
	}
}

// EndTurn follows each BeginTurn.
func (t *Turns) EndTurn() {
	if t != nil && t.count.Add(-1) >= maxTurnCount {
		t.getHandoffs() <- struct{}{}
	}
}

func (t *Turns) getHandoffs() chan struct{} {
	t.initialized.Do(func() { t.handoffs = make(chan struct{}, math.MaxInt32) })
	return t.handoffs
}

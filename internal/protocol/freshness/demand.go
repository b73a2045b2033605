package freshness

import (
	"time"
)

const (
	// A demand expires, because a client can send a floor that the source never reaches. A read that
	// still waits renews it after demandRenewalInterval.
	demandLifetime        = time.Second
	demandRenewalInterval = demandLifetime / 4
)

// Demand is a position that a read waits for. Until a subscription has reached it, the publisher sends
// each advance of its position, with or without changes, at once.
type Demand struct {
	Index      CommitIndex
	recordedAt time.Time
}

// NewDemand returns a Demand for index that starts now.
func NewDemand(index CommitIndex) Demand { return Demand{Index: index, recordedAt: time.Now()} }

// WatchDemand returns the latest Demand and a channel that is closed when it changes.
func (t *Tracker) WatchDemand() (Demand, <-chan struct{}) { return t.demand.Watch() }

// IsOpenAt reports whether d is above position and has not expired.
func (d Demand) IsOpenAt(position CommitIndex) bool {
	return d.Index > position && time.Since(d.recordedAt) < demandLifetime
}

// ComputeAge returns the time since d started.
func (d Demand) ComputeAge() time.Duration { return time.Since(d.recordedAt) }

// RequestPosition asks every layer upstream to pass index on without delay. It does not block.
func (t *Tracker) RequestPosition(index CommitIndex) {
	isNew := func() bool {
		current := t.demand.Load()
		return index > t.position.Load() && (index > current.Index || time.Since(current.recordedAt) >= demandRenewalInterval)
	}
	if !isNew() {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if isNew() {
		t.demand.Store(NewDemand(index))
	}
}

package stream

import (
	"time"

	"github.com/betterfield/freshpath/internal/freshness"
)

const (
	// A demand expires, because a client can send a floor that the source never reaches. A read that
	// still waits renews it after demandRenewalInterval.
	demandLifetime        = time.Second
	demandRenewalInterval = demandLifetime / 4
	// minDemandInterval separates two demands on one subscription.
	minDemandInterval = time.Millisecond
)

// demand is a position that a read waits for. Until a subscription has reached it, the publisher sends
// each advance of its position, with or without changes, at the shortest tick.
type demand struct {
	index      freshness.CommitIndex
	recordedAt time.Time
}

func (d demand) isOpenAt(position freshness.CommitIndex) bool {
	return d.index > position && time.Since(d.recordedAt) < demandLifetime
}

// RequestPosition asks every layer upstream to pass index on without delay. It does not block.
func (t *Tracker) RequestPosition(index freshness.CommitIndex) {
	isNew := func() bool {
		current := t.demand.Load()
		return index > t.position.Load() && (index > current.index || time.Since(current.recordedAt) >= demandRenewalInterval)
	}
	if !isNew() {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if isNew() {
		t.demand.Store(demand{index: index, recordedAt: time.Now()})
	}
}

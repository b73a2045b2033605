package consensus

import (
	"sync"
	"time"

	"go.etcd.io/raft/v3"
)

const (
	// A shortage ends shortageTimeout after the last transfer, which exceeds the pause before a new attempt.
	shortageTimeout = 5 * time.Second
	// shortageBackoff follows rows that could not be stored. No write rate changes that.
	shortageBackoff = time.Minute
	// A member repeats its notice every shortageNoticeTicks, and the leader keeps it for responsiveTicks.
	shortageNoticeTicks = 8
)

// spaceShortage says that the writes during a snapshot transfer have needed more disk space than this member
// has, as its sender or its receiver. Each attempt would end in the same way, so the leader slows bulk feeds.
type spaceShortage struct {
	mutex                 sync.Mutex
	transferCount         int
	isShort               bool
	timeoutAt, backoffEnd time.Time
}

func (s *spaceShortage) beginTransfer() (end func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isShort = s.isActiveLocked()
	s.transferCount++
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.transferCount, s.timeoutAt = s.transferCount-1, time.Now().Add(shortageTimeout)
	}
}

func (s *spaceShortage) recordShortage() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isShort = time.Now().After(s.backoffEnd)
}

func (s *spaceShortage) startBackoff() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isShort, s.backoffEnd = false, time.Now().Add(shortageBackoff)
}

func (s *spaceShortage) isActive() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isActiveLocked()
}

func (s *spaceShortage) isActiveLocked() bool {
	return s.isShort && (s.transferCount > 0 || time.Now().Before(s.timeoutAt))
}

func (n *Node) tickShortage() {
	if leader := n.publishedState.leader; n.tickCount%shortageNoticeTicks == 0 && leader != raft.None && n.snapshots.shortage.isActive() {
		if leader == n.id {
			n.receiveShortageNotice()
		} else {
			n.transport.sendJSON(leader, kindShortageNotice, nil)
		}
	}
	n.env.WriteDelay.SetSpaceShortage(n.tickCount < n.snapshots.shortageEndTick)
}

func (n *Node) receiveShortageNotice() {
	if n.tickCount >= n.snapshots.shortageEndTick {
		n.env.Logger.Warn("slowing bulk writes until a raft snapshot has been transferred, which lacks the disk space for them")
	}
	n.snapshots.shortageEndTick = n.tickCount + responsiveTicks
}

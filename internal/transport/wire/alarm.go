package wire

import (
	"errors"
	"math"
	"time"
)

// ErrOverdue is the alarm of a call. The call is still open.
var ErrOverdue = errors.New("call is overdue")

const (
	// minAlarmInterval bounds how often the open calls of a slow connection are scanned.
	minAlarmInterval = time.Millisecond
	// A scan that runs stallDuration late follows a stall of this process, and replies may be waiting in the
	// socket. It then postpones the alarms by postponement, as it does while the peer is backlogged.
	stallDuration = 5 * time.Millisecond
	postponement  = 5 * time.Millisecond
	// A read's reply adds lateReplyScore if it comes between its AlarmDelay and its MaxAlarmDelay, and otherwise
	// subtracts one. A peer is backlogged from minBacklogScore on, until it sends no late reply for backlogSilence.
	lateReplyScore  = 3
	minBacklogScore = 4 * lateReplyScore
	maxBacklogScore = 256
	backlogSilence  = 20 * time.Millisecond
)

// alarms is guarded by Conn.mutex. Its times count from Caller.origin.
type alarms struct {
	// alarmTimer serves every call. It is set for nextAlarmAt, unless that is zero.
	alarmTimer               *time.Timer
	nextAlarmAt, lateReplyAt time.Duration
	backlogScore             int
}

func (a *alarms) recordReadReply(call *openCall, now time.Duration) {
	if call.isOverdue && now < call.latestAlarmAt {
		a.backlogScore, a.lateReplyAt = min(a.backlogScore+lateReplyScore, maxBacklogScore), now
	} else {
		a.backlogScore = max(a.backlogScore-1, 0)
	}
}

func (a *alarms) isBacklogged(now time.Duration) bool {
	return a.backlogScore >= minBacklogScore && now-a.lateReplyAt < backlogSilence
}

// IsBacklogged reports whether the peer is answering many reads a little late. It works at its capacity
// then, and moving its reads to a peer that lacks their keys would multiply their cost.
func (c *Caller) IsBacklogged() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.isBacklogged(time.Since(c.origin))
}

func (c *Caller) setAlarmTimerLocked(alarmAt time.Duration) {
	delay := alarmAt - time.Since(c.origin)
	if c.nextAlarmAt = alarmAt; c.alarmTimer == nil {
		c.alarmTimer = time.AfterFunc(delay, c.raiseDueAlarms)
	} else {
		c.alarmTimer.Reset(delay)
	}
}

func (c *Caller) raiseDueAlarms() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Since(c.origin)
	postpones := now-c.nextAlarmAt > stallDuration || c.isBacklogged(now)
	if c.nextAlarmAt = c.calls.raiseAlarms(now, postpones); c.nextAlarmAt != 0 {
		c.setAlarmTimerLocked(max(c.nextAlarmAt, now+minAlarmInterval))
	}
}

// RaiseAlarms makes every open call that has an alarm overdue now.
func (c *Caller) RaiseAlarms() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.calls.raiseAlarms(math.MaxInt64, false)
}

// raiseAlarms signals the calls that are due at now. It returns the time of the next scan, or zero.
func (t *callTable) raiseAlarms(now time.Duration, postpones bool) (nextAlarmAt time.Duration) {
	for i := range t.slots {
		slot := &t.slots[i]
		if slot.alarmAt == 0 {
			continue
		}
		if slot.alarmAt <= now {
			if slot.isOverdue = true; !postpones || slot.latestAlarmAt <= now {
				slot.alarmAt = 0
				slot.callback(nil, ErrOverdue)
				continue
			}
		}
		if nextAlarmAt == 0 || slot.alarmAt < nextAlarmAt {
			nextAlarmAt = slot.alarmAt
		}
	}
	if postpones && nextAlarmAt != 0 {
		return max(nextAlarmAt, now+postponement)
	}
	return nextAlarmAt
}

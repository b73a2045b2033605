package wire

import (
	"errors"
	"math"
	"time"
)

// ErrOverdue is the alarm of a call. The call is still open.
var ErrOverdue = errors.New("call is overdue")

const (
	// The open calls of a slow connection are scanned at most every minAlarmInterval, plus intervalPerSlot for each.
	intervalPerSlot  = 100 * time.Nanosecond
	minAlarmInterval = time.Millisecond
	// With replies minIdleGap apart, stopping the timer after each is cheaper than the goroutine of its expiry.
	minIdleGap = 5 * time.Millisecond
	// StallDuration is how late a timer fires after a stall of this process. Replies may then be waiting in
	// the socket, so the peer gets as long again before it is blamed.
	StallDuration = 5 * time.Millisecond
	// A request and its reply pass this process's run queue ownQueueCount times.
	ownQueueCount = 3
	maxOwnDelay   = 200 * time.Millisecond
)

// estimateOwnDelay returns the part of a paced client's next read that it will spend in this process. Alarms within
// that time would take processor time from the replies, and blame no peer (journal/starved-client.md).
func (c *Caller) estimateOwnDelay() time.Duration {
	if c.pacer == nil {
		return 0
	}
	return min(ownQueueCount*c.stalls.GetQueueDelay(), maxOwnDelay)
}

func (c *Caller) setAlarmTimerLocked(alarmAt time.Duration) {
	c.nextAlarmAt = alarmAt
	c.alarmTimer.Reset(alarmAt - time.Since(c.origin))
}

func (c *Caller) stopAlarmTimerLocked() {
	c.nextAlarmAt, c.isAlarmPostponed = 0, false
	c.alarmTimer.Stop()
}

func (c *Caller) raiseDueAlarms() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.nextAlarmAt == 0 {
		return
	}
	now := time.Since(c.origin)
	c.stalls.RecordWakeup(now - c.nextAlarmAt)
	if c.isAlarmPostponed = !c.isAlarmPostponed && now-c.nextAlarmAt > StallDuration; c.isAlarmPostponed {
		c.setAlarmTimerLocked(now + StallDuration)
	} else if c.nextAlarmAt = c.calls.raiseAlarms(now, true); c.nextAlarmAt != 0 {
		c.setAlarmTimerLocked(max(c.nextAlarmAt, now+minAlarmInterval+time.Duration(len(c.calls.slots))*intervalPerSlot))
	}
}

// RaiseAlarms makes every open call that has an alarm overdue now.
func (c *Caller) RaiseAlarms() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.calls.raiseAlarms(math.MaxInt64, false)
}

// raiseAlarms signals the calls that are due at now. It returns the time of the next alarm, or zero.
func (t *callTable) raiseAlarms(now time.Duration, mayPostpone bool) (nextAlarmAt time.Duration) {
	for i := range t.slots {
		slot := &t.slots[i]
		if mayPostpone && slot.alarmAt != 0 && slot.alarmAt <= now && slot.postponeAlarm != nil {
			slot.alarmAt = now + slot.postponeAlarm()
		}
		switch {
		case slot.alarmAt == 0:
		case slot.alarmAt <= now:
			slot.alarmAt = 0
			slot.callback(nil, ErrOverdue)
		case nextAlarmAt == 0 || slot.alarmAt < nextAlarmAt:
			nextAlarmAt = slot.alarmAt
		}
	}
	return nextAlarmAt
}

package wire

import "time"

// CallID identifies a call on its Caller. It holds a slot of the callTable and the slot's use count,
// so that a late reply to an abandoned call matches no other.
type CallID uint64

const (
	noCallID      CallID = 0
	slotIndexBits        = 22
	maxOpenCalls         = 1 << slotIndexBits
)

// callTable holds the open calls of a Caller in an array whose slots are reused.
type callTable struct {
	slots       []callSlot
	freeIndexes []uint32
	// readCount is the number of open MethodRead calls.
	readCount int
}

type callSlot struct {
	id CallID
	// callback is nil in a free slot.
	callback Callback
	// alarmAt is zero if the call has no alarm, or has had it.
	alarmAt time.Duration
	isRead  bool
}

func (t *callTable) countOpen() int { return len(t.slots) - len(t.freeIndexes) }

func (t *callTable) add(method Kind, callback Callback, alarmAt time.Duration) (CallID, error) {
	if len(t.freeIndexes) == 0 {
		if len(t.slots) == maxOpenCalls {
			return noCallID, ErrBacklogged
		}
		t.freeIndexes = append(t.freeIndexes, uint32(len(t.slots)))
		t.slots = append(t.slots, callSlot{id: CallID(len(t.slots))})
	}
	last := len(t.freeIndexes) - 1
	slot := &t.slots[t.freeIndexes[last]]
	t.freeIndexes = t.freeIndexes[:last]
	if slot.id += maxOpenCalls; slot.id == noCallID {
		slot.id = maxOpenCalls
	}
	if slot.callback, slot.alarmAt, slot.isRead = callback, alarmAt, method == MethodRead; slot.isRead {
		t.readCount++
	}
	return slot.id, nil
}

// remove returns the callback of id, or nil if that call is not open.
func (t *callTable) remove(id CallID) Callback {
	index := int(id % maxOpenCalls)
	if index >= len(t.slots) || t.slots[index].id != id || t.slots[index].callback == nil {
		return nil
	}
	slot := &t.slots[index]
	callback := slot.callback
	if slot.callback, slot.alarmAt = nil, 0; slot.isRead {
		t.readCount--
	}
	t.freeIndexes = append(t.freeIndexes, uint32(index))
	return callback
}

func (t *callTable) removeAll() (callbacks []Callback) {
	for i := range t.slots {
		if callback := t.remove(t.slots[i].id); callback != nil {
			callbacks = append(callbacks, callback)
		}
	}
	return callbacks
}

// raiseAlarms signals the calls that are due at now. It returns the time of the next alarm, or zero.
func (t *callTable) raiseAlarms(now time.Duration) (nextAlarmAt time.Duration) {
	for i := range t.slots {
		switch slot := &t.slots[i]; {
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

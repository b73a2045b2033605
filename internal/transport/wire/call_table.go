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
	// The arrays are the first memory of the slices, so that those are prefetched with the Caller.
	slotArray      [2]callSlot
	freeIndexArray [2]uint32
}

type callSlot struct {
	id CallID
	openCall
}

// openCall is zero in a free slot. Its times count from Caller.origin.
type openCall struct {
	callback      Callback
	postponeAlarm func() time.Duration
	// alarmAt is zero if the call has no alarm, or has had it. sentAt is zero unless it is a read or a ping.
	alarmAt, sentAt time.Duration
}

func (t *callTable) add(call openCall) (CallID, error) {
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
	slot.openCall = call
	return slot.id, nil
}

// find returns the call of id, or nil if it is not open.
func (t *callTable) find(id CallID) *openCall {
	index := int(id % maxOpenCalls)
	if index >= len(t.slots) || t.slots[index].id != id || t.slots[index].callback == nil {
		return nil
	}
	return &t.slots[index].openCall
}

// remove returns the callback of id, or nil if that call is not open.
func (t *callTable) remove(id CallID) (callback Callback) {
	call := t.find(id)
	if call == nil {
		return nil
	}
	callback, *call = call.callback, openCall{}
	t.freeIndexes = append(t.freeIndexes, uint32(id%maxOpenCalls))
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

package descriptors

import "container/list"

const (
	// MaxUnauthenticatedBytes bounds the charges of one listener's connections that have not authenticated.
	MaxUnauthenticatedBytes = 128 << 20
	// maxSmallChargeBytes is above the charge of an ordinary handshake and its first request.
	maxSmallChargeBytes = 128 << 10
	// maxChargeBytes is what the protocols' limits let one connection hold, however much it has sent.
	maxChargeBytes = 2 << 20
)

// chargeClass holds the slots with small charges, or those with large ones.
type chargeClass struct {
	// slots holds *Slot values, the oldest first.
	slots     list.List
	byteCount int
}

// charge is the memory of a Slot that has not authenticated.
type charge struct {
	// class holds element. It is nil without a charge.
	class     *chargeClass
	element   *list.Element
	byteCount int
}

// ChargeMemory adds byteCount to the memory that s holds until it has authenticated. Past MaxUnauthenticatedBytes,
// it closes the oldest connections of the class that holds more, so large input cannot replace ordinary handshakes.
// It returns false once s needs no charges. s may be nil.
func (s *Slot) ChargeMemory(byteCount int) (isCharged bool) {
	if s == nil {
		return false
	}
	l := s.limit
	var evicted []*Slot
	l.mutex.Lock()
	if isCharged = s.isUnauthenticated(); isCharged {
		s.setCharge(min(s.charge.byteCount+byteCount, maxChargeBytes))
	}
	for l.smallCharges.byteCount+l.largeCharges.byteCount > MaxUnauthenticatedBytes {
		class := &l.smallCharges
		if l.largeCharges.byteCount > class.byteCount {
			class = &l.largeCharges
		}
		oldest := class.slots.Front().Value.(*Slot)
		oldest.moveTo(nil)
		evicted = append(evicted, oldest)
	}
	l.mutex.Unlock()
	for _, slot := range evicted {
		// Close waits for the callbacks of a socket's read, and the caller can be inside one.
		go slot.closeSocket()
	}
	return isCharged
}

// setCharge requires the limit's mutex.
func (s *Slot) setCharge(byteCount int) {
	c := &s.charge
	var class *chargeClass
	if byteCount > maxSmallChargeBytes {
		class = &s.limit.largeCharges
	} else if byteCount > 0 {
		class = &s.limit.smallCharges
	}
	if c.class != nil {
		if c.class.byteCount -= c.byteCount; c.class != class {
			c.class.slots.Remove(c.element)
			c.element = nil
		}
	}
	if class != nil {
		if class.byteCount += byteCount; c.class != class {
			c.element = class.slots.PushBack(s)
		}
	}
	c.class, c.byteCount = class, byteCount
}

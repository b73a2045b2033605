package lookup

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/memory"
)

const (
	// maxOutputBytes holds the largest reply, and leaves a part of a connection's limit for small frames.
	maxOutputBytes = keyspace.MaxReadBytes + 8<<20
	// answerBytes is about the encoded size of an answer without its value.
	answerBytes = 32
)

var (
	// TooLargeReason is the text of CodeTooLarge.
	TooLargeReason = fmt.Sprintf("the values of one read exceed the limit of %d bytes", keyspace.MaxReadBytes)
	backlogReason  = fmt.Sprintf("the unsent replies of one connection exceed the limit of %d bytes", maxOutputBytes)
)

// Arena holds the bytes of a read's keys and values, and charges the values to a memory budget.
type Arena struct {
	// Storage is the array that CopyBytes fills. Reset reuses it.
	Storage []byte
	// Memory is charged by ReserveValue. Whoever sets its Budget must call Reset or ReleaseValues afterwards.
	Memory memory.Reservation
	// MaxValueBytes, unless it is zero, replaces keyspace.MaxReadBytes. It is at least memory.UnchargedBytes.
	MaxValueBytes int
	// AdmittedBytes of values are not refused for a full Budget, because they replace memory that it has admitted.
	AdmittedBytes int
	// MayDeferValues refuses values beyond memory.UnchargedBytes while Budget.LimitsReadAhead holds, and then sets
	// HasDeferredValues. The owner reads their keys again.
	MayDeferValues, HasDeferredValues bool
	valueBytes                        int
	// allocatedBytes is the size of the arrays that CopyBytes has allocated since Reset. Their unused ends are charged too.
	allocatedBytes int
	// hasLargeValues says that valueBytes has exceeded memory.UnchargedBytes since Reset.
	hasLargeValues bool
	borrowedValues
}

// Reset invalidates all copies, releases their charge and clears the limits. It keeps Storage unless that is large.
func (a *Arena) Reset() {
	if a.hasLargeValues && (cap(a.Storage) > maxStorageGrowth || a.Memory.Budget.IsUnderPressure()) {
		a.Storage = nil
	}
	a.ReleaseValues()
	a.Storage, a.Memory, a.MaxValueBytes, a.hasLargeValues = a.Storage[:0], memory.Reservation{}, 0, false
	a.allocatedBytes, a.MayDeferValues, a.HasDeferredValues = 0, false, false
}

// CopyBytes returns a copy of data that is valid until Reset.
func (a *Arena) CopyBytes(data []byte) []byte {
	if len(data) > cap(a.Storage)-len(a.Storage) {
		// Earlier copies keep the previous array alive, so it need not be moved.
		a.Storage = make([]byte, 0, max(len(data), min(2*cap(a.Storage), maxStorageGrowth), minStorageBytes))
		a.allocatedBytes += cap(a.Storage)
	}
	start := len(a.Storage)
	a.Storage = append(a.Storage, data...)
	return slices.Clip(a.Storage[start:])
}

const (
	minStorageBytes  = 1 << 10
	maxStorageGrowth = 1 << 20
)

// ReserveValue reports whether answer may get a value of byteCount bytes, and otherwise refuses it.
func (a *Arena) ReserveValue(answer *Answer, byteCount int) bool {
	a.valueBytes += byteCount
	return a.valueBytes <= memory.UnchargedBytes || a.reserveLargeValue(answer, byteCount)
}

func (a *Arena) reserveLargeValue(answer *Answer, byteCount int) bool {
	a.hasLargeValues = true
	// Rounding up lets most values leave the shared counter alone.
	switch roundedBytes := max(a.valueBytes, a.allocatedBytes) | (memory.UnchargedBytes - 1); {
	case a.valueBytes > cmp.Or(a.MaxValueBytes, keyspace.MaxReadBytes):
		answer.RefuseWithCode(CodeTooLarge, TooLargeReason)
	case a.MayDeferValues && a.Memory.Budget.LimitsReadAhead():
		a.HasDeferredValues = true
		answer.RefuseWithCode(CodeTooLarge, TooLargeReason)
	case a.valueBytes <= a.AdmittedBytes:
		a.Memory.Resize(roundedBytes)
		return true
	case !a.Memory.TryResize(roundedBytes):
		answer.RefuseWithCode(CodeOverloaded, a.Memory.Budget.GetRefusalReason())
	default:
		return true
	}
	a.valueBytes -= byteCount
	return false
}

// GetValueBytes returns the sum that ReserveValue has accepted.
func (a *Arena) GetValueBytes() int { return a.valueBytes }

// GetAllocatedBytes returns the memory that the copies since Reset have added to the first Storage.
func (a *Arena) GetAllocatedBytes() int { return a.allocatedBytes }

// ReleaseValues undoes every ReserveValue. Reset includes it.
func (a *Arena) ReleaseValues() {
	a.valueBytes, a.AdmittedBytes = 0, 0
	a.Memory.Resize(0)
}

// FitValues grows output, the unsent frames of a connection, for the answers of items, whose values are in a.
// It refuses the values that would take output to the size at which the connection is closed, with its other reads.
func (a *Arena) FitValues(output []byte, items []Item) []byte {
	if !a.hasLargeValues {
		return output
	}
	valueBytes := 0
	for i := range items {
		if nextBytes := valueBytes + len(items[i].Value); nextBytes > max(valueBytes, memory.UnchargedBytes, maxOutputBytes-len(output)) {
			items[i].RefuseWithCode(CodeOverloaded, backlogReason)
		} else {
			valueBytes = nextBytes
		}
	}
	return slices.Grow(output, valueBytes+answerBytes*len(items))
}

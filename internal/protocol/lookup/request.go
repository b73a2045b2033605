package lookup

import (
	"fmt"
	"iter"

	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/memory"
)

var (
	// ReplyMemoryReason is the text of a refusal for a full memory.Budget.
	ReplyMemoryReason = fmt.Sprintf("the unsent replies of all clients exceed the limit of %d bytes", memory.MaxReplyBytes)
	tooLargeReason    = fmt.Sprintf("the values of one read exceed the limit of %d bytes", keyspace.MaxReadBytes)
)

// EndRequest makes the items since the previous call one request.
func (b *Batch) EndRequest() { b.RequestEnds = append(b.RequestEnds, len(b.Items)) }

// IterateRequests yields the items of each request. Those after the last of RequestEnds are one more.
func (b *Batch) IterateRequests() iter.Seq[[]Item] {
	return func(yield func([]Item) bool) {
		start := 0
		for _, end := range b.RequestEnds {
			if !yield(b.Items[start:end]) {
				return
			}
			start = end
		}
		if start < len(b.Items) {
			yield(b.Items[start:])
		}
	}
}

// ReserveValue reports whether answer may get a value of byteCount bytes, and otherwise refuses it.
func (b *Batch) ReserveValue(answer *Answer, byteCount int) bool {
	b.valueBytes += byteCount
	return b.valueBytes <= memory.UnchargedBytes || b.reserveLargeValue(answer, byteCount)
}

func (b *Batch) reserveLargeValue(answer *Answer, byteCount int) bool {
	switch {
	case b.valueBytes > keyspace.MaxReadBytes:
		answer.RefuseWithCode(CodeTooLarge, tooLargeReason)
	// Rounding up lets most values leave the shared counter alone.
	case !b.Memory.TryResize(b.valueBytes | (memory.UnchargedBytes - 1)):
		answer.RefuseWithCode(CodeOverloaded, ReplyMemoryReason)
	default:
		return true
	}
	b.valueBytes -= byteCount
	return false
}

// ReleaseValues undoes every ReserveValue. Reset includes it.
func (b *Batch) ReleaseValues() {
	b.valueBytes = 0
	b.Memory.Resize(0)
}

// GetRefusalCode returns the Code of an answer that is refused, by its state or for its age.
func (a *Answer) GetRefusalCode() Code {
	if a.State == StateAnswered {
		return CodeBudgetExceeded
	}
	return a.Code
}

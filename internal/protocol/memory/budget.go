// Package memory bounds what the requests and the unsent replies of all clients hold in one process, and grows large slices.
package memory

import (
	"cmp"
	"fmt"
	"sync/atomic"
)

const (
	// MaxReplyBytes is the size of the zero Budget.
	MaxReplyBytes = 256 << 20
	// UnchargedBytes of each Reservation are free, so an ordinary read is never refused and touches no
	// shared counter. TryChargeBlockedWrite bounds the sum that clients can keep.
	UnchargedBytes = 128 << 10
)

// Budget counts the bytes of its reservations. Its zero value is that of a node's replies.
type Budget struct {
	usedBytes atomic.Int64
	// overflowBytes are those of the writes that have blocked while the Budget was full.
	overflowBytes atomic.Int64
	limit         atomic.Pointer[limit]
}

// limit is the size of a Budget, with the text of its refusals.
type limit struct {
	maxBytes int
	reason   string
}

var defaultLimit = newLimit(replyContent, MaxReplyBytes)

const replyContent = "unsent replies"

func newLimit(content string, maxBytes int) *limit {
	return &limit{maxBytes: maxBytes, reason: fmt.Sprintf("the %s of all clients exceed the limit of %d bytes", content, maxBytes)}
}

// NewBudget returns a Budget of maxBytes. content is a plural noun for GetRefusalReason.
func NewBudget(content string, maxBytes int) *Budget {
	b := &Budget{}
	b.SetLimit(content, maxBytes)
	return b
}

// SetLimit replaces the arguments of NewBudget.
func (b *Budget) SetLimit(content string, maxBytes int) { b.limit.Store(newLimit(content, maxBytes)) }

// LimitReplies replaces MaxReplyBytes as the size of a Budget of replies.
func (b *Budget) LimitReplies(maxBytes int) { b.SetLimit(replyContent, maxBytes) }

// GetMaxBytes returns the size of b.
func (b *Budget) GetMaxBytes() int { return cmp.Or(b.limit.Load(), defaultLimit).maxBytes }

// GetRefusalReason returns the text for a failed TryResize.
func (b *Budget) GetRefusalReason() string { return cmp.Or(b.limit.Load(), defaultLimit).reason }

// GetUsedBytes returns the sum of all reservations.
func (b *Budget) GetUsedBytes() int { return int(b.usedBytes.Load()) }

// IsUnderPressure reports whether memory must be taken back from clients that do not read. b may be nil.
func (b *Budget) IsUnderPressure() bool { return b != nil && b.GetUsedBytes() > b.GetMaxBytes()/2 }

// LimitsReadAhead reports whether pipelines must not copy values before their turn. That starts well below
// IsUnderPressure, whose resets would otherwise let one burst fill b again and again. b may be nil.
func (b *Budget) LimitsReadAhead() bool { return b != nil && b.GetUsedBytes() > b.GetMaxBytes()/4 }

// Reservation is one owner's part of Budget. With a nil Budget it is unlimited.
type Reservation struct {
	Budget       *Budget
	chargedBytes int
}

// TryResize is Resize for memory that is not allocated yet. It fails if the other reservations fill the
// Budget. The largest of several growing reservations therefore always completes.
func (r *Reservation) TryResize(byteCount int) bool {
	if r.Budget != nil && byteCount-UnchargedBytes > r.chargedBytes && r.Budget.GetUsedBytes()-r.chargedBytes >= r.Budget.GetMaxBytes() {
		return false
	}
	r.Resize(byteCount)
	return true
}

// Resize records that the owner holds byteCount bytes. The owner's last call must pass zero.
func (r *Reservation) Resize(byteCount int) {
	if chargedBytes := max(0, byteCount-UnchargedBytes); chargedBytes != r.chargedBytes && r.Budget != nil {
		r.Budget.usedBytes.Add(int64(chargedBytes - r.chargedBytes))
		r.chargedBytes = chargedBytes
	}
}

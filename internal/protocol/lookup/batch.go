// Package lookup is the Read call that every layer offers: its request, its answers and its encoding.
package lookup

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

// MaxDuration is the longest that a node works on one read before it refuses the remaining keys.
const MaxDuration = 2 * time.Second

// MaxSharedFillBytes bounds the values of a reply behind which the fills of other reads wait.
const MaxSharedFillBytes = 1 << 20

// Reader answers batches. Front ends and the node protocol are all built on it.
type Reader interface {
	// ReadResident sets every Answer that needs no waiting and leaves the others pending. It does
	// not block, and it leaves nothing to release if ReadPending is never called. It reports whether
	// no item is pending.
	ReadResident(batch *Batch) (isComplete bool)
	// ReadPending blocks until it has answered or refused every pending key, within the deadline of ctx and
	// Batch.Timeout. It needs every key, and can replace earlier answers so that each group has one as-of.
	ReadPending(ctx context.Context, batch *Batch)
}

// AsyncReader is a Reader whose pending reads need no goroutine.
type AsyncReader interface {
	Reader
	// StartRead is ReadPending without blocking. It calls onDone once, on any goroutine and possibly before it
	// returns. onDone must not block. output, unless it is nil, is corked while several reads complete together,
	// and the values are valid only until onDone returns.
	StartRead(batch *Batch, output Output, onDone func())
	// SendFills must follow StartRead, before the caller waits. The reads since the last call share their fills.
	SendFills()
}

// Output is a connection that can send several replies together.
type Output interface {
	Cork()
	Uncork()
}

// Read answers or refuses every key of batch.
func Read(ctx context.Context, reader Reader, batch *Batch) {
	if !reader.ReadResident(batch) {
		reader.ReadPending(ctx, batch)
	}
}

// Item is one key of a Batch with its Answer.
type Item struct {
	Key []byte
	// Floor is the lowest as-of that the session accepts.
	Floor freshness.CommitIndex
	// Group is equal for the items that must have one as-of. Whoever resolves the key's table sets it.
	Group uint16
	// ShedRank is that of the key's path. Only the Go client sets it, and it is not sent.
	ShedRank ShedRank
	// isFloorRaised says that Floor is from RaiseFloor, and not the caller's.
	isFloorRaised bool
	// DefinitionID is set by the first to resolve the key's table; see BindDefinition.
	DefinitionID DefinitionID
	Answer
}

// RaiseFloor makes Floor at least floor, for a reason of the node's own. A refused item keeps its Floor, which may be
// a lost one, for any repeat.
func (i *Item) RaiseFloor(floor freshness.CommitIndex) {
	if floor > i.Floor && i.State != StateRefused {
		i.Floor, i.isFloorRaised = floor, true
	}
}

// CorrectFloorRefusal replaces CodeInvalidFloor, which ends the caller's session, unless Floor is the caller's.
func (i *Item) CorrectFloorRefusal() {
	if i.isFloorRaised && i.Code == CodeInvalidFloor {
		i.Refuse("the cache has yet to follow the source into its new epoch")
	}
}

// Batch is one read. It is reusable after Reset and belongs to one goroutine at a time.
type Batch struct {
	RequestHeader
	Items []Item
	// RequestEnds divides Items among several requests, whose keys need no common as-of.
	RequestEnds []int
	// WriteFloors go from the Go client to a cache with the keys of views.
	WriteFloors []WriteFloor
	// HasWaitedForFloor is set by the Reader, for the ResponseHeader.
	HasWaitedForFloor bool
	// NextRequest, unless it is nil, is closed when BlocksReplies begins to hold.
	NextRequest <-chan struct{}
	// ArrivedAt is the kernel's timestamp, in Unix nanoseconds, of the last input of the requests, or zero.
	ArrivedAt int64
	Arena     Arena
}

// Reset empties b and keeps its memory. It invalidates the values of all earlier answers.
func (b *Batch) Reset() {
	if b.Arena.hasLargeValues {
		// A pooled Batch must not refer to memory for which no Budget is charged.
		clear(b.Items)
	}
	b.Arena.Reset()
	b.RequestHeader, b.HasWaitedForFloor, b.ArrivedAt, b.NextRequest = RequestHeader{}, false, 0, nil
	b.Items, b.RequestEnds, b.WriteFloors = b.Items[:0], b.RequestEnds[:0], b.WriteFloors[:0]
}

// IsBlocking reports whether BlocksReplies is set or NextRequest is closed.
func (b *Batch) IsBlocking() bool {
	select {
	case <-b.NextRequest:
		return true
	default:
		return b.BlocksReplies
	}
}

// AddKey adds a pending item that aliases key.
func (b *Batch) AddKey(key []byte, floor freshness.CommitIndex) {
	b.Items = slices.Grow(b.Items, 1)[:len(b.Items)+1]
	item := &b.Items[len(b.Items)-1]
	*item = Item{}
	item.Key, item.Floor = key, floor
}

// RefusePending refuses every item that has no outcome yet.
func (b *Batch) RefusePending(reason string) {
	for i := range b.Items {
		if b.Items[i].State == StatePending {
			b.Items[i].Refuse(reason)
		}
	}
}

// HasPendingItem reports whether any of items has no outcome yet.
func HasPendingItem(items []Item) bool {
	for i := range items {
		if items[i].State == StatePending {
			return true
		}
	}
	return false
}

// State says how far the read of an Item has got.
type State uint8

// The states.
const (
	// StatePending has no outcome yet.
	StatePending State = iota
	// StateAnswered has a value or an absence. Classify can still refuse it for its age.
	StateAnswered
	// StateRefused has only a Reason.
	StateRefused
	// StateInvalid has only a Reason: the key is malformed or its table is unknown.
	StateInvalid
)

// Answer is the outcome for one key. It holds a Moment and no label, so that the label can be
// computed at the last instant.
type Answer struct {
	State State
	Found bool
	// IsOutdated, in the answer of a stored dataset, says that AsOf is the last valid index of an outdated table.
	IsOutdated bool
	// Code is the kind of a refusal.
	Code  Code
	Value []byte
	// Version is zero for an absent key.
	Version freshness.CommitIndex
	AsOf    freshness.CommitIndex
	// The value or absence was the source's state at every index from ValidFrom through ValidThrough.
	ValidFrom, ValidThrough freshness.CommitIndex
	Moment                  freshness.Moment
	// Limits are those of the key's path, tightened by Batch.Budget. Only caches set them.
	Limits freshness.Limits
	// Reason explains a refusal.
	Reason string
	// BlockedViews, in the answer of a stored dataset, are the views that must not be computed from it at AsOf.
	BlockedViews *keyspace.ViewSet
}

// Refuse replaces a with a refusal of CodeUnavailable.
func (a *Answer) Refuse(reason string) { a.RefuseWithCode(CodeUnavailable, reason) }

// RefuseWithCode replaces a with a refusal.
func (a *Answer) RefuseWithCode(code Code, reason string) {
	*a = Answer{State: StateRefused, Code: code, Reason: reason}
}

// Classify returns the label and age of a at now. now must be read after a was looked up.
func (a *Answer) Classify(now clock.Time, reserve time.Duration) (freshness.Status, time.Duration) {
	if a.State != StateAnswered {
		return freshness.StatusRefused, freshness.UnknownAge
	}
	age := a.Moment.ComputeAge(now)
	if !a.Moment.IsVerified() {
		return freshness.Limits{MaxStale: a.Limits.MaxStale}.ClassifyAge(age, 0), age
	}
	return a.Limits.ClassifyAge(age, reserve), age
}

// DescribeRefusal returns why a, whose age is age, is not a fresh answer.
func (a *Answer) DescribeRefusal(age time.Duration) string {
	switch {
	case a.State != StateAnswered:
		return a.Reason
	case a.Moment.IsUnverified():
		return "freshness budget exceeded: age=unverified: it may omit a freeze of an upstream"
	case age == freshness.UnknownAge:
		return fmt.Sprintf("freshness budget exceeded: age=unknown budget=%v", a.Limits.Budget)
	default:
		return fmt.Sprintf("freshness budget exceeded: age=%v budget=%v", age.Round(time.Millisecond), a.Limits.Budget)
	}
}

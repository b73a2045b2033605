// Package rowwatch defines a watch of keys and prefixes: its request, its updates and their encoding.
package rowwatch

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

const (
	// MaxTargetCount bounds the keys and prefixes of one watch.
	MaxTargetCount = keyspace.MaxBatchKeys
	// MaxInterval is the longest time between two watermarks.
	MaxInterval = time.Second
	minInterval = 10 * time.Millisecond
)

// ErrLimit refuses a watch for which a cache has no capacity.
var ErrLimit = errors.New("max number of watches reached")

// TargetError ends a watch for one of its targets.
type TargetError struct {
	Index int
	Err   error
}

func (e *TargetError) Error() string { return e.Err.Error() }

func (e *TargetError) Unwrap() error { return e.Err }

// Target is a key or a prefix, as a user states it.
type Target struct {
	Key      []byte
	IsPrefix bool
	// DefinitionID, unless it is zero, refuses the watch with lookup.CodeOtherDefinition while the table has another.
	DefinitionID lookup.DefinitionID
}

// Request opens a watch.
type Request struct {
	Targets []Target
	// Floor is the lowest as-of of a watermark.
	Floor freshness.CommitIndex
	// Budget and Reserve are as in lookup.RequestHeader.
	Budget, Reserve time.Duration
	// IsResumed says that the watcher has rows, so that the first ones need Update.IsReset.
	IsResumed bool
	// RequiresFreshStart withholds the first rows until they are fresh. A watcher that has another cache sets it.
	RequiresFreshStart bool
	// IsMerged makes changes wait for the end of the interval, and keeps only the last one of each key.
	IsMerged bool
}

// CheckTargetCount returns an error unless a watch may have targetCount targets.
func CheckTargetCount(targetCount int) error {
	if targetCount < 1 || targetCount > MaxTargetCount {
		return fmt.Errorf("target_count=%d: expected 1 to %d keys and prefixes", targetCount, MaxTargetCount)
	}
	return nil
}

// Row is a value or an absence. Its bytes are immutable.
type Row struct {
	Key, Value []byte
	Found      bool
	// Version is zero for an absence.
	Version freshness.CommitIndex
	// TargetIndex is that of the row's target in the Request. A row of several targets is sent for each.
	TargetIndex int
}

// Step is some rows, and the watermark that follows them.
type Step struct {
	Rows []Row
	// Watermark has no value. If it is lookup.StateAnswered, the rows so far are the state throughout its validity
	// interval. Otherwise they wait for a later one: a refusal says why, and lookup.StatePending that rows follow.
	// lookup.StateInvalid is an error for the Go client. It follows one Row if it is a TargetError.
	Watermark lookup.Answer
}

// Update is the next part of a watch. It has at least one Step.
type Update struct {
	// IsReset discards all earlier rows.
	IsReset bool
	Steps   []Step
}

// GetLastWatermark returns that of the last Step.
func (u *Update) GetLastWatermark() *lookup.Answer { return &u.Steps[len(u.Steps)-1].Watermark }

// Watch is an open watch on a cache. It belongs to one goroutine at a time.
type Watch interface {
	// ReadUpdate waits for changes for up to interval. An error ends the watch. The memory of an update is charged
	// until the next call, ReleaseUpdate or Close, which the caller makes once it no longer refers to that.
	ReadUpdate(ctx context.Context, interval time.Duration) (Update, error)
	// ReleaseUpdate ends the charge for the last update.
	ReleaseUpdate()
	// IsUnderPressure reports whether the last update holds much of a budget that is over half full.
	IsUnderPressure() bool
	Close()
}

// ComputeInterval returns how long the next update may wait after a watermark that stays fresh for ttl of its budget.
// The other half of ttl is for its delivery, or for a move to another cache.
func ComputeInterval(ttl, budget time.Duration) time.Duration {
	if ttl <= 0 {
		return MaxInterval
	}
	return min(max(ttl/2, budget/16, minInterval), MaxInterval)
}

package freshpath

import (
	"fmt"

	"github.com/betterfield/freshpath/internal/client"
)

// RefusalCode is the kind of a refusal. Programs act on it, and never on the text of the error.
type RefusalCode string

// The codes. The client has already tried other caches where that could help.
const (
	// RefusalUnavailable says that no node that has the key could be reached.
	RefusalUnavailable RefusalCode = "unavailable"
	// RefusalBudgetExceeded says that every answer was older than the budget allows.
	RefusalBudgetExceeded RefusalCode = "budget_exceeded"
	// RefusalFloorNotReached says that the caches are behind what the session has seen.
	RefusalFloorNotReached RefusalCode = "floor_not_reached"
	// RefusalNoSnapshot says that the keys had no common as-of in time.
	RefusalNoSnapshot RefusalCode = "no_snapshot"
	// RefusalInvalidFloor says that the session's floor is above every commit index, or its commit was lost. Start a new session.
	RefusalInvalidFloor RefusalCode = "invalid_floor"
	// RefusalNoToken says that the key needed an escalation, and the cap is reached or the region's link is congested.
	RefusalNoToken RefusalCode = "no_token"
	// RefusalOverloaded says that a node did not admit the read. An immediate retry prolongs the overload.
	RefusalOverloaded RefusalCode = "overloaded"
	// RefusalDeadlineExceeded says that the read timed out.
	RefusalDeadlineExceeded RefusalCode = "deadline_exceeded"
	// RefusalRowFailed says that the row cannot be computed until its input is repaired.
	RefusalRowFailed RefusalCode = "row_failed"
	// RefusalTooLarge says that the values of the read exceed the limit of one read.
	RefusalTooLarge RefusalCode = "too_large"
	// RefusalUnauthorized says that the caches refused the credential.
	RefusalUnauthorized RefusalCode = "unauthorized"
)

// RefusalError is the Err of a refused Result. It matches ErrStale.
type RefusalError struct {
	// Key is empty if the whole read was refused unseen.
	Key  string
	Code RefusalCode
	// Reason is for people.
	Reason string
}

func (e *RefusalError) Error() string {
	if e.Key == "" {
		return fmt.Sprintf("%v: %s", ErrStale, e.Reason)
	}
	return fmt.Sprintf("%v: key=%q: %s", ErrStale, e.Key, e.Reason)
}

// Is matches ErrStale and, for RefusalUnauthorized, ErrUnauthorized.
func (e *RefusalError) Is(target error) bool {
	return target == ErrStale || target == ErrUnauthorized && e.Code == RefusalUnauthorized
}

// admitRead returns nil if a read may start. Either way openReads.EndRead must follow.
func (c *Client) admitRead(keys []string) *RefusalError {
	switch {
	case !c.openReads.AdmitRead(c.router, keys):
		return errOpenReads
	case c.openReads.IsStarved(c.router):
		return errStarved
	}
	return nil
}

var errStarved = &RefusalError{
	Code:   RefusalOverloaded,
	Reason: "this process has too little processor time for its open reads",
}

var errOpenReads = &RefusalError{
	Code:   RefusalOverloaded,
	Reason: fmt.Sprintf("this client has reached its limit of %d open reads", client.MaxOpenReads),
}

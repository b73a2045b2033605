package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// unresolvedIDRetention exceeds the time within which ErrUnknownOutcome invites a repeat.
const unresolvedIDRetention = 2 * commit.IDLifetime

// CommitFunc accounts only for the attempts that it sends. isSettled says that the result is the source's, for the ID.
type CommitFunc func(context.Context, *commit.Request) (index uint64, isSettled bool, _ error)

// CommitRepeatable calls send for a request with a caller's ID, with which an earlier call may have committed.
func (c *Committer) CommitRepeatable(ctx context.Context, request *commit.Request, send CommitFunc) (uint64, error) {
	now := c.clock.Now()
	repeatDeadline, isUnresolved := c.unresolvedIDs.findRepeatDeadline(request.ID, now)
	switch {
	case !isUnresolved:
		repeatDeadline = now.Add(commit.MaxRepeatDelay)
	case now >= repeatDeadline:
		return 0, fmt.Errorf("%w: %w: request_id=%.80q was first sent over %v ago", ErrUnknownOutcome, ErrRepeatExpired, request.ID, commit.MaxRepeatDelay)
	default:
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, repeatDeadline.Sub(now))
		defer cancel()
	}
	index, isSettled, err := send(ctx, request)
	switch {
	case isSettled:
		// A different transaction with the ID leaves the earlier one unresolved.
		if isUnresolved && !errors.Is(err, ErrInvalid) {
			c.unresolvedIDs.removeID(request.ID)
		}
	case errors.Is(err, ErrUnknownOutcome):
		c.unresolvedIDs.addID(request.ID, repeatDeadline, c.clock.Now())
	case isUnresolved || errors.Is(err, ErrUnavailable) ||
		!errors.Is(err, ErrInvalid) && !errors.Is(err, wire.ErrUnauthorized):
		return 0, fmt.Errorf("%w: %w%s", ErrUnknownOutcome, supersededRefusal{err}, commit.EarlierAttemptNotice)
	}
	return index, err
}

// supersededRefusal matches what its error matches, but for the errors that promise that nothing was written.
type supersededRefusal struct{ error }

func (e supersededRefusal) Is(target error) bool {
	return target != ErrUnavailable && target != ErrInvalid && errors.Is(e.error, target)
}

// unresolvedIDs holds the callers' request IDs whose transaction may have committed without a reply. A caller that
// repeats after each ErrUnknownOutcome would otherwise outlast the source's memory of the ID, and commit twice.
type unresolvedIDs struct {
	mutex   sync.Mutex
	entries map[string]unresolvedID
	sweptAt clock.Time
}

type unresolvedID struct {
	// repeatDeadline is when the last attempt must expire.
	repeatDeadline, usedAt clock.Time
}

// findRepeatDeadline returns when the last attempt with id must expire, if id is unresolved.
func (u *unresolvedIDs) findRepeatDeadline(id []byte, now clock.Time) (_ clock.Time, isUnresolved bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	entry, isUnresolved := u.entries[string(id)]
	if isUnresolved = isUnresolved && now.Sub(entry.usedAt) < unresolvedIDRetention; isUnresolved {
		u.entries[string(id)] = unresolvedID{entry.repeatDeadline, now}
	}
	return entry.repeatDeadline, isUnresolved
}

func (u *unresolvedIDs) addID(id []byte, repeatDeadline, now clock.Time) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.entries == nil {
		u.entries = map[string]unresolvedID{}
	}
	if now.Sub(u.sweptAt).Abs() >= unresolvedIDRetention {
		maps.DeleteFunc(u.entries, func(_ string, entry unresolvedID) bool { return now.Sub(entry.usedAt) >= unresolvedIDRetention })
		u.sweptAt = now
	}
	u.entries[string(id)] = unresolvedID{repeatDeadline, now}
}

func (u *unresolvedIDs) removeID(id []byte) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	delete(u.entries, string(id))
}

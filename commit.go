package freshpath

import (
	"context"
	"fmt"

	"github.com/betterfield/freshpath/internal/client"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// Operation is one part of a transaction.
type Operation func(*commit.Request)

// Set writes value to key. Of several writes to one key, the last one counts.
func Set(key string, value []byte) Operation {
	return func(r *commit.Request) {
		r.Writes = append(r.Writes, commit.Write{Key: client.ViewBytes(key), Value: value})
	}
}

// Delete removes key, whether or not it exists.
func Delete(key string) Operation {
	return func(r *commit.Request) {
		r.Writes = append(r.Writes, commit.Write{Key: client.ViewBytes(key), IsDelete: true})
	}
}

// IfVersion makes the transaction fail with ErrConflict unless key has version. Zero requires its absence.
func IfVersion(key string, version uint64) Operation {
	return func(r *commit.Request) {
		r.Conditions = append(r.Conditions,
			commit.Condition{Key: client.ViewBytes(key), Version: freshness.CommitIndex(version)})
	}
}

// RequestID names the transaction. For at least a minute, a Commit with the same id, from any client,
// returns the first commit index or conflict, or ErrInvalid if its operations differ. Without it,
// Commit generates an ID for its own retries.
func RequestID(id string) Operation {
	return func(r *commit.Request) { r.ID = []byte(id) }
}

// Commit applies operations atomically and returns the commit index once the transaction is saved.
// The session's later reads reflect it, in views too. After ErrConflict they reflect the versions that
// caused the conflict.
//
// Only ErrUnknownOutcome leaves it open whether the transaction commits. Whatever the result, it cannot be
// ordered after a commit that starts once Commit has returned. So if ctx is canceled while a cache holds an
// attempt, Commit waits for its reply or its expiry, which is ctx's deadline or Options.CommitTimeout.
func (s *Session) Commit(ctx context.Context, operations ...Operation) (uint64, error) {
	// One allocation holds the whole request of a single write.
	var memory struct {
		request commit.Request
		writes  [1]commit.Write
		id      [client.MaxGeneratedIDBytes]byte
	}
	request := &memory.request
	request.Writes = memory.writes[:0]
	for _, operation := range operations {
		operation(request)
	}
	if err := request.ValidateLimits(); err != nil {
		return 0, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	mayBeRepeat := len(request.ID) > 0 && !request.IsFirstAttempt
	if len(request.ID) == 0 {
		request.ID = s.client.committer.AppendRequestID(memory.id[:0])
	}
	// The client accounts for the other attempts, so a cache reports only on its own.
	request.IsFirstAttempt = true
	if mayBeRepeat {
		return s.client.committer.CommitRepeatable(ctx, request, s.commitRequest)
	}
	index, _, err := s.commitRequest(ctx, request)
	return index, err
}

// commitRequest is a client.CommitFunc.
func (s *Session) commitRequest(ctx context.Context, request *commit.Request) (index uint64, isSettled bool, _ error) {
	routes, affectedPaths := s.client.router.GetRoutes(), make([]string, 0, 8)
	// A restore also writes tables that no path lists, and its end raises the floor of every read.
	for i := 0; i < len(request.Writes) && !request.IsRestore(); i++ {
		key, _ := commit.CutMarkerKey(request.Writes[i].Key)
		table, err := s.client.router.ResolveTable(ctx, key)
		if err != nil {
			return 0, false, err
		}
		affectedPaths = client.AppendMissing(affectedPaths, table.AffectedPaths)
	}
	result, cause := s.client.committer.AdmitAndSendCommit(ctx, request)
	switch result.Outcome {
	case commit.OutcomeCommitted:
		// A restore raises the index without an epoch.
		if !request.IsRestore() {
			s.floors.InvalidateIfLost(ctx, result.Index)
		}
		s.floors.RaiseFloors(affectedPaths, result.Index)
		s.floors.CoverMovedTables(routes, result.Index)
		return uint64(result.Index), true, nil
	case commit.OutcomeConflict:
		s.floors.InvalidateIfLost(ctx, result.Index)
		return 0, true, s.recordConflict(ctx, &result)
	case commit.OutcomeInvalid:
		if result.Code == commit.CodeUnauthorized {
			return 0, false, fmt.Errorf("freshpath: %w: %s", ErrUnauthorized, result.Reason)
		}
		return 0, result.Code == commit.CodeIDReused, fmt.Errorf("%w: %s", ErrInvalid, result.Reason)
	case commit.OutcomeUnavailable:
		return 0, false, fmt.Errorf("%w: %w", ErrUnavailable, cause)
	default:
		return 0, false, fmt.Errorf("%w: %w", ErrUnknownOutcome, cause)
	}
}

func (s *Session) recordConflict(ctx context.Context, result *commit.Result) error {
	conflictError := &ConflictError{}
	for _, condition := range result.Conflicts {
		conflictError.Conflicts = append(conflictError.Conflicts, Conflict{Key: string(condition.Key), Version: uint64(condition.Version)})
		if _, isMarker := commit.CutMarkerKey(condition.Key); isMarker {
			continue
		}
		routes := s.client.router.GetRoutes()
		if table, err := s.client.router.ResolveTable(ctx, condition.Key); err == nil {
			s.floors.RaiseFloors(table.AffectedPaths, result.Index)
			s.floors.CoverMovedTables(routes, result.Index)
		}
	}
	return conflictError
}

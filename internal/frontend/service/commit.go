package service

import (
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/security"
	"github.com/betterfield/freshpath/internal/transport/delivery"
)

// AuthorizeCommit checks the access of principal to the keys of request, and scopes request.ID to it.
func (c *Catalog) AuthorizeCommit(principal *security.Principal, request *commit.Request) error {
	return principal.AuthorizeCommit(c.config, request)
}

// AttachSocket gives request the deadline and the connection of a Redis or HTTP client. It reports whether every
// later write on socket would miss its deadline, so that the front end must close it after the replies.
func AttachSocket(request *commit.Request, socket *delivery.Conn) (isOverdue bool) {
	request.Deadline, isOverdue = socket.GetOrderingDeadline(), socket.HasOverdueBacklog()
	request.Connection, request.SentAfter = socket, socket.EstimateSendTime()
	request.PrecedesBacklog = socket.IsReadingBurst()
	return isOverdue
}

// AffectedPaths are the paths on which a transaction can raise its session's floors.
type AffectedPaths struct {
	// Written are affected by its writes, and Guarded by writes to the keys of its conditions.
	Written, Guarded []PathID
}

// FindAffectedPaths skips the invalid keys of request, which the Committer reports.
func (c *Catalog) FindAffectedPaths(request *commit.Request) (paths AffectedPaths) {
	for i := range request.Writes {
		paths.Written = c.addAffectedPaths(paths.Written, request.Writes[i].Key)
	}
	for _, condition := range request.Conditions {
		paths.Guarded = c.addAffectedPaths(paths.Guarded, condition.Key)
	}
	return paths
}

// addAffectedPaths returns the union of paths and those that a write of key affects.
func (c *Catalog) addAffectedPaths(paths []PathID, key []byte) []PathID {
	table, err := c.findTable(key)
	if err != nil {
		return paths
	}
	if paths == nil {
		return slices.Clip(table.affectedPaths)
	}
	for _, path := range table.affectedPaths {
		if !slices.Contains(paths, path) {
			paths = append(paths, path)
		}
	}
	return paths
}

// RaiseFloors adds result to floors. A conflict counts too: the read after a failed SET NX must find the key.
func (a *AffectedPaths) RaiseFloors(floors *PathFloors, result *commit.Result) {
	var paths []PathID
	switch result.Outcome {
	case commit.OutcomeCommitted:
		paths = a.Written
	case commit.OutcomeConflict:
		paths = a.Guarded
	}
	for _, path := range paths {
		floors.RaiseFloor(path, result.Index)
	}
}

// ClassifyResult returns nil for a committed transaction.
func ClassifyResult(result *commit.Result) *Failure {
	switch result.Outcome {
	case commit.OutcomeCommitted:
		return nil
	case commit.OutcomeConflict:
		return &Failure{Code: CodeConflict, Message: "a condition failed and nothing was written", Result: result}
	case commit.OutcomeUnavailable:
		return &Failure{Code: CodeUnavailable, Message: result.Reason, Result: result}
	case commit.OutcomeInvalid:
		return &Failure{Code: CodeInvalid, Message: result.Reason, Result: result}
	default:
		return &Failure{Code: CodeUnknown, Message: result.Reason, Result: result}
	}
}

// AccountForEarlierAttempt returns f for a commit that can have an ID. A commit.Result accounts for that already.
func (f *Failure) AccountForEarlierAttempt() *Failure {
	if f.Code != CodeUnavailable || f.Result != nil {
		return f
	}
	result := &commit.Result{Outcome: commit.OutcomeUnavailable, Reason: f.Message}
	result.AccountForEarlierAttempt()
	return ClassifyResult(result)
}

// OutcomeJSON holds the fields from which a client decides whether to retry a commit.
type OutcomeJSON struct {
	// Cause is the name of a commit.Code.
	Cause string `json:"cause,omitempty"`
	// IsAttemptRefused says that this attempt wrote nothing, although the outcome of its ID is unknown.
	IsAttemptRefused bool `json:"attempt_refused,omitempty"`
	// CacheTime is the base for the expiry of the next attempt on this cache.
	CacheTime string `json:"cache_time,omitempty"`
}

// DescribeOutcome returns no fields unless f has a Result.
func (f *Failure) DescribeOutcome() (outcome OutcomeJSON) {
	if f.Result == nil {
		return outcome
	}
	outcome.Cause, outcome.IsAttemptRefused = f.Result.Code.String(), f.Result.IsAttemptRefused
	if f.Result.CacheTime.ClockID != 0 {
		outcome.CacheTime = f.Result.CacheTime.String()
	}
	return outcome
}

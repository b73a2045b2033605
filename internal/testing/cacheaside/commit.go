package cacheaside

import (
	"context"
	"crypto/rand"
	"errors"

	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/testing/history"
)

// requestIDBytes is about the length of the Go client's IDs, so that a commit costs the source the same.
const requestIDBytes = 15

// Commit makes one attempt, directly on the source.
func (s *session) Commit(ctx context.Context, write *history.Write) error {
	if !s.store.isEnabled.Load() {
		return s.Session.Commit(ctx, write)
	}
	request := commit.Request{ID: make([]byte, requestIDBytes), IsFirstAttempt: true}
	_, _ = rand.Read(request.ID)
	for _, condition := range write.Conditions {
		request.Conditions = append(request.Conditions, commit.Condition{Key: []byte(condition.Key), Version: freshness.CommitIndex(condition.Version)})
	}
	for _, mutation := range write.Mutations {
		request.Writes = append(request.Writes, commit.Write{Key: []byte(mutation.Key), Value: mutation.Value, IsDelete: mutation.IsDelete})
	}
	failure := make(chan error, 1)
	s.region.forwarder.NewSequence().Submit(&request, func(result commit.Result) { failure <- setOutcome(write, &result) })
	return <-failure
}

func setOutcome(write *history.Write, result *commit.Result) error {
	switch result.Outcome {
	case commit.OutcomeCommitted:
		write.Outcome, write.Index = history.OutcomeCommitted, uint64(result.Index)
		return nil
	case commit.OutcomeUnknown:
		write.Outcome = history.OutcomeUnknown
	case commit.OutcomeConflict:
		write.Outcome = history.OutcomeConflict
	default:
		write.Outcome = history.OutcomeRejected
	}
	return errors.New(result.Reason)
}

package httpapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/testing/fakecache"
)

func TestRefusedAttemptHasOutcomeFields(t *testing.T) {
	f := newFixture(t)
	result := commit.Result{Outcome: commit.OutcomeUnavailable, Code: commit.CodeExpired}
	result.CacheTime = commit.CacheTime{ClockID: 0xb7, Milliseconds: 9000}
	result.AccountForEarlierAttempt()
	f.cache.SetBehavior(fakecache.Behavior{ForcedResult: &result})
	reply := f.requireStatus(504, "PUT /v1/keys/rec:a", "1", "Idempotency-Key", "a")
	require.Contains(t, reply.body, `"cause":"expired","attempt_refused":true,"cache_time":"b7:9000"`)
}

package httpapi

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/testing/fakecache"
	"github.com/betterfield/freshpath/internal/transport/wire"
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

// refusingReader refuses the keys of a batch with successive codes.
type refusingReader struct {
	lookup.Reader
	codes []lookup.Code
}

func (r refusingReader) ReadResident(batch *lookup.Batch) bool {
	for i, code := range r.codes {
		batch.Items[i].RefuseWithCode(code, "refused")
	}
	return true
}

func TestUnavailableTableDiffersFromFailedRow(t *testing.T) {
	f := startFixture(t, wire.TCP{}, func(s *Server) {
		codes := []lookup.Code{lookup.CodeTableUnavailable, lookup.CodeRowFailed}
		s.keyRoutes.Load().service.Reader = refusingReader{codes: codes}
	})
	reply := f.requireStatus(200, "POST /v1/read", `{"keys":["card:a","card:b"]}`)
	require.JSONEq(t, `[{"refusal_code":"row_failed","is_table_unavailable":true},{"refusal_code":"row_failed"}]`,
		gjson.Get(reply.body, "results.#.{refusal_code,is_table_unavailable}").Raw)
}

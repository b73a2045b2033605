package commit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/codec"
)

var (
	sampleRequest = Request{
		ID: []byte("order-17"), IsFirstAttempt: true,
		Conditions: []Condition{{Key: []byte("price:a"), Version: 7}, {Key: []byte("order:b")}},
		Writes:     []Write{{Key: []byte("order:b"), Value: []byte("x")}, {Key: []byte("stock:a"), IsDelete: true}, {Key: []byte("rec:a"), Value: []byte{}}},
	}
	sampleResult = Result{Outcome: OutcomeConflict, Code: CodeExpired, Index: 9, DeletedCount: 2, Conflicts: sampleRequest.Conditions, Reason: "reason"}
)

func TestRequestRoundTrip(t *testing.T) {
	payload := sampleRequest.AppendTo(nil)
	var decoded Request
	require.NoError(t, decoded.Decode(payload))
	require.Equal(t, sampleRequest, decoded)
	for length := range payload {
		require.Error(t, decoded.Decode(payload[:length]), "length=%d", length)
	}
	require.Error(t, decoded.Decode(append(payload, 0)))
}

func TestDecodedResultDoesNotAliasPayload(t *testing.T) {
	payload := sampleResult.AppendTo(nil)
	var decoded Result
	require.NoError(t, decoded.Decode(payload))
	clear(payload)
	require.Equal(t, sampleResult, decoded)
}

func TestResultOfLaterReleaseDecodes(t *testing.T) {
	payload := (&Result{Outcome: 200, Code: 200, Reason: "reason"}).AppendTo(nil)
	var decoded Result
	require.NoError(t, decoded.Decode(codec.EndFields(codec.AppendBytesField(payload[:len(payload)-1], 9, "added"))))
	require.Equal(t, Result{Outcome: OutcomeUnknown, Code: 200, Reason: "reason"}, decoded)
}

func FuzzDecode(f *testing.F) {
	f.Add(sampleRequest.AppendTo(nil))
	f.Add(sampleResult.AppendTo(nil))
	f.Fuzz(func(t *testing.T, payload []byte) {
		var request, secondRequest Request
		if request.Decode(payload) == nil {
			require.NoError(t, secondRequest.Decode(request.AppendTo(nil)))
			require.Equal(t, request, secondRequest)
		}
		var result, secondResult Result
		if result.Decode(payload) == nil {
			require.NoError(t, secondResult.Decode(result.AppendTo(nil)))
			require.Equal(t, result, secondResult)
		}
	})
}

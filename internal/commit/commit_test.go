package commit

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/keyspace"
)

var (
	sampleRequest = Request{
		ID: []byte("order-17"), IsFirstAttempt: true,
		Conditions: []Condition{{Key: []byte("price:a"), Version: 7}, {Key: []byte("order:b")}},
		Writes:     []Write{{Key: []byte("order:b"), Value: []byte("x")}, {Key: []byte("stock:a"), IsDelete: true}, {Key: []byte("rec:a"), Value: []byte{}}},
	}
	sampleResult = Result{Outcome: OutcomeConflict, Index: 9, DeletedCount: 2, Conflicts: sampleRequest.Conditions, Reason: "reason"}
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

func TestValidate(t *testing.T) {
	newWrites := func(count int, key string, valueBytes int) []Write {
		writes, value := make([]Write, count), make([]byte, valueBytes)
		for i := range writes {
			writes[i] = Write{Key: []byte(key), Value: value}
		}
		return writes
	}
	one := newWrites(1, "price:a", 1)
	for _, request := range []Request{
		sampleRequest, {Writes: newWrites(keyspace.MaxBatchKeys, "price:a", 1)},
		{ID: make([]byte, MaxIDBytes), Writes: newWrites(1, "rec:a", keyspace.MaxValueBytes)},
	} {
		require.NoError(t, request.Validate(config.Default()))
	}
	for expected, request := range map[string]Request{
		"it has no write":       {Conditions: sampleRequest.Conditions},
		"ID length=257":         {ID: make([]byte, MaxIDBytes+1), Writes: one},
		"key_count=10002":       {Conditions: sampleRequest.Conditions, Writes: newWrites(keyspace.MaxBatchKeys, "price:a", 1)},
		"value length=4194305":  {Writes: newWrites(1, "rec:a", keyspace.MaxValueBytes+1)},
		"size=16777236":         {Writes: newWrites(4, "rec:a", keyspace.MaxValueBytes)},
		"length=4102":           {Writes: newWrites(1, "price:"+string(bytes.Repeat([]byte("k"), keyspace.MaxKeyBytes)), 1)},
		`unknown table "cart"`:  {Writes: newWrites(1, "cart:a", 1)},
		"has no table":          {Writes: newWrites(1, "", 1)},
		"cannot be written":     {Writes: newWrites(1, "card:a", 1)},
		"cannot be guarded":     {Conditions: []Condition{{Key: []byte("card:a")}}, Writes: one},
		"is not a commit index": {Conditions: []Condition{{Key: []byte("price:a"), Version: 1 << 63}}, Writes: one},
	} {
		err := request.Validate(config.Default())
		require.ErrorIs(t, err, ErrInvalid, expected)
		require.ErrorContains(t, err, expected)
	}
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

package config

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

func TestValidateCommit(t *testing.T) {
	sampleRequest := commit.Request{Conditions: []commit.Condition{{Key: []byte("price:a"), Version: 7}, {Key: []byte("price:b")}}, Writes: []commit.Write{{Key: []byte("order:a")}}}
	newWrites := func(count int, key string, valueBytes int) []commit.Write {
		writes, value := make([]commit.Write, count), make([]byte, valueBytes)
		for i := range writes {
			writes[i] = commit.Write{Key: []byte(key), Value: value}
		}
		return writes
	}
	one := newWrites(1, "price:a", 1)
	for _, request := range []commit.Request{
		sampleRequest, {Writes: newWrites(keyspace.MaxBatchKeys, "price:a", 1)},
		{ID: make([]byte, commit.MaxIDBytes), Writes: newWrites(1, "rec:a", keyspace.MaxValueBytes)},
	} {
		require.NoError(t, Default().ValidateCommit(&request))
	}
	for expected, request := range map[string]commit.Request{
		"it has no write":       {Conditions: sampleRequest.Conditions},
		"ID length=257":         {ID: make([]byte, commit.MaxIDBytes+1), Writes: one},
		"key_count=10002":       {Conditions: sampleRequest.Conditions, Writes: newWrites(keyspace.MaxBatchKeys, "price:a", 1)},
		"value length=4194305":  {Writes: newWrites(1, "rec:a", keyspace.MaxValueBytes+1)},
		"size=16777236":         {Writes: newWrites(4, "rec:a", keyspace.MaxValueBytes)},
		"length=4102":           {Writes: newWrites(1, "price:"+string(bytes.Repeat([]byte("k"), keyspace.MaxKeyBytes)), 1)},
		`unknown table "cart"`:  {Writes: newWrites(1, "cart:a", 1)},
		"has no table":          {Writes: newWrites(1, "", 1)},
		"cannot be written":     {Writes: newWrites(1, "card:a", 1)},
		"cannot be guarded":     {Conditions: []commit.Condition{{Key: []byte("card:a")}}, Writes: one},
		"is not a commit index": {Conditions: []commit.Condition{{Key: []byte("price:a"), Version: 1 << 63}}, Writes: one},
	} {
		err := Default().ValidateCommit(&request)
		require.ErrorIs(t, err, commit.ErrInvalid, expected)
		require.ErrorContains(t, err, expected)
	}
}

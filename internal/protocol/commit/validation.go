package commit

import (
	"errors"
	"fmt"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

// MaxIDBytes bounds Request.ID.
const MaxIDBytes = 256

// ErrInvalid reports a Request that can never commit.
var ErrInvalid = errors.New("invalid transaction")

// ValidateLimits checks r against the size limits. Its error wraps ErrInvalid.
func (r *Request) ValidateLimits() error {
	switch keyCount := len(r.Conditions) + len(r.Writes); {
	case len(r.Writes) == 0:
		return fmt.Errorf("%w: it has no write, expected at least one set or delete", ErrInvalid)
	case len(r.ID) > MaxIDBytes:
		return fmt.Errorf("%w: ID length=%d exceeds the limit of %d bytes", ErrInvalid, len(r.ID), MaxIDBytes)
	case keyCount > keyspace.MaxBatchKeys:
		return fmt.Errorf("%w: key_count=%d exceeds the limit of %d", ErrInvalid, keyCount, keyspace.MaxBatchKeys)
	}
	byteCount := 0
	for _, condition := range r.Conditions {
		if condition.Version > freshness.MaxCommitIndex {
			return fmt.Errorf("%w: key=%.80q version=%d is not a commit index", ErrInvalid, condition.Key, condition.Version)
		}
		byteCount += len(condition.Key)
	}
	for i := range r.Writes {
		write := &r.Writes[i]
		if len(write.Value) > keyspace.MaxValueBytes {
			return fmt.Errorf("%w: key=%.80q value length=%d exceeds the limit of %d bytes", ErrInvalid, write.Key, len(write.Value), keyspace.MaxValueBytes)
		}
		byteCount += len(write.Key) + len(write.Value)
	}
	if byteCount > keyspace.MaxTransactionBytes {
		return fmt.Errorf("%w: size=%d exceeds the limit of %d bytes", ErrInvalid, byteCount, keyspace.MaxTransactionBytes)
	}
	return nil
}

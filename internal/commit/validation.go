package commit

import (
	"errors"
	"fmt"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/freshness"
	"github.com/betterfield/freshpath/internal/keyspace"
)

// MaxIDBytes bounds Request.ID.
const MaxIDBytes = 256

// ErrInvalid reports a Request that can never commit.
var ErrInvalid = errors.New("invalid transaction")

// ErrPostgresSource refuses every write to a cluster in front of PostgreSQL. It wraps ErrInvalid.
var ErrPostgresSource = fmt.Errorf("%w: FCOMMIT, SET, MSET and DEL are not available, because the source is PostgreSQL; write with SQL", ErrInvalid)

// Validate checks r against the size limits and the tables of cfg. Its error wraps ErrInvalid.
func (r *Request) Validate(cfg *config.Config) error {
	if cfg.Postgres != nil {
		return ErrPostgresSource
	}
	if err := r.ValidateLimits(); err != nil {
		return err
	}
	for _, condition := range r.Conditions {
		if err := checkBaseKey(cfg, condition.Key, "guarded"); err != nil {
			return err
		}
	}
	for i := range r.Writes {
		if err := checkBaseKey(cfg, r.Writes[i].Key, "written"); err != nil {
			return err
		}
	}
	return nil
}

// ValidateLimits is the part of Validate that needs no configuration.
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

func checkBaseKey(cfg *config.Config, key []byte, operation string) error {
	table, err := cfg.ResolveKey(key)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if table.View != nil {
		return fmt.Errorf("%w: key=%.80q belongs to the view %q and cannot be %s; use its input keys", ErrInvalid, key, table.Name, operation)
	}
	return nil
}

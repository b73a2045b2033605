package config

import (
	"fmt"

	"github.com/betterfield/freshpath/internal/protocol/commit"
)

// ErrPostgresSource refuses every write to a cluster in front of PostgreSQL. It wraps commit.ErrInvalid.
var ErrPostgresSource = fmt.Errorf("%w: FCOMMIT, SET, MSET and DEL are not available, because the source is PostgreSQL; write with SQL", commit.ErrInvalid)

// ValidateCommit checks r against the size limits and the tables of c. Its error wraps commit.ErrInvalid.
func (c *Config) ValidateCommit(r *commit.Request) error {
	if c.Postgres != nil {
		return ErrPostgresSource
	}
	if err := r.ValidateLimits(); err != nil {
		return err
	}
	for _, condition := range r.Conditions {
		if err := c.checkBaseKey(condition.Key, "guarded"); err != nil {
			return err
		}
	}
	for i := range r.Writes {
		if err := c.checkBaseKey(r.Writes[i].Key, "written"); err != nil {
			return err
		}
	}
	return nil
}

func (c *Config) checkBaseKey(key []byte, operation string) error {
	table, err := c.ResolveKey(key)
	if err != nil {
		return fmt.Errorf("%w: %w", commit.ErrInvalid, err)
	}
	if table.View != nil {
		return fmt.Errorf("%w: key=%.80q belongs to the view %q and cannot be %s; use its input keys", commit.ErrInvalid, key, table.Name, operation)
	}
	return nil
}

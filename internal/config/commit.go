package config

import (
	"fmt"

	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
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
	checkKey := c.checkBaseKey
	if r.IsRestore() {
		checkKey = checkRestoredKey
	}
	for _, condition := range r.Conditions {
		key, _ := commit.CutMarkerKey(condition.Key)
		if err := checkKey(key, "guarded"); err != nil {
			return err
		}
	}
	for i := range r.Writes {
		key, isMarker := commit.CutMarkerKey(r.Writes[i].Key)
		if isMarker && len(r.Writes[i].Value) > 0 {
			return fmt.Errorf("%w: key=%.80q is a marker of an import, which has no value", commit.ErrInvalid, r.Writes[i].Key)
		}
		if err := checkKey(key, "written"); err != nil {
			return err
		}
	}
	return nil
}

// IsSystemKey reports whether the table of key has a name that no configuration may use.
func IsSystemKey(key []byte) bool { return len(key) > 0 && key[0] == '_' }

// checkRestoredKey accepts a table that no path lists, because a backup holds the rows of those too.
func checkRestoredKey(key []byte, operation string) error {
	if len(key) > keyspace.MaxKeyBytes || len(keyspace.GetTable(key)) == 0 || IsSystemKey(key) || keyspace.IsPrivate(key) {
		return fmt.Errorf("%w: key=%.80q cannot be %s by a restore, expected table:rest of at most %d bytes outside the system's tables", commit.ErrInvalid, key, operation, keyspace.MaxKeyBytes)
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

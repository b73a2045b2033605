// Package config loads and validates the cluster-wide configuration, and maps keys to paths.
package config

import (
	"errors"
	"fmt"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/viewlang"
)

// ErrInvalidKey reports a key that is too long or belongs to no configured table.
var ErrInvalidKey = errors.New("invalid key")

// ErrUnknownTable is the ErrInvalidKey of a key that another configuration can accept.
var ErrUnknownTable = fmt.Errorf("%w: unknown table", ErrInvalidKey)

// Config is a validated configuration. It is immutable once it is shared.
type Config struct {
	// Paths are sorted by budget, tightest first, and then by name.
	Paths []*Path
	// Tables are the base tables and views of all paths.
	Tables     []*Table
	Escalation Escalation
	Cache      Cache
	Builder    Builder
	Storage    Storage
	// Postgres is nil on the embedded source.
	Postgres *Postgres
	Restore  Restore
	// PathsVersion is the version of the last configuration in which a table left its path, or zero.
	PathsVersion uint64
	// Text is the content that Parse was given, in UTF-8.
	Text     string
	Typing   Typing
	fileName string
	// strictError holds the mistakes for which only Load refuses Text.
	strictError error
}

// Path is a named set of tables with one budget and one policy.
type Path struct {
	Name string
	// Index is the position in Config.Paths. It can differ between two configurations.
	Index  int
	Policy freshness.Policy
	Limits freshness.Limits
	// Weight is the path's relative share of the escalation cap under contention.
	Weight int
	// ShedRank follows from Weight, the highest first, and then from the budget, the tightest first.
	ShedRank lookup.ShedRank
	Tables   []*Table
}

// Table is a base table or a view.
type Table struct {
	Name string
	// Index is the position in Config.Tables. It can differ between two configurations.
	Index int
	Path  *Path
	// View is nil for a base table.
	View *View
	// Schema is nil for a view with a Refusal, and for a SQL table that Typing.Tables lacks.
	Schema *viewlang.Schema
	// BaseTables are View.BaseTables, or the table itself.
	BaseTables []string
	// AffectedPaths are Path and the paths of all views over this table, direct or not. A commit
	// that writes the table raises the session's floor on each.
	AffectedPaths []*Path
	// ExposedPaths are Path and, for a view, the paths of all its inputs, direct or not.
	ExposedPaths []*Path
	// hasMappedKeys says that the source is PostgreSQL.
	hasMappedKeys bool
	// keyLiterals are those of the PostgresTable of a base table.
	keyLiterals []string
}

// CheckKey returns an error that wraps ErrInvalidKey if no SQL row can give t a row with key. On the embedded source
// it accepts every key.
func (t *Table) CheckKey(key []byte) error {
	if !t.hasMappedKeys || t.Schema == nil {
		return nil
	}
	if err := t.Schema.CheckKey(key); err != nil {
		return fmt.Errorf("%w: no mapping produces key=%.80q: %w", ErrInvalidKey, key, err)
	}
	return nil
}

// Escalation limits the load that the read path puts on the source, across the whole cluster.
type Escalation struct {
	// MaxRate is in key reads and bypass requests per second.
	MaxRate int
	// MaxBypassBandwidth is in bytes per second. Zero turns bypass streams off.
	MaxBypassBandwidth int64
}

// Cache configures each cache node.
type Cache struct {
	// MaxMemory is in bytes.
	MaxMemory int64
	// DeliveryReserve is the part of a budget that Redis and HTTP replies keep for their delivery.
	DeliveryReserve time.Duration
	// CoalescingDelay is nil unless the file sets it. Use GetCoalescingDelay.
	CoalescingDelay *time.Duration
}

// defaultCoalescingDelay is not in default.yaml, whose keys must be valid under every cluster version.
const defaultCoalescingDelay = time.Millisecond

// GetCoalescingDelay returns how long a request may wait to share a wakeup with those of other connections.
func (c *Cache) GetCoalescingDelay() time.Duration {
	if c.CoalescingDelay == nil {
		return defaultCoalescingDelay
	}
	return *c.CoalescingDelay
}

// GetMinCoalescingDelay returns the limit of that wait at a high rate of requests. It is lower only for the default.
func (c *Cache) GetMinCoalescingDelay() time.Duration {
	if c.CoalescingDelay == nil {
		return defaultCoalescingDelay / 2
	}
	return *c.CoalescingDelay
}

// Builder configures each view builder.
type Builder struct {
	// MaxMemory bounds the state of all its views, in bytes. Zero stands for half of the memory of its host or container.
	MaxMemory int64
}

// Storage configures the store of each source member and replica. A change applies when a node restarts.
type Storage struct {
	// CacheMemory is in bytes, for rows and table blocks together.
	CacheMemory int64
}

// ComputeMaxAnswerAge returns the largest age at which any path answers, with or without a label.
func (c *Config) ComputeMaxAnswerAge() (maxAge time.Duration) {
	for _, path := range c.Paths {
		maxAge = max(maxAge, path.Limits.Budget, path.Limits.MaxStale)
	}
	return maxAge
}

// FindTable returns the table called name, or nil. A linear search beats hashing at this size.
func (c *Config) FindTable(name []byte) *Table {
	for _, table := range c.Tables {
		if table.Name == string(name) {
			return table
		}
	}
	return nil
}

// FindPath returns the path called name, or nil.
func (c *Config) FindPath(name string) *Path {
	for _, path := range c.Paths {
		if path.Name == name {
			return path
		}
	}
	return nil
}

// ResolveKey returns the table of key, or an error that wraps ErrInvalidKey.
func (c *Config) ResolveKey(key []byte) (*Table, error) {
	if len(key) > keyspace.MaxKeyBytes {
		return nil, fmt.Errorf("%w: length=%d exceeds the limit of %d bytes", ErrInvalidKey, len(key), keyspace.MaxKeyBytes)
	}
	name := keyspace.GetTable(key)
	if table := c.FindTable(name); table != nil {
		return table, nil
	}
	if name == nil {
		return nil, fmt.Errorf("%w: key=%.80q has no table, expected table:rest", ErrInvalidKey, key)
	}
	return nil, fmt.Errorf("%w %.80q: no path lists it", ErrUnknownTable, name)
}

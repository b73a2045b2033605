package history

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// Header states what the system under test promised.
type Header struct {
	// Origin is the calendar time at which Recorder.Now was zero. NewRecorder sets it.
	Origin time.Time `json:"origin"`
	Paths  []Path    `json:"paths"`
	Tables []Table   `json:"tables"`
	// MaxEscalationRate is the cluster-wide cap, per second.
	MaxEscalationRate int `json:"max_escalation_rate"`
}

// Path is a budget and a policy.
type Path struct {
	Name   string        `json:"name"`
	Budget time.Duration `json:"budget_ns"`
	// MaxStale is zero unless the path's policy is degrade.
	MaxStale time.Duration `json:"max_stale_ns"`
}

// Table is a base table or a view.
type Table struct {
	Name string `json:"name"`
	Path string `json:"path"`
	// Inputs names the base tables under a view, direct or not. It is empty for a base table.
	Inputs []string `json:"inputs,omitempty"`
	// IsDefaultView says that the view has the definition of the default view of the same name, which
	// Check evaluates by itself. The values of any other view are not verified.
	IsDefaultView bool `json:"is_default_view,omitempty"`
}

// maxTableCount lets one byte identify a table or a path.
const maxTableCount = 255

func (h *Header) validate() error {
	if len(h.Tables) > maxTableCount || len(h.Paths) > maxTableCount {
		return fmt.Errorf("tables=%d paths=%d exceed the limit of %d", len(h.Tables), len(h.Paths), maxTableCount)
	}
	for _, table := range h.Tables {
		if h.findPath(table.Path) < 0 {
			return fmt.Errorf("table=%q names the unknown path=%q", table.Name, table.Path)
		}
	}
	return nil
}

func (h *Header) findPath(name string) int {
	return slices.IndexFunc(h.Paths, func(path Path) bool { return path.Name == name })
}

// findTable returns the index of the table of key, or -1.
func (h *Header) findTable(key string) int {
	name, _, _ := strings.Cut(key, ":")
	for i := range h.Tables {
		if h.Tables[i].Name == name {
			return i
		}
	}
	return -1
}

// Status is what a client got for one key.
type Status uint8

// The statuses.
const (
	// StatusMissing is neither an answer nor an explicit error. It violates P4.
	StatusMissing Status = iota
	StatusFresh
	StatusDegraded
	// StatusRefused is any explicit error.
	StatusRefused
)

// Answer is the outcome for one key. Only Key and Status matter unless it is fresh or degraded.
type Answer struct {
	Key     string
	Status  Status
	Found   bool
	Value   []byte
	Version uint64
	AsOf    uint64
	Age     time.Duration
}

// IsAnswered reports whether a holds a value or an absence.
func (a *Answer) IsAnswered() bool { return a.Status == StatusFresh || a.Status == StatusDegraded }

// Scope says which answers of a Read must be one snapshot.
type Scope uint8

// The scopes.
const (
	// ScopeTable joins the keys of each table.
	ScopeTable Scope = iota
	// ScopeBatch joins every key.
	ScopeBatch
	// ScopeValues is that of MGET. It joins every key, all of base tables. Its answers have no version,
	// as-of or age, and it is no part of its session's order.
	ScopeValues
)

// Read is one read request.
type Read struct {
	// Start is from Session.Begin. End is from Recorder.Now, read right after the call returned.
	Start, End time.Duration
	// MeasuredAt is when the client says that it measured the ages. A time outside the read, such as
	// zero, means that it does not say.
	MeasuredAt time.Duration
	Answers    []Answer
	Scope      Scope
	// Page is nil in a read of keys.
	Page *Page
	// IsReadBack marks the reads that end a run. Together they must cover every written key at or
	// after its last write.
	IsReadBack bool
}

// Outcome says whether a Write took effect.
type Outcome uint8

// The outcomes.
const (
	// OutcomeUnknown may or may not commit, at any later time.
	OutcomeUnknown Outcome = iota
	OutcomeCommitted
	// OutcomeConflict says that a Condition failed and nothing was written.
	OutcomeConflict
	// OutcomeRejected says that nothing was or will be written: unavailable or invalid.
	OutcomeRejected
)

// Condition requires that Key has Version. Zero requires its absence.
type Condition struct {
	Key     string
	Version uint64
}

// Mutation sets or deletes one key. Check recognizes a write with OutcomeUnknown by its values, so
// each value of a key should be unique.
type Mutation struct {
	Key      string
	Value    []byte
	IsDelete bool
}

// Write is one transaction, with all its retries under one request ID.
type Write struct {
	// Start is from Session.Begin, before the first attempt. End follows the last attempt.
	Start, End time.Duration
	Conditions []Condition
	Mutations  []Mutation
	// Outcome stays unknown if an attempt was unknown and the later ones were only rejected.
	Outcome Outcome
	// Index is the commit index of a committed write.
	Index uint64
}

// Sample is one reading of a source node's escalation counter, summed over its labels.
type Sample struct {
	Node string
	// Start and End enclose the moment at which the counter had Count.
	Start, End time.Duration
	Count      uint64
}

// Package discovery defines what a cache tells the Go client about its cluster.
package discovery

import (
	"regexp"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// MethodDescribe is a call of wire.ServiceClient. It takes the Description.Tag that the client has, and codec.Fields.
// The reply has the age of the cache's settings, codec.Fields, and its Description in JSON if that has another tag.
const MethodDescribe = wire.FirstServiceMethod

// TagEpochLimit is the field of a reply to MethodDescribe that has Table.EpochLimit.
const TagEpochLimit codec.Tag = 1

// MethodWatch is a call of wire.ServiceClient. It takes a rowwatch.Poll, and its reply is a rowwatch.Update.
const MethodWatch = MethodDescribe + 1

// LocalCacheLease is the largest age of a client's settings at which its local cache serves.
const LocalCacheLease = 2 * time.Second

// IdleRefreshInterval separates the refreshes of a Go client that sends few requests.
const IdleRefreshInterval = 20 * time.Second

// PropagationDelay is the time after which such a client knows a new cache. Its margin covers the client's timer and one
// description.
const PropagationDelay = IdleRefreshInterval + 5*time.Second

// Description is what a client needs to route keys and to keep session floors.
type Description struct {
	// Tag changes with the other fields.
	Tag string `json:"tag"`
	// The versions are zero while the cache has only its own files.
	ConfigVersion   uint64            `json:"config_version"`
	TopologyVersion uint64            `json:"topology_version"`
	Caches          []topology.Node   `json:"caches"`
	Tables          []Table           `json:"tables"`
	FloorNames      lookup.FloorNames `json:"floor_names"`
	// EpochGaps has the exclusive bounds of the indexes that each epoch below Table.EpochLimit has skipped or lost.
	EpochGaps [][2]freshness.CommitIndex `json:"epoch_gaps,omitempty"`
}

// Table is a base table or a view.
type Table struct {
	Name string `json:"name"`
	Path string `json:"path"`
	// Budget is that of the path, and Definition the fingerprint of a view. A change of either applies
	// to the answers that a client has kept.
	Budget     time.Duration `json:"budget_ns"`
	Definition string        `json:"definition,omitempty"`
	// DefinitionID goes with each key, so that no cache answers under another definition or path.
	DefinitionID lookup.DefinitionID `json:"definition_id"`
	ShedRank     lookup.ShedRank     `json:"shed_rank,omitempty"`
	// HasRanges says that every node can read ranges, and IsOrdered that the table is a view with order_by.
	HasRanges bool `json:"has_ranges,omitempty"`
	IsOrdered bool `json:"is_ordered,omitempty"`
	// ValidKeys is nil if every key of the table is valid. Otherwise those that it matches are, among others.
	ValidKeys *regexp.Regexp `json:"valid_keys,omitempty"`
	// AffectedPaths are the paths whose floors a write to the table raises.
	AffectedPaths []string `json:"affected_paths"`
	// ExposedPaths are those that a credential needs to read a view.
	ExposedPaths []string `json:"exposed_paths,omitempty"`
	// MinLocalFloor is above every floor whose commit a restore or an epoch may have lost.
	MinLocalFloor freshness.CommitIndex `json:"min_local_floor,omitempty"`
	// EpochLimit is at most the start of any epoch that MinLocalFloor omits, or zero for a source without epochs.
	// The tables of a description share it, and it changes without the Tag.
	EpochLimit *atomic.Uint64 `json:"-"`
}

// AllowsLocalAnswer reports whether a client may compare floor with its own rows at asOf. Otherwise it must ask a cache.
func (t *Table) AllowsLocalAnswer(floor, asOf freshness.CommitIndex) bool {
	if floor == 0 || floor < t.MinLocalFloor {
		return floor == 0
	}
	if asOf < floor+freshness.MinEpochJump {
		return true
	}
	limit := freshness.CommitIndex(t.EpochLimit.Load())
	return limit == 0 || asOf < limit
}

package bulk

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/protocol/commit"
)

// ErrChainBroken reports that the source lacks the row of a Marker.
var ErrChainBroken = errors.New("it has been rolled back, or another run has taken over")

// Marker identifies the last transaction of a chain. Each transaction requires the row of its predecessor, and
// replaces it with its own. The row therefore exists only in a history that has every transaction of the chain.
type Marker struct {
	Table   string `json:"table"`
	ChainID string `json:"chain_id"`
	// Sequence counts the transactions. It is a part of the key, because a writer may be unable to read a value.
	Sequence uint64 `json:"sequence"`
	// Version is the transaction's commit index.
	Version uint64 `json:"version"`
}

// NewMarker returns that of an empty chain, whose writer needs write access to table.
func NewMarker(table string) Marker { return Marker{Table: table, ChainID: rand.Text()} }

// NewMarkers returns as many empty chains as a Writer can use.
func NewMarkers(table string) (markers []Marker) {
	for range maxChainCount {
		markers = append(markers, NewMarker(table))
	}
	return markers
}

// GetKey returns that of the row, which an empty chain does not have.
func (m Marker) GetKey() string { return commit.FormatMarkerKey(m.Table, m.ChainID, m.Sequence) }

func (m Marker) buildSuccessor(version uint64) Marker {
	m.Sequence, m.Version = m.Sequence+1, version
	return m
}

func (m Marker) appendRemoval(operations ...freshpath.Operation) []freshpath.Operation {
	if m.Sequence == 0 {
		return operations
	}
	return append(operations, freshpath.IfVersion(m.GetKey(), m.Version), freshpath.Delete(m.GetKey()))
}

// wrapConflict takes the result of a transaction whose conditions are on m and on earlier markers.
func (m Marker) wrapConflict(err error) error {
	if errors.Is(err, freshpath.ErrConflict) {
		return fmt.Errorf("the source lacks a marker through commit_index=%d: %w", m.Version, ErrChainBroken)
	}
	return err
}

// FindLatest returns m, or its successor if an interrupted writer has committed that. No transaction of the chain may
// be in flight.
func (m Marker) FindLatest(ctx context.Context, session *freshpath.Session) (Marker, error) {
	nextKey := m.buildSuccessor(0).GetKey()
	// A transaction needs a write. This one changes no row.
	_, err := commitWithRetries(ctx, ctx, session, freshpath.Delete(NewMarker(m.Table).GetKey()),
		freshpath.IfVersion(m.GetKey(), m.Version), freshpath.IfVersion(nextKey, 0))
	if conflictError, isConflict := errors.AsType[*freshpath.ConflictError](err); isConflict {
		for _, conflict := range conflictError.Conflicts {
			if conflict.Key == nextKey {
				return m.buildSuccessor(conflict.Version), nil
			}
		}
	}
	return m, m.wrapConflict(err)
}

// DeleteMarkers ends the chains of markers, unless one of them is broken. It returns nil only if the source has
// confirmed that none is.
func DeleteMarkers(ctx context.Context, session *freshpath.Session, markers ...Marker) error {
	operations, latest := buildRemovals(markers)
	if len(operations) == 0 {
		return nil
	}
	_, err := commitWithRetries(ctx, ctx, session, operations...)
	return latest.wrapConflict(err)
}

func buildRemovals(markers []Marker) (operations []freshpath.Operation, latest Marker) {
	for _, marker := range markers {
		if operations = marker.appendRemoval(operations...); marker.Version > latest.Version {
			latest = marker
		}
	}
	return operations, latest
}

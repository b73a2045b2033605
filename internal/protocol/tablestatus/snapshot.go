package tablestatus

import (
	"errors"
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

// Dataset holds base tables.
type Dataset interface {
	Get(key []byte) (value []byte, version freshness.CommitIndex, err error)
	OpenSnapshot(filter change.Filter) (change.Snapshot, error)
}

// resolvedSnapshot applies Status.ResolveRow to the tables in statuses.
type resolvedSnapshot struct {
	change.Snapshot
	statuses map[string]*Status
}

// OpenResolvedSnapshot serves a filter with change.Filter.ResolvesRows.
func OpenResolvedSnapshot(dataset Dataset, filter change.Filter) (change.Snapshot, error) {
	filter.ResolvesRows = false
	for {
		statuses, before, err := readStatuses(dataset, filter.Tables)
		if err != nil {
			return nil, err
		}
		snapshot, err := dataset.OpenSnapshot(filter)
		if err != nil {
			return nil, err
		}
		// Equal values would not exclude a switch and its cleanup in between.
		_, after, err := readStatuses(dataset, filter.Tables)
		if err == nil && slices.Equal(before, after) {
			return &resolvedSnapshot{Snapshot: snapshot, statuses: statuses}, nil
		} else if err = errors.Join(err, snapshot.Close()); err != nil {
			return nil, err
		}
	}
}

// readStatuses returns the status of each of tables that has one, and the versions of all.
func readStatuses(dataset Dataset, tables []string) (_ map[string]*Status, versions []freshness.CommitIndex, _ error) {
	statuses := map[string]*Status{}
	for _, table := range tables {
		encoded, version, err := dataset.Get(keyspace.AppendTableStatusKey(nil, table))
		if err != nil {
			return nil, nil, err
		}
		if versions = append(versions, version); version != 0 {
			statuses[table] = new(Decode(encoded))
		}
	}
	return statuses, versions, nil
}

func (s *resolvedSnapshot) ReadRows(maxBytes int) (change.Batch, error) {
	stored, err := s.Snapshot.ReadRows(maxBytes)
	if err != nil || len(s.statuses) == 0 {
		return stored, err
	}
	resolved := make(change.Batch, 0, len(stored))
	for next := range stored.All() {
		row := Row{Value: next.Value, IsFound: true, Version: next.Index}
		if status := s.statuses[string(keyspace.GetTable(next.Key))]; status != nil {
			row = status.ResolveRow(row)
		}
		if next.Value, next.Index = row.Value, row.Version; row.IsFound {
			resolved = resolved.Append(next)
		}
	}
	return resolved, nil
}

package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/betterfield/freshpath/internal/config/environment"
	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/role/source/embedded"
)

const (
	restoreRoute = "/v1/restore"
	// stateKey holds a RestoreState in JSON.
	stateKey      = "_system:restore"
	maxStateBytes = 4 << 10
	// MaxFirstIndex leaves 10^14 commits before an index is no longer exact in JavaScript.
	MaxFirstIndex = 1<<53 - 100_000_000_000_000
)

// RestoreState says which backup a cluster has received.
type RestoreState struct {
	// ClusterID and AsOf are those of the backup's Header.
	ClusterID string                `json:"cluster_id"`
	AsOf      freshness.CommitIndex `json:"as_of"`
	// FirstIndex is the lowest commit index that the cluster may give from now on.
	FirstIndex freshness.CommitIndex `json:"first_index"`
	IsComplete bool                  `json:"is_complete"`
}

// refusal is an error that no retry can resolve.
type refusal struct{ error }

func newRefusal(format string, arguments ...any) error {
	return refusal{fmt.Errorf(format, arguments...)}
}

// RegisterRestoreRoute lets the leader of database store a RestoreState.
func RegisterRestoreRoute(routes *http.ServeMux, env *environment.Environment, database settings.Database) {
	routes.HandleFunc("PUT "+restoreRoute, func(response http.ResponseWriter, request *http.Request) {
		var next RestoreState
		if err := json.NewDecoder(io.LimitReader(request.Body, maxStateBytes)).Decode(&next); err != nil {
			http.Error(response, "decode the restore state: "+err.Error(), http.StatusBadRequest)
		} else if err := storeState(request.Context(), env, database, next); errors.As(err, new(refusal)) {
			http.Error(response, err.Error(), http.StatusConflict)
		} else if err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
		} else {
			_ = json.NewEncoder(response).Encode(database.GetTracker().Load().Position)
		}
	})
}

func storeState(ctx context.Context, env *environment.Environment, database settings.Database, next RestoreState) error {
	switch leadership, _ := database.WatchLeadership(); {
	case env.Config.Load().Postgres != nil:
		return newRefusal("the cluster's source is PostgreSQL; restore that database with its own tools")
	case next.FirstIndex <= next.AsOf || next.FirstIndex > MaxFirstIndex:
		return newRefusal("first_index=%d must be above the backup's as_of=%d and at most %d; correct this machine's clock, or pass --first-index", next.FirstIndex, next.AsOf, MaxFirstIndex)
	case next.ClusterID == env.Endpoint.GetClusterID():
		return newRefusal("the backup is of this cluster; start a new cluster on empty data directories, and restore into that")
	case !leadership.IsLeader || database.GetWaitingFor() != "":
		return errors.New("the member does not lead")
	}
	if err := waitForAcknowledgedWrites(ctx, env, database.GetTracker()); err != nil {
		return err
	}
	var encodedState []byte
	var stateVersion freshness.CommitIndex
	if _, err := database.ReadRows([][]byte{[]byte(stateKey)}, func(_ int, value []byte, version freshness.CommitIndex) {
		encodedState, stateVersion = slices.Clone(value), version
	}); err != nil {
		return err
	}
	var err error
	if stateVersion == 0 {
		err = checkEmpty(database)
	} else {
		err = checkTransition(encodedState, next, env.Config.Load().Restore.IsRunning)
	}
	if err != nil {
		return err
	}
	if encodedState, err = json.Marshal(next); err != nil {
		return err
	}
	return settings.CommitSystemRows(ctx, database, &commit.Request{
		Conditions: []commit.Condition{{Key: []byte(stateKey), Version: stateVersion}},
		Writes: []commit.Write{
			{Key: []byte(embedded.FirstIndexKey), Value: codec.AppendUint(nil, next.FirstIndex)},
			{Key: []byte(stateKey), Value: encodedState},
		},
	})
}

func checkTransition(encodedState []byte, next RestoreState, isRunning bool) error {
	var current RestoreState
	switch err := json.Unmarshal(encodedState, &current); {
	case err != nil:
		return newRefusal("decode the stored restore state: %w", err)
	case current.ClusterID != next.ClusterID || current.AsOf != next.AsOf:
		return newRefusal("the cluster has received another backup, with cluster_id=%s as_of=%d; restore into a new cluster", current.ClusterID, current.AsOf)
	case current.IsComplete && !next.IsComplete && !isRunning:
		return newRefusal("the cluster has already been restored from this backup")
	}
	return nil
}

func checkEmpty(database settings.Database) error {
	snapshot, err := database.OpenSnapshot(change.Filter{Slots: keyspace.AllSlots})
	if err != nil {
		return err
	}
	defer func() { _ = snapshot.Close() }()
	for {
		rows, err := snapshot.ReadRows(targetFrameBytes)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		for row := range rows.All() {
			if string(row.Key) != settings.Key {
				return newRefusal("the cluster is not empty: it has key=%.80q; restore into a new cluster", row.Key)
			}
		}
	}
}

package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/role/source/embedded"
)

const (
	restoreRoute = "/v1/restore"
	// stateKey holds a storedState in JSON.
	stateKey      = "_system:restore"
	maxStateBytes = 4 * keyspace.MaxKeyBytes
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
	// RunID is random, and names one run of the restore. The last run to store its state is the only one that can commit.
	RunID string `json:"run_id"`
	// IsComplete says that every row is written, and that no run writes another.
	IsComplete bool `json:"is_complete"`
	// LastKey, if set, is a key of the run's last transaction, and must still have the version LastIndex.
	LastKey   []byte                `json:"last_key,omitempty"`
	LastIndex freshness.CommitIndex `json:"last_index,omitempty"`
}

// storedState is the row stateKey.
type storedState struct {
	RestoreState
	// HasBegunEmpty says that the cluster had no row when its clients could no longer commit.
	HasBegunEmpty bool `json:"has_begun_empty"`
	version       freshness.CommitIndex
}

// RestoreReply is the state of a cluster after it has received a RestoreState.
type RestoreReply struct {
	// Index includes every earlier commit.
	Index      freshness.CommitIndex `json:"index"`
	IsComplete bool                  `json:"is_complete"`
}

// refusal is an error that no retry can resolve.
type refusal struct{ error }

func newRefusal(format string, arguments ...any) error {
	return refusal{fmt.Errorf(format, arguments...)}
}

// RegisterRestoreRoute lets the leader of database store a RestoreState. verifyAdmin is settings.Store.VerifyAdmin.
func RegisterRestoreRoute(routes *http.ServeMux, env *environment.Environment, database settings.Database, verifyAdmin func(context.Context) error) {
	routes.HandleFunc("PUT "+restoreRoute, func(response http.ResponseWriter, request *http.Request) {
		var next RestoreState
		if err := json.NewDecoder(io.LimitReader(request.Body, maxStateBytes)).Decode(&next); err != nil {
			http.Error(response, "decode the restore state: "+err.Error(), http.StatusBadRequest)
		} else if isComplete, err := storeState(request.Context(), env, database, verifyAdmin, next); errors.As(err, new(refusal)) {
			http.Error(response, err.Error(), http.StatusConflict)
		} else if err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
		} else {
			_ = json.NewEncoder(response).Encode(RestoreReply{Index: database.GetTracker().Load().Position, IsComplete: isComplete})
		}
	})
}

// storeState changes nothing once the restore is complete, because clients may have committed since.
func storeState(ctx context.Context, env *environment.Environment, database settings.Database, verifyAdmin func(context.Context) error, next RestoreState) (isComplete bool, err error) {
	switch leadership, _ := database.WatchLeadership(); {
	case env.Config.Load().Postgres != nil:
		return false, newRefusal("the cluster's source is PostgreSQL; restore that database with its own tools")
	case next.RunID == "" || strings.Contains(next.RunID, ":"):
		return false, newRefusal("run_id=%.80q, expected text without a colon; run the restore with the release of the cluster", next.RunID)
	case next.FirstIndex <= next.AsOf || next.FirstIndex > MaxFirstIndex:
		return false, newRefusal("first_index=%d must be above the backup's as_of=%d and at most %d; correct this machine's clock, or pass --first-index", next.FirstIndex, next.AsOf, MaxFirstIndex)
	case next.ClusterID == env.Endpoint.GetClusterID():
		return false, newRefusal("the backup is of this cluster; start a new cluster on empty data directories, and restore into that")
	case !leadership.IsLeader || database.GetWaitingFor() != "":
		return false, errors.New("the member does not lead")
	}
	if err := verifyAdmin(ctx); err != nil {
		return false, refusal{err}
	} else if ctx.Err() != nil {
		return false, context.Cause(ctx)
	}
	if err := waitForAcknowledgedWrites(ctx, env, database.GetTracker()); err != nil {
		return false, err
	}
	current, err := readState(database)
	if err != nil {
		return false, err
	}
	isRunning := env.Config.Load().Restore.IsRunning
	if err := checkTransition(current, next, isRunning); err != nil || current.IsComplete {
		return current.IsComplete, err
	}
	if err := checkLastCommit(database, next); err != nil {
		return false, err
	}
	// A restore that the previous release began has no HasBegunEmpty.
	if !current.HasBegunEmpty && !isRunning {
		if current, err = fenceEmptyCluster(ctx, database, current, next); err != nil {
			return false, err
		}
	}
	firstIndex := commit.Write{Key: []byte(embedded.FirstIndexKey), Value: codec.AppendUint(nil, next.FirstIndex)}
	return next.IsComplete, writeState(ctx, database, storedState{RestoreState: next, HasBegunEmpty: true, version: current.version}, firstIndex)
}

// fenceEmptyCluster stops the commits of clients, unless they have written a row. It returns the state that it has stored.
func fenceEmptyCluster(ctx context.Context, database settings.Database, current storedState, next RestoreState) (storedState, error) {
	// The first check spares a cluster that is in use any interruption.
	err := checkEmpty(database)
	if err == nil {
		if err = writeState(ctx, database, storedState{RestoreState: next, version: current.version}); err == nil {
			current, err = readState(database)
		}
		if err == nil && (current.RunID != next.RunID || current.HasBegunEmpty) {
			return current, errors.New("another request has changed the state of the restore")
		} else if err == nil {
			err = checkEmpty(database)
		}
	}
	if errors.As(err, new(refusal)) && current.version != 0 {
		return current, cmp.Or(settings.CommitSystemRows(ctx, database, &commit.Request{
			Conditions: []commit.Condition{{Key: []byte(stateKey), Version: current.version}},
			Writes:     []commit.Write{{Key: []byte(stateKey), IsDelete: true}, {Key: []byte(embedded.RestoreRunKey), IsDelete: true}},
		}), err)
	}
	return current, err
}

// IsRestoreUnfinished reports whether a restore has begun in database, and has not written its last row.
func IsRestoreUnfinished(database settings.Database) bool {
	state, err := readState(database)
	return err == nil && state.HasBegunEmpty && !state.IsComplete
}

// readState returns the zero value if no restore has begun.
func readState(database settings.Database) (state storedState, _ error) {
	var encodedState []byte
	if _, err := database.ReadRows([][]byte{[]byte(stateKey)}, func(_ int, value []byte, version freshness.CommitIndex) {
		encodedState, state.version = slices.Clone(value), version
	}); err != nil || state.version == 0 {
		return state, err
	}
	if err := json.Unmarshal(encodedState, &state); err != nil {
		return state, newRefusal("decode the stored restore state: %w", err)
	}
	return state, nil
}

// writeState replaces the row that has state.version, and moves the fence of the source with it.
func writeState(ctx context.Context, database settings.Database, state storedState, firstWrites ...commit.Write) error {
	encodedState, err := json.Marshal(state)
	if err != nil {
		return err
	}
	return settings.CommitSystemRows(ctx, database, &commit.Request{
		Conditions: []commit.Condition{{Key: []byte(stateKey), Version: state.version}},
		Writes: append(firstWrites,
			commit.Write{Key: []byte(stateKey), Value: encodedState},
			commit.Write{Key: []byte(embedded.RestoreRunKey), Value: []byte(state.RunID), IsDelete: state.IsComplete},
			commit.Write{Key: keyspace.AppendTableStatusKey(nil, keyspace.AllTables), IsDelete: !state.HasBegunEmpty || state.IsComplete},
		),
	})
}

func checkTransition(current storedState, next RestoreState, isRunning bool) error {
	switch {
	case current.version != 0 && (current.ClusterID != next.ClusterID || current.AsOf != next.AsOf):
		return newRefusal("the cluster has received another backup, with cluster_id=%s as_of=%d; restore into a new cluster", current.ClusterID, current.AsOf)
	case current.IsComplete && !next.IsComplete && !isRunning:
		return newRefusal("the cluster has already been restored from this backup")
	case !current.IsComplete && next.IsComplete && (current.RunID != next.RunID || !current.HasBegunEmpty):
		return newRefusal("another run of the restore has taken over")
	}
	return nil
}

// checkLastCommit finds a rollback of the source. Each transaction of a run has the same condition on the previous one.
func checkLastCommit(database settings.Database, next RestoreState) error {
	if len(next.LastKey) == 0 {
		return nil
	}
	var storedVersion freshness.CommitIndex
	_, err := database.ReadRows([][]byte{next.LastKey}, func(_ int, _ []byte, version freshness.CommitIndex) { storedVersion = version })
	if err == nil && storedVersion != next.LastIndex {
		return newRefusal("the source has lost commit_index=%d of this run", next.LastIndex)
	}
	return err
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
			if !config.IsSystemKey(row.Key) {
				return newRefusal("the cluster is not empty: it has key=%.80q; restore into a new cluster", row.Key)
			}
		}
	}
}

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
	// FirstIndex is the lowest commit index that the cluster may give from now on. The stored one is the lowest of all runs.
	FirstIndex freshness.CommitIndex `json:"first_index"`
	// RunID is random, and names one run of the restore. The last run to store its state is the only one that can commit.
	RunID string `json:"run_id"`
	// IsComplete says that every row is written, and that no run writes another.
	IsComplete bool `json:"is_complete"`
	// MarkerKey, if set, is that of the run's last transaction, and must still have MarkerVersion.
	MarkerKey     string                `json:"marker_key,omitempty"`
	MarkerVersion freshness.CommitIndex `json:"marker_version,omitempty"`
}

// Validate checks what does not depend on the cluster.
func (s RestoreState) Validate() error {
	switch _, isMarker := commit.CutMarkerKey([]byte(s.MarkerKey)); {
	case s.RunID == "" || strings.Contains(s.RunID, ":"):
		return newRefusal("run_id=%.80q, expected text without a colon", s.RunID)
	case s.MarkerKey != "" && !isMarker:
		return newRefusal("marker_key=%.80q is not the key of a marker", s.MarkerKey)
	case s.FirstIndex <= s.AsOf || s.FirstIndex > MaxFirstIndex:
		return newRefusal("first_index=%d must be above the backup's as_of=%d and at most %d; "+
			"correct the machines' clocks, or pass --first-index to `restore`", s.FirstIndex, s.AsOf, MaxFirstIndex)
	}
	return nil
}

// ListSystemRows returns the rows that store s and, until it is complete, fence off clients. A source can receive a
// backup only if it was initialized with them.
func (s RestoreState) ListSystemRows() []commit.Write {
	encodedState, _ := json.Marshal(storedState{RestoreState: s, HasBegunEmpty: true}) // Strings and numbers cannot fail.
	return []commit.Write{
		{Key: []byte(stateKey), Value: encodedState},
		{Key: []byte(embedded.RestoreRunKey), Value: []byte(s.RunID), IsDelete: s.IsComplete},
		{Key: keyspace.AppendTableStatusKey(nil, keyspace.AllTables), IsDelete: s.IsComplete},
	}
}

// storedState is the row stateKey.
type storedState struct {
	RestoreState
	// HasBegunEmpty says that no client has written a row before the restore. Only an earlier release omits it.
	HasBegunEmpty bool `json:"has_begun_empty"`
	version       freshness.CommitIndex
}

// RestoreReply is the state of a cluster after it has received a RestoreState.
type RestoreReply struct {
	// Index includes every earlier commit.
	Index      freshness.CommitIndex `json:"index"`
	IsComplete bool                  `json:"is_complete"`
	// IsServing says that the settings have the end of the restore too, so nothing remains to do.
	IsServing bool `json:"is_serving"`
	// Gap is for config.Restore. A leader of an earlier release omits it.
	Gap config.IndexGap `json:"gap,omitzero"`
}

// ErrPostgresRestore refuses a restore into a cluster in front of PostgreSQL.
var ErrPostgresRestore = errors.New("the cluster's source is PostgreSQL; restore that database with its own tools")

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
		} else if stored, err := readState(database); err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
		} else {
			_ = json.NewEncoder(response).Encode(RestoreReply{
				Index: database.GetTracker().Load().Position, IsComplete: isComplete,
				IsServing: isComplete && !env.Config.Load().Restore.IsRunning,
				Gap:       config.IndexGap{After: stored.AsOf, Before: stored.FirstIndex},
			})
		}
	})
}

// storeState changes nothing once the restore is complete, because clients may have committed since.
func storeState(ctx context.Context, env *environment.Environment, database settings.Database, verifyAdmin func(context.Context) error, next RestoreState) (isComplete bool, err error) {
	if err := next.Validate(); err != nil {
		return false, err
	}
	switch leadership, _ := database.WatchLeadership(); {
	case env.Config.Load().Postgres != nil:
		return false, refusal{ErrPostgresRestore}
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
	writes := []commit.Write{{Key: []byte(embedded.FirstIndexKey), Value: codec.AppendUint(nil, next.FirstIndex)}}
	// A view's row can keep its version from an earlier run, so that must stay a valid floor.
	next.FirstIndex = min(next.FirstIndex, cmp.Or(current.FirstIndex, next.FirstIndex))
	if next.MarkerKey != "" {
		writes = append(writes, commit.Write{Key: []byte(next.MarkerKey), IsDelete: true})
	}
	return next.IsComplete, settings.CommitSystemRows(ctx, database, &commit.Request{
		Conditions: []commit.Condition{{Key: []byte(stateKey), Version: current.version}},
		Writes:     append(writes, next.ListSystemRows()...),
	})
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

func checkTransition(current storedState, next RestoreState, isRunning bool) error {
	switch {
	case current.version != 0 && (current.ClusterID != next.ClusterID || current.AsOf != next.AsOf):
		return newRefusal("the cluster has received another backup, with cluster_id=%s as_of=%d; restore into a new cluster", current.ClusterID, current.AsOf)
	case !current.HasBegunEmpty && !current.IsComplete && !isRunning:
		return newRefusal("the source is already initialized, and a restore takes the place of `source init`; " +
			"start every node on an empty data directory, or run `cluster up --restore` with a new directory")
	case !current.IsComplete && next.IsComplete && (current.RunID != next.RunID || !current.HasBegunEmpty):
		return newRefusal("another run of the restore has taken over")
	}
	return nil
}

// checkLastCommit finds a rollback of the source. Each transaction of a run has the same condition on the previous one.
func checkLastCommit(database settings.Database, next RestoreState) error {
	if next.MarkerKey == "" {
		return nil
	}
	var storedVersion freshness.CommitIndex
	_, err := database.ReadRows([][]byte{[]byte(next.MarkerKey)}, func(_ int, _ []byte, version freshness.CommitIndex) {
		storedVersion = version
	})
	if err == nil && storedVersion != next.MarkerVersion {
		return newRefusal("the source has lost commit_index=%d of this run", next.MarkerVersion)
	}
	return err
}

package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/replication/serving"
)

const (
	snapshotRoute    = "/v1/snapshot"
	targetFrameBytes = 256 << 10
	// snapshotBytesPerSecond bounds all snapshots of one node together.
	snapshotBytesPerSecond = 128 << 20
	watermarkTimeout       = 3 * time.Second
	// transferTimeout ends a snapshot that makes no progress, because it pins files of the store.
	transferTimeout = 2 * time.Minute
)

// selectTables returns the tables of a snapshot, or nil for every stored row. The embedded source keeps the rows of a
// table that no path lists, and serves them again once one does.
func selectTables(cfg *config.Config, requestedNames []string) ([]string, error) {
	var names []string
	for _, table := range cfg.Tables {
		if table.View == nil {
			names = append(names, table.Name)
		}
	}
	for _, name := range requestedNames {
		if !slices.Contains(names, name) {
			return nil, newRefusal("table=%.80q is unknown or a view, expected one of %v", name, names)
		}
	}
	if len(requestedNames) > 0 || cfg.Postgres == nil {
		return requestedNames, nil
	}
	return names, nil
}

// FindDataset returns a dataset that holds every slot. With AllowsStale, it need not follow the source.
type FindDataset func(ctx context.Context, selection Selection) (serving.Dataset, error)

type snapshotServer struct {
	env         *environment.Environment
	findDataset FindDataset
	parseRow    ParseRow
	limiter     *rate.Limiter
}

// RegisterSnapshotRoute serves snapshots of the dataset that findDataset returns.
func RegisterSnapshotRoute(routes *http.ServeMux, env *environment.Environment, findDataset FindDataset, parseRow ParseRow) {
	routes.Handle("GET "+snapshotRoute, &snapshotServer{env: env, findDataset: findDataset, parseRow: parseRow, limiter: rate.NewLimiter(snapshotBytesPerSecond, targetFrameBytes)})
}

// openSnapshot returns a snapshot with the configuration of its own index.
func (s *snapshotServer) openSnapshot(dataset serving.Dataset, requestedTables []string) (change.Snapshot, *config.Config, error) {
	rows := &systemRows{dataset: dataset, versions: map[string]freshness.CommitIndex{}}
	cfg, err := rows.readConfig(s.parseRow)
	if err != nil {
		return nil, nil, err
	} else if cfg.Restore.IsRunning {
		return nil, nil, errors.New(config.RestoringReason)
	}
	tables, err := selectTables(cfg, requestedTables)
	if err == nil && cfg.Postgres != nil {
		err = rows.checkTables(tables)
	}
	if err != nil {
		return nil, nil, err
	}
	filter := change.Filter{Slots: keyspace.AllSlots, Tables: tables, ResolvesRows: cfg.Postgres != nil}
	snapshot, err := dataset.OpenSnapshot(filter)
	if err != nil {
		return nil, nil, err
	}
	if err := rows.checkUnchanged(); err != nil {
		return nil, nil, errors.Join(err, snapshot.Close())
	}
	return snapshot, cfg, nil
}

func (s *snapshotServer) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	ctx := request.Context()
	response.Header().Set("Cache-Control", "no-store")
	selection, err := decodeSelection(request.URL.Query(), s.env.Topology.Load())
	var dataset serving.Dataset
	if err == nil {
		dataset, err = s.findDataset(ctx, selection)
	}
	if err == nil && !selection.AllowsStale {
		err = waitForAcknowledgedWrites(ctx, s.env, dataset.GetTracker())
	}
	if err != nil {
		sendFailure(response, err)
		return
	}
	progress := dataset.GetTracker().Load()
	snapshot, cfg, err := s.openSnapshot(dataset, selection.Tables)
	if err != nil {
		sendFailure(response, err)
		return
	}
	defer func() { _ = snapshot.Close() }()
	header := Header{ClusterID: s.env.Endpoint.GetClusterID(), AsOf: snapshot.GetIndex(), CreatedAt: s.env.Clock.ReadWallTime().UTC(), ConfigText: cfg.Text}
	header.Typing, header.Gaps = &cfg.Typing, cfg.Restore.ListGaps()
	epochs := serving.NewEpochs(cfg, dataset.GetTracker().GetLineage(), &s.env.Endpoint.ClusterVersion)
	if start := epochs.GetUnlistedStart(); start != 0 && start <= header.AsOf {
		// The settings row does not say yet which commits the epoch has kept, so any earlier one may be lost.
		header.Gaps = append(header.Gaps, config.IndexGap{Before: start})
	}
	header.RevokedHashes = s.env.Guard.ListRevokedInitialHashes()
	if moment := progress.Newest.Moment; moment.IsVerified() {
		header.AgeMilliseconds = new(freshness.RoundUpToMilliseconds(moment.ComputeAge(s.env.Clock.Now())))
	}
	if merged, isMerged := dataset.(mergedDataset); isMerged && merged.merge.LowestIndex < header.AsOf {
		header.LowestAsOf, header.AgeMilliseconds = merged.merge.LowestIndex, nil
	}
	if err := s.sendSnapshot(ctx, response, header, snapshot); err != nil {
		if ctx.Err() == nil {
			s.env.Logger.Warn("a snapshot for an export or a backup failed", "error", err)
		}
		panic(http.ErrAbortHandler)
	}
}

func sendFailure(response http.ResponseWriter, err error) {
	code := http.StatusServiceUnavailable
	if errors.As(err, new(refusal)) {
		code = http.StatusBadRequest
	}
	http.Error(response, err.Error(), code)
}

func (s *snapshotServer) sendSnapshot(ctx context.Context, response http.ResponseWriter, header Header, snapshot change.Snapshot) error {
	response.Header().Set("Content-Type", "application/octet-stream")
	controller := http.NewResponseController(response)
	writer, err := NewWriter(response, header)
	if err != nil {
		return err
	}
	for {
		if err := controller.SetWriteDeadline(time.Now().Add(transferTimeout)); err != nil {
			return err
		}
		rows, err := snapshot.ReadRows(targetFrameBytes)
		if errors.Is(err, io.EOF) {
			return writer.Finish()
		} else if err != nil {
			return err
		}
		for remainingBytes := len(rows); remainingBytes > 0; remainingBytes -= targetFrameBytes {
			if err := s.limiter.WaitN(ctx, min(remainingBytes, targetFrameBytes)); err != nil {
				return err
			}
		}
		if err := errors.Join(writer.WriteRows(omitSystemRows(rows)), controller.Flush()); err != nil {
			return err
		}
	}
}

// waitForAcknowledgedWrites returns nil once tracker covers every write acknowledged before the call.
func waitForAcknowledgedWrites(ctx context.Context, env *environment.Environment, tracker *freshness.Tracker) error {
	ctx, cancel := context.WithTimeout(ctx, watermarkTimeout)
	defer cancel()
	for start := time.Now(); ; {
		progress, changed := tracker.Watch()
		// The elapsed time is read first, and halved, so that no clock error can overstate it.
		elapsed := time.Since(start) / 2
		if progress.Newest.Moment.IsVerified() && progress.ComputeAge(env.Clock.Now()) < elapsed {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return fmt.Errorf("the source has not confirmed within timeout=%v that the node is current", watermarkTimeout)
		}
	}
}

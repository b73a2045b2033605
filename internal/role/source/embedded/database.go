package embedded

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/store/consensus"
	"github.com/betterfield/freshpath/internal/store/storage"
	"github.com/betterfield/freshpath/internal/write"
)

const (
	storeDirectoryName = "rows"
	// tailBytes holds about 5 s of a bulk feed in memory, for bypass streams.
	tailBytes = 96 << 20
)

// Database is one member of the embedded source. Its Store serves reads and changes.
type Database struct {
	*storage.Store
	env        *environment.Environment
	node       *consensus.Node
	machine    epochMachine
	proposerID uint64
	proposals  proposalQueue
	// entryBuffer is the scratch memory of proposeEntry.
	entryBuffer []byte
	watermarks  watermarkQueue
	// expireThrough is a commit index that this member applied at least retention ago.
	expireThrough  atomic.Uint64
	latencies      latencyEstimator
	rejectionCount prometheus.Counter
}

// Open opens the member in env.DataDirectory and registers wire.ServiceConsensus.
func Open(env *environment.Environment) (*Database, error) {
	if err := consensus.PrepareDirectory(env, storeDirectoryName); err != nil {
		return nil, err
	}
	directory := env.FileSystem.PathJoin(env.DataDirectory, storeDirectoryName)
	store, err := storage.Open(storage.Options{
		FileSystem: env.FileSystem, Directory: directory, Logger: env.Logger, TailBytes: tailBytes, CacheBytes: env.Config.Load().Storage.CacheMemory,
		SetBulkPause: env.WriteDelay.SetOwnBulkPause,
	})
	if err != nil {
		return nil, fmt.Errorf("open directory=%s: %w", directory, err)
	}
	d := &Database{
		Store: store, env: env, proposerID: max(1, rand.Uint64()),
		proposals: proposalQueue{
			wakeups: make(chan struct{}, 1), pauseEnds: make(chan struct{}, 1), proposed: map[uint64]*proposal{},
		},
		watermarks: watermarkQueue{tracker: store.GetTracker()},
	}
	d.machine.store, d.machine.onStarted = store, d.latencies.recordApplyStart
	d.machine.onApplied = func(appliedIndex uint64, position freshness.CommitIndex, proposals []appliedProposal) {
		d.watermarks.recordApplied(appliedIndex, position)
		d.answerProposals(proposals)
	}
	if err = d.machine.load(); err == nil {
		d.node, err = consensus.New(env, &d.machine)
	}
	if err != nil {
		return nil, errors.Join(err, store.Close())
	}
	d.node.OnCommit = d.proposals.handleCommit
	metrics := promauto.With(env.Metrics)
	d.rejectionCount = metrics.NewCounter(prometheus.CounterOpts{Name: "freshpath_source_rejected_batches_total", Help: "Batches of transactions sent back because this member is overloaded or does not lead."})
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "freshpath_source_request_ids", Help: "Request IDs remembered for retries."}, func() float64 {
		return float64(d.machine.requests.idCount.Load())
	})
	return d, nil
}

// Run works until ctx ends or the disk fails, and closes the Store.
func (d *Database) Run(ctx context.Context) error {
	group, groupCtx := errgroup.WithContext(ctx)
	for _, run := range []func(context.Context) error{d.node.Run, d.proposeEntries, d.confirmWatermarks} {
		group.Go(func() error { return run(groupCtx) })
	}
	if err := group.Wait(); err != nil {
		d.Abort(err)
		return err
	}
	return d.Close()
}

// HandOver passes the leadership to another member, if this one has it.
func (d *Database) HandOver(ctx context.Context) { d.node.HandOver(ctx) }

// SetClientCounter sets consensus.Node.CountClients. It must precede Run.
func (d *Database) SetClientCounter(countClients func() int) { d.node.CountClients = countClients }

// IsBehind is consensus.Node.IsBehind.
func (d *Database) IsBehind() bool { return d.node.IsBehind() }

// WatchLeadership implements write.Database.
func (d *Database) WatchLeadership() (write.Leadership, <-chan struct{}) {
	status, changed := d.node.WatchStatus()
	leadership := write.Leadership{IsLeader: status.IsLeader, Term: status.Term}
	if status.IsLeader {
		leadership.InheritedAt = d.node.GetAppendTimeBefore(status.Term)
	}
	return leadership, changed
}

// GetLatencies implements write.Database.
func (d *Database) GetLatencies() write.Latencies { return d.latencies.getLatencies() }

// GetWaitingFor describes what must happen before the member serves, or returns "".
func (d *Database) GetWaitingFor() string {
	switch status := d.node.GetStatus(); {
	case status.IsRecovering():
		return "recovery: " + status.WaitingFor
	case d.GetTracker().Load().Newest.Moment != freshness.UnknownMoment:
		return ""
	case status.Leader == "":
		return "a majority of the members to elect a leader"
	default:
		return "the log entries that leader=" + status.Leader + " has committed"
	}
}

// GetDetails returns the fields of the status document that describe the group.
func (d *Database) GetDetails() map[string]any {
	status := d.node.GetStatus()
	details := map[string]any{"term": status.Term, "leader": status.Leader, "voters": status.Voters, "learners": status.Learners}
	if status.RecoveryState.AwaitsAcceptance() {
		details["awaits_acceptance"] = true
	}
	if status.IsRecovering() {
		details["recovery_state"] = string(status.RecoveryState)
	}
	details["is_standalone"] = status.IsStandalone
	return details
}

// Initialize starts a new cluster, whose first entry writes systemRows. See consensus.Node.Initialize.
func (d *Database) Initialize(isStandalone bool, systemRows []commit.Write) error {
	if len(systemRows) == 0 {
		return d.node.Initialize(isStandalone, nil)
	}
	for _, row := range systemRows {
		if !config.IsSystemKey(row.Key) {
			return fmt.Errorf("key=%.80q is no system key", row.Key)
		}
	}
	request := commit.Request{Writes: systemRows}
	batch := write.Batch{Session: rand.Uint64(), Number: 1, FirstPending: 1}
	batch.Requests = codec.AppendBytes(nil, request.AppendTo(nil))
	first := entry{proposerID: d.proposerID, batches: codec.AppendBytes(nil, batch.AppendTo(nil))}
	return d.node.Initialize(isStandalone, first.appendTo(nil))
}

// Resume is consensus.Node.Resume.
func (d *Database) Resume() error { return d.node.Resume() }

// MakeStandalone is consensus.Node.MakeStandalone.
func (d *Database) MakeStandalone() error { return d.node.MakeStandalone() }

// DeclareLost is the operator's statement that the named member is gone for good.
func (d *Database) DeclareLost(name string) error { return d.node.DeclareLost(name) }

// ListUnhealthyVoters is consensus.Node.ListUnhealthyVoters.
func (d *Database) ListUnhealthyVoters() ([]string, error) { return d.node.ListUnhealthyVoters() }

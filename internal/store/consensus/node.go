package consensus

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/negativecontrol"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/store/consensus/raftlog"
	"github.com/betterfield/freshpath/internal/store/consensus/recovery"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	tickInterval = 25 * time.Millisecond
	// A leader sends heartbeats with each read index, or else every 100 ms. It steps down after one to two seconds
	// without a quorum.
	heartbeatTicks   = 4
	checkQuorumTicks = 40

	maxMessageBytes     = 1 << 20
	maxInflightBytes    = 32 << 20
	maxInflightMessages = 8192
	maxUnappliedBytes   = 64 << 20
	maxApplyBatchBytes  = 8 << 20
	eventQueueLength    = 256
)

// limits are the sizes that tests reduce.
type limits struct {
	segmentBytes, cacheBytes int
	// retainedBytes of applied entries stay in the log for members that are behind. While one is
	// catching up, the leader keeps up to maxRetainedBytes.
	retainedBytes, maxRetainedBytes int64
	snapshotBytesPerSecond          int
}

var defaultLimits = limits{
	segmentBytes: 16 << 20, cacheBytes: 32 << 20,
	retainedBytes: 256 << 20, maxRetainedBytes: 4 << 30,
	snapshotBytesPerSecond: 128 << 20,
}

// fitToDisk keeps the log within a quarter of a small disk.
func (l limits) fitToDisk(diskBytes int64) limits {
	l.retainedBytes, l.maxRetainedBytes = min(l.retainedBytes, diskBytes/16), min(l.maxRetainedBytes, diskBytes/4)
	l.segmentBytes, l.cacheBytes = min(l.segmentBytes, int(l.retainedBytes/4)), min(l.cacheBytes, int(l.retainedBytes/2))
	return l
}

// Node is one member of the group.
type Node struct {
	// OnCommit, if set before Run, is called when a response lets this leader commit an entry. It must not block. If
	// it reports that a Propose follows at once, the followers learn of the commit from that entry.
	OnCommit func() (isProposing bool)
	// CountClients, if set before Run, returns the number of nodes that could send proposals to this member. It must not block.
	CountClients func() int

	env    *environment.Environment
	limits limits
	id     uint64
	// incarnation is random for each process. It is the restart nonce.
	incarnation uint64

	status    *watch.Value[Status]
	metrics   *metrics
	transport *transport
	applier   *applier
	snapshots *snapshotTransfers
	evidence  *raftlog.EvidenceFile

	appendTimes appendTimes
	isBehind    atomic.Bool

	// events run on the loop goroutine.
	events chan func()
	// lifetime ends when Run is about to return. Its cause is the result of Run.
	lifetime   context.Context
	stop       context.CancelCauseFunc
	loopEnded  chan struct{}
	goroutines sync.WaitGroup

	// Only the loop goroutine uses the remaining fields.
	raft *raft.RawNode
	log  *raftlog.Log
	// tickCount is the loop's clock. It stands still while the process is stalled.
	tickCount int
	// lastAcknowledgement was sent at acknowledgementTick.
	lastAcknowledgement acknowledgement
	acknowledgementTick int
	delaySampler        delaySampler
	delayMeter          delayMeter
	lag                 lagState
	// clientCount is a recent result of CountClients.
	clientCount   int
	clientBackoff handOverBackoff
	// membership is the one that raft uses.
	membership *membership
	// applied is the last entry that the state machine has finished.
	applied      appliedState
	learner      learnerState
	writes       writeQueue
	applies      applyQueue
	truncation   truncationState
	election     electionState
	leadership   leadershipState
	recovery     *recovery.Machine
	declarations recovery.DeclarationRecord
	// startCommitIndex is the one that the log had at the start.
	startCommitIndex uint64
	// comparisons has an entry for each raft ID that has sent a message.
	comparisons map[uint64]*comparison
	// historyQueryTick is when the next queries are due, unless shareHistoryQuery sends them earlier.
	historyQueryTick int
	// hasVerifiedTail says that this process has led, or that a leader has compared its logTail.
	hasVerifiedTail bool
	// observations has an entry for each cluster ID.
	observations   map[string]peerObservations
	replicaAnswers map[string]replicaAnswer
	branchCheck    branchCheck
	pendingRestart *pendingRestart
	reads          readState
	publishedState publishedState
}

// New opens the log in env.DataDirectory/raft and registers wire.ServiceConsensus. The members are
// the source nodes of env.Topology. PrepareDirectory must have run before machine was opened.
func New(env *environment.Environment, machine StateMachine) (*Node, error) {
	sizes := defaultLimits
	if usage, err := env.FileSystem.GetDiskUsage(env.DataDirectory); err == nil && usage.TotalBytes > 0 {
		sizes = sizes.fitToDisk(int64(min(usage.TotalBytes, math.MaxInt64)))
	}
	return newNode(env, machine, sizes)
}

func newNode(env *environment.Environment, machine StateMachine, sizes limits) (*Node, error) {
	n := &Node{
		env: env, limits: sizes, id: computeMemberID(env.Self.Name), incarnation: rand.Uint64(),
		status: watch.NewValue(Status{}), metrics: newMetrics(env.Metrics), events: make(chan func(), eventQueueLength),
		loopEnded: make(chan struct{}), reads: readState{pending: map[uint64]pendingRead{}}, observations: map[string]peerObservations{},
		comparisons: map[uint64]*comparison{},
	}
	n.lifetime, n.stop = context.WithCancelCause(context.Background())
	n.transport = newTransport(n)
	n.appendTimes.recordAppend(nil, env.Clock.Now())
	n.snapshots = newSnapshotTransfers(n)
	err := n.openStorage(machine)
	if err == nil {
		n.applier, err = newApplier(machine, n.applied, n.log)
	}
	if err == nil {
		err = n.createRawNode()
	}
	if err != nil {
		return nil, errors.Join(err, n.closeStorage())
	}
	n.scheduleFirstCampaign()
	n.updateJoining()
	n.publishStatus()
	env.Server.Handle(wire.ServiceConsensus, n.transport.serveConnection)
	n.replicaAnswers = map[string]replicaAnswer{}
	env.Server.OnObservation = n.recordObservation
	return n, nil
}

func (n *Node) createRawNode() (err error) {
	n.raft, err = raft.NewRawNode(&raft.Config{
		ID: n.id, Storage: raftStorage{Log: n.log, node: n}, Applied: n.applied.Index, Logger: raftLogger{n.env.Logger},
		ElectionTick: checkQuorumTicks, HeartbeatTick: heartbeatTicks, CheckQuorum: true, PreVote: true,
		AsyncStorageWrites: true, ReadOnlyOption: raft.ReadOnlySafe, DisableProposalForwarding: true, StepDownOnRemoval: true,
		MaxSizePerMsg: maxMessageBytes, MaxInflightMsgs: maxInflightMessages, MaxInflightBytes: maxInflightBytes,
		MaxUncommittedEntriesSize: maxUnappliedBytes, MaxCommittedSizePerReady: maxApplyBatchBytes,
	})
	return err
}

// Run works until ctx ends, when it returns nil, or until the disk or the StateMachine fails. It does
// not use the StateMachine after it returns.
func (n *Node) Run(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() { n.stop(ErrStopped) })()
	n.goroutines.Go(n.runWriter)
	n.goroutines.Go(n.runApplier)
	n.runLoop()
	n.status.Store(Status{Term: n.status.Load().Term})
	n.goroutines.Wait()
	n.snapshots.waitForRestore()
	err := context.Cause(n.lifetime)
	if errors.Is(err, ErrStopped) {
		err = nil
	} else if restart, isRestart := errors.AsType[restartError](err); isRestart {
		if markerErr := n.recordRestart(restart.markerName); markerErr != nil {
			err = fmt.Errorf("record that %v: %w", restart, markerErr) //nolint:errorlint // Without the marker, a restart changes nothing.
		}
	}
	return errors.Join(err, n.closeStorage())
}

// Propose appends data to the log if this member leads in term, and returns its index. It does not
// wait for the disk, and the entry can reach StateMachine.Apply before it returns. The entry is
// committed if Apply receives that index with that term. After any error nothing was appended. It copies data.
func (n *Node) Propose(term uint64, data []byte) (index uint64, err error) {
	if len(data) == 0 || len(data) > MaxEntryBytes {
		return 0, fmt.Errorf("proposal length=%d, expected 1 to %d bytes", len(data), MaxEntryBytes)
	}
	taggedData := slices.Concat([]byte{tagData}, data)
	err = n.callLoop(func() (err error) {
		if n.pendingRestart != nil || n.isBehindObservation() && !negativecontrol.IsEnabled(negativecontrol.TrustOldDisk) {
			return ErrOverloaded // The entry could extend a branch (branchCheck).
		}
		index, err = n.appendProposal(term, taggedData)
		return err
	})
	return index, err
}

func (n *Node) appendProposal(term uint64, data []byte) (uint64, error) {
	state := n.raft.BasicStatus()
	if state.RaftState != raft.StateLeader || state.GetTerm() != term || state.LeadTransferee != raft.None {
		return 0, ErrNotLeader
	}
	if n.raft.Propose(data) != nil {
		return 0, ErrOverloaded
	}
	n.processReady()
	return n.writes.last.Index, nil
}

// GetStatus returns the current Status.
func (n *Node) GetStatus() Status { return n.status.Load() }

// WatchStatus returns the current Status and a channel that is closed when it changes.
func (n *Node) WatchStatus() (Status, <-chan struct{}) { return n.status.Watch() }

// postEvent queues event for the loop goroutine, unless the member stops first.
func (n *Node) postEvent(event func()) {
	select {
	case n.events <- event:
	case <-n.lifetime.Done():
	}
}

// callLoop runs call on the loop goroutine and returns its result, or ErrStopped if it did not run.
func (n *Node) callLoop(call func() error) error {
	result := make(chan error, 1)
	n.postEvent(func() { result <- call() })
	select {
	case err := <-result:
		return err
	case <-n.loopEnded:
	}
	select {
	case err := <-result:
		return err
	default:
		return ErrStopped
	}
}

// raftStorage completes the Log to a raft.Storage.
type raftStorage struct {
	*raftlog.Log
	node *Node
}

// InitialState implements raft.Storage.
func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := s.GetHardState()
	return &raftpb.HardState{Term: &state.Term, Vote: &state.Vote, Commit: &state.Commit}, s.node.membership.buildConfState(), nil
}

// Snapshot implements raft.Storage. It has no rows: sendSnapshot opens a newer one and streams it.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) { return s.node.applied.buildSnapshot(), nil }

// Entries implements raft.Storage.
func (s raftStorage) Entries(start, end, maxBytes uint64) ([]*raftpb.Entry, error) {
	entries, err := s.Log.Entries(start, end, maxBytes)
	if err != nil && !errors.Is(err, raft.ErrCompacted) && !errors.Is(err, raft.ErrUnavailable) {
		panic(storageFailure{err})
	}
	return entries, err
}

// storageFailure carries a read error through raft, which has no way to return one, to runLoop.
type storageFailure struct{ err error }

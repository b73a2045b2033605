package consensus

import (
	"errors"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/store/consensus/recovery"
)

// MaxEntryBytes bounds the data of one proposal.
const MaxEntryBytes = 128 << 20

var (
	// ErrNotLeader reports that this member does not lead in the given term. Nothing was appended.
	ErrNotLeader = errors.New("this member is not the leader")
	// ErrOverloaded reports too many unapplied bytes or unconfirmed reads. Nothing was appended.
	ErrOverloaded = errors.New("the replicated log is overloaded")
	// ErrNoQuorum reports that a read index was not confirmed: no leader is known, the leader changed,
	// the confirmation timed out, or this member is recovering.
	ErrNoQuorum = errors.New("no quorum confirmed the read index")
	// ErrRestartRequired ends Run when the member has found that it must not go on with its state. It has
	// recorded that on its disk, and recovers at its next start.
	ErrRestartRequired = errors.New("the member must restart to recover")
	// ErrStopped reports that Run has ended.
	ErrStopped = errors.New("the member has stopped")
)

// Entry is one committed element of the log.
type Entry struct {
	// Index is dense and starts at 1.
	Index uint64
	// Term never decreases. Once an entry with a higher term is applied, every proposal of a lower
	// term that has not been applied yet never will be.
	Term uint64
	// Data is what Propose or Initialize received. It is empty for the log's own entries, which only advance the
	// applied index; each leader starts its term with one. It is immutable and may be retained.
	Data []byte
}

// StateMachine is the deterministic consumer of the log. An error from any method ends Run.
//
// GetAppliedIndex, ReadEpoch, StartEpoch, Apply, OpenSnapshot and Restore.Commit never overlap.
type StateMachine interface {
	// GetAppliedIndex returns the Index of the last Entry that the state includes, 0 for an empty
	// state. It is stored atomically with the rows, so that a snapshot carries it.
	GetAppliedIndex() uint64
	// ReadEpoch returns the epoch of the last StartEpoch that the state includes, or 0.
	ReadEpoch() (uint64, error)
	// StartEpoch precedes the first entry after a recovery that has accepted a loss. epoch is the time of
	// that recovery, in seconds since 1970. The lost history can have other commits at the commit indexes above
	// keptIndex, which is the same on all members and can exceed the state's. Like Apply, it need not sync.
	StartEpoch(epoch uint64, keptIndex freshness.CommitIndex) error
	// BoundCommitIndex returns a commit index that the state does not exceed once it has applied entries. It
	// runs concurrently with the other methods.
	BoundCommitIndex(entries []Entry) freshness.CommitIndex
	// Contradicts reports whether the state has passed point.Index in another history. It runs concurrently with
	// the other methods.
	Contradicts(point freshness.LineagePoint) bool
	// GetLineage returns that of all epochs, and the state's commit index. It runs concurrently with the other methods.
	GetLineage() (freshness.Lineage, freshness.CommitIndex)
	// Apply takes the consecutive entries that follow GetAppliedIndex. It need not sync: after a crash
	// the log is applied again from GetAppliedIndex.
	Apply(entries []Entry) error
	// Sync makes every Apply that returned before the call durable, after which the log is truncated.
	// It is rare, may be slow, and runs concurrently with Apply.
	Sync() error
	// OpenSnapshot returns all rows, private ones included, as of the last Apply. It must be quick. The
	// Snapshot is read and closed on another goroutine while Apply continues.
	OpenSnapshot() (change.Snapshot, error)
	// BeginRestore starts to replace the state by another member's Snapshot, whose GetIndex is index.
	// BeginRestore, AddRows and Abort can run concurrently with Apply; one Restore is open at a time.
	// Commit must be durable when it returns, and GetAppliedIndex then reports the snapshot's.
	// Proposals that were pending before a Commit have an unknown outcome.
	BeginRestore(index freshness.CommitIndex) (change.Restore, error)
}

// Status is a member's view of the group. Its slices are immutable.
type Status struct {
	Term uint64
	// Leader is the name of the leader, or "" while none is known.
	Leader string
	// IsLeader says that Propose with Term can succeed.
	IsLeader      bool
	RecoveryState recovery.State
	// WaitingFor describes, for an operator, what ends RecoveryState.
	WaitingFor string
	// IsStandalone says that the group takes no further member.
	IsStandalone bool
	// Voters and Learners are node names in ascending order.
	Voters, Learners []string
}

// IsRecovering reports whether the member has not joined a cluster yet, or cannot trust its disk and has
// not caught up. Meanwhile it neither campaigns nor confirms a read index.
func (s Status) IsRecovering() bool { return s.RecoveryState.IsRecovering() }

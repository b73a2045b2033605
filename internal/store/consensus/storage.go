package consensus

import (
	"errors"
	"fmt"
	"runtime"
	"time"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/betterfield/freshpath/internal/protocol/negativecontrol"
	"github.com/betterfield/freshpath/internal/store/atomicfile"
	"github.com/betterfield/freshpath/internal/store/consensus/raftlog"
	"github.com/betterfield/freshpath/internal/store/consensus/recovery"
)

const commitRecordTicks = 40

// writeQueue hands the log's changes to the writer goroutine. Those that arrive during one fsync
// share the next.
type writeQueue struct {
	writer   *raftlog.Writer
	batches  chan *writeBatch
	pending  writeBatch
	deferral syncDeferral
	// isBusy says that the writer has had a batch since startTick.
	isBusy    bool
	startTick int
	// hasLossMarker belongs to the writer goroutine.
	hasLossMarker bool
	// hardState and last include the changes that are not durable yet.
	hardState raftlog.HardState
	last      raftlog.Position
}

type writeBatch struct {
	record raftlog.Record
	// needsSync is false while only the commit index has changed, which the next record will carry.
	needsSync bool
	// isTrusted says that the member has recovered, so the evidence may validate the record.
	isTrusted bool
	// hasLostData keeps the file that says so.
	hasLostData bool
	// generations and declarations, if set, replace the stored ones.
	generations  recovery.GenerationTable
	declarations *recovery.DeclarationRecord
	// messages and callbacks wait until the record, and every earlier one, is durable.
	messages  []*raftpb.Message
	callbacks []func()
	// ownAcknowledgements are those of a sole voter for the previous record.
	ownAcknowledgements []*raftpb.Message
}

// openStorage loads the log and decides whether the disk is trusted.
func (n *Node) openStorage(machine StateMachine) error {
	evidenceFile, evidence, err := raftlog.OpenEvidence(n.env.VolatileFileSystem, n.env.VolatileDirectory)
	if err != nil {
		return err
	}
	n.evidence = evidenceFile
	isTrusted, err := n.openLog(evidence.LogChecksum, machine.GetAppliedIndex())
	if errors.Is(err, raftlog.ErrCorrupted) && len(listSourceNames(n.env.Topology.Load())) > 1 {
		n.env.Logger.Error("setting the raft log aside to recover from the other members", "error", err)
		if err = n.quarantineLog(); err == nil {
			isTrusted, err = n.openLog(0, machine.GetAppliedIndex())
		}
	}
	if err != nil {
		return err
	}
	n.writes.batches = make(chan *writeBatch, 1)
	n.writes.hardState, n.writes.last = n.log.GetHardState(), n.log.GetLastPosition()
	n.startCommitIndex = n.writes.hardState.Commit
	// The state machine can be ahead of the log. It then skips the entries that it already has.
	if n.applied, err = n.readAppliedState(min(machine.GetAppliedIndex(), n.writes.hardState.Commit)); err != nil {
		return err
	}
	n.membership = n.applied.membership
	// Without the file the member has generation zero, so the others make it recover, which fills the table again.
	var generations recovery.GenerationTable
	if err := errors.Join(n.updateLearnerState(), n.adoptClusterID(n.membership),
		loadDataFile(n, generationsFileName, &generations),
		loadDataFile(n, declarationsFileName, &n.declarations)); err != nil {
		return err
	}
	return n.startRecovery(generations, evidence, isTrusted)
}

func (n *Node) startRecovery(generations recovery.GenerationTable, evidence raftlog.Evidence,
	matchesEvidence bool) error {
	config, wallTime := n.buildRecoveryConfig(), n.env.Clock.ReadWallTime()
	hasFile, err := listDataFiles(n.env)
	if err != nil {
		return err
	}
	n.writes.hasLossMarker = hasFile[lossMarkerName]
	isSecondCluster, isOnBranch := hasFile[secondClusterMarkerName], hasFile[branchMarkerName]
	if negativecontrol.IsEnabled(negativecontrol.TrustOldDisk) && n.writes.last.Index > 0 {
		n.recovery = recovery.NewTrusted(config, generations)
	} else if matchesEvidence && !n.writes.hasLossMarker && !isSecondCluster && !isOnBranch {
		n.recovery = recovery.NewWithEvidence(config, generations, evidence, wallTime)
	}
	if n.recovery != nil {
		return n.evidence.SaveLogChecksum(n.writes.writer.GetLastChecksum())
	}
	isRolledBack := evidence.LogChecksum != 0 && evidence.ClusterHash == xxh3.HashString(n.membership.ClusterID)
	if !n.writes.hasLossMarker && (n.writes.hardState.Term == 0 || isRolledBack || isSecondCluster || isOnBranch) {
		if err := writeMarker(n.env, lossMarkerName); err != nil {
			return err
		}
		n.writes.hasLossMarker = true
	}
	var effects recovery.Effects
	n.recovery, effects = recovery.NewUntrusted(config, generations, recovery.Disk{
		Evidence: evidence, HasQuarantine: hasFile[quarantineDirectoryName], HasLostData: n.writes.hasLossMarker,
		IsSecondCluster: isSecondCluster, IsRefuted: isOnBranch,
	}, wallTime)
	n.performEffects(effects)
	return n.evidence.SaveLogChecksum(0)
}

func (n *Node) getDataPath(name string) string {
	return getDataPath(n.env, name)
}

func (n *Node) openLog(expectedChecksum, appliedIndex uint64) (hasExpectedChecksum bool, err error) {
	n.log, n.writes.writer, hasExpectedChecksum, err = raftlog.Open(raftlog.Options{
		FileSystem: n.env.FileSystem, Directory: n.getDataPath(logDirectoryName),
		SegmentBytes: n.limits.segmentBytes, CacheBytes: n.limits.cacheBytes, ExpectedChecksum: expectedChecksum,
	})
	if err == nil && appliedIndex < n.log.GetBase().Index {
		err = fmt.Errorf("%w: the state has applied_index=%d, but the log starts after index=%d", raftlog.ErrCorrupted, appliedIndex, n.log.GetBase().Index)
		err = errors.Join(err, n.writes.writer.Close())
	}
	return hasExpectedChecksum, err
}

func (n *Node) quarantineLog() error {
	quarantinePath := n.getDataPath(quarantineDirectoryName)
	if err := n.env.FileSystem.RemoveAll(quarantinePath); err != nil {
		return err
	}
	return n.env.FileSystem.Rename(n.getDataPath(logDirectoryName), quarantinePath)
}

func (n *Node) closeStorage() error {
	err := n.evidence.Close()
	if n.writes.writer != nil {
		err = errors.Join(err, n.writes.writer.Close())
	}
	return err
}

// readAppliedState returns the term and the membership as of a committed index of the log.
func (n *Node) readAppliedState(index uint64) (state appliedState, err error) {
	state.Index = index
	if state.Term, err = n.log.Term(index); err != nil {
		return state, fmt.Errorf("read the term of index=%d: %w", index, err)
	}
	entry, err := n.log.FindLastConfChange(index)
	switch {
	case err != nil:
	case entry != nil:
		state.membership, err = decodeMembershipEntry(entry)
	default:
		state.membership, err = decodeMembership(n.log.GetBase().Membership)
	}
	return state, err
}

// queueAppend adds a MsgStorageAppend to the next batch.
func (n *Node) queueAppend(message *raftpb.Message) {
	queue, batch := &n.writes, &n.writes.pending
	if message.GetTerm() != 0 {
		batch.needsSync = batch.needsSync || message.GetTerm() != queue.hardState.Term || message.GetVote() != queue.hardState.Vote
		queue.hardState = raftlog.HardState{Term: message.GetTerm(), Vote: message.GetVote(), Commit: message.GetCommit()}
	}
	if snapshot := message.GetSnapshot(); snapshot != nil {
		queue.last = raftlog.Position{Term: snapshot.GetMetadata().GetTerm(), Index: snapshot.GetMetadata().GetIndex()}
		batch.record = raftlog.Record{Base: raftlog.Base{Position: queue.last, Membership: snapshot.GetData()}, IsReset: true}
		batch.needsSync = true
	}
	if entries := message.GetEntries(); len(entries) > 0 {
		queue.last = getPosition(entries[len(entries)-1])
		batch.record.AddEntries(entries)
		batch.needsSync = true
	}
	batch.messages = append(batch.messages, message.GetResponses()...)
}

func getPosition(entry *raftpb.Entry) raftlog.Position {
	return raftlog.Position{Term: entry.GetTerm(), Index: entry.GetIndex()}
}

// tickCommitRecord lets a record follow the last committed entry of an idle member. Damage to a log's last
// record would pass for a torn write, and not count as lost data.
func (n *Node) tickCommitRecord() {
	if n.tickCount%commitRecordTicks == 0 && !n.writes.isBusy && n.writes.hardState.Commit > n.log.GetHardState().Commit {
		n.writes.pending.needsSync = true
	}
}

// submitWrite starts the pending batch if the writer is idle. It reports whether it stepped raft.
func (n *Node) submitWrite() bool {
	queue := &n.writes
	if queue.isBusy || !queue.pending.needsSync && len(queue.pending.messages)+len(queue.pending.callbacks) == 0 || n.isSyncDeferred() {
		return false
	}
	batch := queue.pending
	queue.pending, queue.deferral.index = writeBatch{}, 0
	if !batch.needsSync {
		n.releaseBatch(&batch)
		return true
	}
	batch.record.HardState = queue.hardState
	batch.isTrusted, batch.hasLostData = n.recovery.GetPhase().HasEvidence(), n.recovery.HasLostData()
	queue.isBusy, queue.startTick = true, n.tickCount
	queue.batches <- &batch
	return false
}

// yieldToReplies precedes a sync, which can hold the only scheduler thread. A follower's is more urgent.
func (n *Node) yieldToReplies() {
	if n.status.Load().IsLeader {
		runtime.Gosched()
	}
}

func (n *Node) runWriter() {
	for {
		select {
		case batch := <-n.writes.batches:
			n.yieldToReplies()
			start := time.Now()
			if batch.declarations != nil {
				if err := atomicfile.WriteJSON(n.env.FileSystem, n.getDataPath(declarationsFileName), batch.declarations); err != nil {
					n.stop(err)
					return
				}
			}
			location, err := n.writes.writer.Write(&batch.record)
			if err == nil && batch.generations != nil {
				err = atomicfile.WriteJSON(n.env.FileSystem, n.getDataPath(generationsFileName), batch.generations)
			}
			if err == nil && n.writes.hasLossMarker && !batch.hasLostData {
				n.writes.hasLossMarker, err = false, removeMarkers(n.env, secondClusterMarkerName, branchMarkerName, lossMarkerName)
			}
			if err == nil && batch.isTrusted {
				err = n.evidence.SaveLogChecksum(n.writes.writer.GetLastChecksum())
			}
			if err != nil {
				n.stop(err)
				return
			}
			duration := time.Since(start)
			n.metrics.syncSeconds.Observe(duration.Seconds())
			n.postEvent(func() {
				n.writes.deferral.recordSync(duration)
				n.writes.isBusy = false
				if batch.isTrusted {
					n.recovery.RecordEvidence()
				}
				n.log.Add(&batch.record, location)
				if err := n.updateLearnerState(); err != nil {
					panic(storageFailure{err})
				}
				n.releaseBatch(batch)
			})
		case <-n.lifetime.Done():
			return
		}
	}
}

func (n *Node) releaseBatch(batch *writeBatch) {
	for _, message := range batch.ownAcknowledgements {
		n.stepOwnMessage(message)
	}
	for _, message := range batch.messages {
		switch pending := &n.writes.pending; {
		case message.GetTo() != n.id:
			n.sendMessage(message)
		// No other log has the entry, and damage to a log's last record passes for a torn write.
		case message.GetType() == raftpb.MsgAppResp && n.membership.countVoters() == 1:
			pending.ownAcknowledgements, pending.needsSync = append(pending.ownAcknowledgements, message), true
		default:
			n.stepOwnMessage(message)
		}
	}
	for _, callback := range batch.callbacks {
		callback()
	}
}

func (n *Node) stepOwnMessage(message *raftpb.Message) {
	n.restrictOutgoing(message)
	n.stepRaft(message)
}

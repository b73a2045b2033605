package embedded

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/store/consensus"
	"github.com/betterfield/freshpath/internal/store/storage"
	"github.com/betterfield/freshpath/internal/write"
)

const (
	// stateKey holds stateVersion, the applied log index and expiredThrough.
	stateKey = "\x00state"
	// stateVersion is the format of all private rows. The request pages of version 1 have no fingerprints.
	stateVersion = 2
	// maxSegmentBytes ends a segment at the next entry, which bounds a stream frame during catch-up.
	maxSegmentBytes = 1 << 20
)

// appliedProposal holds one reply for each batch of an entry.
type appliedProposal struct {
	id      uint64
	replies []write.Reply
}

// stateMachine is the consensus.StateMachine.
type stateMachine struct {
	store *storage.Store
	// onStarted, if set, runs before each segment is built.
	onStarted func()
	// onApplied runs when the log through appliedIndex is readable, at position.
	onApplied func(appliedIndex uint64, position freshness.CommitIndex, proposals []appliedProposal)

	appliedIndex   uint64
	expiredThrough freshness.CommitIndex
	sessions       sessionTable
	requests       requestTable
	restoreFence   restoreFence
	lineage        lineageTable
	isRestoring    atomic.Bool

	builder segmentBuilder
	// The remaining fields are scratch memory.
	request                       commit.Request
	encodedResult, encodedResults []byte
}

// load reads the private rows of the store.
func (m *stateMachine) load() error {
	state, version, err := m.store.Get([]byte(stateKey))
	if err != nil {
		return err
	}
	if version == 0 && m.store.GetPosition() != 0 {
		return errors.New("the store has rows but no source state: it belongs to another role")
	}
	if version != 0 {
		decoder := codec.NewDecoder(state)
		if format := decoder.ReadUint(); format < 1 || format > stateVersion {
			return fmt.Errorf("%w: source state version=%d, expected 1 to %d", storage.ErrUnsupportedVersion, format, stateVersion)
		}
		m.appliedIndex, m.expiredThrough = decoder.ReadUint(), freshness.CommitIndex(decoder.ReadUint())
		if err := decoder.Finish(); err != nil {
			return fmt.Errorf("source state: %w", err)
		}
	}
	if err := errors.Join(m.sessions.load(m.store), m.requests.load(m.store), m.restoreFence.loadRunID(m.store), m.lineage.load(m.store)); err != nil {
		return err
	}
	m.onApplied(m.appliedIndex, m.store.GetPosition(), nil)
	return nil
}

// GetAppliedIndex implements consensus.StateMachine.
func (m *stateMachine) GetAppliedIndex() uint64 { return m.appliedIndex }

// Apply implements consensus.StateMachine.
func (m *stateMachine) Apply(entries []consensus.Entry) error {
	for len(entries) > 0 {
		entryCount, byteCount := 0, 0
		for ; entryCount < len(entries) && byteCount < maxSegmentBytes; entryCount++ {
			byteCount += len(entries[entryCount].Data)
		}
		if err := m.applySegment(entries[:entryCount], byteCount); err != nil {
			return err
		}
		entries = entries[entryCount:]
	}
	return nil
}

func (m *stateMachine) applySegment(entries []consensus.Entry, byteCount int) error {
	if m.onStarted != nil {
		m.onStarted()
	}
	position := m.store.GetPosition()
	segment := &m.builder.segment
	m.builder.reset(m.store)
	*segment = change.Segment{From: position, Through: position, Changes: make(change.Batch, 0, byteCount+byteCount/4+128)}
	proposals := make([]appliedProposal, 0, len(entries))
	for _, logEntry := range entries {
		proposal, err := m.applyEntry(logEntry)
		if err != nil {
			return fmt.Errorf("apply log index=%d: %w", logEntry.Index, err)
		}
		m.appliedIndex, proposals = logEntry.Index, append(proposals, proposal)
	}
	segment.Changes = m.sessions.appendChanges(segment.Changes, segment.Through)
	segment.Changes = m.requests.appendChanges(segment.Changes, segment.Through, m.expiredThrough)
	m.lineage.saveChanges(m.store, segment)
	state := codec.AppendUint(codec.AppendUint([]byte{stateVersion}, m.appliedIndex), m.expiredThrough)
	segment.Changes = segment.Changes.AppendSet(segment.Through, []byte(stateKey), state)
	if err := m.store.ApplySegment(*segment); err != nil {
		return err
	}
	m.onApplied(m.appliedIndex, segment.Through, proposals)
	return nil
}

func (m *stateMachine) applyEntry(logEntry consensus.Entry) (appliedProposal, error) {
	decoded, err := decodeEntry(logEntry.Data)
	if err != nil {
		return appliedProposal{}, err
	}
	start := m.builder.segment.Through
	m.lineage.recordEntry(start+1, logEntry.Term, decoded.proposerID)
	if decoded.expireThrough > m.expiredThrough {
		m.expiredThrough = decoded.expireThrough
		m.sessions.expireSessions(m.expiredThrough)
	}
	proposal := appliedProposal{id: decoded.proposalID}
	for encodedBatch := range write.SplitList(decoded.batches) {
		reply, err := m.applyBatch(encodedBatch, logEntry.Term)
		if err != nil {
			return proposal, err
		}
		proposal.replies = append(proposal.replies, reply)
	}
	m.builder.segment.Through = max(m.builder.segment.Through, start+1)
	return proposal, nil
}

func (m *stateMachine) applyBatch(encodedBatch []byte, term uint64) (write.Reply, error) {
	var batch write.Batch
	if err := batch.Decode(encodedBatch); err != nil {
		return write.Reply{}, err
	}
	decision := m.sessions.classifyBatch(&batch, m.expiredThrough)
	if decision == admissionRejected || batch.Term != 0 && batch.Term != term {
		return write.Reply{Verdict: write.VerdictRejected}, nil
	}
	reply := write.Reply{Verdict: write.VerdictApplied}
	if decision == admissionDuplicate {
		if reply.Results = m.sessions.findResults(&batch); reply.Results != nil {
			return reply, nil
		}
	}
	m.requests.prefetchIDs(batch.Requests)
	m.encodedResults = m.encodedResults[:0]
	for encodedRequest := range write.SplitList(batch.Requests) {
		encodedResult, err := m.applyRequest(encodedRequest, decision == admissionDuplicate)
		if err != nil {
			return reply, err
		}
		m.encodedResults = codec.AppendBytes(m.encodedResults, encodedResult)
	}
	reply.Results = append([]byte(nil), m.encodedResults...)
	if decision == admissionNext {
		m.sessions.recordBatch(&batch, reply.Results, m.builder.segment.Through)
	}
	return reply, nil
}

// applyRequest returns an encoded result that is valid until the next call.
func (m *stateMachine) applyRequest(encodedRequest []byte, isDuplicate bool) ([]byte, error) {
	request := &m.request
	if request.Decode(encodedRequest) != nil || hasPrivateKey(request) {
		return m.encodeResult(commit.Result{Outcome: commit.OutcomeInvalid, Reason: "invalid transaction: malformed encoding or key"}), nil
	}
	request.Writes = removeOverwritten(request.Writes)
	var fingerprint uint64
	if len(request.ID) > 0 {
		fingerprint = computeFingerprint(request)
		switch first, err := m.requests.findRecord(request.ID, m.expiredThrough); {
		case err != nil:
			return nil, err
		case first.fingerprint != 0 && first.fingerprint != fingerprint:
			reason := fmt.Sprintf("%v: request_id=%.80q was used by a different transaction", commit.ErrInvalid, request.ID)
			return m.encodeResult(commit.Result{Outcome: commit.OutcomeInvalid, Code: commit.CodeIDReused, Reason: reason}), nil
		case first.encodedResult != nil:
			return first.encodedResult, nil
		}
	}
	if isDuplicate {
		return m.encodeResult(commit.Result{Code: commit.CodeUnconfirmed, Reason: "the source no longer has the result of an earlier attempt"}), nil
	}
	if refusal := m.restoreFence.checkRequest(request); refusal.Code != commit.CodeNone {
		return m.encodeResult(refusal), nil
	}
	result, err := m.builder.executeRequest(request)
	if err != nil {
		return nil, err
	}
	if result.Outcome == commit.OutcomeCommitted {
		m.restoreFence.recordCommit(request)
	}
	encodedResult := m.encodeResult(result)
	if len(request.ID) > 0 {
		m.requests.addRecord(request.ID, requestRecord{fingerprint: fingerprint, encodedResult: encodedResult}, result.Index)
	}
	return encodedResult, nil
}

func (m *stateMachine) encodeResult(result commit.Result) []byte {
	m.encodedResult = result.AppendTo(m.encodedResult[:0])
	return m.encodedResult
}

// hasPrivateKey repeats one check of the forwarder, because private rows differ between members.
func hasPrivateKey(request *commit.Request) bool {
	return slices.ContainsFunc(request.Writes, func(w commit.Write) bool { return len(w.Key) == 0 || keyspace.IsPrivate(w.Key) }) ||
		slices.ContainsFunc(request.Conditions, func(c commit.Condition) bool { return keyspace.IsPrivate(c.Key) })
}

// Sync implements consensus.StateMachine.
func (m *stateMachine) Sync() error { return m.store.Sync() }

// OpenSnapshot implements consensus.StateMachine.
func (m *stateMachine) OpenSnapshot() (change.Snapshot, error) {
	return m.store.OpenSnapshot(change.Filter{Slots: keyspace.AllSlots, IncludesPrivate: true})
}

// BeginRestore implements consensus.StateMachine.
func (m *stateMachine) BeginRestore(index freshness.CommitIndex) (change.Restore, error) {
	restore, err := m.store.BeginReset(index)
	if err != nil {
		return nil, err
	}
	return machineRestore{Restore: restore, machine: m}, nil
}

type machineRestore struct {
	change.Restore
	machine *stateMachine
}

func (r machineRestore) Commit() error {
	r.machine.isRestoring.Store(true)
	err := r.Restore.Commit()
	if err == nil {
		err = r.machine.load()
	}
	r.machine.isRestoring.Store(err != nil)
	return err
}

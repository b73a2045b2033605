package postgres

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/jackc/pglogrepl"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
)

// maxPendingCommitCount bounds a segment of commits that change few rows, each of which may need a status.
const maxPendingCommitCount = 2048

// gate holds decoded commits until a later heartbeat is acknowledged, and then publishes them with the status of
// each table. PostgreSQL decodes a commit before any standby has it, and omits DDL.
type gate struct {
	*session
	// acknowledged describes the last acknowledged heartbeat.
	acknowledged      *watch.Value[*acknowledgement]
	heartbeatRequests chan struct{}
	// reloadCauses asks the next heartbeat to replace loads, by token.
	reloadCauses *watch.Value[map[string]string]
	// unrevisedTables asks it for a new Revision of each table, by name.
	unrevisedTables atomic.Pointer[revisionRequest]
	// hasWatermark says that the stream has reached a heartbeat of this session, and so every expected commit.
	hasWatermark atomic.Bool
	// expected holds the published commits that the stream has yet to contain.
	expected []commitID

	// pending holds the changes of pendingCommits. state and tableStates are as of the last of these.
	pending        change.Batch
	pendingCommits []pendingCommit
	state          checkpoint
	tableStates    map[string]*tableState
	// Before pending is published, acknowledged must reach requiredLSN, see pendingXIDs, and resolve the others.
	requiredLSN        pglogrepl.LSN
	pendingXIDs        []uint32
	reloadHints        []reloadHint
	unknownLeafChanges []unknownLeafChange
	// statuses holds the status row of each table.
	statuses map[string]*statusRow
}

// pendingCommit has its changes from offset on.
type pendingCommit struct {
	index  freshness.CommitIndex
	offset int
}

// reloadHint is evidence from the stream that a table's load may no longer hold.
type reloadHint struct {
	table           *tableState
	problem         string
	newFacts        map[catalog.Fact]bool
	hasWideIdentity bool
}

// acknowledgement describes a heartbeat that the synchronous standbys have.
type acknowledgement struct {
	// lsn is that of the heartbeat's message.
	lsn pglogrepl.LSN
	// records are committed, and describe the catalog at version, which was read after the heartbeat's commit.
	version catalog.Version
	records map[string]*record
	// revisions holds the last answer to gate.unrevisedTables for each table.
	revisions map[string]revision
	// attachmentCounts were read with the heartbeat's own version.
	attachmentCounts map[uint32]catalog.AttachmentCount
	// hasChallenge says that the state table holds a challenge without an answer.
	hasChallenge bool
}

func (s *session) newGate() *gate {
	own := s.checkpoint.Load()
	g := &gate{
		session: s, acknowledged: watch.NewValue(&acknowledgement{}), heartbeatRequests: make(chan struct{}, 1),
		reloadCauses: watch.NewValue[map[string]string](nil), state: *s.newCheckpoint(own.last),
		tableStates: s.tables.Load(), statuses: map[string]*statusRow{},
	}
	for _, known := range append(slices.Clone(s.known), own) {
		if known.offset == s.offset && known.last.xid != 0 && known.last.lsn >= own.last.lsn {
			g.expected = append(g.expected, known.last)
		}
	}
	g.loadStatuses()
	return g
}

func (g *gate) checkExpected(id commitID) error {
	for _, expected := range g.expected {
		if expected.lsn <= id.lsn && expected != id {
			return g.newDivergence("it lacks the published commit at %s with xid=%d", expected.lsn, expected.xid)
		}
	}
	g.expected = slices.DeleteFunc(g.expected, func(expected commitID) bool { return expected == id })
	return nil
}

// beginCommit returns the index with which the caller appends the commit's changes to g.pending.
func (g *gate) beginCommit(id commitID, end pglogrepl.LSN, hasRowChanges bool) freshness.CommitIndex {
	index := g.state.computeIndex(end)
	g.state.last, g.requiredLSN, g.pendingCommits = id, end, append(g.pendingCommits, pendingCommit{index: index, offset: len(g.pending)})
	if hasRowChanges {
		g.pendingXIDs = append(g.pendingXIDs, id.xid)
	}
	return index
}

func (g *gate) isFull() bool {
	return len(g.pending) >= batchBytes || len(g.pendingCommits) >= maxPendingCommitCount
}

func (g *gate) requestHeartbeat() {
	select {
	case g.heartbeatRequests <- struct{}{}:
	default:
	}
}

// publishWatermark follows the beginCommit of the session's own heartbeat, whose message is at lsn.
func (g *gate) publishWatermark(ctx context.Context, lsn pglogrepl.LSN, moment freshness.Moment) error {
	g.observeHeartbeat("decoded", moment)
	g.requiredLSN = lsn
	limitedMoment := g.fence.limitMoment(moment)
	if searchMoment := g.searchMoment.Load(); searchMoment != nil {
		limitedMoment = min(limitedMoment, *searchMoment)
	}
	if err := g.publishPending(ctx); err != nil {
		return err
	}
	if !g.hasWatermark.Swap(true) {
		if err := g.advancePublished(g.checkpoint.Load()); err != nil {
			return err
		}
	}
	g.GetTracker().IssueWatermark(g.GetPosition(), limitedMoment)
	g.isServing.Store(true)
	g.observeHeartbeat("published", moment)
	return nil
}

// findReloadCauses returns the reloadHints that records, which are from after the pending commits, leave open.
func (g *gate) findReloadCauses(records map[string]*record) map[string]string {
	causes := map[string]string{}
	for _, hint := range g.reloadHints {
		current := records[hint.table.name]
		if current != nil && current.EarlierToken == hint.table.Token && (hint.problem != "" || hint.newFacts != nil) {
			causes[current.Token] = cmp.Or(hint.problem, "its table changed during the load of a new mapping")
		}
		if current.getToken() != hint.table.Token {
			continue
		}
		for fact := range hint.newFacts {
			if !current.Shape.HasFact(fact) && !hint.table.Shape.KeepsColumnName(current.Shape, fact) {
				causes[current.Token] = fact.DescribeChange()
			}
		}
		// Two rows may have shared a key. The records in between do not tell, since each may have had another identity.
		if hint.hasWideIdentity && current.Sequence != hint.table.Sequence && !hint.table.Shape.KeepsUniqueKey(current.Shape) {
			causes[current.Token] = "the unique index on the key of table " + current.Shape.From + " was replaced"
		}
		if hint.problem != "" {
			causes[current.Token] = hint.problem
		}
	}
	return causes
}

// waitForAcknowledgement returns once the synchronous standbys have the pending commits, and every table that
// they or DDL have invalidated has a new token in the returned records.
func (g *gate) waitForAcknowledgement(ctx context.Context) (map[string]*record, error) {
	endsWithHeartbeat := g.state.computeIndex(g.requiredLSN) < g.pendingCommits[len(g.pendingCommits)-1].index
	for {
		acknowledged, changed := g.acknowledged.Watch()
		hasQuorum := acknowledged.lsn >= g.requiredLSN
		if hasQuorum && !slices.ContainsFunc(g.pendingXIDs, acknowledged.version.IsHidden) {
			causes := g.findReloadCauses(acknowledged.records)
			if unrevised, err := g.findUnrevisedTables(ctx, acknowledged); err != nil {
				return nil, err
			} else if len(unrevised) > 0 {
				g.unrevisedTables.Store(&revisionRequest{tables: unrevised, observedLSN: acknowledged.lsn})
			} else if len(causes) == 0 {
				return acknowledged.records, nil
			}
			g.reloadCauses.Store(causes)
		}
		if hasQuorum || !endsWithHeartbeat {
			g.requestHeartbeat()
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// publishPending publishes the pending commits once they are acknowledged.
func (g *gate) publishPending(ctx context.Context) error {
	if len(g.pendingCommits) == 0 {
		return nil
	}
	records, err := g.waitForAcknowledgement(ctx)
	if err != nil {
		return err
	}
	if err := g.checkFence(); err != nil {
		return err
	}
	// Until the stream has shown the peers' commits, a subscriber may be on a branch that these changes are not part of.
	isUnverified := !g.isVerified && len(g.expected) > 0
	if isUnverified {
		g.isServing.Store(false)
	}
	state, index := g.state, g.pendingCommits[len(g.pendingCommits)-1].index
	segment := change.Segment{From: g.GetPosition(), Through: index, Changes: g.addStatuses(records).AppendSet(index, checkpointKey, state.appendTo(nil))}
	if err := g.saveOverwrittenRows(); err != nil {
		return err
	}
	if g.published.Load() != nil {
		if err := g.advancePublished(&state); err != nil {
			return err
		}
	}
	if err := g.ApplySegment(segment); err != nil {
		return err
	}
	g.pending, g.pendingCommits, g.pendingXIDs, g.reloadHints = nil, g.pendingCommits[:0], g.pendingXIDs[:0], nil
	g.unknownLeafChanges = nil
	g.checkpoint.Store(&state)
	if !maps.Equal(g.tables.Load(), g.tableStates) {
		g.tables.Store(g.tableStates)
	}
	if !isUnverified {
		g.GetTracker().Advance(index, freshness.Watermark{})
	}
	return nil
}

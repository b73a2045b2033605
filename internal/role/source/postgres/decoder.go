package postgres

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"github.com/jackc/pglogrepl"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/watch"
)

const heartbeatBytes = 16

// decoder turns the messages of pgoutput into segments and watermarks. PostgreSQL decodes a commit
// before any standby has it, so the decoder holds each one until a later heartbeat is acknowledged.
type decoder struct {
	*session
	// acknowledged describes the last acknowledged heartbeat.
	acknowledged      *watch.Value[*acknowledgement]
	heartbeatRequests chan struct{}
	// hasWatermark says that the stream has reached a heartbeat of this session, and so every expected commit.
	hasWatermark atomic.Bool

	// resumedAt is the last commit that the Store held when the stream started.
	resumedAt commitID
	// expected holds the published commits that the stream has yet to contain.
	expected  []commitID
	relations map[uint32][]boundTable

	transaction transaction
	// pending holds the changes of the commits through state.last, which end at pendingEnd.
	pending    change.Batch
	pendingEnd pglogrepl.LSN
	state      checkpoint
	// Before pending is applied, acknowledged must reach requiredLSN and see the transactions pendingXIDs.
	requiredLSN pglogrepl.LSN
	pendingXIDs []uint32
}

// acknowledgement describes a heartbeat that the synchronous standbys have, and after which no DDL was found.
type acknowledgement struct {
	// lsn is that of the heartbeat's message.
	lsn pglogrepl.LSN
	// xmax and runningXIDs are the snapshot in which no DDL was found.
	xmax        uint32
	runningXIDs []uint32
	// hasChallenge says that the state table holds a challenge without an answer.
	hasChallenge bool
}

// isHidden reports whether the snapshot misses the transaction xid, and so any DDL in it. A commit is
// decoded before it is visible.
func (a *acknowledgement) isHidden(xid uint32) bool {
	return int32(xid-a.xmax) >= 0 || slices.Contains(a.runningXIDs, xid)
}

func (s *session) newDecoder() *decoder {
	own := s.checkpoint.Load()
	d := &decoder{
		session: s, acknowledged: watch.NewValue(&acknowledgement{}), heartbeatRequests: make(chan struct{}, 1),
		resumedAt: own.last, relations: map[uint32][]boundTable{}, state: *s.newCheckpoint(own.last),
	}
	for _, known := range append(slices.Clone(s.known), own) {
		if known.offset == s.offset && known.last.xid != 0 && known.last.lsn >= own.last.lsn {
			d.expected = append(d.expected, known.last)
		}
	}
	return d
}

func (d *decoder) handleCopyData(ctx context.Context, data []byte) error {
	if len(data) == 0 || data[0] != pglogrepl.XLogDataByteID {
		return nil
	}
	record, err := pglogrepl.ParseXLogData(data[1:])
	if err != nil {
		return err
	}
	parsed, err := pglogrepl.Parse(record.WALData)
	if err != nil {
		return err
	}
	switch message := parsed.(type) {
	case *pglogrepl.RelationMessage:
		return d.bindRelation(message)
	case *pglogrepl.BeginMessage:
		return d.beginTransaction(commitID{lsn: message.FinalLSN, xid: message.Xid, microseconds: message.CommitTime.UnixMicro()})
	}
	if d.transaction.id == d.resumedAt {
		return nil
	}
	switch message := parsed.(type) {
	case *pglogrepl.InsertMessage:
		return d.changeRow(ctx, message.RelationID, nil, message.Tuple)
	case *pglogrepl.UpdateMessage:
		return d.changeRow(ctx, message.RelationID, message.OldTuple, message.NewTuple)
	case *pglogrepl.DeleteMessage:
		return d.changeRow(ctx, message.RelationID, message.OldTuple, nil)
	case *pglogrepl.TruncateMessage:
		return d.truncateTables(ctx, message.RelationIDs)
	case *pglogrepl.LogicalDecodingMessage:
		if message.Transactional && len(message.Content) == heartbeatBytes && binary.LittleEndian.Uint64(message.Content) == d.nonce {
			d.transaction.heartbeatLSN, d.transaction.moment = message.LSN, freshness.Moment(binary.LittleEndian.Uint64(message.Content[8:]))
		}
	case *pglogrepl.CommitMessage:
		return d.commitTransaction(ctx, message.TransactionEndLSN)
	}
	return nil
}

func (d *decoder) beginTransaction(id commitID) error {
	for _, expected := range d.expected {
		if expected.lsn <= id.lsn && expected != id {
			return d.newDivergence("it lacks the published commit at %s with xid=%d", expected.lsn, expected.xid)
		}
	}
	d.expected = slices.DeleteFunc(d.expected, func(expected commitID) bool { return expected == id })
	d.transaction.reset(id)
	return nil
}

func (d *decoder) commitTransaction(ctx context.Context, end pglogrepl.LSN) error {
	t, index := &d.transaction, d.state.computeIndex(end)
	for key, value := range t.values {
		if value == nil {
			d.pending = d.pending.AppendDelete(index, []byte(key))
		} else {
			d.pending = d.pending.AppendSet(index, []byte(key), value)
		}
	}
	d.state.last, d.pendingEnd, d.requiredLSN = t.id, end, end
	if len(t.values) > 0 {
		d.pendingXIDs = append(d.pendingXIDs, t.id.xid)
		d.metrics.changeCount.Add(float64(len(t.values)))
		d.requestHeartbeat()
	}
	if t.moment == freshness.UnknownMoment {
		if len(d.pending) < batchBytes {
			return nil
		}
		return d.applyPending(ctx)
	}
	d.observeHeartbeat("decoded", t.moment)
	d.requiredLSN = t.heartbeatLSN
	if err := d.applyPending(ctx); err != nil {
		return err
	}
	if !d.hasWatermark.Swap(true) {
		if err := d.advancePublished(d.checkpoint.Load()); err != nil {
			return err
		}
	}
	d.GetTracker().Advance(index, freshness.Watermark{Index: index, Moment: t.moment, ID: rand.Uint64()})
	d.isServing.Store(true)
	d.observeHeartbeat("published", t.moment)
	return nil
}

func (d *decoder) requestHeartbeat() {
	select {
	case d.heartbeatRequests <- struct{}{}:
	default:
	}
}

// waitForAcknowledgement returns once the synchronous standbys have the pending commits, and they hold no DDL.
func (d *decoder) waitForAcknowledgement(ctx context.Context) error {
	for {
		acknowledged, changed := d.acknowledged.Watch()
		hasQuorum := acknowledged.lsn >= d.requiredLSN
		if hasQuorum && !slices.ContainsFunc(d.pendingXIDs, acknowledged.isHidden) {
			return nil
		}
		if hasQuorum || d.requiredLSN == d.pendingEnd {
			d.requestHeartbeat()
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// applyPending publishes the pending commits once they are acknowledged.
func (d *decoder) applyPending(ctx context.Context) error {
	if d.pendingEnd == 0 {
		return nil
	}
	if err := d.waitForAcknowledgement(ctx); err != nil {
		return err
	}
	// Until the stream has shown the peers' commits, a subscriber may be on a branch that these changes are not part of.
	isInDoubt := !d.isVerified && len(d.expected) > 0
	if isInDoubt {
		d.isServing.Store(false)
	}
	state, index := d.state, d.state.computeIndex(d.pendingEnd)
	segment := change.Segment{From: d.GetPosition(), Through: index, Changes: d.pending.AppendSet(index, checkpointKey, state.appendTo(nil))}
	if d.published.Load() != nil {
		if err := d.advancePublished(&state); err != nil {
			return err
		}
	}
	if err := d.ApplySegment(segment); err != nil {
		return err
	}
	d.pending, d.pendingEnd, d.pendingXIDs = nil, 0, d.pendingXIDs[:0]
	d.checkpoint.Store(&state)
	if !isInDoubt {
		d.GetTracker().Advance(index, freshness.Watermark{})
	}
	return nil
}

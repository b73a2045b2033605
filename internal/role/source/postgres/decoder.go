package postgres

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/jackc/pglogrepl"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
)

const heartbeatBytes = 16

// decoder turns the messages of pgoutput into changes of keys. The result depends only on the WAL, so that
// all connectors agree on it.
type decoder struct {
	*gate
	// resumedAt is the last commit that the Store held when the stream started.
	resumedAt commitID
	relations map[uint32]*relation
	// relationCount counts the Relation messages of the stream.
	relationCount int
	// tablesVersion grows with each change of tableStates.
	tablesVersion int
	systemTable   *tableState

	// current receives the messages. running holds the transactions that arrive in blocks, by their ID.
	current   *transaction
	running   map[uint32]*transaction
	isInBlock bool
	// isAtBlockStart says that the block has had no change yet.
	isAtBlockStart bool
	begunXID       uint32
	// row is the current message, if that changes a row.
	row rowMessage
	// stagedValue is scratch memory.
	stagedValue []byte
	// createSpool is createSpoolIfFull, bound once.
	createSpool func() *changeSpool
}

func (s *session) newDecoder() *decoder {
	system := finishRecord(record{Shape: s.catalog.System, IsLoaded: true, MaxTransactionSize: config.MaxMaxTransactionSize})
	d := &decoder{
		gate: s.newGate(), resumedAt: s.checkpoint.Load().last, relations: map[uint32]*relation{}, running: map[uint32]*transaction{},
		tablesVersion: 1, systemTable: &tableState{name: catalog.SystemTable, record: system},
	}
	d.createSpool = d.createSpoolIfFull
	return d
}

func (d *decoder) handleCopyData(ctx context.Context, data []byte) error {
	if len(data) == 0 || data[0] != pglogrepl.XLogDataByteID {
		return nil
	}
	received, err := pglogrepl.ParseXLogData(data[1:])
	if err != nil {
		return err
	}
	if isRowMessage(received.WALData) {
		return d.changeRow(ctx, received.WALStart, received.WALData)
	}
	parsed, err := pglogrepl.ParseV2(received.WALData, d.isInBlock)
	if err != nil {
		return err
	}
	switch message := parsed.(type) {
	case *pglogrepl.BeginMessage:
		d.current, d.begunXID = &transaction{relations: d.relations}, message.Xid
	case *pglogrepl.CommitMessage:
		defer d.current.closeSpools()
		return d.commitTransaction(ctx, d.current, commitID{lsn: message.CommitLSN, xid: d.begunXID, microseconds: message.CommitTime.UnixMicro()}, message.TransactionEndLSN)
	case *pglogrepl.StreamStartMessageV2:
		d.current, d.isInBlock, d.isAtBlockStart = d.getRunning(message.Xid), true, true
	case *pglogrepl.StreamStopMessageV2:
		d.isInBlock, d.isAtBlockStart = false, false
	case *pglogrepl.StreamAbortMessageV2:
		if message.SubXid == message.Xid {
			d.running[message.Xid].closeSpools()
			delete(d.running, message.Xid)
		}
	case *pglogrepl.StreamCommitMessageV2:
		t := d.getRunning(message.Xid)
		if err := d.removeAbortedChanges(ctx, t, message.CommitLSN); err != nil {
			return err
		}
		delete(d.running, message.Xid)
		defer t.closeSpools()
		d.adoptRelations(t)
		return d.commitTransaction(ctx, t, commitID{lsn: message.CommitLSN, xid: message.Xid, microseconds: message.CommitTime.UnixMicro()}, message.TransactionEndLSN)
	case *pglogrepl.RelationMessageV2:
		d.current.relations[message.RelationID] = &relation{RelationMessage: &message.RelationMessage, number: d.relationCount}
		d.relationCount++
	case *pglogrepl.TruncateMessageV2:
		return d.truncateTables(ctx, received.WALStart, message.Xid, message.RelationIDs)
	case *pglogrepl.LogicalDecodingMessageV2:
		d.handleLogicalMessage(&message.LogicalDecodingMessage)
	}
	return nil
}

func (d *decoder) getRunning(xid uint32) *transaction {
	if d.running[xid] == nil {
		d.running[xid] = &transaction{xid: xid, relations: map[uint32]*relation{}}
	}
	return d.running[xid]
}

// adoptRelations keeps a layout that is newer than that of t. A rollback releases the locks of t, so DDL can precede its commit.
func (d *decoder) adoptRelations(t *transaction) {
	for oid, r := range t.relations {
		if current := d.relations[oid]; current == nil || current.number < r.number {
			d.relations[oid] = r
		}
	}
}

func (d *decoder) handleLogicalMessage(message *pglogrepl.LogicalDecodingMessage) {
	if !message.Transactional || message.Prefix != d.name {
		return
	}
	t := d.current
	t.hasOwnMessage = true
	if len(message.Content) > heartbeatBytes {
		t.patch = slices.Clone(message.Content)
	} else if len(message.Content) == heartbeatBytes && binary.LittleEndian.Uint64(message.Content) == d.nonce {
		t.heartbeatLSN, t.moment = message.LSN, freshness.Moment(binary.LittleEndian.Uint64(message.Content[8:]))
	}
}

// visitBindings passes to visit each table for which a change of a relation at index counts.
func (d *decoder) visitBindings(
	index freshness.CommitIndex, sequence int, relationID uint32, visit func(*binding, *changeLog),
) error {
	r := d.current.relations[relationID]
	if r == nil {
		return fmt.Errorf("the server has not described the relation with oid=%d", relationID)
	}
	bindings := d.listBindings(r)
	d.current.noteUnknownLeaf(r)
	for _, b := range bindings {
		if index < b.startIndex || index >= b.endIndex {
			continue
		}
		log := d.current.getLog(b.table, d.createSpool)
		if b.table.HasLeafIndex {
			log.noteLeaf(relationID, leafChange{sequence: sequence, index: index})
		}
		if b.endIndex == freshness.MaxCommitIndex {
			visit(b, log)
		}
	}
	return nil
}

func (d *decoder) changeRow(ctx context.Context, lsn pglogrepl.LSN, data []byte) error {
	if err := d.row.decode(data, d.isInBlock); err != nil {
		return err
	}
	for _, tuple := range [][]catalog.Field{d.row.oldTuple, d.row.newTuple} {
		if r := d.current.relations[d.row.relationID]; r != nil && len(tuple) != 0 && len(tuple) != len(r.Columns) {
			// A new session receives the layout again.
			return fmt.Errorf("a row of the relation with oid=%d has column_count=%d, expected %d", r.RelationID, len(tuple), len(r.Columns))
		}
	}
	sequence, err := d.countChange(ctx, lsn, d.row.xid)
	if err != nil {
		return err
	}
	index := d.state.computeIndex(lsn)
	return d.visitBindings(index, sequence, d.row.relationID, func(b *binding, log *changeLog) {
		if err := b.logChange(log, index, sequence, &d.row, d.encoding); err != nil {
			log.problem = err.Error()
		}
	})
}

func (d *decoder) truncateTables(ctx context.Context, lsn pglogrepl.LSN, xid uint32, relationIDs []uint32) error {
	sequence, err := d.countChange(ctx, lsn, xid)
	index := d.state.computeIndex(lsn)
	for _, relationID := range relationIDs {
		err = cmp.Or(err, d.visitBindings(index, sequence, relationID, func(b *binding, log *changeLog) {
			if b.table.Shape.IsPartitioned {
				log.problem = "a partition of table " + b.table.Shape.From + " was truncated"
			} else {
				log.appendEntry(sequence, truncateKey, nil, nil)
			}
		}))
	}
	return err
}

package sqlstore

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/betterfield/freshpath/internal/testing/history"
	"github.com/betterfield/freshpath/internal/testing/workload"
)

// indexTimeout exceeds an outage that begins between a commit and its decoding.
const indexTimeout = 30 * time.Second

// lockSQL locks absent keys too. A few hundred buckets fit PostgreSQL's lock table, and their order prevents deadlocks.
const lockSQL = `SELECT pg_advisory_xact_lock(hashtext($1), bucket) FROM (SELECT DISTINCT hashtext(unnest($2::text[])) & 511 AS bucket ORDER BY 1) AS buckets`

var errConflict = errors.New("a row has changed since it was read")

// store reads through a workload.ClientStore, and writes with SQL.
type store struct {
	workload.Store
	database      *Database
	commitTimeout time.Duration
}

// clientSession is a session of a workload.ClientStore.
type clientSession interface {
	workload.Session
	workload.PageReader
	RaiseFloor(path string, index uint64) error
}

type session struct {
	clientSession
	*store
}

// WrapStore returns clients, which must be a workload.ClientStore, with its commits replaced by SQL.
func (d *Database) WrapStore(clients workload.Store, commitTimeout time.Duration) workload.Store {
	return &store{Store: clients, database: d, commitTimeout: commitTimeout}
}

func (s *store) NewSession(regionIndex int) workload.Session {
	return &session{clientSession: s.Store.NewSession(regionIndex).(clientSession), store: s}
}

// Commit raises the session's floors as an application does, from get_floor and not from the commit's own index.
func (s *session) Commit(ctx context.Context, write *history.Write) error {
	d := s.database
	writeID := uint64(d.lastWriteID.Add(1))
	sqlCtx, cancel := context.WithTimeout(ctx, s.commitTimeout)
	defer cancel()
	floor, err := d.runTransaction(sqlCtx, writeID, write)
	if err != nil {
		return err
	}
	ctx, cancel = context.WithTimeout(ctx, indexTimeout)
	defer cancel()
	if write.Index, err = d.commits.waitForEntry(ctx, d.commits.indexes, writeID); err != nil {
		return fmt.Errorf("read the LSN of an acknowledged commit: %w", err)
	}
	write.Outcome = history.OutcomeCommitted
	d.commits.acknowledgedIndex.Store(write.Index)
	for _, mutation := range write.Mutations {
		name, _, _ := strings.Cut(mutation.Key, ":")
		if err := s.RaiseFloor(d.Config.FindTable([]byte(name)).Path.Name, floor); err != nil {
			return err
		}
	}
	return nil
}

// runTransaction leaves write.Outcome unknown once it has sent COMMIT.
func (d *Database) runTransaction(ctx context.Context, writeID uint64, write *history.Write) (floor uint64, err error) {
	write.Outcome = history.OutcomeRejected
	start, err := d.buildStart(ctx, write)
	if err != nil {
		return 0, err
	}
	conn, err := d.writer.Load().pool.Acquire(ctx)
	if err != nil {
		return 0, err
	}
	defer conn.Release()
	if err := conn.SendBatch(ctx, start).Close(); errors.Is(err, errConflict) {
		write.Outcome = history.OutcomeConflict
		_, rollbackErr := conn.Exec(ctx, "ROLLBACK")
		return 0, errors.Join(err, rollbackErr)
	} else if err != nil {
		return 0, err
	}
	batch := &pgx.Batch{}
	for _, mutation := range write.Mutations {
		name, id, _ := strings.Cut(mutation.Key, ":")
		if mutation.IsDelete {
			batch.Queue("DELETE FROM "+d.formatTable(name)+" WHERE id = $1", id)
		} else {
			batch.Queue("INSERT INTO "+d.formatTable(name)+" VALUES ($1, $2, $3) ON CONFLICT (id) DO UPDATE SET value = $2, write_id = $3", id, mutation.Value, writeID)
		}
	}
	batch.Queue("SELECT pg_logical_emit_message(true, $1, concat($2::text, ' ', index_offset)) FROM "+d.Name+".state", d.getSlotName(), strconv.FormatUint(writeID, 10))
	batch.Queue("COMMIT")
	batch.Queue("SELECT " + d.Name + ".get_floor()").QueryRow(func(row pgx.Row) error { return row.Scan(&floor) })
	write.Outcome = history.OutcomeUnknown
	err = conn.SendBatch(ctx, batch).Close()
	return floor, err
}

// buildStart returns the statements that lock the keys of write and fail with errConflict on a false condition.
func (d *Database) buildStart(ctx context.Context, write *history.Write) (_ *pgx.Batch, err error) {
	var keys []string
	for _, mutation := range write.Mutations {
		keys = append(keys, mutation.Key)
	}
	for _, condition := range write.Conditions {
		keys = append(keys, condition.Key)
	}
	batch := &pgx.Batch{}
	batch.Queue("BEGIN")
	batch.Queue(lockSQL, d.Name, keys)
	for _, condition := range write.Conditions {
		var expected uint64
		if condition.Version != 0 {
			if expected, err = d.commits.waitForEntry(ctx, d.commits.writeIDs, condition.Version); err != nil {
				return nil, fmt.Errorf("find the write with version=%d: %w", condition.Version, err)
			}
		}
		name, id, _ := strings.Cut(condition.Key, ":")
		batch.Queue("SELECT coalesce((SELECT write_id FROM "+d.formatTable(name)+" WHERE id = $1), 0)", id).QueryRow(func(row pgx.Row) error {
			var actual uint64
			if err := row.Scan(&actual); err != nil || actual == expected {
				return err
			}
			return errConflict
		})
	}
	return batch, nil
}

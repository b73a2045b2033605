// Package bulk writes a sequence of rows through the Go client, in throttled transactions.
package bulk

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/watch"
)

const (
	maxBatchRows  = 2000
	maxBatchBytes = 1 << 20
	// batchesPerSecond is how many transactions share a low rate.
	batchesPerSecond = 10
	// unavailableTimeout is how long a transaction is repeated while it is certain that it has not committed.
	unavailableTimeout = time.Minute
	retryDelay         = 200 * time.Millisecond
)

// Options configure a Writer.
type Options struct {
	// RowsPerSecond is zero for no limit.
	RowsPerSecond int
	// RestoreRunID, unless it is empty, commits as that run of a restore, and skips the rows whose keys exist.
	RestoreRunID string
	// GetRequestID, if set, returns the ID of the next transaction, which no earlier one may have.
	GetRequestID func() string
	// OnCommit receives the number of rows that a transaction has written or skipped.
	OnCommit func(rowCount int) error
}

// Writer commits one transaction at a time, so the last row of a key counts.
type Writer struct {
	options   Options
	session   *freshpath.Session
	limiter   *rate.Limiter
	rows      []row
	byteCount int
	// LastIndex is the commit index of the latest transaction.
	LastIndex uint64
	// LastKey is a key that the latest transaction of a restore has written. No one else can write meanwhile,
	// so its version is LastIndex unless the source has been rolled back.
	LastKey string
}

type row struct {
	key   string
	value []byte
}

// NewWriter returns a Writer that commits in session.
func NewWriter(session *freshpath.Session, options Options) *Writer {
	limiter := rate.NewLimiter(rate.Inf, maxBatchRows)
	if options.RowsPerSecond > 0 {
		limiter = rate.NewLimiter(rate.Limit(options.RowsPerSecond), min(max(options.RowsPerSecond/batchesPerSecond, 1), maxBatchRows))
	}
	return &Writer{options: options, session: session, limiter: limiter}
}

// AddRow keeps value, and commits once a transaction is full.
func (w *Writer) AddRow(ctx context.Context, key, value []byte) error {
	w.rows, w.byteCount = append(w.rows, row{string(key), value}), w.byteCount+2*len(key)+len(value)
	if len(w.rows) < w.limiter.Burst() && w.byteCount < maxBatchBytes {
		return nil
	}
	return w.Flush(ctx)
}

// Flush commits the remaining rows.
func (w *Writer) Flush(ctx context.Context) error {
	if len(w.rows) == 0 {
		return nil
	}
	if err := w.limiter.WaitN(ctx, len(w.rows)); err != nil {
		return err
	}
	if err := w.commitRows(ctx); err != nil {
		return err
	}
	rowCount := len(w.rows)
	w.rows, w.byteCount = w.rows[:0], 0
	return w.options.OnCommit(rowCount)
}

func (w *Writer) commitRows(ctx context.Context) error {
	existingKeys := map[string]bool{}
	for deadline := time.Now().Add(unavailableTimeout); ; {
		var operations []freshpath.Operation
		var writtenKey string
		for _, row := range w.rows {
			if existingKeys[row.key] {
				continue
			}
			operations = append(operations, freshpath.Set(row.key, row.value))
			if w.options.RestoreRunID != "" {
				operations = append(operations, freshpath.IfVersion(row.key, 0))
				writtenKey = row.key
			}
		}
		if len(operations) == 0 {
			return nil
		}
		if w.LastKey != "" {
			operations = append(operations, freshpath.IfVersion(w.LastKey, w.LastIndex))
		}
		if w.options.RestoreRunID != "" {
			operations = append(operations, setUnusedID(commit.NewRestoreID(w.options.RestoreRunID)))
		} else if w.options.GetRequestID != nil {
			operations = append(operations, setUnusedID([]byte(w.options.GetRequestID())))
		}
		index, err := w.session.Commit(ctx, operations...)
		if conflictError, isConflict := errors.AsType[*freshpath.ConflictError](err); isConflict {
			for _, conflict := range conflictError.Conflicts {
				if conflict.Key == w.LastKey {
					return fmt.Errorf("the source has lost commit_index=%d of this run", w.LastIndex)
				}
				existingKeys[conflict.Key] = true
			}
		} else if !errors.Is(err, freshpath.ErrUnavailable) || time.Now().After(deadline) || !watch.Sleep(ctx, retryDelay) {
			if err == nil {
				w.LastIndex, w.LastKey = index, writtenKey
			}
			return err
		}
	}
}

// setUnusedID takes an ID with which nothing has committed, so a refusal stays freshpath.ErrUnavailable.
func setUnusedID(id []byte) freshpath.Operation {
	return func(request *commit.Request) { request.ID, request.IsFirstAttempt = id, true }
}

// FenceRequestID returns once a transaction that another process sent with id has committed, or never can.
// It spends id on the deletion of a new random key of table.
func FenceRequestID(ctx context.Context, session *freshpath.Session, id, table string) error {
	_, err := session.Commit(ctx, freshpath.Delete(table+":"+rand.Text()), setUnusedID([]byte(id)))
	if errors.Is(err, freshpath.ErrInvalid) {
		return nil // The ID belongs to the other transaction.
	}
	return err
}

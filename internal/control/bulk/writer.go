// Package bulk writes a sequence of rows through the Go client, in a chain of throttled transactions.
package bulk

import (
	"context"
	"crypto/rand"
	"errors"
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
	batchesPerSecond   = 10
	unavailableTimeout = time.Minute
	retryDelay         = 200 * time.Millisecond
)

// Options configure a Writer.
type Options struct {
	// RowsPerSecond is zero for no limit.
	RowsPerSecond int
	// Marker is the end of the chain. The Writer advances it before each OnCommit.
	Marker *Marker
	// GetRequestID returns the ID of the next transaction, which no earlier one may have.
	GetRequestID func() []byte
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
	return &Writer{options: options, session: session, limiter: limiter, LastIndex: options.Marker.Version}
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
func (w *Writer) Flush(ctx context.Context) error { return w.commitRows(ctx, true) }

// Finish is the last Flush. It writes no marker for a chain of one transaction, which cannot be lost in part.
func (w *Writer) Finish(ctx context.Context) error {
	return w.commitRows(ctx, w.options.Marker.Sequence > 0)
}

func (w *Writer) commitRows(ctx context.Context, writesMarker bool) error {
	if len(w.rows) == 0 {
		return nil
	}
	if err := w.limiter.WaitN(ctx, len(w.rows)); err != nil {
		return err
	}
	marker, operations := w.options.Marker, []freshpath.Operation{setUnusedID(w.options.GetRequestID())}
	for _, row := range w.rows {
		operations = append(operations, freshpath.Set(row.key, row.value))
	}
	if writesMarker {
		operations = append(marker.appendRemoval(operations...), freshpath.Set(marker.buildSuccessor(0).GetKey(), nil))
	}
	index, err := commitWithRetries(ctx, w.session, operations...)
	if err != nil {
		return marker.wrapConflict(err)
	}
	if w.LastIndex = index; writesMarker {
		*marker = marker.buildSuccessor(index)
	}
	rowCount := len(w.rows)
	w.rows, w.byteCount = w.rows[:0], 0
	return w.options.OnCommit(rowCount)
}

// commitWithRetries repeats a transaction that has certainly not committed, for up to unavailableTimeout.
func commitWithRetries(ctx context.Context, s *freshpath.Session, operations ...freshpath.Operation) (uint64, error) {
	for deadline := time.Now().Add(unavailableTimeout); ; {
		index, err := s.Commit(ctx, operations...)
		if !errors.Is(err, freshpath.ErrUnavailable) || time.Now().After(deadline) || !watch.Sleep(ctx, retryDelay) {
			return index, err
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

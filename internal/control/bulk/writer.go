// Package bulk writes rows with distinct keys through the Go client, in chains of throttled transactions.
package bulk

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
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
	// maxChainCount transactions in flight carry 500,000 rows/s at a latency of 100 ms.
	maxChainCount = 32
	// A latency above maxLatency halves the window, so that no transaction expires in a queue of the Writer's own.
	maxLatency = 500 * time.Millisecond
	// reportInterval bounds the age of the last OnCommit while the window has space.
	reportInterval     = 50 * time.Millisecond
	unavailableTimeout = time.Minute
	retryDelay         = 200 * time.Millisecond
)

// Options configure a Writer.
type Options struct {
	// RowsPerSecond is zero for no limit.
	RowsPerSecond int
	// Markers are the ends of the chains, each of which has at most one transaction in flight. The Writer advances them
	// before each OnCommit, and continues a chain only after that call.
	Markers []Marker
	// GetRequestID returns the ID of the transaction that follows a marker, which no earlier one may have.
	GetRequestID func(Marker) []byte
	// OnCommit receives the number of further rows that have committed, after all that precede them.
	OnCommit func(rowCount int) error
}

// Writer commits several transactions at a time, in any order. Any error ends it, and Stop must follow its last use.
type Writer struct {
	options   Options
	session   *freshpath.Session
	limiter   *rate.Limiter
	rows      []commit.Write
	byteCount int
	// inFlight is oldest first, and has at most window elements.
	inFlight   []*transaction
	window     int
	reportedAt time.Time
	// retryCtx ends with Stop.
	retryCtx    context.Context
	stopRetries context.CancelFunc
	// LastIndex is the highest commit index of a transaction.
	LastIndex uint64
}

// transaction has its results once done is closed.
type transaction struct {
	chainIndex, rowCount int
	writesMarker         bool
	done                 chan struct{}
	index                uint64
	latency              time.Duration
	err                  error
}

// NewWriter returns a Writer that commits in session.
func NewWriter(ctx context.Context, session *freshpath.Session, options Options) *Writer {
	w := &Writer{options: options, session: session, limiter: rate.NewLimiter(rate.Inf, maxBatchRows), window: 1}
	if options.RowsPerSecond > 0 {
		batchRows := min(max(options.RowsPerSecond/batchesPerSecond, 1), maxBatchRows)
		w.limiter = rate.NewLimiter(rate.Limit(options.RowsPerSecond), batchRows)
	}
	_, latest := buildRemovals(options.Markers)
	w.LastIndex = latest.Version
	w.retryCtx, w.stopRetries = context.WithCancel(ctx)
	return w
}

// AddRow keeps key, which no other row may have, and value. It starts a transaction once that is full.
func (w *Writer) AddRow(ctx context.Context, key, value []byte) error {
	if w.rows == nil {
		w.rows = make([]commit.Write, 0, w.limiter.Burst())
	}
	w.rows, w.byteCount = append(w.rows, commit.Write{Key: key, Value: value}), w.byteCount+2*len(key)+len(value)
	if len(w.rows) < cap(w.rows) && w.byteCount < maxBatchBytes {
		return nil
	}
	return w.startTransaction(ctx, true)
}

// Flush commits the remaining rows.
func (w *Writer) Flush(ctx context.Context) error { return w.commitRemainingRows(ctx, true) }

// Finish is the last Flush. It writes no marker for a load of one transaction, which cannot be lost in part.
func (w *Writer) Finish(ctx context.Context) error {
	return w.commitRemainingRows(ctx, w.LastIndex > 0 || len(w.inFlight) > 0)
}

// Stop waits for the transactions in flight, so that none commits after a later write of the caller.
func (w *Writer) Stop() {
	w.stopRetries()
	for _, started := range w.inFlight {
		<-started.done
	}
}

// JoinChains follows a Flush, and replaces all markers by one. That is empty if no row was written.
func (w *Writer) JoinChains(ctx context.Context) (Marker, error) {
	operations, latest := buildRemovals(w.options.Markers)
	if len(operations) == 0 {
		return latest, nil
	}
	successorKey := latest.buildSuccessor(0).GetKey()
	operations = append(operations, setUnusedID(w.options.GetRequestID(latest)), freshpath.Set(successorKey, nil))
	index, err := commitWithRetries(ctx, ctx, w.session, operations...)
	return latest.buildSuccessor(index), latest.wrapConflict(err)
}

func (w *Writer) commitRemainingRows(ctx context.Context, writesMarker bool) error {
	if len(w.rows) > 0 {
		if err := w.startTransaction(ctx, writesMarker); err != nil {
			return err
		}
	}
	return w.collectResults(0)
}

func (w *Writer) startTransaction(ctx context.Context, writesMarker bool) (err error) {
	if err := w.limiter.WaitN(ctx, len(w.rows)); err != nil {
		return err
	}
	// Half of a window shares one OnCommit, which can sync a file.
	for err == nil && len(w.inFlight) >= w.window {
		err = w.collectResults(w.window / 2)
	}
	if err == nil && time.Since(w.reportedAt) >= reportInterval {
		err = w.collectResults(len(w.inFlight))
	}
	if err != nil {
		return err
	}
	started := &transaction{rowCount: len(w.rows), writesMarker: writesMarker, done: make(chan struct{})}
	for slices.ContainsFunc(w.inFlight, func(other *transaction) bool { return other.chainIndex == started.chainIndex }) {
		started.chainIndex++
	}
	marker, rows := w.options.Markers[started.chainIndex], w.rows
	operations := []freshpath.Operation{setUnusedID(w.options.GetRequestID(marker))}
	if writesMarker {
		operations = append(marker.appendRemoval(operations...), freshpath.Set(marker.buildSuccessor(0).GetKey(), nil))
	}
	operations = append(operations, func(request *commit.Request) { request.Writes = append(request.Writes, rows...) })
	w.rows, w.byteCount, w.inFlight = nil, 0, append(w.inFlight, started)
	go func() {
		defer close(started.done)
		startedAt := time.Now()
		started.index, started.err = commitWithRetries(ctx, w.retryCtx, w.session, operations...)
		started.latency = time.Since(startedAt)
	}()
	return nil
}

func (t *transaction) isDone() bool {
	select {
	case <-t.done:
		return true
	default:
		return false
	}
}

// collectResults waits until at most maxCount transactions are in flight, and reports those that have committed.
func (w *Writer) collectResults(maxCount int) (err error) {
	rowCount := 0
	for len(w.inFlight) > maxCount || len(w.inFlight) > 0 && w.inFlight[0].isDone() {
		oldest := w.inFlight[0]
		marker := &w.options.Markers[oldest.chainIndex]
		<-oldest.done
		if err = marker.wrapConflict(oldest.err); err != nil {
			break
		}
		if oldest.writesMarker {
			*marker = marker.buildSuccessor(oldest.index)
		}
		if w.window = min(w.window+1, len(w.options.Markers)); oldest.latency > maxLatency {
			w.window = max(1, w.window/2)
		}
		w.inFlight, w.LastIndex, rowCount = w.inFlight[1:], max(w.LastIndex, oldest.index), rowCount+oldest.rowCount
	}
	if rowCount == 0 {
		return err
	}
	w.reportedAt = time.Now()
	return errors.Join(err, w.options.OnCommit(rowCount))
}

// commitWithRetries repeats a transaction that has certainly not committed, for up to unavailableTimeout and until
// retryCtx ends.
func commitWithRetries(
	ctx, retryCtx context.Context, s *freshpath.Session, operations ...freshpath.Operation,
) (uint64, error) {
	for deadline := time.Now().Add(unavailableTimeout); ; {
		index, err := s.Commit(ctx, operations...)
		if !errors.Is(err, freshpath.ErrUnavailable) || time.Now().After(deadline) || !watch.Sleep(retryCtx, retryDelay) {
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

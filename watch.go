package freshpath

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/client"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/rowwatch"
)

// maxStepDelay is how long a state may wait for a slow caller before it is merged with the later ones.
const maxStepDelay = 100 * time.Millisecond

// Target is what a watch follows: a result of Key or Prefix.
type Target struct {
	text     string
	isPrefix bool
}

// Key is the Target of one row of a table or a view.
func Key(key string) Target { return Target{text: key} }

// Prefix is the Target of the rows that GetRange reads for prefix, or of the rows of a computed view with it.
func Prefix(prefix string) Target { return Target{text: prefix, isPrefix: true} }

// Change is a row that differs from the previous State.
type Change struct {
	Row
	// Found is false for a row that no longer exists.
	Found bool
}

// State is all rows of a watch at AsOf. The fields from AsOf on are as in Result.
type State struct {
	// Rows holds the rows that exist, by key. The watch updates this map, so it is valid until the next iteration.
	// Values must not be modified.
	Rows map[string]Row
	// Changes lead from the previous State to this one. They are empty if only the age has changed.
	Changes    []Change
	AsOf       uint64
	Age, TTL   time.Duration
	MeasuredAt time.Time
	Degraded   bool
}

// Watch yields the current rows of targets, and then their state after each transaction that changes them. A watcher
// that is slow, or whose cache fails, gets several transactions as one. Without changes a State follows at least every
// second. The tightest budget of the targets applies, and each State raises the session's floors.
//
// When the last State passes its budget by this process's clock, Watch yields a Degraded one if the policy allows, and
// otherwise an error that matches ErrStale. It then goes on, and yields a State as soon as it can. Any other error is
// the last item: ErrInvalid, ErrUnauthorized, ErrUnavailable after Client.Close, or that of ctx.
//
// A TTL is at most 5 s, because the budget can change. If the caller has been busy for most of that, Watch first waits
// for a later State, for at most 1 s plus Options.ReadTimeout, unless no cache has answered meanwhile.
func (s *Session) Watch(ctx context.Context, targets []Target, options ...ReadOption) iter.Seq2[State, error] {
	return func(yield func(State, error) bool) {
		w := &sessionWatch{session: s, yield: yield, rows: map[string]Row{}, pending: map[string]Change{}}
		if err := w.run(ctx, targets, options); err != nil {
			yield(State{}, err)
		}
	}
}

// sessionWatch is one iteration of Session.Watch.
type sessionWatch struct {
	session *Session
	yield   func(State, error) bool
	watcher client.Watcher
	// rows are those of the last State. pending holds the later ones, which replace all of them if isReset.
	rows    map[string]Row
	pending map[string]Change
	isReset bool
	// changes are those of rows that the caller has not seen.
	changes []Change
	// watermark is that of the last State, and status what the caller was last told.
	watermark lookup.Answer
	status    freshness.Status
	// refusal is the last one since that State.
	refusal lookup.Answer
	// expiry fires when status changes without an update.
	expiry *time.Timer
	// probe runs probeCaches during a long loop body, which isBusy marks.
	probe  *time.Timer
	isBusy atomic.Bool
}

type watchReply struct {
	update     rowwatch.Update
	err        error
	receivedAt clock.Time
}

func (w *sessionWatch) prepareWatcher(ctx context.Context, targets []Target, options []ReadOption) error {
	if err := rowwatch.CheckTargetCount(len(targets)); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	var option ReadOption
	for _, next := range options {
		option = option.mergeWith(next)
	}
	request := &w.watcher.Request
	w.watcher.Router, request.Budget, request.Reserve = w.session.client.router, option.budget, client.RequestedReserve
	for _, target := range targets {
		request.Targets = append(request.Targets, rowwatch.Target{Key: []byte(target.text), IsPrefix: target.isPrefix})
	}
	if err := w.watcher.ResolveTables(ctx); err != nil {
		return err
	}
	for _, table := range w.watcher.Tables {
		request.Floor = max(request.Floor, w.session.floors.ComputeTableFloor(table))
	}
	return nil
}

// run returns nil if the caller has ended the iteration.
func (w *sessionWatch) run(ctx context.Context, targets []Target, options []ReadOption) error {
	if err := w.prepareWatcher(ctx, targets, options); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// An update is requested only while the caller waits, so that none ages behind a slow one.
	requests, replies := make(chan struct{}), make(chan watchReply, 1)
	defer close(requests)
	go func() {
		defer w.watcher.Close()
		for range requests {
			update, err := w.watcher.ReadUpdate(ctx)
			replies <- watchReply{update, err, w.session.client.clock.Now()}
		}
	}()
	w.status, w.expiry = freshness.StatusFresh, time.NewTimer(w.session.client.options.ReadTimeout)
	defer w.expiry.Stop()
	w.probe = time.AfterFunc(freshness.LimitsLease, func() { w.probeCaches(ctx) })
	w.probe.Stop()
	w.refusal.RefuseWithCode(lookup.CodeDeadlineExceeded, "no cache has sent the rows of the watch in time")
	for requests <- struct{}{}; ; {
		select {
		case <-w.expiry.C:
			if !w.yieldState() {
				return nil
			}
		case reply := <-replies:
			if reply.err != nil || !w.applyUpdate(&reply.update, reply.receivedAt) {
				return reply.err
			}
			requests <- struct{}{}
		}
	}
}

// applyUpdate reports whether the iteration continues.
func (w *sessionWatch) applyUpdate(update *rowwatch.Update, receivedAt clock.Time) bool {
	wasBehind := w.watcher.Interval != 0
	w.watcher.Interval = 0
	if update.IsReset {
		w.pending, w.isReset = map[string]Change{}, true
	}
	for i := range update.Steps {
		step := &update.Steps[i]
		for _, row := range step.Rows {
			changed := Change{Row: Row{Key: string(row.Key), Version: uint64(row.Version)}, Found: row.Found}
			if row.Found {
				// A part of the reply would retain all of it.
				changed.Value = bytes.Clone(row.Value)
			}
			w.pending[changed.Key] = changed
		}
		now := w.session.client.clock.Now()
		status, _ := step.Watermark.Classify(now, 0)
		switch isLast := i == len(update.Steps)-1; {
		case step.Watermark.Code == lookup.CodeInvalidFloor && w.refusal.Code != lookup.CodeInvalidFloor:
			// The caller must start a new session, so this is yielded even after another refusal.
			if w.refusal, w.watermark, w.status = step.Watermark, (lookup.Answer{}), freshness.StatusFresh; !w.yieldState() {
				return false
			}
		case step.Watermark.State == lookup.StateRefused:
			if w.refusal = step.Watermark; RefusalCode(w.refusal.Code.String()) == RefusalRowFailed {
				// No policy degrades a failed row, so the last State ends with its budget.
				if w.watermark.Limits.MaxStale = 0; w.status == freshness.StatusDegraded && !w.yieldState() {
					return false
				}
			}
		case now.Sub(receivedAt) > maxStepDelay:
			// The settings or the credential can have changed meanwhile. The next update follows at once.
			w.watcher.Interval = time.Nanosecond
		case status == freshness.StatusFresh && !wasBehind || status != freshness.StatusRefused && isLast:
			w.watermark, w.refusal = step.Watermark, lookup.Answer{}
			w.raiseFloors()
			if w.commitPending(); !w.yieldState() {
				return false
			}
		}
	}
	return true
}

func (w *sessionWatch) raiseFloors() {
	floors, tables := &w.session.floors, w.watcher.Tables
	for i, table := range tables {
		if i == 0 || table != tables[i-1] {
			floors.RaiseFloor(table.Path, w.watermark.AsOf)
		}
	}
	floors.CoverMovedTables(w.watcher.Routes, w.watermark.AsOf)
}

// commitPending moves the pending rows to w.rows.
func (w *sessionWatch) commitPending() {
	if w.isReset {
		for key := range w.rows {
			if _, isKept := w.pending[key]; !isKept {
				w.pending[key] = Change{Row: Row{Key: key}}
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(w.pending)) {
		next := w.pending[key]
		previous, wasFound := w.rows[key]
		if next.Found != wasFound || next.Version != previous.Version || !bytes.Equal(next.Value, previous.Value) {
			w.changes = append(w.changes, next)
		}
		if w.rows[key] = next.Row; !next.Found {
			delete(w.rows, key)
		}
	}
	if w.isReset = false; len(w.pending) > 0 {
		w.pending = map[string]Change{}
	}
}

// yieldState labels the rows as its last step, and reports whether the iteration continues.
func (w *sessionWatch) yieldState() bool {
	measuredAt, now := w.session.client.readClocks()
	status, age := w.watermark.Classify(now, 0)
	previous, limits := w.status, w.watermark.Limits
	switch w.status = status; status {
	case freshness.StatusFresh:
		w.expiry.Reset(limits.Budget - age)
	case freshness.StatusDegraded:
		w.expiry.Reset(limits.MaxStale - age)
	default:
		w.expiry.Stop()
		cause := &w.refusal
		if cause.State != lookup.StateRefused {
			cause = &w.watermark
		}
		refusal := &RefusalError{Code: RefusalCode(cause.GetRefusalCode().String()), Reason: cause.DescribeRefusal(age)}
		if cause == &w.watermark && limits.Budget > freshness.LimitsLease {
			// That is the end of a lease, which the path's budget can exceed.
			refusal.Reason = fmt.Sprintf("no cache has sent a watermark within the TTL of the last state: age=%v", age.Round(time.Millisecond))
		}
		return previous == freshness.StatusRefused || w.yield(State{}, refusal)
	}
	changes := w.changes
	w.changes = nil
	// A lower budget is not that of a lease.
	hasLease := status == freshness.StatusFresh && limits.Budget >= freshness.LimitsLease
	if hasLease {
		w.isBusy.Store(true)
		w.probe.Reset(freshness.LimitsLease / 2)
	}
	shouldContinue := w.yield(State{
		Rows: w.rows, Changes: changes, AsOf: uint64(w.watermark.AsOf), Age: age, TTL: limits.ComputeTTL(status, age),
		MeasuredAt: measuredAt, Degraded: status == freshness.StatusDegraded,
	}, nil)
	if hasLease {
		w.isBusy.Store(false)
		w.probe.Stop()
		w.allowRenewal(limits.Budget-age, w.session.client.clock.Now().Sub(now))
	}
	return shouldContinue
}

// probeCaches finds out whether a cache answers, in place of the polls that a busy caller does not send.
func (w *sessionWatch) probeCaches(ctx context.Context) {
	if w.isBusy.Load() && ctx.Err() == nil {
		w.session.client.router.ProbeCaches(ctx)
		w.probe.Reset(rowwatch.MaxInterval)
	}
}

// allowRenewal delays the report of an expiry until a poll can have renewed the lease, because none is sent while the
// caller is busy. The delay is at most busyDuration, ends one lease after a cache last answered, and changes no label.
func (w *sessionWatch) allowRenewal(ttl, busyDuration time.Duration) {
	owner := w.session.client
	silence := min(busyDuration, owner.router.MeasureSilence())
	timeout := min(busyDuration, rowwatch.MaxInterval+owner.options.ReadTimeout, freshness.LimitsLease-silence)
	if busyDuration > freshness.LimitsLease/2 && timeout > ttl-busyDuration {
		w.expiry.Reset(timeout)
	}
}

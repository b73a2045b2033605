package forwarding

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/config/environment"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/replication/members"
	"github.com/betterfield/freshpath/internal/transport/routing"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	// resultTimeout is the time from a submission to its result, less the lateness of timers.
	resultTimeout      = 2400 * time.Millisecond
	interactiveTimeout = 2100 * time.Millisecond
	bulkTimeout        = 1800 * time.Millisecond

	// A transaction that follows maxInteractiveDepth unanswered ones is bulk, whatever its size.
	maxInteractiveDepth = 128

	maxPooledBufferBytes = 1 << 20
)

var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

// Forwarder is the commit.Committer of a cache.
type Forwarder struct {
	// GetStreamAge, if set before Run, returns the age of the cache's oldest stream. Bulk
	// transactions are slowed, never stopped, while it is high.
	GetStreamAge func() time.Duration

	env     *environment.Environment
	session uint64
	wakeups chan struct{}

	outcomeCounts [commit.OutcomeInvalid + 1]prometheus.Counter
	resendCount   prometheus.Counter

	// mutex guards the fields below and those of every sequence. No result is reported under it.
	mutex sync.Mutex
	localTime
	isStopped         bool
	interactive, bulk lane
	claims            map[string]leader
	// leader is the zero value while none is known.
	leader      leader
	lastReplyAt time.Time
	knownIndex  freshness.CommitIndex

	lastNumber uint64
	// inFlight holds numbered batches in order. Its first one is unresolved.
	inFlight                       []*pendingBatch
	inFlightCost, inFlightBulkCost int
	// epoch increases whenever the unresolved batches must be sent again, not before resumeAt.
	epoch, sentEpoch uint64
	resumeAt         time.Time
	nextExpiryAt     time.Time
	window           bulkWindow
	nextBulkAt       time.Time
}

// New returns a Forwarder that connects in Run.
func New(env *environment.Environment) *Forwarder {
	now := env.Clock.Now()
	f := &Forwarder{
		localTime: localTime{startedAt: now, observedAt: now, drainedAt: now},
		env:       env, session: rand.Uint64(), wakeups: make(chan struct{}, 1), claims: map[string]leader{},
		interactive: lane{timeout: interactiveTimeout}, bulk: lane{isBulk: true, timeout: bulkTimeout}, window: newBulkWindow(),
	}
	f.registerMetrics()
	return f
}

func (f *Forwarder) registerMetrics() {
	metrics := promauto.With(f.env.Metrics)
	outcomes := metrics.NewCounterVec(prometheus.CounterOpts{Name: "freshpath_forwarding_transactions_total", Help: "Transactions that this cache took, by outcome."}, []string{"outcome"})
	for outcome, name := range [len(f.outcomeCounts)]string{"unknown", "committed", "conflict", "unavailable", "invalid"} {
		f.outcomeCounts[outcome] = outcomes.WithLabelValues(name)
	}
	f.resendCount = metrics.NewCounter(prometheus.CounterOpts{Name: "freshpath_forwarding_resent_batches_total", Help: "Batches sent again after a leader change, a lost connection or a rejection."})
	addGauge := func(name, help string, getValue func() int) {
		metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			return float64(getValue())
		})
	}
	addGauge("freshpath_forwarding_queued_bytes", "Transactions that wait on this cache.", func() int { return f.interactive.cost + f.bulk.cost })
	addGauge("freshpath_forwarding_bulk_window_bytes", "Limit of the bulk transactions that wait for the source's reply.", func() int { return f.window.limit })
}

// Run works until ctx ends, and then fails every transaction that has no result.
func (f *Forwarder) Run(ctx context.Context) error {
	pool := routing.NewPool(f.env.Endpoint, wire.ServiceCommit, f.env.Clock)
	defer pool.Close()
	var sender sync.WaitGroup
	defer sender.Wait()
	sender.Go(func() { f.runSender(ctx) })
	sender.Go(func() { f.watchClock(ctx) })
	members.RunForEach(ctx, f.env.Topology, func(ctx context.Context, node topology.Node) {
		f.watchMember(ctx, pool.GetPeer(node.NodeAddress), node)
	})
	return nil
}

// NewSequence implements commit.Committer.
func (f *Forwarder) NewSequence() commit.Sequence { return &sequence{forwarder: f} }

// sequence keeps its order across the lanes by two rules: a transaction follows its predecessors
// into the bulk lane, and no bulk batch leaves while an interactive one waits.
type sequence struct {
	forwarder                     *Forwarder
	pendingCount, queuedBulkCount int
}

// Submit implements commit.Sequence.
func (s *sequence) Submit(request *commit.Request, onResult func(commit.Result)) {
	f := s.forwarder
	if err := f.env.Config.Load().ValidateCommit(request); err != nil {
		f.outcomeCounts[commit.OutcomeInvalid].Inc()
		onResult(commit.Result{Outcome: commit.OutcomeInvalid, Reason: err.Error()})
		return
	}
	entry := submission{sequence: s, onResult: onResult, mayBeRetry: len(request.ID) > 0 && !request.IsFirstAttempt}
	if f.env.Config.Load().Restore.IsRunning && !request.IsRestore() {
		f.reportFailure(entry, false, config.RestoringReason)
		return
	}
	buffer := bufferPool.Get().(*[]byte)
	*buffer = request.AppendTo((*buffer)[:0])
	refusal := f.enqueueRequest(request, *buffer, entry)
	if cap(*buffer) <= maxPooledBufferBytes {
		bufferPool.Put(buffer)
	}
	if refusal.Reason != "" {
		f.reportRefusal(entry, false, refusal)
	}
}

// enqueueRequest returns why the request was not queued, or a result without a Reason. The batch's
// timeout starts before the expiry is checked, so that no pause falls between them.
func (f *Forwarder) enqueueRequest(request *commit.Request, encodedRequest []byte, entry submission) (refusal commit.Result) {
	now := time.Now()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	target := &f.interactive
	if s := entry.sequence; s.queuedBulkCount > 0 || s.pendingCount >= maxInteractiveDepth || request.ComputeBulkBytes() > 0 {
		target = &f.bulk
	}
	switch refusal = f.checkExpiry(request); {
	case refusal.Reason != "":
		return refusal
	case f.isStopped:
		return commit.Result{Reason: reasonStopped}
	case target.cost >= maxLaneCost:
		return commit.Result{Reason: fmt.Sprintf("overloaded: queued_bytes=%d wait for the source on this cache, the limit is %d", target.cost, maxLaneCost)}
	case len(target.batches) == 0:
		f.wakeSender()
	}
	entry.sequence.pendingCount++
	target.addRequest(encodedRequest, len(request.Conditions)+len(request.Writes), entry, now)
	return refusal
}

func (f *Forwarder) reportFailure(entry submission, mayCommit bool, reason string) {
	f.reportRefusal(entry, mayCommit, commit.Result{Reason: reason})
}

// reportRefusal reports result, whose Outcome stays unknown unless no attempt can commit.
func (f *Forwarder) reportRefusal(entry submission, mayCommit bool, result commit.Result) {
	switch {
	case mayCommit:
	case entry.mayBeRetry:
		result.Reason += "; this attempt wrote nothing, but an earlier one with the same ID may have"
	default:
		result.Outcome = commit.OutcomeUnavailable
	}
	f.outcomeCounts[result.Outcome].Inc()
	entry.onResult(result)
}

func (f *Forwarder) wakeSender() {
	select {
	case f.wakeups <- struct{}{}:
	default:
	}
}

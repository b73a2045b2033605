package write

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/commit"
)

const (
	// A transaction that follows maxInteractiveDepth unanswered ones is bulk, whatever its size.
	maxInteractiveDepth = 128

	reasonStopped        = "the cache is stopping"
	reasonAwaitsSettings = "the cache has not confirmed its settings"
	// Redis clients that do not pass JSONERRORS read cache_time from this text.
	reasonExpiry = "the attempt has expired, or its expiry is for another cache: cache_time="
)

var (
	reasonDeadline = fmt.Sprintf("the transaction did not reach the source's log within %v of its arrival", commit.MaxOrderingDelay)
	bufferPool     = sync.Pool{New: func() any { return new([]byte) }}
)

// Forwarder is the commit.Committer of a cache. No result is reported under its mutex.
type Forwarder struct {
	// GetStreamAge, if set before Run, returns the age of the cache's base stream.
	GetStreamAge func() time.Duration

	*uplink
	// clockID and startedAt define the clock of commit.Request.Expiry.
	clockID       atomic.Uint64
	startedAt     clock.Time
	outcomeCounts [commit.OutcomeInvalid + 1]prometheus.Counter
	// expiredCount is for attempts that their own expiry refused on arrival, as it does a healthy client's first one.
	expiredCount prometheus.Counter
	resendCount  prometheus.Counter

	isStopped bool
	lanes     [laneCount]lane
	// needsResend says that the route does not carry the unresolved batches.
	needsResend bool
	attempts    []attempt
	history     writeHistory
	// challengedAt is when the leader last asked for a confirmation.
	challengedAt clock.Time
	// stalledAt is the last step at which the route's link was stalled, and stalledTerm the term of that route.
	stalledAt   clock.Time
	stalledTerm uint64
}

// New returns a Forwarder that connects in Run.
func New(env *environment.Environment) *Forwarder {
	now, session := env.Clock.Now(), rand.Uint64()
	f := &Forwarder{startedAt: now, challengedAt: math.MinInt64, stalledAt: math.MinInt64}
	f.clockID.Store(session | 1)
	f.uplink = newUplink(env, f.handleReply)
	f.history.reset(0, now, now)
	f.history.maxKeyCount = maxCacheHistoryKeys
	f.onFreeze = f.correctForFreeze
	f.lanes[laneInteractive].session, f.lanes[laneBulk].session = session&^laneBulk, session|laneBulk
	f.registerMetrics()
	return f
}

func (f *Forwarder) registerMetrics() {
	metrics := promauto.With(f.env.Metrics)
	outcomes := metrics.NewCounterVec(prometheus.CounterOpts{Name: "freshpath_forwarding_transactions_total", Help: "Transactions that this cache took, by outcome."}, []string{"outcome"})
	for outcome, name := range [len(f.outcomeCounts)]string{"unknown", "committed", "conflict", "unavailable", "invalid"} {
		f.outcomeCounts[outcome] = outcomes.WithLabelValues(name)
	}
	f.expiredCount = outcomes.WithLabelValues("expired")
	f.resendCount = metrics.NewCounter(prometheus.CounterOpts{Name: "freshpath_forwarding_resent_batches_total", Help: "Batches sent again after a change of the leader or the gateway."})
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "freshpath_forwarding_queued_bytes", Help: "Transactions without a result, which wait on this cache or in the leader's queue."}, func() float64 {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		interactive, bulk := &f.lanes[laneInteractive], &f.lanes[laneBulk]
		return float64(interactive.queuedCost + interactive.sentCost + bulk.queuedCost + bulk.sentCost)
	})
}

// Run works until ctx ends, and then fails every transaction that has no result.
func (f *Forwarder) Run(ctx context.Context) error {
	f.run(ctx, f.runStep)
	f.mutex.Lock()
	f.isStopped = true
	f.mutex.Unlock()
	f.runStep()
	return nil
}

// NewSequence implements commit.Committer.
func (f *Forwarder) NewSequence() commit.Sequence { return &sequence{forwarder: f} }

// sequence keeps its order across the lanes by two rules: a transaction follows its unresolved
// predecessors into the bulk lane, and a bulk Batch applies only after its Predecessor.
type sequence struct {
	forwarder     *Forwarder
	pendingCounts [laneCount]int32
	resolvedCount uint64
	// The connection was open after its first verifiedCount submissions. Probes run while that is below unverifiedCount.
	verifiedCount, unverifiedCount uint64
	// followsConditionalHead says that the last submission had no unresolved predecessor, and has a condition, so that its reply can lack a known prefix.
	followsConditionalHead bool
}

// Submit implements commit.Sequence.
func (s *sequence) Submit(request *commit.Request, onResult func(commit.Result)) {
	f := s.forwarder
	deadline, isLimitedByExpiry := f.computeDeadline(request)
	entry := submission{sequence: s, onResult: onResult, mayBeRetry: len(request.ID) > 0 && !request.IsFirstAttempt, hasExpiry: request.HasExpiry, isLimitedByExpiry: isLimitedByExpiry, connection: request.Connection}
	if request.IsClockQuery() {
		entry.isLimitedByExpiry = true
		f.reportResult(entry, false, refusals[verdictExpired])
		return
	}
	if f.env.AwaitsSettings.Load() || f.env.HasExpiredSettings(request.ArrivedAt) {
		// Old settings can list a revoked credential, or a table that has been removed or has become a view.
		f.reportResult(entry, false, commit.Result{Code: commit.CodeNoLeader, Reason: reasonAwaitsSettings})
		return
	}
	cfg := f.env.Config.Load()
	// The backup's configuration can have other tables than cfg.
	awaitsRestore := cfg.Restore.IsRunning && !request.IsRestore()
	if err := cfg.ValidateCommit(request); err != nil && (!awaitsRestore || !errors.Is(err, config.ErrInvalidKey)) {
		f.outcomeCounts[commit.OutcomeInvalid].Inc()
		onResult(commit.Result{Outcome: commit.OutcomeInvalid, Reason: err.Error()})
		return
	}
	refusal := commit.Result{Code: commit.CodeRestoring, Reason: config.RestoringReason}
	if !awaitsRestore {
		buffer := bufferPool.Get().(*[]byte)
		encodedRequest := request.AppendTo(*buffer)
		refusal = f.enqueueRequest(request, encodedRequest, entry, deadline)
		*buffer = recycleBuffer(encodedRequest)
		bufferPool.Put(buffer)
	}
	if refusal.Code != commit.CodeNone {
		f.reportResult(entry, false, refusal)
	}
}

func (f *Forwarder) computeDeadline(request *commit.Request) (deadline clock.Time, isLimitedByExpiry bool) {
	deadline = f.env.Clock.Now().Add(commit.MaxOrderingDelay)
	if request.Deadline != 0 {
		deadline = min(deadline, request.Deadline)
	}
	switch {
	case !request.HasExpiry:
	case request.Expiry.ClockID != f.clockID.Load():
		return f.startedAt.Add(-time.Second), true
	case request.Expiry.Milliseconds <= deadline.Sub(f.startedAt).Milliseconds():
		return f.startedAt.Add(time.Duration(request.Expiry.Milliseconds) * time.Millisecond), true
	}
	return deadline, false
}

// correctForFreeze voids the clients' samples of the clock, each of which would extend every later expiry by duration.
func (f *Forwarder) correctForFreeze(duration time.Duration) {
	f.clockID.Store(rand.Uint64() | 1)
	for i := range f.lanes {
		for _, batch := range f.lanes[i].batches {
			batch.moveEarlier(duration)
			for i := range batch.submissions {
				batch.submissions[i].sentAfter = batch.submissions[i].sentAfter.Add(-duration)
			}
		}
	}
}

// enqueueRequest returns why the request was not queued, or a result without a Code.
func (f *Forwarder) enqueueRequest(request *commit.Request, encodedRequest []byte, entry submission, deadline clock.Time) commit.Result {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now, counts, target := f.env.Clock.Now(), &entry.sequence.pendingCounts, &f.lanes[laneInteractive]
	if counts[laneBulk] > 0 || counts[laneInteractive] >= maxInteractiveDepth || request.ComputeBulkBytes() > 0 {
		target = &f.lanes[laneBulk]
	}
	entry.sentAfter = cmp.Or(request.SentAfter, now)
	switch {
	case now >= deadline:
		return refusals[verdictExpired]
	case f.isStopped:
		return commit.Result{Code: commit.CodeNoLeader, Reason: reasonStopped}
	case target.queuedCost >= maxLaneCost:
		reason := fmt.Sprintf("overloaded: queued_bytes=%d wait for the source on this cache, the limit is %d", target.queuedCost, maxLaneCost)
		return commit.Result{Code: commit.CodeOverloaded, Reason: reason}
	case entry.connection != nil && f.hasLocalConcurrentWrite(request, &entry):
		if entry.needsProbe = entry.connection.MayHideClose(); entry.connection.HasPeerClosed() {
			return commit.Result{Code: commit.CodeUnconfirmed, Reason: reasonWithdrawn}
		}
	}
	if entry.connection != nil || request.ComputeBulkBytes() == 0 {
		f.history.recordWrites(request.Writes, f.hashConnection(entry.connection), now)
	}
	if !target.hasQueued() {
		f.scheduleSend(now)
	}
	pendingCount := uint64(counts[laneInteractive] + counts[laneBulk])
	entry.startsBatch = request.PrecedesBacklog && pendingCount > 0 && entry.sequence.followsConditionalHead
	entry.isQueued, entry.precedesBacklog = true, request.PrecedesBacklog && pendingCount == 0 || entry.startsBatch
	entry.sequence.followsConditionalHead = pendingCount == 0 && len(request.Conditions) > 0
	entry.index = entry.sequence.resolvedCount + pendingCount
	if entry.needsProbe {
		entry.sequence.startProbes(&entry)
	}
	target.addRequest(encodedRequest, len(request.Conditions)+len(request.Writes), entry, deadline, now)
	return commit.Result{}
}

// reportResult takes a result from the source, or a failure, whose Outcome stays unknown unless no attempt can commit.
func (f *Forwarder) reportResult(entry submission, mayCommit bool, result commit.Result) {
	isExpired := entry.isLimitedByExpiry && result.Code == commit.CodeExpired
	// With CodeExpired, the time invites another attempt at once, which helps only if the expiry was the cause.
	if isExpired || entry.hasExpiry && result.Code != commit.CodeExpired {
		result.CacheTime = commit.CacheTime{ClockID: f.clockID.Load(), Milliseconds: f.env.Clock.Now().Sub(f.startedAt).Milliseconds()}
	}
	if isExpired {
		result.Reason = reasonExpiry + result.CacheTime.String()
	}
	if !mayCommit {
		result.Outcome = commit.OutcomeUnavailable
	}
	if entry.mayBeRetry {
		result.AccountForEarlierAttempt()
	}
	if isExpired && !entry.isQueued {
		f.expiredCount.Inc()
	} else {
		f.outcomeCounts[result.Outcome].Inc()
	}
	entry.onResult(result)
}

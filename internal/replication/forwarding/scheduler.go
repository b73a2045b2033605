package forwarding

import (
	"context"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/config/environment"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	// minInteractiveWindow lets a new leader take its backlog in a few round trips.
	minInteractiveWindow = 2 << 20
	interactiveMargin    = 15 * time.Millisecond
	bulkMargin           = 2 * time.Millisecond
	// stallTimeout is how long, beyond its base latency, a Database may answer nothing before attempts
	// stop starting. One that waits can still be refused; one that has started can only time out.
	stallTimeout = 500 * time.Millisecond
)

// Database is the source's end of a Forwarder.
type Database interface {
	// CommitBatch starts one attempt to commit an encoded Batch, which is well formed and which it must
	// not retain. It does not block. Attempts are applied in the order of the calls. onReply is called
	// once, on any goroutine; it does not block and does not retain the Reply.
	CommitBatch(encodedBatch []byte, onReply func(Reply))
	// WatchLeadership returns this member's Leadership and a channel that is closed when it may differ.
	WatchLeadership() (Leadership, <-chan struct{})
	// GetPosition returns a recent commit index.
	GetPosition() freshness.CommitIndex
	GetLatencies() Latencies
}

// Latencies size the windows of the lanes. No promise depends on them.
type Latencies struct {
	// Base is the part of a commit's latency that does not depend on the load, such as the round trip to a quorum.
	Base time.Duration
	// LogDelay is how much longer the log has recently taken, as with a slow disk. Group commit keeps its
	// throughput then, so only bulk transactions give way.
	LogDelay time.Duration
}

// Leadership is a source member's own claim. Of two members that lead, the higher Term is right.
type Leadership struct {
	IsLeader bool
	Term     uint64
}

// scheduler is the only queue between the caches and a member's Database. An attempt takes its position in the
// commit order when it leaves the queue, which is where its deadline is checked for the last time.
type scheduler struct {
	clock    clock.Clock
	database Database

	mutex  sync.Mutex
	queues [laneCount]attemptQueue
	timer  *time.Timer
	// progressAt is when the Database last answered or was idle.
	nextBulkAt, progressAt clock.Time
	congestion             congestionEstimator
	// isStarting says that a goroutine is in startAttempts. It owns the two buffers.
	isStarting   bool
	starting     []*queuedAttempt
	encodedBatch []byte
}

// RegisterService serves wire.ServiceCommit from database.
func RegisterService(env *environment.Environment, database Database) {
	now := env.Clock.Now()
	s := &scheduler{clock: env.Clock, database: database, nextBulkAt: now, congestion: congestionEstimator{updatedAt: now}, queues: [laneCount]attemptQueue{
		laneInteractive: newAttemptQueue(newWindow(minInteractiveWindow, interactiveMargin, now), now),
		laneBulk:        newAttemptQueue(newWindow(minWindow, bulkMargin, now), now),
	}}
	s.timer = time.AfterFunc(time.Hour, func() { s.addAttempts(nil, nil) })
	s.timer.Stop()
	env.Server.Handle(wire.ServiceCommit, func(_ context.Context, conn *wire.Conn) { newDownlink(conn).serveAttempts(env.Clock, s) })
}

func (s *scheduler) watchStatus() (current status, _ <-chan struct{}) {
	leadership, changed := s.database.WatchLeadership()
	if !leadership.IsLeader {
		return current, changed
	}
	// A frame costs the source less than an entry, so senders pause a quarter as long as the Database.
	current = status{term: leadership.Term, position: s.database.GetPosition(), groupingDelay: ComputeGroupingDelay(s.database.GetLatencies().Base) / 4}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now, bulk := s.clock.Now(), &s.queues[laneBulk]
	current.credits[laneInteractive] = s.queues[laneInteractive].computeCredit(laneBudget, now)
	current.credits[laneBulk] = bulk.computeCredit(min(laneBudget, bulk.limit+int(bulk.rate*float64(bulkCreditDuration))), now)
	return current, changed
}

func (s *scheduler) addAttempts(origin *downlink, attempts []attempt) {
	queued := make([]queuedAttempt, len(attempts))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now, bulk := s.clock.Now(), &s.queues[laneBulk]
	for i := range attempts {
		queued[i] = queuedAttempt{attempt: attempts[i], origin: origin, arrivedAt: now}
		s.congestion.recordDelay(attempts[i].routeDelay, bulk.startedCost == 0 || bulk.limit <= s.congestion.computeIdleWindow(), now)
		s.queues[attempts[i].getLane()].pushAttempt(&queued[i])
	}
	s.startAttempts()
}

func (s *scheduler) finishAttempt(finished *queuedAttempt, reply Reply) {
	finished.sendReply(reply)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.progressAt = s.clock.Now()
	queue, latencies := &s.queues[finished.getLane()], s.database.GetLatencies()
	if finished.getLane() == laneBulk {
		queue.recordReply(finished.cost, finished.startedAt, s.progressAt, latencies.Base)
		queue.reduceLimit(s.congestion.computeRatio())
	} else {
		queue.recordReply(finished.cost, finished.startedAt, s.progressAt, latencies.Base+latencies.LogDelay)
	}
	s.startAttempts()
}

func (s *scheduler) hasQueuedAttempts() bool {
	return len(s.queues[laneInteractive].attempts)+len(s.queues[laneBulk].attempts) > 0
}

// startAttempts passes every attempt that may leave its queue to the Database. The caller holds the mutex, which
// is released meanwhile, because the Database may answer at once.
func (s *scheduler) startAttempts() {
	for !s.isStarting && s.hasQueuedAttempts() {
		now := s.clock.Now()
		s.selectAttempts(now)
		if len(s.starting) == 0 {
			delay := busyStepInterval
			if now < s.nextBulkAt {
				delay = min(delay, s.nextBulkAt.Sub(now))
			}
			s.timer.Reset(delay)
			return
		}
		s.isStarting = true
		s.mutex.Unlock()
		for _, started := range s.starting {
			s.encodedBatch, started.Requests = started.AppendTo(recycleBuffer(s.encodedBatch)), nil
			s.database.CommitBatch(s.encodedBatch, func(reply Reply) { s.finishAttempt(started, reply) })
		}
		s.mutex.Lock()
		clear(s.starting)
		s.isStarting, s.starting = false, s.starting[:0]
	}
}

// selectAttempts fills starting. No bulk attempt starts while an interactive one waits, which may be its Predecessor.
func (s *scheduler) selectAttempts(now clock.Time) {
	interactive, bulk, baseLatency := &s.queues[laneInteractive], &s.queues[laneBulk], s.database.GetLatencies().Base
	if interactive.startedCost+bulk.startedCost == 0 {
		s.progressAt = now
	}
	mayStart := now.Sub(s.progressAt) < baseLatency+stallTimeout
	for {
		next := interactive.popAttempt(now, mayStart)
		if next == nil {
			if next = bulk.popAttempt(now, mayStart && len(interactive.attempts) == 0 && now >= s.nextBulkAt); next == nil {
				return
			}
			s.nextBulkAt = max(s.nextBulkAt, now.Add(-maxPacingCredit)).Add(bulk.computePacingDelay(next.cost, baseLatency))
		}
		s.starting = append(s.starting, next)
	}
}

package write

import (
	"context"
	"io"
	"maps"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	// stallTimeout is how long, beyond its base latency, a Database may answer nothing before attempts
	// stop starting. One that waits can still be refused; one that has started can only time out.
	stallTimeout = 500 * time.Millisecond
)

// The interactive minLimit lets a new leader take its backlog in a few round trips, and its pacingCredit that of
// a pause. Bulk transactions have the lower targets, so they are throttled first.
var laneSettings = [laneCount]attemptQueue{
	laneInteractive: {
		window: window{minLimit: 2 << 20, margin: 15 * time.Millisecond}, pacingCredit: 200 * time.Millisecond,
		rateLimit: rateLimit{delayTarget: 5 * time.Millisecond, learningCount: usualRateSampleCount},
	},
	laneBulk: {
		window: window{minLimit: minWindow, margin: 2 * time.Millisecond}, pacingCredit: 5 * time.Millisecond,
		rateLimit: rateLimit{delayTarget: 2 * time.Millisecond},
	},
}

// Database is the source's end of a Forwarder.
type Database interface {
	// CommitBatch starts one attempt to commit an encoded Batch, which is well formed and which it must
	// not retain. It does not block. Attempts are applied in the order of the calls. onReply is called
	// once, on another goroutine; it does not block and does not retain the Reply.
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
	// throughput then, so only bulk transactions are throttled.
	LogDelay time.Duration
}

// Leadership is a source member's own claim. Of two members that lead, the higher Term is right.
type Leadership struct {
	IsLeader bool
	Term     uint64
	// InheritedAt is a time by which a leader had every write of the earlier terms in its log.
	InheritedAt clock.Time
}

// scheduler is the only queue between the caches and a member's Database. An attempt takes its position in the
// commit order when it leaves the queue, or else the holdQueue, which is where its deadline is checked for the last time.
type scheduler struct {
	env      *environment.Environment
	database Database

	mutex  sync.Mutex
	queues [laneCount]attemptQueue
	held   holdQueue
	timer  *time.Timer
	clock  leaderClock
	// progressAt is when the Database last answered or was idle.
	progressAt   clock.Time
	encodedBatch []byte
	// startedCost is that of the attempts inside the Database.
	startedCost int
	// frameTimes has the arrival of each sender's last frame or part of a large one, by its name.
	frameTimes map[string]clock.Time
}

// RegisterService serves wire.ServiceCommit from database. countSenders returns the number of caches and gateways
// whose link works, which they ping also while it is idle.
func RegisterService(env *environment.Environment, database Database) (countSenders func() int) {
	now := env.Clock.Now()
	s := &scheduler{env: env, database: database, clock: leaderClock{senders: map[string]senderClock{}}, frameTimes: map[string]clock.Time{}}
	s.held = newHoldQueue(&s.queues, now)
	for lane, queue := range laneSettings {
		queue.limit, queue.allowedRate, queue.reports = queue.minLimit, maxRate, map[uint64]delayReport{}
		queue.roundStartedAt, queue.updatedAt, queue.nextStartAt = now, now, now
		s.queues[lane] = queue
	}
	s.timer = time.AfterFunc(time.Hour, func() { s.receiveFrame("", attemptsHeader{}, nil) })
	s.timer.Stop()
	env.Server.Handle(wire.ServiceCommit, func(_ context.Context, conn *wire.Conn) {
		conn.WrapLargeFrames(func(input io.Reader) io.Reader { return &largeFrameReader{input, s, conn.Peer.Name} })
		serveDownlink(env, conn, s)
	})
	return s.countSenders
}

// largeFrameReader keeps a sender counted while its pings wait behind a large frame. Only the leader receives such
// frames, so on a slow link each leader would otherwise have fewer clients than its followers.
type largeFrameReader struct {
	input      io.Reader
	scheduler  *scheduler
	senderName string
}

func (r *largeFrameReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.input.Read(buffer)
	if s := r.scheduler; byteCount > 0 {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.frameTimes[r.senderName] = s.env.Clock.Now()
	}
	return byteCount, err
}

func (s *scheduler) countSenders() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := s.env.Clock.Now()
	maps.DeleteFunc(s.frameTimes, func(_ string, arrivedAt clock.Time) bool { return now.Sub(arrivedAt) > pingTimeout })
	return len(s.frameTimes)
}

func (s *scheduler) watchStatus() (current status, _ <-chan struct{}) {
	leadership, changed := s.database.WatchLeadership()
	if !leadership.IsLeader {
		return current, changed
	}
	// A frame costs the source less than an entry, so senders pause a quarter as long as the Database.
	baseLatency := s.database.GetLatencies().Base
	current = status{term: leadership.Term, position: s.database.GetPosition(), groupingDelay: ComputeGroupingDelay(baseLatency) / 4}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// No batch of a term is sent before this function has reported it.
	if leadership.Term > s.held.history.term {
		s.held.history.reset(leadership.Term, leadership.InheritedAt+1, s.env.Clock.Now())
		for lane := range s.queues {
			// The usual rate can have changed since this member last led.
			s.queues[lane].allowedRate, s.queues[lane].usualRate, s.queues[lane].learningCount = maxRate, 0, laneSettings[lane].learningCount
		}
	}
	interactive, bulk := &s.queues[laneInteractive], &s.queues[laneBulk]
	current.credits[laneInteractive], current.sessionCount = interactive.computeCredit(laneBudget), len(interactive.reports)
	current.credits[laneBulk] = bulk.computeCredit(min(laneBudget, bulk.limit+s.held.costs[laneBulk]+int(bulk.rate*float64(bulkCreditDuration))))
	return current, changed
}

// correctForFreeze shortens the deadlines of the attempts that wait. The caller holds the mutex.
func (s *scheduler) correctForFreeze(duration time.Duration) {
	for lane := range s.queues {
		for _, queued := range s.queues[lane].attempts {
			queued.moveEarlier(duration)
		}
	}
	for _, held := range s.held.attempts {
		held.moveEarlier(duration)
	}
}

func (s *scheduler) receiveFrame(senderName string, header attemptsHeader, attempts []attempt) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// A sender that receives nothing still sends the first frame of each connection, which echoes no reply.
	if header.echo != 0 {
		s.frameTimes[senderName] = s.env.Clock.Now()
	}
	if duration := s.clock.detectFreeze(senderName, &header, s.env.Clock.Now()); duration > 0 {
		s.correctForFreeze(duration)
	}
	interactive, bulk := &s.queues[laneInteractive], &s.queues[laneBulk]
	// An import into an otherwise idle cluster delays no other transactions.
	if bulk.delayTarget = laneSettings[laneBulk].delayTarget; s.env.Clock.Now().Sub(interactive.updatedAt) > time.Second {
		bulk.delayTarget = interactive.delayTarget
	}
	for i := range attempts {
		s.clock.correctAttempt(&attempts[i])
		bulk.recordPause(attempts[i].bulkPause, attempts[i].arrivedAt)
		if next := &attempts[i]; next.isConfirmation {
			s.held.recordConfirmation(next, s.env.Clock.Now())
		} else {
			s.queues[next.getLane()].pushAttempt(next)
		}
	}
	s.startAttempts()
}

func (s *scheduler) finishAttempt(finished *attempt, startedAt clock.Time, reply Reply) {
	finished.sendReply(reply)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.progressAt, s.startedCost = s.env.Clock.Now(), s.startedCost-finished.cost
	queue, latencies := &s.queues[finished.getLane()], s.database.GetLatencies()
	if finished.getLane() == laneInteractive {
		latencies.Base += latencies.LogDelay
	}
	queue.recordReply(finished.cost, startedAt, s.progressAt, latencies.Base)
	s.startAttempts()
}

// startAttempts passes every attempt that may leave its queue to the Database. The caller holds the mutex.
func (s *scheduler) startAttempts() {
	now, baseLatency := s.env.Clock.Now(), s.database.GetLatencies().Base
	if s.startedCost == 0 {
		s.progressAt = now
	}
	mayStart, delay := now.Sub(s.progressAt) < baseLatency+stallTimeout, busyStepInterval
	s.held.releaseAttempts(now, func(released *attempt) { s.startAttempt(released, now) })
	for lane := range s.queues {
		queue := &s.queues[lane]
		for next := queue.popAttempt(now, mayStart, baseLatency); next != nil; next = queue.popAttempt(now, mayStart, baseLatency) {
			if !s.held.holdAttempt(next, now) {
				s.startAttempt(next, now)
			}
		}
		if len(queue.attempts) > 0 {
			// No bulk attempt starts while an interactive one waits, which may be its Predecessor.
			if mayStart = false; now < queue.nextStartAt {
				delay = min(delay, queue.nextStartAt.Sub(now))
			}
		}
	}
	if len(s.queues[laneInteractive].attempts)+len(s.queues[laneBulk].attempts)+len(s.held.attempts) > 0 {
		s.timer.Reset(delay)
	}
}

func (s *scheduler) startAttempt(next *attempt, now clock.Time) {
	s.held.history.recordAttempt(next)
	s.startedCost += next.cost
	s.encodedBatch, next.Requests = next.AppendTo(recycleBuffer(s.encodedBatch)), nil
	s.database.CommitBatch(s.encodedBatch, func(reply Reply) { s.finishAttempt(next, now, reply) })
}

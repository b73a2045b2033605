package escalation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/memory"
	"github.com/betterfield/freshpath/internal/protocol/negativecontrol"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/replication/serving"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	// grantInterval separates two rounds of grants while demand is unmet.
	grantInterval = 2 * time.Millisecond
	// reviewInterval separates two checks of the settings, the member's health and the token holders.
	// Without contention for tokens they are idleReviewInterval apart.
	reviewInterval     = 50 * time.Millisecond
	idleReviewInterval = 100 * time.Millisecond
	recallInterval     = 250 * time.Millisecond
	// recallTimeout closes the connection of a holder that ignores a recall, such as a paused gateway.
	recallTimeout = 2 * time.Second
	// idleTimeout closes a connection whose keep-alive frames have stopped.
	idleTimeout = 3 * keepAliveInterval
	// A read waits floorTimeout for its floor, and watermarkTimeout for a watermark within its budget.
	floorTimeout     = 150 * time.Millisecond
	watermarkTimeout = 200 * time.Millisecond

	// These keep most of a member's memory and processor time for writes.
	maxReplyBytes = 64 << 20
	maxStoreReads = 16

	labelUnknown = "unknown"
)

var (
	errNoToken     = errors.New("a request arrived without a token")
	errStaleMember = errors.New("the member is too far behind to know its share of max_rate")
)

// Server grants one source member's tokens, and serves the reads that spend them.
type Server struct {
	env         *environment.Environment
	findDataset func() (serving.Dataset, error)
	wakeups     chan struct{}
	storeReads  *serving.ReadLimit
	replyMemory *memory.Budget

	arrivals *prometheus.CounterVec

	// mutex guards the fields below and those of every holder.
	mutex   sync.Mutex
	ledger  ledger
	peak    peakMeter
	holders map[*account]*holder
	share
}

// holder is one connection.
type holder struct {
	account
	conn *wire.Conn
	// A recall is unanswered while recalledAt is after lastDemandAt.
	lastDemandAt, recalledAt time.Time
	unsentGrants             []tokenCount
	announcedHealth          health
}

func (h *holder) sendStatus(status statusFrame) {
	h.announcedHealth = classifyAge(status.age)
	sendFrame(h.conn, kindStatus, status.appendTo)
}

// NewServer returns a Server and registers it for wire.ServiceEscalation. findDataset fails while the
// member must not serve.
func NewServer(env *environment.Environment, findDataset func() (serving.Dataset, error)) *Server {
	metrics := promauto.With(env.Metrics)
	s := &Server{
		env: env, findDataset: findDataset, wakeups: make(chan struct{}, 1), holders: map[*account]*holder{},
		storeReads: serving.NewReadLimit(maxStoreReads), replyMemory: memory.NewBudget("escalated values", maxReplyBytes),
		arrivals: metrics.NewCounterVec(prometheus.CounterOpts{Name: "freshpath_source_escalations_total", Help: "Key reads that arrived from the read path, served or not."}, []string{"path"}),
	}
	s.updateShare(freshness.UnknownAge)
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "freshpath_source_free_tokens", Help: "Escalation tokens of this member that are neither held nor spent."}, func() float64 {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return float64(s.ledger.getFreeCount())
	})
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "freshpath_source_peak_escalations", Help: "The most escalations that arrived within any one second since this member started."}, func() float64 {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return float64(s.peak.peakCount)
	})
	env.Server.Handle(wire.ServiceEscalation, s.serveConnection)
	return s
}

// Run grants tokens until ctx ends.
func (s *Server) Run(ctx context.Context) error {
	review := time.NewTimer(reviewInterval)
	defer review.Stop()
	var grantDue <-chan time.Time
	for {
		isReviewDue := false
		select {
		case <-ctx.Done():
			return nil
		case <-s.wakeups:
		case <-grantDue:
		case <-review.C:
			isReviewDue = true
		}
		s.mutex.Lock()
		if isReviewDue {
			s.updateShare(s.computeShareAge())
			s.reviewHolders(s.computeAge())
			interval := idleReviewInterval
			if s.ledger.isContended() {
				interval = reviewInterval
			}
			review.Reset(watch.ComputeTickDelay(s.env.Self.Name, interval))
		}
		if s.mayGrant() {
			s.sendGrants()
			if s.ledger.selectQueue() != nil {
				grantDue = time.After(grantInterval)
			}
		}
		s.mutex.Unlock()
	}
}

func (s *Server) computeAge() time.Duration {
	dataset, err := s.findDataset()
	if err != nil {
		return freshness.UnknownAge
	}
	return dataset.GetTracker().Load().ComputeAge(s.env.Clock.Now())
}

// reviewHolders announces a change of health, recalls idle tokens under contention, and closes
// silent connections.
func (s *Server) reviewHolders(age time.Duration) {
	now, isContended := time.Now(), s.ledger.isContended()
	for _, h := range s.holders {
		isRecalled := h.recalledAt.After(h.lastDemandAt)
		switch {
		case now.Sub(h.lastDemandAt) > idleTimeout, isRecalled && now.Sub(h.recalledAt) > recallTimeout:
			h.conn.Close()
		case isContended && h.balance > 0 && !isRecalled && now.Sub(h.recalledAt) >= recallInterval:
			h.recalledAt = now
			sendFrame(h.conn, kindRecall, nil)
		}
		if h.announcedHealth != classifyAge(age) {
			h.sendStatus(statusFrame{age: age})
		}
	}
}

func (s *Server) sendGrants() {
	var granted []*holder
	s.ledger.grantTokens(s.env.Clock.Now(), func(owner *account, class string, count int) {
		h := s.holders[owner]
		if len(h.unsentGrants) == 0 {
			granted = append(granted, h)
		}
		for i := range h.unsentGrants {
			if h.unsentGrants[i].class == class {
				h.unsentGrants[i].count += uint64(count)
				return
			}
		}
		h.unsentGrants = append(h.unsentGrants, tokenCount{class: class, count: uint64(count)})
	})
	for _, h := range granted {
		sendFrame(h.conn, kindGrant, func(buffer []byte) []byte {
			return codec.EndFields(appendCounts(buffer, h.unsentGrants))
		})
		h.unsentGrants = h.unsentGrants[:0]
	}
}

// serveConnection closes the account only after the last frame is read, so nothing arrives afterwards.
func (s *Server) serveConnection(ctx context.Context, conn *wire.Conn) {
	h := &holder{conn: conn, lastDemandAt: time.Now()}
	s.mutex.Lock()
	s.holders[&h.account] = h
	s.mutex.Unlock()
	serveFrames(conn, s.env.Clock, s.replyMemory, frameHandlers{
		serveDemand: func(demand demandFrame) error { return s.serveDemand(h, demand) },
		admitRead:   func(batch *lookup.Batch) error { return s.admitRead(h, batch) },
		readBatch:   func(batch *lookup.Batch, caller callerClock) { s.readBatch(ctx, batch, caller) },
	})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.ledger.closeAccount(&h.account, s.env.Clock.Now())
	delete(s.holders, &h.account)
}

func (s *Server) serveDemand(h *holder, demand demandFrame) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	h.sendStatus(statusFrame{isEcho: true, demandSentAt: demand.sentAt, age: s.computeAge()})
	h.lastDemandAt, h.readSize = time.Now(), demand.readSize
	if !s.ledger.returnTokens(&h.account, demand.returnedCount) {
		return fmt.Errorf("returned_count=%d exceeds balance=%d", demand.returnedCount, h.balance)
	}
	for _, limit := range demand.limits {
		if len(h.claims) == maxClassCount {
			return fmt.Errorf("the connection has reached the limit of %d classes", maxClassCount)
		}
		s.ledger.setDemand(&h.account, limit.class, findWeight(s.cfg, limit.class), limit.count)
	}
	watch.SendSignal(s.wakeups)
	return nil
}

// findWeight returns 1 for a class that is no path, or one that this member's settings lack so far.
func findWeight(cfg *config.Config, class string) int {
	for _, path := range cfg.Paths {
		if path.Name == class {
			return path.Weight
		}
	}
	return 1
}

// admitRead counts the keys before it reads the clock for their reissue, so that a pause between the two
// delays the reissue.
func (s *Server) admitRead(h *holder, batch *lookup.Batch) error {
	if s.computeShareAge() > maxSettingsAge {
		// The member was paused past the review that would have closed the connection.
		return errStaleMember
	}
	s.countArrivals(batch)
	receivedAt := s.env.Clock.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	rowCount := batch.Range.CountRows(len(batch.Items))
	s.peak.recordArrivals(rowCount, receivedAt)
	if !s.ledger.spendTokens(&h.account, rowCount, receivedAt) &&
		!negativecontrol.IsEnabled(negativecontrol.NoEscalationCap) {
		return errNoToken
	}
	return nil
}

func (s *Server) countArrivals(batch *lookup.Batch) {
	cfg := s.env.Config.Load()
	counts := map[string]int{}
	for i := range batch.Items {
		label := labelUnknown
		if table, err := cfg.ResolveKey(batch.Items[i].Key); err == nil {
			label = table.Path.Name
		}
		counts[label] += batch.Range.CountRows(1)
	}
	for label, count := range counts {
		s.arrivals.WithLabelValues(label).Add(float64(count))
	}
}

func (s *Server) readBatch(ctx context.Context, batch *lookup.Batch, caller callerClock) {
	dataset, err := s.findDataset()
	if err != nil {
		batch.RefusePending(err.Error())
		return
	}
	s.waitForWatermark(ctx, dataset.GetTracker(), caller, cmp.Or(batch.Budget, freshness.UnknownAge)/4)
	reader := serving.Reader{
		Clock: s.env.Clock, Config: s.env.Config, FloorTimeout: floorTimeout, StoreReads: s.storeReads, StopsAtOverload: true,
		FindDataset: func([]byte) (serving.Dataset, error) { return dataset, nil },
	}
	batch.Timeout = readTimeout
	reader.ReadPending(ctx, batch)
	serving.NewEpochs(s.env.Config.Load(), dataset.GetTracker().GetLineage(), &s.env.Endpoint.ClusterVersion).RefuseLostFloors(batch)
	filterMoments(s.env, batch)
	for i := range batch.Items {
		batch.Items[i].Moment = caller.correctMoment(batch.Items[i].Moment)
	}
	if required := dataset.GetTracker().Load().Newest.Settings; !batch.Settings.Covers(required) {
		reason := fmt.Sprintf("settings not confirmed: the cache lacks config_version=%d or credentials_version=%d",
			required.Config, required.Credentials)
		for i := range batch.Items {
			batch.Items[i].Refuse(reason)
		}
	}
}

// waitForWatermark waits for a verified age of at most maxAge, or else for a new watermark that needs little
// correction, which is as young as this member's ever are.
func (s *Server) waitForWatermark(
	ctx context.Context, tracker *freshness.Tracker, caller callerClock, maxAge time.Duration,
) {
	first := tracker.Load()
	isSufficient := func(progress *freshness.Progress) bool {
		moment := s.env.FilterProgress(progress).Newest.Moment
		corrected := caller.correctMoment(moment)
		return corrected.IsVerified() && (corrected.ComputeAge(s.env.Clock.Now()) <= maxAge ||
			moment != first.Newest.Moment && time.Duration(moment-corrected) <= maxAge)
	}
	if isSufficient(first) {
		return
	}
	tracker.RequestPace(freshness.PaceTight, s.env.Clock.Now(), activeDuration)
	ctx, cancel := context.WithTimeout(ctx, watermarkTimeout)
	defer cancel()
	for progress, changed := tracker.Watch(); !isSufficient(progress); progress, changed = tracker.Watch() {
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

package escalation

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/config/environment"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/negativecontrol"
	"github.com/betterfield/freshpath/internal/replication/serving"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	// grantInterval separates two rounds of grants while demand is unmet.
	grantInterval = 5 * time.Millisecond
	// reviewInterval separates two checks of the settings, the member's health and the token holders.
	reviewInterval = 50 * time.Millisecond
	recallInterval = 250 * time.Millisecond
	// recallTimeout closes the connection of a holder that ignores a recall, such as a paused cache.
	recallTimeout = 2 * time.Second
	// idleTimeout closes a connection whose keep-alive frames have stopped.
	idleTimeout = 3 * keepAliveInterval
	// A read waits floorTimeout for its floor, and watermarkTimeout for a watermark within its budget.
	floorTimeout     = 150 * time.Millisecond
	watermarkTimeout = 200 * time.Millisecond

	labelBypass  = "bypass"
	labelUnknown = "unknown"
)

var (
	errNoToken     = errors.New("a request arrived without a token")
	errStaleMember = errors.New("the member is too far behind to know its share of max_rate")
)

// Server grants one source member's tokens, and serves the reads and bypass requests that spend them.
type Server struct {
	env         *environment.Environment
	findDataset func() (serving.Dataset, error)
	wakeups     chan struct{}
	bandwidth   bandwidthLimiter

	arrivals    *prometheus.CounterVec
	bypassBytes prometheus.Counter

	// mutex guards the fields below and those of every holder.
	mutex     sync.Mutex
	ledger    ledger
	peak      peakMeter
	holders   map[*account]*holder
	tickets   map[string]ticket
	isHealthy bool
	share
}

// holder is one connection.
type holder struct {
	account
	conn *wire.Conn
	// A recall is unanswered while recalledAt is after lastDemandAt.
	lastDemandAt, recalledAt time.Time
	unsentGrants             []tokenCount
}

// NewServer returns a Server and registers it for wire.ServiceEscalation. findDataset fails while the
// member must not serve.
func NewServer(env *environment.Environment, findDataset func() (serving.Dataset, error)) *Server {
	metrics := promauto.With(env.Metrics)
	s := &Server{
		env: env, findDataset: findDataset, wakeups: make(chan struct{}, 1), holders: map[*account]*holder{}, tickets: map[string]ticket{},
		arrivals:    metrics.NewCounterVec(prometheus.CounterOpts{Name: "freshpath_source_escalations_total", Help: "Key reads and bypass requests that arrived from the read path, served or not."}, []string{"path"}),
		bypassBytes: metrics.NewCounter(prometheus.CounterOpts{Name: "freshpath_source_bypass_bytes_total", Help: "Bytes sent on bypass streams."}),
	}
	s.arrivals.WithLabelValues(labelBypass)
	s.updateShare(freshness.UnknownAge)
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "freshpath_source_free_tokens", Help: "Escalation tokens of this member that are neither held nor cooling."}, func() float64 {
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
	review := time.NewTicker(reviewInterval)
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
			age := s.computeAge()
			s.updateShare(age)
			s.expireTickets(ticketLifetime)
			s.reviewHolders(age)
		}
		if s.mayGrant() {
			if s.sendGrants(); s.ledger.selectQueue() != nil {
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
	wasHealthy := s.isHealthy
	s.isHealthy = age <= healthyAge
	for _, h := range s.holders {
		isRecalled := h.recalledAt.After(h.lastDemandAt)
		switch {
		case now.Sub(h.lastDemandAt) > idleTimeout, isRecalled && now.Sub(h.recalledAt) > recallTimeout:
			h.conn.Close()
		case isContended && h.balance > 0 && !isRecalled && now.Sub(h.recalledAt) >= recallInterval:
			h.recalledAt = now
			sendFrame(h.conn, kindRecall, nil)
		}
		if s.isHealthy != wasHealthy {
			sendFrame(h.conn, kindStatus, statusFrame{age: age}.appendTo)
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
		sendFrame(h.conn, kindGrant, func(buffer []byte) []byte { return appendCounts(buffer, h.unsentGrants) })
		h.unsentGrants = h.unsentGrants[:0]
	}
}

// sendFrame closes conn if the frame cannot be queued, because the two ends would count differently.
func sendFrame(conn *wire.Conn, kind wire.Kind, encode wire.Encoder) {
	if err := conn.Send(kind, encode); err != nil {
		conn.CloseWithCause(err)
	}
}

// serveConnection closes the account only after the last frame is read, so nothing arrives afterwards.
func (s *Server) serveConnection(ctx context.Context, conn *wire.Conn) {
	h := &holder{conn: conn, lastDemandAt: time.Now()}
	s.mutex.Lock()
	s.holders[&h.account] = h
	s.mutex.Unlock()
	var reads sync.WaitGroup
	defer reads.Wait()
	for conn.GetCloseCause() == nil {
		kind, payload, err := conn.ReadFrame()
		switch {
		case err != nil:
		case kind == kindDemand:
			err = s.serveDemand(h, payload)
		case s.computeAge() > maxSettingsAge:
			// The member was paused past the review that would have closed the connection.
			err = errStaleMember
		case kind == kindRead:
			err = s.startRead(ctx, h, payload, &reads)
		case kind == kindTicket:
			err = s.issueTicket(h, payload)
		default:
			err = fmt.Errorf("%w: unexpected frame kind=%d", codec.ErrMalformed, kind)
		}
		if err != nil {
			conn.CloseWithCause(err)
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.ledger.closeAccount(&h.account, s.env.Clock.Now())
	delete(s.holders, &h.account)
}

func (s *Server) serveDemand(h *holder, payload []byte) error {
	demand, err := decodeDemand(payload)
	if err != nil {
		return err
	}
	sendFrame(h.conn, kindStatus, statusFrame{isEcho: true, demandSentAt: demand.sentAt, age: s.computeAge()}.appendTo)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	h.lastDemandAt = time.Now()
	if !s.ledger.returnTokens(&h.account, demand.returnedCount) {
		return fmt.Errorf("returned_count=%d exceeds balance=%d", demand.returnedCount, h.balance)
	}
	for _, limit := range demand.limits {
		if weight := findWeight(s.cfg, limit.class); weight > 0 {
			s.ledger.setDemand(&h.account, limit.class, weight, limit.count)
		}
	}
	select {
	case s.wakeups <- struct{}{}:
	default:
	}
	return nil
}

// findWeight returns zero for an unknown class. One bypass request replaces many reads, so its class
// weighs as much as all paths together.
func findWeight(cfg *config.Config, class string) int {
	totalWeight := 0
	for _, path := range cfg.Paths {
		if path.Name == class {
			return max(1, path.Weight)
		}
		totalWeight += max(1, path.Weight)
	}
	if class == classBypass || class == classStanding {
		return totalWeight
	}
	return 0
}

// startRead counts the keys before it reads the clock for their cooling, so that a pause between the
// two lengthens the cooling. Its goroutines are bounded by the tokens.
func (s *Server) startRead(ctx context.Context, h *holder, payload []byte, reads *sync.WaitGroup) error {
	id, request, err := splitCallID(payload)
	if err != nil {
		return err
	}
	batch := new(lookup.Batch)
	if err := batch.DecodeRequest(request); err != nil {
		return err
	}
	if len(batch.Items) == 0 {
		return errNoToken
	}
	s.countArrivals(batch)
	receivedAt := s.env.Clock.Now()
	s.mutex.Lock()
	s.peak.recordArrivals(len(batch.Items), receivedAt)
	hasTokens := s.ledger.spendTokens(&h.account, len(batch.Items), receivedAt)
	s.mutex.Unlock()
	if !hasTokens && !negativecontrol.IsEnabled(negativecontrol.NoEscalationCap) {
		return errNoToken
	}
	batch.RetainKeys()
	reads.Go(func() {
		s.readBatch(ctx, batch)
		sendFrame(h.conn, kindReply, func(buffer []byte) []byte {
			now := s.env.Clock.Now()
			return batch.AppendResponse(codec.AppendUint(buffer, id), now, now.Sub(receivedAt))
		})
	})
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
		counts[label]++
	}
	for label, count := range counts {
		s.arrivals.WithLabelValues(label).Add(float64(count))
	}
}

func (s *Server) readBatch(ctx context.Context, batch *lookup.Batch) {
	dataset, err := s.findDataset()
	if err != nil {
		batch.RefusePending(err.Error())
		return
	}
	if batch.Budget > 0 {
		s.waitForWatermark(ctx, dataset, batch.Budget/4)
	}
	reader := serving.Reader{Clock: s.env.Clock, FloorTimeout: floorTimeout, FindDataset: func([]byte) (serving.Dataset, error) { return dataset, nil }}
	reader.ReadPending(ctx, batch)
}

// waitForWatermark waits for an age of at most maxAge, or else for the next watermark, which is as
// young as this member's ever are.
func (s *Server) waitForWatermark(ctx context.Context, dataset serving.Dataset, maxAge time.Duration) {
	first := dataset.GetTracker().Load()
	if first.ComputeAge(s.env.Clock.Now()) <= maxAge {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, watermarkTimeout)
	defer cancel()
	for progress, changed := dataset.GetTracker().Watch(); progress.Newest.Moment == first.Newest.Moment; progress, changed = dataset.GetTracker().Watch() {
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

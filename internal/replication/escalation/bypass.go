package escalation

import (
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/negativecontrol"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/replication/stream"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	// ticketLifetime is how long a ticket keeps its token from other uses.
	ticketLifetime = 5 * time.Second
	// bandwidthBurstShare of a second's bytes may be sent at once, and the rate is lower by as much.
	bandwidthBurstShare   = 0.05
	bandwidthPollInterval = 2 * time.Millisecond
)

var (
	errBypassOff = errors.New("bypass streams are off: max_bypass_bandwidth or max_rate is 0")
	errNoTicket  = errors.New("the subscription has no valid bypass ticket")
)

// ticket holds one token until its subscription arrives on another connection.
type ticket struct {
	account  *account
	issuedAt time.Time
}

func (s *Server) issueTicket(h *holder, payload []byte) error {
	id, _, err := splitCallID(payload)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	issued, code := ticket{account: s.ledger.splitAccount(&h.account), issuedAt: time.Now()}, rand.Text()
	if issued.account != nil {
		s.tickets[code] = issued
	} else if !negativecontrol.IsEnabled(negativecontrol.NoEscalationCap) {
		return errNoToken
	}
	sendFrame(h.conn, kindReply, func(buffer []byte) []byte { return append(codec.AppendUint(buffer, id), code...) })
	return nil
}

func (s *Server) expireTickets(maxAge time.Duration) {
	for code, issued := range s.tickets {
		if time.Since(issued.issuedAt) >= maxAge {
			s.ledger.closeAccount(issued.account, s.env.Clock.Now())
			delete(s.tickets, code)
		}
	}
}

// redeemTicket counts the arrival of a bypass request, if its ticket is valid.
func (s *Server) redeemTicket(code []byte) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	issued, ok := s.tickets[string(code)]
	if !ok && !negativecontrol.IsEnabled(negativecontrol.NoEscalationCap) {
		return false
	}
	s.arrivals.WithLabelValues(labelBypass).Inc()
	s.peak.recordArrivals(1, s.env.Clock.Now())
	if ok {
		s.ledger.closeAccount(issued.account, s.env.Clock.Now())
		delete(s.tickets, string(code))
	}
	return true
}

// AdmitSubscription is the member's stream.Publisher.Admit. Replicas subscribe freely, and so do view
// builders while bypass is off. Any other subscription is a bypass stream.
func (s *Server) AdmitSubscription(_ context.Context, peer wire.Hello, request *stream.Request) (stream.Throttle, error) {
	isEnabled := isBypassEnabled(s.env.Config.Load())
	switch {
	case len(request.Ticket) > 0:
		if !s.redeemTicket(request.Ticket) {
			return nil, errNoTicket
		}
	case peer.Role == topology.RoleReplica, peer.Role == topology.RoleView && !isEnabled:
		return nil, nil
	case isEnabled:
		return nil, errNoTicket
	}
	if !isEnabled {
		return nil, errBypassOff
	}
	return func(ctx context.Context, byteCount int) error {
		err := s.bandwidth.waitForBytes(ctx, byteCount, computeLooseness(s.env.Config.Load(), request.Budget))
		if err == nil {
			s.bypassBytes.Add(float64(byteCount))
		}
		return err
	}, nil
}

// computeLooseness returns the share of the paths that are tighter than budget, which is below 1.
func computeLooseness(cfg *config.Config, budget time.Duration) float64 {
	tighterCount := 0
	for tighterCount < len(cfg.Paths)-1 && cfg.Paths[tighterCount].Limits.Budget < budget {
		tighterCount++
	}
	return float64(tighterCount) / float64(len(cfg.Paths))
}

// bandwidthLimiter is a token bucket with priorities: a looser stream must leave more in the bucket,
// so it gets nothing while tighter ones keep the bucket low.
type bandwidthLimiter struct {
	mutex          sync.Mutex
	bytesPerSecond float64
	level          float64
	filledAt       time.Time
}

func (b *bandwidthLimiter) setRate(bytesPerSecond int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.bytesPerSecond = float64(bytesPerSecond)
}

// waitForBytes pays for a frame before it is sent, in parts if it exceeds the bucket.
func (b *bandwidthLimiter) waitForBytes(ctx context.Context, byteCount int, looseness float64) error {
	for unpaid := float64(byteCount); ; {
		paid, ok := b.takeBytes(unpaid, looseness)
		if unpaid -= paid; !ok {
			return errBypassOff
		}
		if unpaid <= 0 {
			return nil
		}
		if !watch.Sleep(ctx, bandwidthPollInterval) {
			return ctx.Err()
		}
	}
}

func (b *bandwidthLimiter) takeBytes(maxCount, looseness float64) (count float64, ok bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now, burst := time.Now(), b.bytesPerSecond*bandwidthBurstShare
	b.level, b.filledAt = min(burst, b.level+now.Sub(b.filledAt).Seconds()*(b.bytesPerSecond-burst)), now
	count = min(maxCount, max(0, b.level-burst*looseness))
	b.level -= count
	return count, b.bytesPerSecond > 0
}

package escalation

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/replication/members"
	"github.com/betterfield/freshpath/internal/replication/stream"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	dialTimeout = 3 * time.Second
	// redialDelay is shorter than an election, so a restarted member is known before it acknowledges a write.
	redialDelay = 100 * time.Millisecond
	// silenceTimeout ends a connection whose member does not answer a demand.
	silenceTimeout = 4 * time.Second
	// maxRoundTrip is the slowest link on which a read can still be answered within readTimeout.
	maxRoundTrip = 420 * time.Millisecond
	// silenceMargin, plus two round trips, is how long an unanswered member keeps its rank.
	silenceMargin = 100 * time.Millisecond
	// distanceUnit is the difference in round trips that outranks the topology's preference.
	distanceUnit = 20 * time.Millisecond
)

// link is one connection to a member. Its tokens end with it. The Client's mutex guards its fields.
type link struct {
	node topology.Node
	conn *wire.Conn
	// preference is the member's rank by region.
	preference int
	stocks     map[string]*stock

	lastSentAt   clock.Time
	lastDemandAt time.Time
	// unansweredSince is zero while every demand has been answered.
	unansweredSince time.Time
	// typicalRoundTrip falls at once and rises slowly.
	lastRoundTrip, typicalRoundTrip time.Duration
	reportedAge                     time.Duration
	reportedAt                      time.Time
	// currentSince is when the member's age last fell to healthyAge.
	currentSince time.Time
	isRecalled   bool

	ticketWaiterCount int
	lastCallID        uint64
	calls             map[uint64]chan []byte
}

// stock is a link's tokens of one class.
type stock struct {
	count int
	// receivedCount and limit are cumulative, as in a claim.
	receivedCount, limit uint64
}

func (l *link) getStock(class string) *stock {
	if l.stocks[class] == nil {
		l.stocks[class] = &stock{}
	}
	return l.stocks[class]
}

func (l *link) computeSilence(now time.Time) time.Duration {
	if l.unansweredSince.IsZero() {
		return 0
	}
	return now.Sub(l.unansweredSince)
}

// canServe reports whether an answer is likely to arrive in time and to be at most maxAge old.
// A healthy member announces when it no longer is, so its age is not extrapolated.
func (l *link) canServe(maxAge time.Duration, now time.Time) bool {
	if l.reportedAge == freshness.UnknownAge || max(l.lastRoundTrip, l.computeSilence(now)) > maxRoundTrip {
		return false
	}
	return l.reportedAge <= healthyAge || l.reportedAge <= min(maxAge, maxSettingsAge)-now.Sub(l.reportedAt)-l.lastRoundTrip
}

// isImpaired reports whether the member is behind, slow or late with an answer.
func (l *link) isImpaired(now time.Time) bool {
	return l.reportedAge > healthyAge || !l.isResponsive(now)
}

func (l *link) isResponsive(now time.Time) bool {
	return l.lastRoundTrip <= maxRoundTrip && l.computeSilence(now) <= 2*l.typicalRoundTrip+silenceMargin
}

// startCall sends a frame whose kindReply arrives on the returned channel.
func (l *link) startCall(kind wire.Kind, encode wire.Encoder) pendingCall {
	l.lastCallID++
	call := pendingCall{link: l, id: l.lastCallID, replies: make(chan []byte, 1)}
	l.calls[call.id] = call.replies
	sendFrame(l.conn, kind, func(buffer []byte) []byte { return encode(codec.AppendUint(buffer, call.id)) })
	return call
}

type pendingCall struct {
	link    *link
	id      uint64
	replies chan []byte
}

func (c *Client) waitForReply(ctx context.Context, call pendingCall) ([]byte, error) {
	var err error
	select {
	case reply := <-call.replies:
		return reply, nil
	case <-call.link.conn.Closed():
		err = call.link.conn.GetCloseCause()
	case <-ctx.Done():
		err = ctx.Err()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(call.link.calls, call.id)
	return nil, fmt.Errorf("source member=%s did not answer: %w", call.link.node.Name, err)
}

func (c *Client) maintainLink(ctx context.Context, node topology.Node) {
	for {
		dialCtx, cancel := context.WithTimeout(ctx, dialTimeout)
		conn, err := c.env.Endpoint.Dial(dialCtx, node.NodeAddress, wire.ServiceEscalation)
		cancel()
		if err == nil {
			c.runLink(ctx, node, conn)
		}
		if !watch.Sleep(ctx, redialDelay) {
			return
		}
	}
}

func (c *Client) runLink(ctx context.Context, node topology.Node, conn *wire.Conn) {
	defer context.AfterFunc(ctx, conn.Close)()
	l := &link{node: node, conn: conn, stocks: map[string]*stock{}, reportedAge: freshness.UnknownAge, calls: map[uint64]chan []byte{}}
	l.preference = slices.Index(c.listPreferredMembers(), node)
	c.mutex.Lock()
	c.links = append(c.links, l)
	c.mutex.Unlock()
	c.requestUpdate()
	for conn.GetCloseCause() == nil {
		kind, payload, err := conn.ReadFrame()
		if err == nil {
			err = c.receiveFrame(l, kind, payload)
		}
		if err != nil {
			conn.CloseWithCause(err)
		}
	}
	c.mutex.Lock()
	c.links = slices.DeleteFunc(c.links, func(other *link) bool { return other == l })
	c.mutex.Unlock()
	c.requestUpdate()
}

func (c *Client) listPreferredMembers() []topology.Node {
	placement := c.env.Topology.Load()
	return stream.OrderByPreference(placement, c.env.Self, members.List(placement))
}

func (c *Client) receiveFrame(l *link, kind wire.Kind, payload []byte) error {
	if kind == kindReply {
		payload = slices.Clone(payload)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch kind {
	case kindStatus:
		status, err := decodeStatus(payload)
		if err == nil {
			c.recordStatus(l, status)
		}
		return err
	case kindGrant:
		decoder := codec.NewDecoder(payload)
		for _, grant := range readCounts(&decoder) {
			granted := l.getStock(grant.class)
			granted.count += int(min(grant.count, math.MaxInt32))
			granted.receivedCount += grant.count
		}
		close(c.granted)
		c.granted = make(chan struct{})
		return decoder.Finish()
	case kindRecall:
		l.isRecalled = true
		c.requestUpdate()
		return nil
	case kindReply:
		id, reply, err := splitCallID(payload)
		if replies := l.calls[id]; replies != nil && err == nil {
			delete(l.calls, id)
			replies <- reply
		}
		return err
	default:
		return fmt.Errorf("%w: unexpected frame kind=%d", codec.ErrMalformed, kind)
	}
}

func (c *Client) recordStatus(l *link, status statusFrame) {
	now := time.Now()
	wasImpaired := l.isImpaired(now)
	if status.isEcho {
		l.lastRoundTrip = max(0, c.env.Clock.Now().Sub(status.demandSentAt))
		if l.reportedAt.IsZero() {
			l.typicalRoundTrip = l.lastRoundTrip
		}
		l.typicalRoundTrip = min(l.lastRoundTrip, (7*l.typicalRoundTrip+l.lastRoundTrip)/8)
		if l.unansweredSince = now; status.demandSentAt == l.lastSentAt {
			l.unansweredSince = time.Time{}
		}
	}
	if l.reportedAge > healthyAge {
		l.currentSince = now
	}
	l.reportedAge, l.reportedAt = status.age, now
	if l.isImpaired(now) != wasImpaired {
		c.requestUpdate()
	}
}

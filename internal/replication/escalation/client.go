package escalation

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/betterfield/freshpath/internal/config/environment"
	"github.com/betterfield/freshpath/internal/protocol/negativecontrol"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/replication/members"
	"github.com/betterfield/freshpath/internal/replication/stream"
)

// Client holds one node's escalation tokens. It is safe for concurrent use.
type Client struct {
	env            *environment.Environment
	updateRequests chan struct{}

	sentCount, noTokenCount, noMemberCount prometheus.Counter

	mutex sync.Mutex
	// links are the open connections, the best first.
	links       []*link
	demands     map[string]pathDemand
	activeUntil time.Time
	// exhaustedUntil is set when a read gets too few tokens. Until then no read waits for a grant.
	exhaustedUntil time.Time
	// coveredAt is when a read last lacked no token. Without a recent one, the members' max_rate may be
	// lower than this node knows, and too low for any whole read.
	coveredAt time.Time
	// granted is closed and replaced when tokens arrive.
	granted chan struct{}
	// clientCount is the number of nodes in placement that hold standing grants.
	placement   *topology.Map
	clientCount int
}

// NewClient returns a Client that connects in Run.
func NewClient(env *environment.Environment) *Client {
	keyCounts := promauto.With(env.Metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "freshpath_escalation_keys_total", Help: "Keys that this node had to escalate, by outcome.",
	}, []string{"outcome"})
	return &Client{
		env: env, updateRequests: make(chan struct{}, 1), demands: map[string]pathDemand{}, granted: make(chan struct{}),
		sentCount: keyCounts.WithLabelValues("sent"), noTokenCount: keyCounts.WithLabelValues("no_token"), noMemberCount: keyCounts.WithLabelValues("no_member"),
	}
}

// Run works until ctx ends.
func (c *Client) Run(ctx context.Context) error {
	var links sync.WaitGroup
	defer links.Wait()
	links.Go(func() { members.RunForEach(ctx, c.env.Topology, members.List, c.maintainLink) })
	timer := time.NewTimer(idleUpdateInterval)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-c.updateRequests:
		case <-timer.C:
		}
		now, interval := time.Now(), idleUpdateInterval
		c.mutex.Lock()
		if c.updateDemands(now); now.Before(c.activeUntil) {
			interval = activeUpdateInterval
		}
		c.mutex.Unlock()
		timer.Reset(watch.ComputeTickDelay(c.env.Self.Name, interval))
	}
}

// Prepare is a hint that lag has begun. For two seconds the Client probes the members often, so that
// the first Read avoids a silent one, and holds a standing grant from two of them.
func (c *Client) Prepare() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.markActive(time.Now())
}

// ListBypassCandidates returns the source members, nearest first, or nothing when bypass is off.
func (c *Client) ListBypassCandidates() []stream.Candidate {
	cfg := c.env.Config.Load()
	if !isBypassEnabled(cfg) {
		return nil
	}
	nodes := c.listPreferredMembers()
	if smallest := min(int64(cfg.Escalation.MaxRate), cfg.Escalation.MaxBypassBandwidth); smallest < int64(len(nodes)) {
		nodes = slices.DeleteFunc(nodes, func(node topology.Node) bool { return computeShare(smallest, c.env.Topology.Load(), node.Name) == 0 })
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// Local members keep their order whatever is measured, because each change of upstream costs a ticket.
	getDistance := func(node topology.Node) time.Duration {
		if node.Region == c.env.Self.Region {
			return -1
		}
		if l := c.findLink(node.Name); l != nil {
			return l.typicalRoundTrip / distanceUnit
		}
		return time.Hour
	}
	slices.SortStableFunc(nodes, func(a, b topology.Node) int { return cmp.Compare(getDistance(a), getDistance(b)) })
	candidates := stream.NewCandidates(nodes)
	for i, node := range nodes {
		candidates[i].AcquireTicket = func(ctx context.Context) ([]byte, error) { return c.acquireTicket(ctx, node.Name) }
	}
	return candidates
}

func (c *Client) findLink(name string) *link {
	if index := slices.IndexFunc(c.links, func(l *link) bool { return l.node.Name == name }); index >= 0 {
		return c.links[index]
	}
	return nil
}

// acquireTicket waits for a token of the named member and exchanges it for a ticket.
func (c *Client) acquireTicket(ctx context.Context, name string) ([]byte, error) {
	c.mutex.Lock()
	l := c.findLink(name)
	if l == nil {
		c.mutex.Unlock()
		return nil, fmt.Errorf("no connection to source member=%s", name)
	}
	l.ticketWaiterCount++
	c.markActive(time.Now())
	for l.takeTokens(classBypass, 1) == 0 {
		c.requestUpdate()
		granted := c.granted
		c.mutex.Unlock()
		select {
		case <-granted:
		case <-l.conn.Closed():
		case <-ctx.Done():
		}
		c.mutex.Lock()
		if err := cmp.Or(ctx.Err(), l.conn.GetCloseCause()); err != nil {
			l.ticketWaiterCount--
			c.mutex.Unlock()
			return nil, fmt.Errorf("no escalation token from source member=%s: %w", name, err)
		}
	}
	l.ticketWaiterCount--
	call := l.startCall(kindTicket, func(buffer []byte) []byte { return buffer })
	c.mutex.Unlock()
	return c.waitForReply(ctx, call)
}

// takeTokens removes up to maxCount tokens, first those of class and then standing ones.
func (l *link) takeTokens(class string, maxCount int) int {
	if negativecontrol.IsEnabled(negativecontrol.NoEscalationCap) {
		return maxCount
	}
	takenCount := 0
	for _, held := range []*stock{l.getStock(class), l.getStock(classStanding)} {
		count := min(held.count, maxCount-takenCount)
		held.count -= count
		takenCount += count
	}
	return takenCount
}

package escalation

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/replication/members"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// ReasonNoMember refuses a key that no member could answer.
const ReasonNoMember = "cannot escalate: no source member is reachable and within the budget"

// Client sends one node's escalations to the nodes of members.ListUpstreams. It is safe for concurrent use.
type Client struct {
	env            *environment.Environment
	updateRequests chan struct{}
	// refusals holds the result of FindRefusal for each path that has one.
	refusals atomic.Pointer[map[string]refusal]
	// sourceHealth classifies computeSourceAge, and has the result of reachesQuorum.
	sourceHealth *watch.Value[health]

	sentCount, coalescedCount, noTokenCount, noMemberCount prometheus.Counter

	mutex sync.Mutex
	// links are the open connections, the best first.
	links       []*link
	classes     map[string]*classDemand
	activeUntil time.Time
	// probesUntil ends the probes of ProbeQuorum.
	probesUntil time.Time
	pauses      watch.PauseDetector
	// granted is closed and replaced when tokens arrive.
	granted chan struct{}
	// placement has memberCount members, and holderCount nodes that hold their tokens.
	placement                *topology.Map
	memberCount, holderCount int
}

type refusal struct {
	code   lookup.Code
	reason string
}

// NewClient returns a Client that connects in Run.
func NewClient(env *environment.Environment) *Client {
	keyCounts := promauto.With(env.Metrics).NewCounterVec(prometheus.CounterOpts{
		Name: "freshpath_escalation_keys_total", Help: "Keys that this node tried to escalate, by outcome.",
	}, []string{"outcome"})
	c := &Client{
		env: env, updateRequests: make(chan struct{}, 1), sourceHealth: watch.NewValue(health{}), classes: map[string]*classDemand{}, granted: make(chan struct{}),
		sentCount: keyCounts.WithLabelValues("sent"), coalescedCount: keyCounts.WithLabelValues("coalesced"),
		noTokenCount: keyCounts.WithLabelValues("no_token"), noMemberCount: keyCounts.WithLabelValues("no_member"),
	}
	c.update()
	return c
}

// Run works until ctx ends.
func (c *Client) Run(ctx context.Context) error {
	var links sync.WaitGroup
	defer links.Wait()
	links.Go(func() { members.ConnectUpstreams(ctx, c.env, wire.ServiceEscalation, c.runLink) })
	timer := time.NewTimer(idleUpdateInterval)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-c.updateRequests:
		case <-timer.C:
		}
		timer.Reset(watch.ComputeTickDelay(c.env.Self.Name, c.update()))
	}
}

func (c *Client) requestUpdate() {
	watch.SendSignal(c.updateRequests)
}

// update returns the interval after which it is due again.
func (c *Client) update() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	c.abandonSilentLinks(now)
	c.updateDemands(now)
	c.publishRefusals(now)
	current := classifyAge(c.computeSourceAge(now))
	if current.lacksQuorum = !c.reachesQuorum(now); current != c.sourceHealth.Load() {
		c.sourceHealth.Store(current)
	}
	if now.Before(c.activeUntil) {
		return c.pauses.ExpectWakeup(activeUpdateInterval)
	}
	return c.pauses.ExpectWakeup(idleUpdateInterval)
}

// computeSourceAge returns the age of the youngest answer that a link is likely to deliver in time.
func (c *Client) computeSourceAge(now time.Time) time.Duration {
	age := freshness.UnknownAge
	for _, l := range c.links {
		age = min(age, l.estimateAge(now))
	}
	return age
}

func (c *Client) publishRefusals(now time.Time) {
	cfg, age, refusals := c.env.Config.Load(), c.computeSourceAge(now), map[string]refusal{}
	for _, path := range cfg.Paths {
		if cfg.Escalation.MaxRate == 0 || c.getClass(path.Name).isShort(now) {
			refusals[path.Name] = refusal{code: lookup.CodeNoToken, reason: describeNoToken(cfg)}
		} else if !isUsableAge(age, max(path.Limits.Budget, path.Limits.MaxStale)) {
			refusals[path.Name] = refusal{code: lookup.CodeUnavailable, reason: ReasonNoMember}
		}
	}
	c.refusals.Store(&refusals)
}

// FindRefusal returns the refusal that a Read of a key of path would get now, or an empty reason if it may
// succeed. It takes no lock. A shortage of tokens is reported for shortageDuration at a time, so a caller
// that keeps asking also calls Read often enough to keep its demand for tokens open.
func (c *Client) FindRefusal(path *config.Path) (code lookup.Code, reason string) {
	known := (*c.refusals.Load())[path.Name]
	return known.code, known.reason
}

// describeNoToken returns the reason that refuses a key without a token.
func describeNoToken(cfg *config.Config) string {
	return fmt.Sprintf("cannot escalate: no token is left under max_rate=%d", cfg.Escalation.MaxRate)
}

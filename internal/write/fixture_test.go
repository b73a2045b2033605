package write

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/testing/simnet"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

// fakeDatabase is a first-in, first-out server with a fixed time per row, behind a fixed latency.
type fakeDatabase struct {
	leadership                 *watch.Value[Leadership]
	clock                      clock.Clock
	latency, timePerRow        time.Duration
	logDelay, measuredLogDelay atomic.Int64
	isSilent, isRejected       atomic.Bool

	mutex     sync.Mutex
	busyUntil time.Time
	// batchCount is the index of the last batch, and rowCount includes resent rows.
	batchCount, rowCount int
	// values, unless it is nil, gets the first value of each transaction.
	values []string
}

func (d *fakeDatabase) WatchLeadership() (Leadership, <-chan struct{}) { return d.leadership.Watch() }

func (d *fakeDatabase) GetPosition() freshness.CommitIndex { return 1 }

func (d *fakeDatabase) GetLatencies() Latencies {
	return Latencies{Base: d.latency, LogDelay: time.Duration(d.measuredLogDelay.Load())}
}

func (d *fakeDatabase) CommitBatch(encodedBatch []byte, onReply func(Reply)) {
	var batch Batch
	if d.isSilent.Load() {
		return
	}
	if d.isRejected.Load() || batch.Decode(encodedBatch) != nil {
		go onReply(Reply{Verdict: VerdictRejected})
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.busyUntil.Before(time.Now()) {
		d.busyUntil = time.Now()
	}
	d.batchCount++
	reply, result := Reply{Verdict: VerdictApplied}, commit.Result{Outcome: commit.OutcomeCommitted, Index: freshness.CommitIndex(d.batchCount)}
	var request commit.Request
	for encoded := range SplitList(batch.Requests) {
		if request.Decode(encoded) == nil {
			d.busyUntil = d.busyUntil.Add(d.timePerRow * time.Duration(len(request.Writes)))
			d.rowCount += len(request.Writes)
			if d.values != nil {
				d.values = append(d.values, string(request.Writes[0].Value))
			}
			reply.Results = codec.AppendBytes(reply.Results, result.AppendTo(nil))
		}
	}
	logDelay := d.logDelay.Load()
	time.AfterFunc(time.Until(d.busyUntil)+d.latency+time.Duration(logDelay), func() {
		d.measuredLogDelay.Store(logDelay)
		onReply(reply)
	})
}

// fleet is caches in front of a source that is a fakeDatabase.
type fleet struct {
	forwarders []*Forwarder
	hosts      map[string]*simnet.Host
	stops      map[string]func()
	network    *simnet.Network
	placement  *topology.Map
	// gateway is the last one.
	gateway *environment.Environment
}

func (c *fleet) newEnvironment(t testing.TB, name string) *environment.Environment {
	c.hosts[name] = c.network.NewHost(name)
	return testenv.New(t, c.hosts[name], c.placement, name, defaultConfig)
}

func (c *fleet) startSource(t testing.TB, database *fakeDatabase, term uint64) {
	database.leadership = watch.NewValue(Leadership{IsLeader: true, Term: term})
	env := c.newEnvironment(t, "source")
	database.clock = env.Clock
	RegisterService(env, database)
	c.stops["source"] = testenv.Serve(t, env)
}

var defaultConfig = config.Default()

func startFleet(t testing.TB, database *fakeDatabase, gatewayCount, cacheCount int, getStreamAge func() time.Duration) *fleet {
	c := &fleet{network: simnet.New(), hosts: map[string]*simnet.Host{}, stops: map[string]func(){}}
	c.placement = &topology.Map{Nodes: []topology.Node{testenv.NewNode("source", topology.RoleSource)}}
	for i := range gatewayCount {
		c.placement.Nodes = append(c.placement.Nodes, testenv.NewNode(fmt.Sprint("gateway-", i), topology.RoleGateway))
	}
	for i := range cacheCount {
		c.placement.Nodes = append(c.placement.Nodes, testenv.NewNode(fmt.Sprint("cache-", i), topology.RoleCache))
	}
	c.startSource(t, database, 1)
	for _, node := range c.placement.Nodes[1:] {
		env := c.newEnvironment(t, node.Name)
		if node.Role == topology.RoleGateway {
			c.gateway, c.stops[node.Name] = env, testenv.Serve(t, env, NewRelay(env).Run)
			continue
		}
		forwarder := New(env)
		forwarder.GetStreamAge = getStreamAge
		c.forwarders, c.stops[node.Name] = append(c.forwarders, forwarder), testenv.Serve(t, env, forwarder.Run)
	}
	time.Sleep(10 * time.Millisecond)
	return c
}

// startForwarders returns count caches that are connected to the source itself.
func startForwarders(t testing.TB, database *fakeDatabase, count int, getStreamAge func() time.Duration) (forwarders []*Forwarder, stopLast func()) {
	c := startFleet(t, database, 0, count, getStreamAge)
	return c.forwarders, c.stops[fmt.Sprint("cache-", count-1)]
}

func newRequest(rowCount, valueBytes int) *commit.Request {
	request, value := &commit.Request{}, make([]byte, valueBytes)
	for i := range rowCount {
		request.Writes = append(request.Writes, commit.Write{Key: fmt.Appendf(nil, "price:{s1}:sku%d", i), Value: value})
	}
	return request
}

func submitRequest(sequence commit.Sequence, request *commit.Request) <-chan commit.Result {
	results := make(chan commit.Result, 1)
	sequence.Submit(request, func(result commit.Result) { results <- result })
	return results
}

func (d *fakeDatabase) countRows() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.rowCount
}

// delayLink delays one direction of one link, and ends every other delay.
func (c *fleet) delayLink(sender, receiver string, delay time.Duration) {
	c.network.SetLinks(slices.Collect(maps.Keys(c.hosts)), func(from, to string) (link simnet.Link) {
		if from == sender && to == receiver {
			link.Delay = delay
		}
		return link
	})
}

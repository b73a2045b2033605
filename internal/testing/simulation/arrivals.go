package simulation

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/betterfield/freshpath/internal/testing/workload"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// arrivalLog holds the exact virtual time of every escalation that arrives at any source member. A
// member counts a request before it reads from that connection again, and computing takes no virtual
// time, so the member's counter is read before each such read.
type arrivalLog struct {
	mutex sync.Mutex
	times []time.Time
}

// sourceNetwork is the wire.Network of one source process.
type sourceNetwork struct {
	wire.Network
	log *arrivalLog

	registry *prometheus.Registry
	// counter and loggedCount are guarded by the log's mutex.
	counter     prometheus.Collector
	loggedCount int
}

func (l *arrivalLog) watchSource(inner wire.Network, registry *prometheus.Registry) wire.Network {
	return &sourceNetwork{Network: inner, log: l, registry: registry}
}

func (n *sourceNetwork) Listen(ctx context.Context, address string) (net.Listener, error) {
	listener, err := n.Network.Listen(ctx, address)
	return sourceListener{Listener: listener, network: n}, err
}

type sourceListener struct {
	net.Listener
	network *sourceNetwork
}

// Accept watches the connections of the roles that escalate.
func (l sourceListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil && (strings.HasPrefix(conn.RemoteAddr().String(), "cache") || strings.HasPrefix(conn.RemoteAddr().String(), "view")) {
		return sourceConn{Conn: conn, network: l.network}, nil
	}
	return conn, err
}

type sourceConn struct {
	net.Conn
	network *sourceNetwork
}

func (c sourceConn) Read(data []byte) (int, error) {
	c.network.logArrivals()
	return c.Conn.Read(data)
}

func (c sourceConn) Close() error {
	c.network.logArrivals()
	return c.Conn.Close()
}

// findCounter returns the member's own collector, which a registry reveals only to a duplicate.
// Gathering the whole registry at every read would cost more than the rest of the run.
func (n *sourceNetwork) findCounter() prometheus.Collector {
	err := n.registry.Register(prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: workload.EscalationMetric, Help: "Key reads and bypass requests that arrived from the read path, served or not.",
	}, []string{"path"}))
	duplicate, isDuplicate := errors.AsType[prometheus.AlreadyRegisteredError](err)
	if !isDuplicate {
		panic(fmt.Sprintf("the source has no counter=%s with the expected help and labels: %v", workload.EscalationMetric, err))
	}
	return duplicate.ExistingCollector
}

func (n *sourceNetwork) logArrivals() {
	n.log.mutex.Lock()
	defer n.log.mutex.Unlock()
	if n.counter == nil {
		n.counter = n.findCounter()
	}
	const maxLabelCount = 16
	metrics := make(chan prometheus.Metric, maxLabelCount)
	n.counter.Collect(metrics)
	close(metrics)
	total := 0
	for metric := range metrics {
		var sample dto.Metric
		_ = metric.Write(&sample) // A counter cannot fail.
		total += int(sample.GetCounter().GetValue())
	}
	for ; n.loggedCount < total; n.loggedCount++ {
		n.log.times = append(n.log.times, time.Now())
	}
}

// findPeak returns the most arrivals in any half-open window of one second, and when it starts.
func (l *arrivalLog) findPeak() (peakCount int, peakStart time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	first := 0
	for last, arrivedAt := range l.times {
		for arrivedAt.Sub(l.times[first]) >= time.Second {
			first++
		}
		if count := last - first + 1; count > peakCount {
			peakCount, peakStart = count, l.times[first]
		}
	}
	return peakCount, peakStart
}

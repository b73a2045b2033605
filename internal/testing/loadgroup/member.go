package loadgroup

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/security"
	"github.com/betterfield/freshpath/internal/testing/workload"
)

const (
	dialTimeout = 10 * time.Second
	// shutdownTimeout lets the last replies leave.
	shutdownTimeout = 2 * time.Second
)

// keepAlive ends a wait for an artifact of a machine that has been silent for 35 s.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 5 * time.Second, Interval: 5 * time.Second, Count: 6}

// Options configure a Member.
type Options struct {
	// Addresses has the HOST:PORT of every generator, in the same order on each.
	Addresses []string
	Share     workload.Share
	// ListenHost replaces the host of this generator's address for listening.
	ListenHost string
	// Settings describe the run. They must be the same on every generator.
	Settings string
	// EscalationCounters are those of the workload. Join deletes the ones that a generator with a lower
	// index also has, so that each source node is sampled once.
	EscalationCounters map[string]workload.Counter
	// Now is the clock of this generator's history.
	Now func() time.Duration
	// PeerTimeout is how long another generator may be unreachable when it is needed.
	PeerTimeout time.Duration
}

// Member is one generator of a run. Its methods are called one at a time, in the order of the run.
type Member struct {
	options        Options
	settingsDigest [sha256.Size]byte
	instance       string
	artifacts      map[artifactName]*artifact
	peers          []*peer
	client         *http.Client
	server         *http.Server
	// left is closed once leaveReason is set.
	left        chan struct{}
	leaveReason string
	stopProbes  context.CancelFunc
	tasks       sync.WaitGroup
}

// Join starts serving and waits for every other generator. It presents the security.Access of ctx.
func Join(ctx context.Context, options Options) (*Member, error) {
	host, port, err := net.SplitHostPort(options.Addresses[options.Share.Index])
	if err != nil {
		return nil, err
	}
	access := security.GetAccess(ctx)
	listener, err := listen(net.JoinHostPort(cmp.Or(options.ListenHost, host), port), access.TLSConfig)
	if err != nil {
		return nil, err
	}
	dialer := &net.Dialer{Timeout: dialTimeout, KeepAliveConfig: keepAlive}
	probeCtx, stopProbes := context.WithCancel(ctx)
	m := &Member{
		options: options, settingsDigest: sha256.Sum256(fmt.Append(nil, options.Addresses, options.Share.GroupCount, options.Settings)),
		instance: rand.Text(), artifacts: map[artifactName]*artifact{}, left: make(chan struct{}), stopProbes: stopProbes,
		client: &http.Client{Transport: access.WrapTransport(&http.Transport{DialContext: dialer.DialContext})},
	}
	for _, name := range artifactNames {
		m.artifacts[name] = &artifact{published: make(chan struct{})}
	}
	for index, address := range options.Addresses {
		if index != options.Share.Index {
			m.peers = append(m.peers, &peer{member: m, index: index, address: address})
		}
	}
	m.server = m.newServer()
	m.tasks.Go(func() { _ = m.server.Serve(listener) }) // The peers report a server that has stopped.
	if err := m.assignCounters(ctx); err != nil {
		m.Leave(err)
		return nil, err
	}
	for _, p := range m.peers {
		m.tasks.Go(func() { p.probeClock(probeCtx) })
	}
	return m, nil
}

// assignCounters is the first barrier, whose artifact lists the source nodes that a generator can sample.
func (m *Member) assignCounters(ctx context.Context) error {
	counters := m.options.EscalationCounters
	m.publish(artifactJoined, []byte(strings.Join(slices.Collect(maps.Keys(counters)), "\n")))
	var mutex sync.Mutex
	m.forEachPeer(func(p *peer) error {
		content, err := p.fetchArtifact(ctx, artifactJoined)
		mutex.Lock()
		defer mutex.Unlock()
		for node := range strings.SplitSeq(string(content), "\n") {
			if p.index < m.options.Share.Index {
				delete(counters, node)
			}
		}
		return err
	})
	return m.describeFailures()
}

func (m *Member) formatSettings(index int) string {
	return fmt.Sprintf("%x/%d", m.settingsDigest, index)
}

// IsFirst reports whether this is the generator that merges the results.
func (m *Member) IsFirst() bool { return m.options.Share.Index == 0 }

// WaitUntilLoaded returns when every generator has written its part of the catalog.
func (m *Member) WaitUntilLoaded(ctx context.Context) error {
	return m.passBarrier(ctx, artifactLoaded)
}

// WaitUntilReady returns on all generators within one network delay, when the last has called it.
func (m *Member) WaitUntilReady(ctx context.Context) error { return m.passBarrier(ctx, artifactReady) }

// WaitUntilFinished returns when no generator needs this one's artifacts. Its error names the
// generators that were lost during the run, whose requests no timeline or report includes.
func (m *Member) WaitUntilFinished(ctx context.Context) error {
	m.publish(artifactFinished, nil)
	m.forEachPeer(func(p *peer) error {
		_, _ = p.requestArtifact(ctx, artifactFinished) // A peer that has already exited needs nothing either.
		return nil
	})
	return m.describeFailures()
}

// Leave stops serving. Generators that wait for an artifact of this one fail with cause.
func (m *Member) Leave(cause error) {
	m.leaveReason = fmt.Sprintf("it has ended with error=%v", cause)
	close(m.left)
	m.stopProbes()
	m.client.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	if m.server.Shutdown(ctx) != nil {
		_ = m.server.Close()
	}
	m.tasks.Wait()
}

func (m *Member) passBarrier(ctx context.Context, name artifactName) error {
	m.publish(name, nil)
	m.forEachPeer(func(p *peer) error {
		_, err := p.fetchArtifact(ctx, name)
		return err
	})
	return m.describeFailures()
}

// forEachPeer calls visit concurrently for the peers that have not failed. An error fails that peer.
func (m *Member) forEachPeer(visit func(*peer) error) {
	var visits sync.WaitGroup
	for _, p := range m.peers {
		if p.failure == nil {
			visits.Go(func() { p.failure = visit(p) })
		}
	}
	visits.Wait()
}

func (m *Member) describeFailures() error {
	var failed []*peer
	for _, p := range m.peers {
		if p.failure != nil {
			failed = append(failed, p)
		}
	}
	if len(failed) == 0 {
		return nil
	}
	return fmt.Errorf("%d of %d generators are missing, such as generator %d at %s: %w",
		len(failed), len(m.options.Addresses), failed[0].index, failed[0].address, failed[0].failure)
}

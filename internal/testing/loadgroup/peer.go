package loadgroup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/testing/history"
)

const (
	// meanProbeInterval adds about 4 ms of possible drift to the round trip's uncertainty.
	meanProbeInterval = 4 * time.Second
	probeTimeout      = 5 * time.Second
	retryDelay        = 250 * time.Millisecond
)

// errRefused marks a reply that no retry can change.
var errRefused = errors.New("it is not part of this run")

// peer is another generator.
type peer struct {
	member  *Member
	index   int
	address string
	// failure excludes the peer from later steps. Only Member.forEachPeer accesses it.
	failure error

	mutex    sync.Mutex
	instance string
	probes   []history.ClockProbe
}

// requestArtifact waits until the peer has published name. Every reply is also a clock probe.
func (p *peer) requestArtifact(ctx context.Context, name artifactName) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+p.address+pathPrefix+string(name), nil)
	if err != nil {
		return nil, err
	}
	probe := history.ClockProbe{Sent: p.member.options.Now()}
	response, err := p.member.client.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	probe.Received = p.member.options.Now()
	content, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%w: %s: %.500s", errRefused, response.Status, content)
	}
	return content, errors.Join(err, p.recordProbe(response.Header, probe))
}

func (p *peer) recordProbe(header http.Header, probe history.ClockProbe) error {
	peerTime, err := strconv.ParseInt(header.Get(clockHeader), 10, 64)
	if err != nil || header.Get(settingsHeader) != p.member.formatSettings(p.index) {
		return fmt.Errorf("%w: it has another index, list of generators, configuration, catalog, duration or rate", errRefused)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.instance != "" && p.instance != header.Get(instanceHeader) {
		return fmt.Errorf("%w: it has restarted", errRefused)
	}
	probe.PeerTime = time.Duration(peerTime)
	p.instance, p.probes = header.Get(instanceHeader), append(p.probes, probe)
	return nil
}

// fetchArtifact retries requestArtifact for Options.PeerTimeout after its first failure.
func (p *peer) fetchArtifact(ctx context.Context, name artifactName) ([]byte, error) {
	content, err := p.requestArtifact(ctx, name)
	deadline := time.Now().Add(p.member.options.PeerTimeout)
	for err != nil && !errors.Is(err, errRefused) && time.Now().Before(deadline) && watch.Sleep(ctx, retryDelay) {
		content, err = p.requestArtifact(ctx, name)
	}
	return content, err
}

// probeClock runs until ctx ends. A failed probe only widens the uncertainty.
func (p *peer) probeClock(ctx context.Context) {
	for isRunning := true; isRunning; isRunning = watch.Sleep(ctx, meanProbeInterval/2+rand.N(meanProbeInterval)) {
		probeCtx, cancel := context.WithTimeout(ctx, probeTimeout)
		_, _ = p.requestArtifact(probeCtx, artifactJoined)
		cancel()
	}
}

func (p *peer) listProbes() []history.ClockProbe {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Clone(p.probes)
}

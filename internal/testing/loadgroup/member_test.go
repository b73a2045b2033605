package loadgroup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/security"
	"github.com/betterfield/freshpath/internal/testing/history"
	"github.com/betterfield/freshpath/internal/testing/workload"
)

const generatorCount = 4

var testHeader = history.Header{Paths: []history.Path{{Name: "prices", Budget: time.Hour}}, Tables: []history.Table{{Name: "price", Path: "prices"}}}

// generator writes one key, at the commit index of its own index plus one.
type generator struct {
	options  Options
	member   *Member
	recorded bytes.Buffer
	recorder *history.Recorder
}

func newGenerators(t *testing.T) []*generator {
	addresses := make([]string, generatorCount)
	generators := make([]*generator, generatorCount)
	for index := range generators {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		defer func() { require.NoError(t, listener.Close()) }()
		g := &generator{}
		g.recorder, err = history.NewRecorder(&g.recorded, testHeader)
		require.NoError(t, err)
		g.options = Options{
			Addresses: addresses, Share: workload.Share{Index: index, GeneratorCount: generatorCount, GroupCount: 2},
			Now: g.recorder.Now, PeerTimeout: time.Minute, EscalationCounters: map[string]workload.Counter{fmt.Sprint("source", index/2): nil},
		}
		addresses[index], generators[index] = listener.Addr().String(), g
	}
	return generators
}

func runOnEach(generators []*generator, run func(index int, g *generator) error) []error {
	errs := make([]error, len(generators))
	var runs sync.WaitGroup
	for index, g := range generators {
		runs.Go(func() { errs[index] = run(index, g) })
	}
	runs.Wait()
	return errs
}

func joinAll(ctx context.Context, t *testing.T, generators []*generator) {
	require.NoError(t, errors.Join(runOnEach(generators, func(_ int, g *generator) (err error) {
		g.member, err = Join(ctx, g.options)
		return err
	})...))
	for index, g := range generators {
		session := g.recorder.NewSession()
		session.RecordWrite(&history.Write{
			Start: session.Begin(), End: g.recorder.Now(), Outcome: history.OutcomeCommitted, Index: uint64(index + 1),
			Mutations: []history.Mutation{{Key: fmt.Sprint("price:", index), Value: []byte("1")}},
		})
	}
}

func (g *generator) recordRead(writerIndex int, asOf uint64) {
	session := g.recorder.NewSession()
	session.RecordRead(&history.Read{Start: session.Begin(), End: g.recorder.Now(), Answers: []history.Answer{{
		Key: fmt.Sprint("price:", writerIndex), Status: history.StatusFresh, Found: true, Value: []byte("1"), Version: uint64(writerIndex + 1), AsOf: asOf,
	}}})
}

// checkAll lets each generator read the key of the other in its group, check, and leave.
func checkAll(t *testing.T, generators []*generator) (reports [generatorCount]*history.Report, errs []error) {
	errs = runOnEach(generators, func(index int, g *generator) (err error) {
		defer func() { g.member.Leave(err) }()
		g.recordRead((index+2)%generatorCount, generatorCount)
		assert.NoError(t, g.recorder.Close())
		options := history.Options{MinAnswerCount: 1, AllowsNoReadBack: true, AllowsNoSamples: true}
		if reports[index], err = g.member.Check(t.Context(), options, bytes.NewReader(g.recorded.Bytes())); err != nil {
			return err
		}
		return g.member.WaitUntilFinished(t.Context())
	})
	return reports, errs
}

func TestRunIsMergedAndAccepted(t *testing.T) {
	directory := t.TempDir()
	_, err := security.Initialize(directory, nil)
	require.NoError(t, err)
	identity, err := security.LoadIdentity(filepath.Join(directory, security.IdentityDirectoryName))
	require.NoError(t, err)
	generators := newGenerators(t)
	joinAll(security.WithAccess(t.Context(), identity.GetAccess()), t, generators)

	anonymous, err := security.LoadAccess(filepath.Join(directory, security.AuthorityFileName), "")
	require.NoError(t, err)
	foreignPeer := &peer{address: generators[0].options.Addresses[0], member: &Member{
		options: generators[0].options, client: &http.Client{Transport: anonymous.WrapTransport(&http.Transport{})},
	}}
	_, err = foreignPeer.requestArtifact(t.Context(), artifactJoined)
	require.Error(t, err)
	require.NotErrorIs(t, err, errRefused, "a client without a certificate gets no reply at all")

	var timelines [generatorCount][]*workload.Interval
	require.NoError(t, errors.Join(runOnEach(generators, func(index int, g *generator) (err error) {
		assert.Len(t, g.options.EscalationCounters, 1-index%2)
		reads := workload.Series{FreshCount: 10, MaxLatency: time.Second, Histogram: []int64{int64(index + 1), 10}}
		timelines[index], err = g.member.MergeTimelines(t.Context(), []*workload.Interval{{End: 2 * time.Second, Duration: time.Second, Reads: reads, EscalationCount: 1}})
		return err
	})...))
	merged := timelines[0][1]
	require.EqualValues(t, []any{int64(40), 2 * time.Microsecond, 4 * time.Microsecond, uint64(4)},
		[]any{merged.Reads.FreshCount, merged.Reads.P50, merged.Reads.P99, merged.EscalationCount})
	require.EqualValues(t, 10, timelines[1][1].Reads.FreshCount)

	reports, errs := checkAll(t, generators)
	require.NoError(t, errors.Join(append(errs, reports[0].Err())...))
	require.EqualValues(t, generatorCount, reports[0].VerifiedCount)
	require.Equal(t, generatorCount, reports[0].CommittedCount)
	require.Positive(t, reports[0].PeerClocks.Max)
}

func TestStaleGeneratorIsRejected(t *testing.T) {
	generators := newGenerators(t)
	joinAll(t.Context(), t, generators)
	// The barrier's probes order the write of generator 3 before the read, whatever the round trip.
	require.NoError(t, errors.Join(runOnEach(generators, func(_ int, g *generator) error { return g.member.WaitUntilReady(t.Context()) })...))
	generators[2].recordRead(2, 3)
	reports, errs := checkAll(t, generators)
	require.NoError(t, errors.Join(append(errs, reports[1].Err())...))
	require.ErrorContains(t, reports[0].Err(), "P2 bounded: count=1, such as: generator=2")
}

func TestLostGeneratorFailsTheRun(t *testing.T) {
	generators := newGenerators(t)
	joinAll(t.Context(), t, generators)
	for _, g := range generators {
		g.member.options.PeerTimeout = 0
	}
	generators[3].member.Leave(errors.New("out of memory"))
	reports, errs := checkAll(t, generators[:3])
	require.ErrorContains(t, errs[0], "generators are missing")
	require.ErrorContains(t, errs[1], "without the writes of generator 3")
	require.ErrorContains(t, reports[0].Err(), "generators are missing")
}

func TestMismatchedSettingsAreRefused(t *testing.T) {
	generators := newGenerators(t)
	joinAll(t.Context(), t, generators)
	other := &peer{address: generators[0].options.Addresses[0], member: &Member{options: generators[0].options, client: generators[0].member.client}}
	_, err := other.fetchArtifact(t.Context(), artifactJoined)
	require.ErrorContains(t, err, "another index, list of generators")
	other.member, other.instance = generators[1].member, "an earlier process"
	_, err = other.fetchArtifact(t.Context(), artifactJoined)
	require.ErrorContains(t, err, "it has restarted")
	checkAll(t, generators)

	options := generators[0].options
	options.ListenHost = "0.0.0.0"
	_, err = Join(t.Context(), options)
	require.ErrorContains(t, err, "--identity-dir")
}

package history

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// peerOffset is how far the clock of a peer's script is ahead.
const peerOffset = time.Hour

// newPeerScripts returns a generator that has read version 20 of a price, at 10 ms, and another that
// wrote versions 10 and 20, acknowledged by 2 ms.
func newPeerScripts(t require.TestingT) (own, peer *script) {
	own, peer = newScript(t), newScript(t)
	own.now, peer.now = 10*time.Millisecond, peerOffset
	peer.recorder.DeclareKnownState(0)
	peer.commit(10, setKey(priceKey, "1"), setKey(stockKey, "1"))
	peer.commit(20, setKey(priceKey, "2"), setKey(stockKey, "2"))
	own.read(newAnswer(priceKey, "2", 20, 20))
	own.switchSession()
	return own, peer
}

// checkAgainstPeer ends own with a commit, and probes the peer each second with roundTrip.
func checkAgainstPeer(t *testing.T, options Options, own, peer *script, roundTrip time.Duration, others ...*script) *Report {
	own.now += time.Minute
	own.commit(1000, setKey("order:last", "1"))
	var probes []ClockProbe
	for sent := time.Duration(0); sent < own.now; sent += time.Second {
		probes = append(probes, ClockProbe{Sent: sent, PeerTime: sent + peerOffset, Received: sent + roundTrip})
	}
	var peers []Peer
	for _, s := range append(others, peer) {
		logs, err := ExtractLogs(t.Context(), s.finish())
		require.NoError(t, err)
		if s != peer {
			logs.Writes = logs.Commits
		}
		peers = append(peers, Peer{Log: bytes.NewReader(logs.Writes), Probes: probes})
	}
	report, err := CheckWithPeers(t.Context(), options, own.finish(), peers)
	require.NoError(t, err)
	return report
}

func TestBrokenPromisesAreRejectedAcrossGenerators(t *testing.T) {
	oldPrice, oldStock := newAnswer(priceKey, "1", 10, 10), newAnswer(stockKey, "1", 10, 10)
	for _, test := range []struct {
		name string
		rule Rule
		text string
		// The generator other uses other keys, so only its commit marks are known.
		record func(own, peer, other *script)
	}{
		{"value that a peer overwrote", RuleState, "expected version=20", func(own, _, _ *script) { own.read(newAnswer(priceKey, "1", 10, 20)) }},
		{"card of a peer's inputs", RuleState, "key=card:", func(own, _, _ *script) {
			own.read(newAnswer("card:{s1}:sku1", `{"price":2,"price_version":20,"stock":1,"stock_version":10}`, 20, 20))
		}},
		{"a peer's rejected write", RuleState, "as not written", func(own, peer, _ *script) {
			peer.write(Write{Mutations: []Mutation{setKey(priceKey, "3")}, Outcome: OutcomeRejected})
			own.read(newAnswer(priceKey, "3", 30, 30))
		}},
		{"as-of from another generator's future", RuleState, "not sent before", func(own, _, other *script) {
			own.read(newAnswer(priceKey, "2", 20, 30))
			other.now += time.Second
			other.commit(30, setKey("order:other", "1"))
		}},
		{"a peer's write is lost", RuleDurable, "read-back", func(own, _, _ *script) { own.readBack(newAnswer(priceKey, "1", 10, 25)) }},
		{"index of two generators", RuleDurable, "two transactions", func(own, _, other *script) {
			own.commit(30, setKey("price:first", "1"))
			other.commit(30, setKey("price:second", "1"))
		}},
		{"index below another generator's earlier one", RuleDurable, "acknowledged before", func(own, _, other *script) {
			other.commit(40, setKey("price:other", "1"))
			own.now += time.Second
			own.commit(30, setKey("price:own", "1"))
		}},
		{"condition on a version that a peer replaced", RuleDurable, "but the key had version=20", func(own, _, _ *script) {
			own.write(Write{Conditions: []Condition{{priceKey, 10}}, Mutations: []Mutation{setKey("order:a", "1")}, Outcome: OutcomeCommitted, Index: 30})
		}},
		{"stale by a peer's write", RuleBounded, "exceeds limit=5s", func(own, _, _ *script) {
			own.now += 5 * time.Second
			own.read(oldPrice)
		}},
		{"stale by another generator's commit mark", RuleBounded, "exceeds limit=5s", func(own, _, other *script) {
			other.commit(30, setKey("order:other", "1"))
			own.now += 6 * time.Second
			own.read(newAnswer(priceKey, "2", 20, 20))
		}},
		{"session returns to a peer's older write", RuleMonotonic, "index=20", func(own, _, _ *script) {
			own.read(newAnswer(priceKey, "2", 20, 20))
			own.read(oldPrice)
		}},
		{"label below the age that a peer proves", RuleExplicit, "below true_age", func(own, _, _ *script) {
			own.now += time.Minute
			own.read(relabel(oldStock, StatusDegraded, 59*time.Second))
		}},
		{"burst across the nodes of two generators", RuleCapped, "at least 120 escalations", func(own, _, other *script) {
			own.sampleCounter("a", 0, 100*time.Millisecond, 0, 60)
			other.sampleCounter("b", peerOffset+500*time.Millisecond, 100*time.Millisecond, 0, 60)
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			own, peer := newPeerScripts(t)
			other := newScript(t)
			other.now = peerOffset + own.now
			test.record(own, peer, other)
			report := checkAgainstPeer(t, lenientOptions, own, peer, time.Millisecond, other)
			own, peer = newPeerScripts(t)
			accepted := checkAgainstPeer(t, lenientOptions, own, peer, time.Millisecond)
			require.NoError(t, accepted.Err())
			requireOnlyViolation(t, MergeReports([]*Report{accepted, report}), test.rule, test.text)
		})
	}
}

func TestPeerIsAllowedOnlyItsMeasuredUncertainty(t *testing.T) {
	check := func(roundTrip time.Duration) *Report {
		own, peer := newPeerScripts(t)
		own.now = 1081 * time.Millisecond
		own.read(newAnswer(priceKey, "1", 10, 10))
		return checkAgainstPeer(t, lenientOptions, own, peer, roundTrip)
	}
	requireOnlyViolation(t, check(79*time.Millisecond), RuleBounded, "below true_age")
	report := check(80 * time.Millisecond)
	require.NoError(t, report.Err())
	require.Contains(t, report.String(), "80.0ms at most")
}

func TestOnlyOwnWritesAreCountedAndReadBack(t *testing.T) {
	own, peer := newPeerScripts(t)
	report := checkAgainstPeer(t, Options{MinAnswerCount: 1, AllowsNoSamples: true}, own, peer, 0)
	require.Equal(t, 1, report.CommittedCount)
	requireOnlyViolation(t, report, RuleCoverage, "only 0 of 1 written keys")
}

func TestClockBoundsContainTheTrueTime(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		// The clocks advance in steps, each with its own rate error.
		local, remote := time.Duration(0), time.Duration(rapid.Int64Range(0, 1e15).Draw(t, "offset"))
		moments := map[time.Duration]time.Duration{}
		advance := func() {
			milliseconds := rapid.Int64Range(0, 20_000).Draw(t, "milliseconds")
			local += time.Duration(milliseconds) * time.Millisecond
			remote += time.Duration(milliseconds * (1e6 + rapid.Int64Range(-2000, 2000).Draw(t, "ppm")))
			moments[remote] = local
		}
		probes := make([]ClockProbe, rapid.IntRange(1, 10).Draw(t, "probe_count"))
		for i := range probes {
			advance()
			probes[i].Sent = local
			advance()
			probes[i].PeerTime = remote
			advance()
			probes[i].Received = local
		}
		clock, err := newPeerClock(rapid.Permutation(probes).Draw(t, "order"))
		require.NoError(t, err)
		for peerTime, localTime := range moments {
			earliest, latest := clock.findBounds(peerTime)
			require.True(t, earliest <= localTime && localTime <= latest, "%v is not from %v to %v", localTime, earliest, latest)
			for _, probe := range probes {
				probeEarliest, probeLatest := probe.findBounds(peerTime)
				require.LessOrEqual(t, latest-earliest, probeLatest-probeEarliest+time.Microsecond)
			}
		}
	})
}

func TestStoppedClockIsAnError(t *testing.T) {
	_, err := newPeerClock([]ClockProbe{{0, 0, time.Millisecond}, {time.Second, 700 * time.Millisecond, time.Second + time.Millisecond}})
	require.ErrorContains(t, err, "contradict each other")
}

func FuzzPeerLog(f *testing.F) {
	own, peer := newPeerScripts(f)
	input := own.finish()
	f.Add(appendInterval([]byte{30}, time.Second, 2*time.Second))
	f.Fuzz(func(t *testing.T, marks []byte) {
		var log bytes.Buffer
		w := newBlockWriter(&log, peer.recorder.header)
		w.writeBlock(blockCommits, 0, marks)
		w.writeJSONBlock(blockFooter, w.footer)
		if _, err := CheckWithPeers(t.Context(), lenientOptions, input, []Peer{{Log: bytes.NewReader(log.Bytes()), Probes: []ClockProbe{{}}}}); err != nil {
			require.ErrorIs(t, err, ErrMalformed)
		}
	})
}

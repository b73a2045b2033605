package verify

import (
	"flag"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/control/verify"
	"github.com/betterfield/freshpath/internal/protocol/negativecontrol"
	"github.com/betterfield/freshpath/internal/store/volatile"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
)

var negativeControlsFlag = flag.Bool("negative-controls", false, "run TestNegativeControls, which takes minutes")

// maxAttemptCount bounds the runs of `verify` under one defect, some of which need a race.
const maxAttemptCount = 6

type controlCase struct {
	kinds       []verify.Kind
	extraConfig string
	sourceCount int
	// trigger runs during each `verify`.
	trigger func(*fixture)
}

func delayStreams(f *fixture) {
	f.injectFault(localcluster.Action{
		Kind: localcluster.ActionDelay, Nodes: "source,replica", To: "cache", Duration: 400 * time.Millisecond,
	})
}

func advanceUpstreamClocks(f *fixture) {
	f.injectFault(localcluster.Action{Kind: localcluster.ActionClock, Nodes: "source,replica", Offset: time.Second})
	delayStreams(f)
}

// refillFromLaggingReplica empties a cache, whose fills then need its window.
func refillFromLaggingReplica(f *fixture) {
	f.injectFault(localcluster.Action{Kind: localcluster.ActionLag, Nodes: "replica", Duration: 2 * time.Second})
	f.injectFault(localcluster.Action{Kind: localcluster.ActionRestart, Nodes: "cache-r1-0", Wipe: true})
}

// restoreOldDisk leaves a majority without the latest commits: one member has missed them, and one has lost them.
func restoreOldDisk(f *fixture) {
	members, oldCopy := f.GetManifest().SelectNodes("source", ""), f.t.TempDir()
	applyAction := func(kind localcluster.ActionKind, nodes string) {
		f.injectFault(localcluster.Action{Kind: kind, Nodes: nodes})
	}
	commitRows := func() {
		for range 100 {
			poller.WaitUntil(f.t, "a commit succeeded", func() bool {
				_, err := f.client.NewSession().Commit(f.t.Context(), freshpath.Set("stock:a", []byte("1")))
				return err == nil
			})
		}
	}
	applyAction(localcluster.ActionKill, members[2].Name)
	applyAction(localcluster.ActionPause, members[1].Name)
	require.NoError(f.t, os.CopyFS(oldCopy, os.DirFS(members[1].DataDirectory)))
	applyAction(localcluster.ActionResume, members[1].Name)
	commitRows()
	applyAction(localcluster.ActionKill, members[0].Name+","+members[1].Name)
	store, err := volatile.OpenStore()
	require.NoError(f.t, err)
	require.NoError(f.t, store.Remove(members[1].DataDirectory))
	require.NoError(f.t, os.RemoveAll(members[1].DataDirectory))
	require.NoError(f.t, os.Rename(oldCopy, members[1].DataDirectory))
	// Nodes that have the lost commits would stop the members that lack them.
	applyAction(localcluster.ActionKill, "replica,view,cache")
	applyAction(localcluster.ActionRestart, members[1].Name+","+members[2].Name)
	// `verify` exits with 4 once a cache has not replied for 10 s.
	f.injectFault(localcluster.Action{Kind: localcluster.ActionRestart, Nodes: "cache", Wipe: true})
}

// TestNegativeControls requires that `verify` finds each defect that gives a stale or a wrong answer, and accepts the
// same faults without it.
func TestNegativeControls(t *testing.T) {
	if !*negativeControlsFlag {
		t.Skip("pass -negative-controls")
	}
	t.Setenv("GOFLAGS", "-tags=negativecontrol")
	executable := testcluster.BuildExecutable(t)
	const smallCache = "cache: {max_memory: 64KiB}\n"
	ages, values := []verify.Kind{verify.KindAge, verify.KindBudget}, []verify.Kind{verify.KindValue}
	for control, tested := range map[negativecontrol.Control]controlCase{
		negativecontrol.AgeFromReceiveTime: {kinds: ages, trigger: delayStreams},
		negativecontrol.AgeFromWallClock:   {kinds: ages, trigger: advanceUpstreamClocks},
		negativecontrol.UnguardedFills:     {kinds: values, trigger: refillFromLaggingReplica, extraConfig: smallCache},
		negativecontrol.StaleWindowFills:   {kinds: values, trigger: refillFromLaggingReplica, extraConfig: smallCache},
		negativecontrol.UnjoinedPartitions: {kinds: values, trigger: refillFromLaggingReplica},
		negativecontrol.FalseAbsences:      {kinds: values, trigger: func(*fixture) {}},
		negativecontrol.DroppedWatchEvents: {kinds: values, trigger: func(*fixture) {}},
		negativecontrol.OmittedPageRows: {
			kinds: []verify.Kind{verify.KindPage}, trigger: refillFromLaggingReplica, extraConfig: smallCache,
		},
		negativecontrol.MixedSnapshots: {
			kinds: []verify.Kind{verify.KindSnapshot}, trigger: refillFromLaggingReplica, extraConfig: smallCache,
		},
		negativecontrol.TrustOldDisk: {
			kinds: []verify.Kind{verify.KindHistory}, trigger: restoreOldDisk, sourceCount: 3,
		},
	} {
		for _, selected := range []negativecontrol.Control{control, ""} {
			t.Run(string(control)+"/enabled="+strconv.FormatBool(selected != ""), func(t *testing.T) {
				t.Parallel()
				tested.run(t, executable, selected)
			})
		}
	}
}

func (c controlCase) run(t *testing.T, executable string, control negativecontrol.Control) {
	f := startFixture(t, localcluster.Options{
		Shape: localcluster.Shape{
			Sources: max(1, c.sourceCount), Regions: 1, Shards: 1, Replicas: 1, Views: 1, Caches: 2,
		},
		Executable: executable, NodeEnvironment: []string{"FRESHPATH_NEGATIVE_CONTROL=" + string(control)},
	}, c.extraConfig)
	f.startWrites()
	for attempt := range maxAttemptCount {
		metricsAddress := reserveAddress(t)
		_, waitForReport := f.startVerify("--duration", "12s", "--metrics-address", metricsAddress)
		waitForMetric(t, metricsAddress, `freshpath_verify_rows_total\{.*outcome="checked",path="prices"\}`)
		c.trigger(f)
		report, exitCode := waitForReport()
		if control == "" {
			require.Empty(t, report.Violations)
			require.Zero(t, exitCode, "%+v", report.Caches)
			return
		}
		isExpected := func(violation verify.Violation) bool { return slices.Contains(c.kinds, violation.Kind) }
		if i := slices.IndexFunc(report.Violations, isExpected); i >= 0 {
			t.Logf("attempt=%d violation_count=%d checked_count=%d: %+v",
				attempt, report.ViolationCount, report.CheckedCount, report.Violations[i])
			require.Equal(t, 1, exitCode)
			return
		}
	}
	t.Fatalf("none of %d runs has found a violation of kind %v", maxAttemptCount, c.kinds)
}

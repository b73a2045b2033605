package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/store/consensus/raftlog"
)

var startTime = time.Unix(1_800_000_000, 0)

// scenario is the start of the member "a", which the members of others answer.
type scenario struct {
	View
	disk   Disk
	others map[string]*Report
}

// newScenario gives each of names a log that ends at lastIndex, and no evidence.
func newScenario(lastIndex uint64, names ...string) *scenario {
	s := &scenario{View: View{Uptime: remoteDialWait, WallTime: startTime, Links: map[string]Link{}},
		others: map[string]*Report{}}
	if s.SourceNames = names; lastIndex > 0 {
		s.ClusterID, s.Term, s.Last = "cluster", 2, raftlog.Position{Term: 2, Index: lastIndex}
		s.Members = Members{Sequence: 1, Voters: names}
	}
	for _, name := range names[1:] {
		s.others[name], s.Links[name] = &Report{LogStatus: s.LogStatus}, LinkCompared
	}
	return s
}

// runPoll returns the effects of its last event.
func (s *scenario) runPoll(m *Machine) Effects {
	s.StoredMembers = s.Members
	effects := m.StartPoll(&s.View)
	request := *effects.Poll
	for name, answer := range s.others {
		if answer.Poll = request; !request.HasEvidence {
			answer.Generations = m.generations
		}
		effects = m.ReceiveReport(name, *answer, &s.View)
	}
	return effects
}

func (s *scenario) startUntrusted() (*Machine, Effects) {
	m, _ := NewUntrusted(Config{Name: "a", Incarnation: 1}, nil, s.disk, startTime)
	if len(s.others) > 0 {
		s.runPoll(m)
	}
	return m, s.runPoll(m)
}

func TestTransitions(t *testing.T) {
	silenceReplica := func(s *scenario) { s.SilentReplicaNames = []string{"r"} }
	for name, test := range map[string]struct {
		memberCount int
		lastIndex   uint64
		change      func(s *scenario)
		expected    State
	}{
		"empty members":          {3, 0, func(*scenario) {}, AwaitsInit},
		"an absent empty member": {3, 0, func(s *scenario) { delete(s.others, "c") }, AwaitsReports},
		"an unknown dialer":      {1, 0, func(s *scenario) { s.ObservedNames = []string{"d"} }, AwaitsReports},
		"unequal topologies": {3, 0, func(s *scenario) {
			s.others["b"].SourceNames = []string{"b"}
		}, AwaitsTopology},
		"a damaged log":               {3, 0, func(s *scenario) { s.disk.HasQuarantine = true }, AwaitsRestoredDirectory},
		"evidence of the first entry": {3, 0, func(s *scenario) { s.setEvidence(BootstrapIndex) }, AwaitsInit},
		"evidence of a later entry":   {3, 0, func(s *scenario) { s.setEvidence(2) }, AwaitsRestoredDirectory},
		"a reboot of one":             {1, 8, func(*scenario) {}, AwaitsResume},
		"a reboot of two":             {2, 8, func(*scenario) {}, AwaitsResume},
		"a reboot of three":           {3, 8, func(*scenario) {}, AwaitsFloor},
		"half of the replicas":        {3, 8, func(s *scenario) { s.ObservedReplicaCount, s.SilentReplicaNames = 1, []string{"r"} }, AwaitsFloor},
		"a silent replica":            {3, 8, silenceReplica, AwaitsReplicas},
		"a silent replica and a minority with evidence": {3, 8, func(s *scenario) {
			silenceReplica(s)
			s.others["b"].KnowsGenerations = true
		}, AwaitsReplicas},
		"a silent replica and a majority with evidence": {3, 8, func(s *scenario) {
			silenceReplica(s)
			s.others["b"].KnowsGenerations, s.others["c"].KnowsGenerations = true, true
		}, AwaitsFloor},
		"a silent replica and a standalone member": {1, 8, func(s *scenario) { silenceReplica(s); s.Members.IsStandalone = true }, AwaitsFloor},
		"a standalone member":                      {1, 8, func(s *scenario) { s.Members.IsStandalone = true }, AwaitsFloor},
		"a voter with evidence":                    {2, 8, func(s *scenario) { s.others["b"].KnowsGenerations = true }, AwaitsFloor},
		"a confirmed voter":                        {2, 8, func(s *scenario) { s.others["b"].IsConfirmed = true }, AwaitsFloor},
		"a learner with evidence": {2, 8, func(s *scenario) {
			s.others["b"].KnowsGenerations, s.others["b"].IsLearner = true, true
		}, AwaitsResume},
		"a recent start":      {3, 8, func(s *scenario) { s.Uptime = 0 }, AwaitsDialers},
		"a closed connection": {3, 8, func(s *scenario) { s.Links["b"] = LinkClosed }, AwaitsReports},
		"an uncompared log":   {3, 8, func(s *scenario) { s.Links["b"] = LinkUncompared }, AwaitsReplay},
		"a working quorum": {3, 8, func(s *scenario) {
			s.others["b"].IsLeader, s.others["b"].IsCounted, s.others["c"].IsCounted = true, true, true
		}, AwaitsNonce},
		"two histories": {3, 8, func(s *scenario) { s.others["b"].HistoryConflict = "c" }, AwaitsOneHistory},
		"a second cluster": {1, 8, func(s *scenario) {
			s.disk = Disk{IsSecondCluster: true, HasLostData: true}
		}, AwaitsOneCluster},
		"evidence beyond logs":     {3, 8, func(s *scenario) { s.setEvidence(9) }, AwaitsNewerDirectory},
		"a subscriber beyond logs": {1, 8, func(s *scenario) { s.ObservedPosition = 9 }, AwaitsNewerDirectory},
		"a majority without data": {3, 8, func(s *scenario) {
			s.disk.HasLostData, s.others["b"].HasLostData = true, true
		}, AwaitsNewerDirectory},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(test.lastIndex, []string{"a", "b", "c"}[:test.memberCount]...)
			test.change(s)
			m, effects := s.startUntrusted()
			require.Equal(t, test.expected, m.GetWait().State)
			require.Equal(t, test.expected == AwaitsFloor, effects.AbstentionTerm == 2)
			require.Contains(t, m.GetWait().Description, test.expected.GetCommand())

			// Each of the operator's statements ends only its own states.
			effects, err := m.Initialize(false, &s.View)
			require.Equal(t, test.expected == AwaitsInit, effects.StartsCluster)
			require.Equal(t, effects.StartsCluster, err == nil)
			_, err = m.Resume(&s.View)
			require.Equal(t, test.expected == AwaitsResume || test.expected == AwaitsReplicas, err == nil)
			require.Equal(t, err == nil || test.expected == AwaitsFloor, m.GetPhase() == PhaseBelowFloor)
			effects, err = m.DeclareLost("a", &s.View)
			require.NoError(t, err)
			require.Equal(t, test.expected.AwaitsAcceptance(), ComputeEpoch(effects.AbstentionTerm) > uint64(startTime.Unix()))
		})
	}
}

func TestRevocationLastsInEveryWaitingState(t *testing.T) {
	removeReport := func(s *scenario) { s.Links["c"] = LinkClosed }
	stopOnBranch := func(s *scenario) { s.disk.IsRefuted, s.disk.HasLostData = true, true }
	for name, test := range map[string]struct {
		beforeStart, afterStart func(s *scenario)
		expectedState           State
		expectedPosition        freshness.CommitIndex
	}{
		"an absent member alone":        {removeReport, removeReport, AwaitsReports, 0},
		"a branch and an absent member": {func(s *scenario) { stopOnBranch(s); removeReport(s) }, removeReport, AwaitsReports, freshness.MaxCommitIndex},
		"a branch and a short log": {
			func(s *scenario) { stopOnBranch(s); s.Applied = raftlog.Position{Term: 2, Index: 9} },
			func(*scenario) {}, AwaitsRestoredDirectory, freshness.MaxCommitIndex,
		},
		"two histories": {
			func(s *scenario) { s.others["b"].HistoryConflict = "c" }, func(*scenario) {}, AwaitsOneHistory, freshness.MaxCommitIndex,
		},
		"a lost commit, then an absent member": {func(s *scenario) { s.MaxPosition, s.ObservedPosition = 5, 9 }, removeReport, AwaitsReports, 5},
		"a branch, then a working quorum": {func(s *scenario) {
			stopOnBranch(s)
			removeReport(s)
			s.others["b"].IsLeader, s.others["b"].IsCounted, s.others["c"].IsCounted = true, true, true
		}, func(s *scenario) { s.Links["c"] = LinkCompared }, AwaitsNonce, 0},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(8, "a", "b", "c")
			test.beforeStart(s)
			m, _ := s.startUntrusted()
			test.afterStart(s)
			s.runPoll(m)
			require.Equal(t, test.expectedState, m.GetWait().State)
			require.Equal(t, test.expectedPosition, m.GetRevokedPosition())
		})
	}
}

func TestEpochFollowsTheLatestClockOfTheMembers(t *testing.T) {
	s := newScenario(8, "a", "b", "c")
	s.Links["c"], s.others["b"].WallSeconds = LinkClosed, startTime.Add(time.Hour).Unix()
	m, _ := s.startUntrusted()
	effects, err := m.DeclareLost("c", &s.View)
	require.NoError(t, err)
	require.Greater(t, ComputeEpoch(effects.AbstentionTerm), uint64(s.others["b"].WallSeconds))
}

func (s *scenario) setEvidence(commitIndex uint64) {
	s.ClusterID, s.disk.Evidence = "cluster",
		raftlog.Evidence{ClusterHash: xxh3.HashString("cluster"), CommitIndex: commitIndex}
}

func TestThreeMembersCannotBeStandalone(t *testing.T) {
	s := newScenario(0, "a", "b", "c")
	m, _ := s.startUntrusted()
	effects, err := m.Initialize(true, &s.View)
	require.ErrorContains(t, err, "member_count=3")
	require.False(t, effects.StartsCluster)
}

// The leader b has crashed with an entry that it had sent to the learner c but not synced.
func TestFloorIgnoresUncountedLearner(t *testing.T) {
	for isUncounted, expectedIndex := range map[bool]uint64{true: 8, false: 9} {
		s := newScenario(7, "a", "b", "c")
		s.others["b"].Last.Index, s.others["c"].Last.Index, s.others["c"].IsLearner = 8, 9, isUncounted
		m, _ := s.startUntrusted()
		m.RecordProgress(Progress{Synced: raftlog.Position{Term: 2, Index: expectedIndex - 1}})
		require.Equal(t, AwaitsFloor, m.GetWait().State)
		require.True(t, m.RecordProgress(Progress{Synced: raftlog.Position{Term: 2, Index: expectedIndex}}).NeedsSync)
		require.Equal(t, AwaitsSync, m.GetWait().State)
		m.RecordEvidence()
		require.Equal(t, Recovered, m.GetWait().State)
	}
}

func TestSoleVoterThatHasReplacedItsExecutable(t *testing.T) {
	// The second process has never run as a voter, so it was already waiting.
	for startOffset, expected := range map[time.Duration]State{-time.Second: Recovered, time.Minute: AwaitsResume} {
		config := Config{Name: "a", ProcessStartedAt: startTime.Add(startOffset)}
		evidence := raftlog.Evidence{RunningAtMilliseconds: uint64(startTime.UnixMilli())}
		m := NewWithEvidence(config, nil, evidence, startTime.Add(time.Hour))
		newScenario(8, "a").runPoll(m)
		require.Equal(t, expected, m.GetWait().State)
	}
}

func TestSoleVoterWithEvidence(t *testing.T) {
	for name, test := range map[string]struct {
		downtime     time.Duration
		isStandalone bool
		expected     State
	}{
		"a restart":                       {remoteDialWait - time.Millisecond, false, Recovered},
		"time for a recovery elsewhere":   {remoteDialWait, false, AwaitsResume},
		"a clock that was set back":       {-time.Second, false, AwaitsResume},
		"a long stop of a standalone one": {time.Hour, true, Recovered},
	} {
		t.Run(name, func(t *testing.T) {
			s, evidence := newScenario(8, "a"), raftlog.Evidence{RunningAtMilliseconds: uint64(startTime.UnixMilli())}
			s.Members.IsStandalone = test.isStandalone
			m := NewWithEvidence(Config{Name: "a"}, nil, evidence, startTime.Add(test.downtime))
			s.runPoll(m)
			require.Equal(t, test.expected, m.GetWait().State)
			require.Equal(t, test.expected == Recovered, m.GetPhase() == PhaseTrusted)
			_, _ = m.Resume(&s.View)
			require.Equal(t, PhaseTrusted, m.GetPhase())
		})
	}
}

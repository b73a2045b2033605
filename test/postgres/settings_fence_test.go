package postgres

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/replication/members"
	"github.com/betterfield/freshpath/internal/stream"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
	"github.com/betterfield/freshpath/internal/testing/testenv"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// discardingSink applies a stream to nothing.
type discardingSink struct{}

func (discardingSink) ApplySegment(change.Segment) error { return nil }
func (discardingSink) AddRows(change.Batch) error        { return nil }
func (discardingSink) Commit() error                     { return nil }
func (discardingSink) Abort()                            {}

func (s discardingSink) BeginReset(freshness.CommitIndex) (change.Restore, error) { return s, nil }

func TestWatermarksOfAConnectorCarryTheSettingsVersion(t *testing.T) {
	t.Parallel()
	r := newRestartRun(t, testcluster.BuildExecutable(t))
	cluster := testcluster.Start(t, r.options)
	applyConfig(t, r.options.Executable, cluster, r.database.Config.Text+"escalation: {max_rate: 999}\n")
	document, err := node.FetchSettings(t.Context(), cluster.GetManifest().SelectNodes("source", "")[0].HTTPAddress)
	require.NoError(t, err)
	var requiredVersion atomic.Uint64
	follower := stream.NewFollower(stream.Host{
		Clock: clock.NewSystem(), Dialer: testenv.StreamDialer{Endpoint: &wire.Endpoint{Network: wire.TCP{}}},
		HasSettings: func(version freshness.SettingsVersion) bool {
			requiredVersion.Store(version.Config)
			return true
		},
	}, stream.FollowerOptions{
		Request:        stream.Request{Filter: change.Filter{Slots: keyspace.AllSlots}, Reset: stream.ResetToPosition},
		ListCandidates: func() []stream.Candidate { return stream.NewCandidates(members.List(document.Topology)) },
		GetBudget:      func() time.Duration { return time.Second },
		Sink:           discardingSink{}, Tracker: freshness.NewTracker(0),
	})
	ended := make(chan error)
	go func() { ended <- follower.Run(t.Context()) }()
	t.Cleanup(func() { require.NoError(t, <-ended) })
	poller.WaitUntil(t, "a watermark of the new version", func() bool {
		return requiredVersion.Load() == document.ConfigVersion
	})
}

package settings

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/testing/simnet"
	"github.com/betterfield/freshpath/internal/testing/testenv"
	"github.com/betterfield/freshpath/internal/write"
)

// rowDatabase holds only the settings row. It applies a batch at once, unless onDelay is set.
type rowDatabase struct {
	Database
	t              *testing.T
	tracker        *freshness.Tracker
	row            []byte
	rowVersion     freshness.CommitIndex
	unhealthyNames []string
	onDelay        func()
	pendingCommits []func()
}

func (*rowDatabase) GetWaitingFor() string                    { return "" }
func (*rowDatabase) GetDetails() map[string]any               { return map[string]any{"voters": testVoters} }
func (d *rowDatabase) GetTracker() *freshness.Tracker         { return d.tracker }
func (d *rowDatabase) GetPosition() freshness.CommitIndex     { return d.rowVersion }
func (d *rowDatabase) ListUnhealthyVoters() ([]string, error) { return d.unhealthyNames, nil }

func (*rowDatabase) WatchLeadership() (write.Leadership, <-chan struct{}) {
	return write.Leadership{IsLeader: true}, nil
}

func (d *rowDatabase) ReadRows(_ [][]byte, visit func(int, []byte, freshness.CommitIndex)) (freshness.CommitIndex, error) {
	visit(0, d.row, d.rowVersion)
	return d.rowVersion, nil
}

func (d *rowDatabase) CommitBatch(encodedBatch []byte, onReply func(write.Reply)) {
	var batch write.Batch
	var request commit.Request
	require.NoError(d.t, batch.Decode(encodedBatch))
	for encoded := range write.SplitList(batch.Requests) {
		require.NoError(d.t, request.Decode(encoded))
	}
	d.pendingCommits = append(d.pendingCommits, func() {
		result := commit.Result{Outcome: commit.OutcomeConflict}
		if request.Conditions[0].Version == d.rowVersion {
			d.row, d.rowVersion = request.Writes[0].Value, d.rowVersion+1
			d.tracker.Advance(d.rowVersion, freshness.Watermark{})
			result = commit.Result{Outcome: commit.OutcomeCommitted, Index: d.rowVersion}
		}
		onReply(write.Reply{Verdict: write.VerdictApplied, Results: codec.AppendBytes(nil, result.AppendTo(nil))})
	})
	if d.onDelay != nil {
		d.onDelay()
		return
	}
	for _, applyCommit := range d.pendingCommits {
		applyCommit()
	}
	d.pendingCommits = nil
}

func TestRetryIsNotRefusedWhileAnEarlierAttemptMayBeStored(t *testing.T) {
	document := newDocument()
	store := NewStore(testenv.New(t, simnet.New(), document.Topology, testVoters[0], config.Default()), nil)
	database := &rowDatabase{t: t, tracker: freshness.NewTracker(1), row: document.compress(), rowVersion: 1}
	authority := NewAuthority(store, database)
	removeMember := func(ctx context.Context) error {
		return authority.applyChange(ctx, &Change{Remove: testVoters[:1]}, database.rowVersion)
	}

	database.unhealthyNames = []string{testVoters[1]}
	require.ErrorContains(t, removeMember(t.Context()), "have not caught up")
	require.Equal(t, document.compress(), database.row)

	// The sender's connection is reset while its change is in the log.
	ctx, cancel := context.WithCancel(t.Context())
	database.unhealthyNames, database.onDelay = nil, cancel
	require.ErrorIs(t, removeMember(ctx), errRetryable)

	database.unhealthyNames, database.onDelay = []string{testVoters[1]}, nil
	require.ErrorIs(t, removeMember(t.Context()), errRetryable)
	require.NoError(t, removeMember(t.Context()))
	_, isListed := store.GetDocument().Topology.FindNode(testVoters[0])
	require.False(t, isListed)
}

package stream_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/stream"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

var firstLineage = freshness.Lineage{{ID: 1}}

// startWithLineage starts a relay that follows the source from position.
func startWithLineage(t *testing.T, position freshness.CommitIndex, lineage freshness.Lineage) (*tree, *relay) {
	c := startSource(t, func(feed stream.Feed) stream.Feed { return feed })
	c.source.tracker.SetLineage(firstLineage)
	r := c.newRelay("leaf", position)
	r.tracker.SetLineage(lineage)
	r.follower = c.newFollower(r, stream.ResetToPosition, c.source)
	testenv.Serve(t, r.env, r.follower.Run)
	time.Sleep(time.Second)
	return c, r
}

func (r *relay) startTerm() freshness.Lineage {
	lineage := append(firstLineage[:1:1], freshness.LineagePoint{Index: r.tracker.Load().Position + 1, ID: 2})
	r.tracker.SetLineage(lineage)
	return lineage
}

func TestConflictingLineageIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, leaf := startWithLineage(t, 100, firstLineage)
		c.source.startTerm()
		time.Sleep(5 * time.Second)
		require.EqualValues(t, 100, leaf.tracker.Load().Position)
		require.True(t, leaf.follower.HasConflict())
		require.Equal(t, &freshness.LineagePoint{Index: 100, ID: 1}, leaf.env.Endpoint.Conflict.Load())
	})
}

// A cache or a gateway takes its first position from a node that can be ahead of its upstream.
func TestLineageOfLaggingUpstreamIsNotAdopted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, leaf := startWithLineage(t, 100, nil)
		expected := c.source.startTerm()
		time.Sleep(5 * time.Second)
		require.Greater(t, leaf.tracker.Load().Position, freshness.CommitIndex(100))
		require.Equal(t, expected, leaf.tracker.GetLineage())
	})
}

func TestChangesWithoutLineageDiscardTheKnownOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, leaf := startWithLineage(t, 1, firstLineage)
		expected := c.source.startTerm()
		c.source.tracker.SetLineage(nil)
		time.Sleep(time.Second)
		c.source.tracker.SetLineage(expected)
		time.Sleep(time.Second)
		require.Equal(t, expected, leaf.tracker.GetLineage())
	})
}

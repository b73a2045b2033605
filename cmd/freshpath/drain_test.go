package main

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/fleet"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

// Each Fleet has the topology from before the other's change, as two concurrent commands do.
func TestConcurrentDrainsKeepAReadyCache(t *testing.T) {
	t.Parallel()
	shape := smallShape
	shape.Caches = 4
	cluster := startCluster(t, localcluster.Options{Shape: shape})
	document, err := fleet.FetchDocument(t.Context(), []string{cluster.GetManifest().Nodes[0].HTTPAddress})
	require.NoError(t, err)
	cluster.requireSuccess("fault kill cache-r1-3")
	apply := func(change settings.Change) error {
		return (&fleet.Fleet{Document: document, Timeout: 10 * time.Second, Output: io.Discard}).Apply(t.Context(), change)
	}
	require.ErrorIs(t, apply(settings.Change{Drain: []string{"cache-r1-0"}}), fleet.ErrUnconfirmed)
	require.ErrorIs(t, apply(settings.Change{Remove: []string{"cache-r1-1"}}), fleet.ErrUnconfirmed)
	require.ErrorContains(t, apply(settings.Change{Drain: []string{"cache-r1-2"}}), "too few ready nodes would remain without cache-r1-2")
	last, _ := cluster.fetchTopology().FindNode("cache-r1-2")
	require.Equal(t, topology.StateActive, last.State)
}

func TestChangeReportsOnlyItsOwnDepartures(t *testing.T) {
	t.Parallel()
	shape := smallShape
	shape.Replicas = 3
	cluster := startCluster(t, localcluster.Options{Shape: shape})
	document, err := fleet.FetchDocument(t.Context(), []string{cluster.GetManifest().Nodes[0].HTTPAddress})
	require.NoError(t, err)
	require.Contains(t, cluster.requireSuccess("topology drain replica-r1-2"), "safe to stop: replica-r1-2")
	var output strings.Builder
	require.NoError(t, (&fleet.Fleet{Document: document, Timeout: time.Minute, Output: &output}).Apply(t.Context(), settings.Change{ConfigText: new(dataConfig), IsForced: true}))
	require.NotContains(t, output.String(), "safe to stop")
}

package main

import (
	"context"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/control/rowfile"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

// Each commit gives the keys of all shards one value, so an export with two values has no single index.
func TestClusterDropsItsHeadsAndExportsFromShards(t *testing.T) {
	t.Parallel()
	const keyCount = 20
	shape := localcluster.Shape{Sources: 1, Regions: 1, Shards: 2, Replicas: 1, Caches: 1, Gateways: 1, KeepsHeads: true}
	c := startCluster(t, localcluster.Options{Shape: shape})
	session := c.dialCaches().NewSession()
	commitValue := func(value int) error {
		var operations []freshpath.Operation
		for i := range keyCount {
			operations = append(operations, freshpath.Set(fmt.Sprintf("stock:{s%d}:1", i), []byte(strconv.Itoa(value))))
		}
		_, err := session.Commit(t.Context(), operations...)
		return err
	}
	exportValues := func(flags string) []string {
		values := slices.Sorted(maps.Values(c.exportRows(rowfile.FormatCSV, flags)))
		require.Len(t, values, keyCount)
		return slices.Compact(values)
	}
	require.NoError(t, commitValue(0))
	ctx, stopCommits := context.WithCancel(t.Context())
	defer stopCommits()
	var commits errgroup.Group
	commits.Go(func() (err error) {
		for value := 1; err == nil && ctx.Err() == nil; value++ {
			err = commitValue(value)
		}
		return err
	})

	placement := c.fetchTopology()
	for i := range placement.Nodes {
		if head := &placement.Nodes[i]; head.IsHead {
			head.IsHead, head.Slots = false, keyspace.AllSlots.GetPart(0, 2)
		}
	}
	c.requireFailure("topology apply "+writeFile(t, string(config.FormatTopology(placement))), "no replica holds")
	for i := range placement.Nodes {
		if placement.Nodes[i].Name == "replica-r1-1" {
			placement.Nodes[i].Slots = keyspace.AllSlots.GetPart(1, 2)
		}
	}
	c.requireSuccess("topology apply " + writeFile(t, string(config.FormatTopology(placement))))
	// Until then an export would come from such a store, and fail at its removal.
	poller.WaitUntil(t, "both replicas removed their store of all slots", func() bool {
		stores, err := filepath.Glob(filepath.Join(c.directory, "replica-r1-*", "slots-*"))
		isFullStore := func(path string) bool { return filepath.Base(path) == "slots-0-16383" }
		return err == nil && len(stores) == 2 && !slices.ContainsFunc(stores, isFullStore)
	})
	for range 3 {
		require.Len(t, exportValues(""), 1)
	}
	stopCommits()
	require.NoError(t, commits.Wait())

	require.NoError(t, commitValue(-1))
	poller.WaitUntil(t, "both replicas had the last commit", func() bool {
		lastIndex := c.fetchStatus("source-r1-0").AppliedIndex
		return min(c.fetchStatus("replica-r1-0").AppliedIndex, c.fetchStatus("replica-r1-1").AppliedIndex) >= lastIndex
	})
	c.requireSuccess("fault kill source")
	require.Equal(t, []string{"-1"}, exportValues("--allow-stale"))
}

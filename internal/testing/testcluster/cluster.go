// Package testcluster is the fixture of tests whose nodes are processes. Package testenv is that of tests
// whose nodes are goroutines; it is separate because the roles' own tests cannot import the supervisor.
package testcluster

import (
	"context"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/store/volatile"
	"github.com/betterfield/freshpath/internal/transport/loopback"
)

// SmallestShape has one node of each role that a cluster with views needs.
var SmallestShape = localcluster.Shape{Sources: 1, Regions: 1, Shards: 1, Replicas: 1, Views: 1, Caches: 1}

// Start returns a ready cluster. When the test ends, it stops the cluster, removes the nodes' volatile
// directories and, after a failure, prints the logs of the source nodes.
func Start(t testing.TB, options localcluster.Options) *localcluster.Cluster {
	t.Helper()
	if options.IsManualInit {
		defer startOperator(t, &options)()
	}
	cluster, err := localcluster.Start(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(func() {
		cluster.Stop()
		store, storeErr := volatile.OpenStore()
		for _, node := range cluster.GetManifest().Nodes {
			if t.Failed() && node.Role == topology.RoleSource {
				content, _ := os.ReadFile(node.LogFile)
				t.Logf("the log of %s:\n%s", node.Name, content)
			}
			if storeErr == nil {
				require.NoError(t, store.Remove(node.DataDirectory))
			}
		}
	})
	return cluster
}

// startOperator runs `source init`, for a source that can grow, and then `source resume`. The cluster's start reports
// their failure.
func startOperator(t testing.TB, options *localcluster.Options) (stop func()) {
	var err error
	if options.BasePort == 0 {
		options.BasePort, err = loopback.FindFreePorts(options.Shape.CountPorts())
		require.NoError(t, err)
	}
	placement, err := localcluster.PlanTopology(options.Shape, options.BasePort)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		_ = node.InitializeSource(ctx, placement.Nodes, node.InitRequest{})
		_ = node.ResumeSource(ctx, placement.Nodes, func(node.Status) {})
	}()
	return cancel
}

// DialClient returns a client that is closed when the test ends.
func DialClient(t testing.TB, options freshpath.Options) *freshpath.Client {
	t.Helper()
	client, err := freshpath.Dial(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

package fleet

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

// cancelingOutput ends an operation at its first line.
type cancelingOutput struct {
	strings.Builder
	cancel context.CancelFunc
}

func (o *cancelingOutput) Write(line []byte) (int, error) {
	o.cancel()
	return o.Builder.Write(line)
}

func TestRemovalWaitsUntilGoClientsKnowARemainingCache(t *testing.T) {
	placement := &topology.Map{}
	for name, region := range map[string]string{"new-a": "r1", "new-b": "r2", "known": "r2"} {
		cache := serveStatus(t, topology.RoleCache, node.Status{Name: name, IsNewToClients: name != "known"})
		cache.Region = region
		placement.AddNode(cache)
	}
	for region, expected := range map[string]string{"r1": "for Go clients to learn of new-a", "r2": "safe to stop"} {
		ctx, cancel := context.WithCancel(t.Context())
		output := &cancelingOutput{cancel: cancel}
		cluster := &Fleet{Document: &settings.Document{Topology: placement}, Output: output}
		removed := topology.Node{Name: "removed", Role: topology.RoleCache, Region: region, Slots: keyspace.AllSlots}
		removed.HTTPAddress = serveStatus(t, topology.RoleCache, node.Status{Name: removed.Name}).HTTPAddress
		err := cluster.waitUntilUnused(ctx, []topology.Node{removed})
		require.Contains(t, output.String(), expected)
		require.Equal(t, region == "r2", err == nil, "error=%v", err)
	}
}

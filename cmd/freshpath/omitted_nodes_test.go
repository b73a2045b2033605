package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

// waitingMemberStub is a source member that awaits the acceptance of a loss. Its snapshot is empty.
type waitingMemberStub struct {
	topology.Node
	snapshotCount, declarationCount atomic.Int64
}

// startWaitingMemberStub serves a topology that lists only the stub.
func startWaitingMemberStub(t *testing.T, status node.Status) *waitingMemberStub {
	stub := &waitingMemberStub{Node: topology.Node{Name: status.Name, Role: topology.RoleSource, Slots: keyspace.AllSlots}}
	status.Details = map[string]any{"awaits_acceptance": true}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case request.URL.Path == "/v1/status":
			_ = json.NewEncoder(writer).Encode(status)
		case request.URL.Path == "/v1/settings":
			_ = json.NewEncoder(writer).Encode(settings.NewProvisional("", &topology.Map{Nodes: []topology.Node{stub.Node}}))
		case request.Method == http.MethodPut:
			stub.declarationCount.Add(1)
			_ = json.NewEncoder(writer).Encode(status)
		default:
			stub.snapshotCount.Add(1)
		}
	}))
	stub.HTTPAddress = server.Listener.Addr().String()
	server.Start()
	t.Cleanup(server.Close)
	return stub
}

func TestRecoveryCommandsReachOmittedMembers(t *testing.T) {
	t.Parallel()
	omitted := startWaitingMemberStub(t, node.Status{Name: "source-1", ClusterID: "A", AppliedIndex: 80})
	foreign := startWaitingMemberStub(t, node.Status{Name: "source-2", ClusterID: "B", AppliedIndex: 90})
	listed := startWaitingMemberStub(t, node.Status{Name: "source-0", ClusterID: "A", AppliedIndex: 60, OmittedNodes: []topology.Node{omitted.Node, foreign.Node}})
	flags := snapshotFlags{fleetFlags: fleetFlags{Address: listed.HTTPAddress}, AllowStale: true}

	require.Error(t, (&backupCommand{File: "-", snapshotFlags: flags}).Run(t.Context()))
	require.Error(t, (&exportCommand{File: t.TempDir() + "/rows.csv", snapshotFlags: flags}).Run(t.Context()))
	require.EqualValues(t, 2, omitted.snapshotCount.Load())
	require.Zero(t, listed.snapshotCount.Load()+foreign.snapshotCount.Load())

	declaration := declareLostCommand{Member: "source-3", fleetFlags: flags.fleetFlags, AcceptDataLoss: true}
	require.ErrorContains(t, declaration.Run(t.Context()), "the topology does not list source-3")
	declaration.Member = omitted.Name
	require.NoError(t, declaration.Run(t.Context()))
	require.EqualValues(t, 1, omitted.declarationCount.Load())
	require.EqualValues(t, 1, listed.declarationCount.Load())
	require.Zero(t, foreign.declarationCount.Load())
}

func TestStaleExportNamesAPausedHead(t *testing.T) {
	t.Parallel()
	shape := smallShape
	shape.Regions = 2
	c := startCluster(t, localcluster.Options{Shape: shape, ConfigFile: writeConfig(t, "30s")})
	c.requireSuccess("fault kill source")
	c.requireSuccess("fault pause replica-r2-0")
	require.Contains(t, c.requireSuccess("export - --format csv --allow-stale --timeout 1m"), "warning: replica-r2-0 has not answered")
}

package wire

import (
	"context"
	"encoding/json"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/version"
	"github.com/betterfield/freshpath/internal/testing/simnet"
)

func joinCluster(t testing.TB, endpoint *Endpoint) *Endpoint {
	require.NoError(t, endpoint.AdoptClusterID("cluster"))
	return endpoint
}

func newNodeEndpoint(t *testing.T, network Network, name string, newest version.Cluster) *Endpoint {
	endpoint := joinCluster(t, &Endpoint{Network: network, Self: topology.Node{Name: name}})
	endpoint.ClusterVersion.Supported = version.Range[version.Cluster]{Min: 1, Max: newest}
	require.NoError(t, endpoint.ClusterVersion.Activate("the test", 1))
	return endpoint
}

// serveVersions answers each call with the service version and the cluster version at which it is handled.
func serveVersions(t *testing.T, endpoint *Endpoint) {
	server := NewServer(endpoint)
	for _, service := range []Service{ServiceRead, ServiceClient} {
		server.Handle(service, func(_ context.Context, conn *Conn) {
			ServeCalls(conn, func(call Call) {
				call.ReplyInline(EncodeBytes([]byte{byte(conn.Version), byte(endpoint.ClusterVersion.GetActive())}))
			})
		})
	}
	server.Handle(ServiceStream, func(_ context.Context, conn *Conn) {
		kind, payload, _ := conn.ReadKnownFrame(2)
		_ = conn.Write(kind, EncodeBytes(payload))
		_, _, _ = conn.ReadFrame()
	})
	listener, err := endpoint.Network.Listen(t.Context(), endpoint.Self.Name)
	require.NoError(t, err)
	go server.Serve(t.Context(), listener)
}

func TestHandshakeNegotiatesServiceVersion(t *testing.T) {
	newest := serviceVersions[ServiceClient].Max
	for name, test := range map[string]struct {
		protocolVersion int
		minVersion      ServiceVersion
		expectedError   string
	}{
		"newer peer":    {ProtocolVersion, 1, ""},
		"disjoint peer": {ProtocolVersion, newest + 1, "for service=client one end supports versions"},
		"protocol 4":    {4, 1, "protocol version=4, expected 5; upgrade the older node or Go client"},
	} {
		t.Run(name, func(t *testing.T) {
			network := simnet.New()
			serveVersions(t, newNodeEndpoint(t, network, "server", 1))
			socket, err := network.Dial(t.Context(), "server")
			require.NoError(t, err)
			conn := newConn(socket)
			defer conn.Close()
			conn.output = []byte{MagicByte}
			hello, err := json.Marshal(map[string]any{
				"version": test.protocolVersion, "service": ServiceClient, "unknown_field": true,
				"service_versions": version.Range[ServiceVersion]{Min: test.minVersion, Max: newest + 2},
			})
			require.NoError(t, err)
			require.NoError(t, conn.Write(kindControl, EncodeBytes(hello)))
			require.NoError(t, new(Endpoint).receiveHello(conn))
			if test.expectedError != "" {
				require.Contains(t, conn.Peer.Error, test.expectedError)
				return
			}
			require.NoError(t, conn.Write(methodEcho, EncodeBytes([]byte{1})))
			_, _, reply, err := readCallFrame(conn)
			require.NoError(t, err)
			require.Equal(t, byte(newest), reply[0])
		})
	}
}

func TestUnknownMethodLeavesConnectionOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, _ := startServer(t, "cluster")
		caller, err := (&Endpoint{Network: network}).DialCaller(t.Context(), "server", ServiceRead)
		require.NoError(t, err)
		_, err = caller.Call(t.Context(), methodUnknown, nil)
		require.ErrorIs(t, err, ErrUnknownMethod)
		require.ErrorContains(t, err, "method=35 is not offered by service=read")
		_, err = caller.Call(t.Context(), methodEcho, nil)
		require.NoError(t, err)
	})
}

func TestUnknownFrameIsSkippedAndReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, log := simnet.New(), new(strings.Builder)
		serveVersions(t, newNodeEndpoint(t, network, "server", 1))
		dialer := newNodeEndpoint(t, network, "dialer", 1)
		dialer.Logger = slog.New(slog.NewTextHandler(log, nil))
		conn, err := dialer.Dial(t.Context(), "server", ServiceStream)
		require.NoError(t, err)
		defer conn.Close()
		require.NoError(t, conn.Write(3, EncodeBytes([]byte("unknown"))))
		require.NoError(t, conn.Write(2, EncodeBytes([]byte("known"))))
		_, payload, err := conn.ReadFrame()
		require.NoError(t, err)
		require.Equal(t, "known", string(payload))
		require.Regexp(t, "peer=server service=stream .* kind=3", log.String())
	})
}

func TestClusterVersionPrecedesGatedFrames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := simnet.New()
		sender := newNodeEndpoint(t, network, "sender", 3)
		newer, older := newNodeEndpoint(t, network, "newer", 3), newNodeEndpoint(t, network, "older", 1)
		savedVersions, failures := make(chan version.Cluster, 2), make(chan error, 4)
		newer.ClusterVersion.Save = func(saved version.Cluster) { savedVersions <- saved }
		older.ClusterVersion.OnUnsupported = func(err error) { failures <- err }
		serveVersions(t, newer)
		serveVersions(t, older)
		newerCaller, err := sender.DialCaller(t.Context(), "newer", ServiceRead)
		require.NoError(t, err)
		olderCaller, err := sender.DialCaller(t.Context(), "older", ServiceRead)
		require.NoError(t, err)

		require.NoError(t, sender.ClusterVersion.Activate("the test", 2))
		reply, err := newerCaller.Call(t.Context(), methodEcho, nil)
		require.NoError(t, err)
		require.Equal(t, byte(2), reply[1])
		require.Equal(t, version.Cluster(2), <-savedVersions)
		_, err = olderCaller.Call(t.Context(), methodEcho, nil)
		require.Error(t, err)
		require.ErrorContains(t, <-failures, "the cluster of node=sender has cluster_version=2, and the binary supports 1")

		_, err = older.Dial(t.Context(), "newer", ServiceRead)
		require.ErrorIs(t, err, version.ErrUnsupported)
		_, err = sender.Dial(t.Context(), "older", ServiceRead)
		require.ErrorContains(t, err, "the binary is too old")
		require.Equal(t, version.Cluster(1), older.ClusterVersion.GetActive())

		require.NoError(t, newer.ClusterVersion.Activate("the test", 3))
		_, err = newerCaller.Call(t.Context(), methodEcho, nil)
		require.NoError(t, err)
		require.True(t, sender.ClusterVersion.IsActive(3), "an acceptor announces too")
	})
}

func TestClientsAreIndependentOfClusterVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := simnet.New()
		cache := newNodeEndpoint(t, network, "cache", 3)
		require.NoError(t, cache.ClusterVersion.Activate("the test", 2))
		serveVersions(t, cache)
		caller, err := newNodeEndpoint(t, network, "client", 1).DialCaller(t.Context(), "cache", ServiceClient)
		require.NoError(t, err)
		caller.sendControl(control{ClusterVersion: 3})
		reply, err := caller.Call(t.Context(), methodEcho, nil)
		require.NoError(t, err)
		require.Equal(t, byte(2), reply[1])
	})
}

func TestControlFrameDoesNotDelayEarlierReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, _ := startServer(t, "cluster")
		conn, err := (&Endpoint{Network: network}).Dial(t.Context(), "server", ServiceRead)
		require.NoError(t, err)
		defer conn.Close()
		require.NoError(t, conn.appendFrameLocked(methodEcho, 1, nil))
		require.NoError(t, conn.Write(kindControl, EncodeBytes([]byte("{}"))))
		kind, _, err := conn.ReadFrame()
		require.NoError(t, err)
		require.Equal(t, kindReply, kind)
	})
}

package security

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

func TestRefusedHandshakeRevealsNoIdentity(t *testing.T) {
	endpoint := &wire.Endpoint{Self: topology.Node{Name: "secret-name", Region: "secret-region"}}
	require.NoError(t, endpoint.AdoptClusterID("secret-id"))
	server := wire.NewServer(endpoint)
	server.Guard, _ = newTestGuard(t)
	server.Handle(wire.ServiceClient, func(context.Context, *wire.Conn) { t.Error("the connection was admitted") })
	for _, clusterID := range []string{"", "other"} {
		dialed, accepted := net.Pipe()
		go server.ServeAfterMagicByte(t.Context(), accepted)
		hello := fmt.Sprintf(`{"version":%d,"service":"client","cluster_id":%q}`, wire.ProtocolVersion, clusterID)
		_, err := dialed.Write(append(binary.LittleEndian.AppendUint32(nil, uint32(len(hello))), "\x00"+hello...))
		require.NoError(t, err)
		reply, err := io.ReadAll(dialed)
		require.NoError(t, err)
		require.Contains(t, string(reply), ErrPlaintext.Reason)
		require.NotContains(t, string(reply), "secret")
	}
}

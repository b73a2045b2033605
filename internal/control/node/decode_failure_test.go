package node

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/testing/testenv"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

func TestStatusNamesAnUpstreamThatCannotBeDecoded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTestCluster(t)
		c.writePrice(c.dialSession("cache"))
		c.stopNodes("head", "source")
		env := c.NewEnvironment("head")
		env.Endpoint = &wire.Endpoint{Network: c.Network, Self: env.Self}
		require.NoError(t, env.Endpoint.AdoptClusterID(c.fetchStatus("cache").ClusterID))
		env.Server = wire.NewServer(env.Endpoint)
		env.Server.Handle(wire.ServiceRead, func(_ context.Context, conn *wire.Conn) {
			wire.ServeCalls(conn, func(call wire.Call) { call.Reply(wire.EncodeBytes([]byte{0xff})) })
		})
		testenv.Serve(t, env)
		require.Eventually(t, func() bool {
			return strings.Contains(c.fetchStatus("cache").DescribeWait(), "upstream=head cannot be decoded")
		}, time.Minute, 100*time.Millisecond)
	})
}

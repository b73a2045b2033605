package heartbeat

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/testing/simnet"
	"github.com/betterfield/freshpath/internal/testing/testenv"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

func TestDisplacedNodeKeepsItsPeerUntilThatIsSilent(t *testing.T) {
	for _, isPeerPaused := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			member, replica := testenv.NewNode("member", topology.RoleSource), testenv.NewNode("replica", topology.RoleReplica)
			placement := &topology.Map{Nodes: []topology.Node{member, replica, testenv.NewNode("cache", topology.RoleCache)}}
			network, hosts := simnet.New(), map[string]*simnet.Host{}
			var sender atomic.Value
			for _, name := range []string{member.Name, replica.Name} {
				hosts[name] = network.NewHost(name)
				env := testenv.New(t, hosts[name], placement, name, config.Default())
				env.Server.Handle(wire.ServiceHeartbeat, func(ctx context.Context, conn *wire.Conn) {
					sender.Store(name)
					sendHeartbeats(ctx, env, conn)
				})
				testenv.Serve(t, env)
			}
			env := testenv.New(t, network.NewHost("cache"), placement, "cache", config.Default())
			env.Freezes.Upstream.Store(&replica)
			testenv.Serve(t, env, func(ctx context.Context) error {
				Receive(ctx, env)
				return nil
			})
			time.Sleep(time.Second)
			env.Freezes.DisplacedUntil.Store(new(time.Now().Add(10 * time.Second)))
			env.Freezes.Upstream.Store(&member)
			time.Sleep(5 * time.Second)
			require.Equal(t, replica.Name, sender.Load())

			hosts[replica.Name].SetPaused(isPeerPaused)
			defer hosts[replica.Name].SetPaused(false)
			if !isPeerPaused {
				time.Sleep(5 * time.Second)
			}
			time.Sleep(3*heartbeatInterval + time.Millisecond)
			require.Equal(t, member.Name, sender.Load(), "is_peer_paused=%v", isPeerPaused)
		})
	}
}

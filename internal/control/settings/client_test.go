package settings

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/security"
	"github.com/betterfield/freshpath/internal/testing/simnet"
	"github.com/betterfield/freshpath/internal/testing/testenv"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// pausedMemberNetwork answers no dial of pausedAddress.
type pausedMemberNetwork struct {
	wire.Network
	pausedAddress string
}

func (n pausedMemberNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	if address == n.pausedAddress {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return n.Network.Dial(ctx, address)
}

func TestOvertakenChangeIsRetriedBeforeASilentMemberIsDialed(t *testing.T) {
	for name, memberNames := range map[string][]string{
		"paused first":  {"paused", "leader"},
		"leader first":  {"leader", "paused"},
		"deposed first": {"deposed", "leader", "paused"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { requireRetriedChangeIsStored(t, memberNames) })
		})
	}
}

// requireRetriedChangeIsStored gives each member a CollectionTimeout without delay after each delayed reply. Only the
// leader stores a change, at its third attempt in that time.
func requireRetriedChangeIsStored(t *testing.T, memberNames []string) {
	network, placement := simnet.New(), &topology.Map{}
	for _, name := range memberNames {
		placement.Nodes = append(placement.Nodes, testenv.NewNode(name, topology.RoleSource))
	}
	for _, name := range memberNames {
		env := testenv.New(t, network, placement, name, config.Default())
		var expiresAt, retryCount atomic.Int64
		env.Server.Handle(wire.ServiceSettings, func(ctx context.Context, conn *wire.Conn) {
			wire.ServeCalls(conn, func(call wire.Call) {
				var reply []byte
				if time.Now().UnixNano() >= expiresAt.Load() {
					watch.Sleep(ctx, CollectionTimeout)
					expiresAt.Store(time.Now().Add(CollectionTimeout).UnixNano())
					retryCount.Store(0)
				} else if retryCount.Add(1) == 3 && name == "leader" {
					reply = NewProvisional(config.Default().Text, placement).compress()
				}
				call.Reply(wire.EncodeBytes(reply))
			})
		})
		defer testenv.Serve(t, env)()
	}
	ctx, cancel := context.WithTimeout(security.WithAccess(t.Context(), security.Access{Token: "token"}), 10*time.Second)
	defer cancel()
	_, err := SubmitChange(ctx, pausedMemberNetwork{network, testenv.NewNode("paused", topology.RoleSource).NodeAddress}, placement, Change{RevokeCredential: "leaked"})
	require.NoError(t, err)
}

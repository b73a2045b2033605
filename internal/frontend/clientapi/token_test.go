package clientapi

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/frontend/service"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/testing/fakecache"
	"github.com/betterfield/freshpath/internal/testing/testenv"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

func TestUnknownTokenIsInvalidOnlyUnderConfirmedSettings(t *testing.T) {
	placement := &topology.Map{Nodes: []topology.Node{testenv.NewNode("cache", topology.RoleCache)}}
	env := testenv.New(t, wire.TCP{}, placement, "cache", config.Default())
	guard, admin := testenv.NewGuard(t)
	var hasExpired atomic.Bool
	env.Guard, env.Server.Guard, guard.HasExpiredSettings = guard, guard, hasExpired.Load
	listener, err := wire.TCP{}.Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	var serving sync.WaitGroup
	serving.Go(func() { NewServer(service.New(env, fakecache.New(env), nil)).Serve(t.Context(), listener) })
	t.Cleanup(serving.Wait)
	endpoint := &wire.Endpoint{Network: wire.TCP{}, TLSConfig: admin.TLSConfig, Token: "added"}
	for isExpired, expected := range map[bool]string{true: "settings not confirmed", false: "invalid credential"} {
		hasExpired.Store(isExpired)
		_, err := endpoint.DialCaller(t.Context(), listener.Addr().String(), wire.ServiceClient)
		require.ErrorContains(t, err, expected)
		require.Equal(t, !isExpired, errors.Is(err, wire.ErrUnauthorized))
	}
}

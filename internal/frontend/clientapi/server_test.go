package clientapi

import (
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/frontend/service"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/security"
	"github.com/betterfield/freshpath/internal/testing/fakecache"
	"github.com/betterfield/freshpath/internal/testing/testenv"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// dialServer starts a cache with the reader from newReader. If isSecured, the caller may read only prices and
// stock_levels.
func dialServer(t testing.TB, isSecured bool, newReader func(*environment.Environment) lookup.Reader) *wire.Caller {
	placement := &topology.Map{Nodes: []topology.Node{testenv.NewNode("cache", topology.RoleCache)}}
	env, endpoint := testenv.New(t, wire.TCP{}, placement, "cache", config.Default()), &wire.Endpoint{}
	if endpoint.Network = (wire.TCP{}); isSecured {
		guard, admin := testenv.NewGuard(t)
		credential := security.Credential{Name: "shop", Read: []string{"prices", "stock_levels"}}
		endpoint.TLSConfig, endpoint.Token = admin.TLSConfig, credential.GenerateToken()
		guard.SetCredentials([]security.Credential{credential})
		env.Guard, env.Server.Guard = guard, guard
	}
	listener, err := endpoint.Network.Listen(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	var serving sync.WaitGroup
	serving.Go(func() { NewServer(service.New(env, newReader(env), nil)).Serve(t.Context(), listener) })
	t.Cleanup(serving.Wait)
	caller, err := endpoint.DialCaller(t.Context(), listener.Addr().String(), wire.ServiceClient)
	require.NoError(t, err)
	t.Cleanup(caller.Close)
	return caller
}

func TestEachKeyIsAuthorized(t *testing.T) {
	caller := dialServer(t, true, func(env *environment.Environment) lookup.Reader { return fakecache.New(env) })
	keys := strings.Fields("price:a order:a order:b price:b unknown:a card:a")
	request := lookup.AppendUniformRequest(nil, lookup.RequestHeader{}, keys, 0, 0)
	reply, err := caller.Call(t.Context(), wire.MethodRead, wire.EncodeBytes(request))
	require.NoError(t, err)
	var answered, denied []string
	require.NoError(t, lookup.DecodeResponse(reply, len(keys), 0, func(i int, answer lookup.Answer) {
		if answer.State == lookup.StateAnswered {
			answered = append(answered, keys[i])
		} else if answer.Code == lookup.CodeUnauthorized {
			denied = append(denied, keys[i])
		}
	}))
	require.Equal(t, []string{"price:a", "price:b", "card:a"}, answered)
	require.Equal(t, []string{"order:a", "order:b"}, denied)
}

// BenchmarkHits reports the time of one call with 8 keys, of which 64 are in flight.
func BenchmarkHits(b *testing.B) {
	const pipelineDepth, keyCount = 64, 8
	for _, name := range []string{"plain", "credential", "write_floors"} {
		b.Run(name, func(b *testing.B) {
			caller := dialServer(b, name == "credential", func(env *environment.Environment) lookup.Reader {
				return &fakecache.ConstantReader{Clock: env.Clock, Value: make([]byte, 100)}
			})
			keys := slices.Repeat([]string{"card:{s12}:sku881"}, keyCount)
			request := lookup.AppendUniformRequest(nil, lookup.RequestHeader{}, keys, 0, 0)
			if name == "write_floors" {
				floors := []lookup.WriteFloor{{Table: "order", Index: 1}, {Table: "stock", Index: 1}}
				request = lookup.AppendWriteFloors(request, floors)
			}
			var replies sync.WaitGroup
			encode, onReply := wire.EncodeBytes(request), func(payload []byte, err error) {
				if err != nil || len(payload) < 100*keyCount {
					b.Errorf("error=%v reply=%q", err, payload)
				}
				replies.Done()
			}
			b.ReportAllocs()
			for i := 1; b.Loop(); i++ {
				replies.Add(1)
				if _, err := caller.StartCall(wire.MethodRead, encode, onReply); err != nil {
					b.Fatal(err)
				}
				if i%pipelineDepth == 0 {
					replies.Wait()
				}
			}
			replies.Wait()
		})
	}
}

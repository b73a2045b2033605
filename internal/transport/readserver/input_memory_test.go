package readserver

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/memory"
	"github.com/betterfield/freshpath/internal/testing/simnet"
	"github.com/betterfield/freshpath/internal/transport/admission"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

func TestLargeRequestsAreChargedAsInput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		endpoint := &wire.Endpoint{Network: simnet.New()}
		require.NoError(t, endpoint.AdoptClusterID("cluster"))
		var budget memory.InputBudget
		var isForbidden atomic.Bool
		server := wire.NewServer(endpoint)
		server.Handle(wire.ServiceClient, func(ctx context.Context, conn *wire.Conn) {
			conn.LimitInput(&budget, func() error {
				if isForbidden.Load() {
					return errors.New("forbidden")
				}
				return nil
			})
			Server{Clock: clock.NewRuntime(), Admission: new(admission.Controller)}.ServeReads(ctx, conn, &echoReader{}, nil)
		})
		listener, err := endpoint.Network.Listen(t.Context(), "server")
		require.NoError(t, err)
		go server.Serve(t.Context(), listener)
		caller, err := endpoint.DialCaller(t.Context(), "server", wire.ServiceClient)
		require.NoError(t, err)
		defer caller.Close()
		// readKeys returns why the last of keyCount equal keys was not answered.
		readKeys := func(key string, keyCount int) (reason string) {
			var batch lookup.Batch
			batch.AddKey([]byte(key), 0)
			payload, err := caller.Call(t.Context(), wire.MethodRead, wire.EncodeBytes(batch.AppendRequest(nil, make([]int, keyCount))))
			if err != nil {
				return err.Error()
			}
			require.NoError(t, lookup.DecodeResponse(payload, keyCount, 0, func(_ int, answer lookup.Answer) { reason = answer.Reason }))
			return reason
		}
		longKey := strings.Repeat("k", 4000)
		require.Empty(t, readKeys(longKey, 1000))
		require.Empty(t, readKeys("slow", 5000))
		synctest.Wait()
		require.Zero(t, budget.GetUsedBytes())

		isForbidden.Store(true)
		require.Equal(t, "forbidden", readKeys(longKey, 1000))
		isForbidden.Store(false)

		others := memory.InputReservation{Budget: &budget}
		others.Resize(memory.MaxInputBytes)
		require.Equal(t, memory.ErrInputMemory.Error(), readKeys(longKey, 1000))
		require.Equal(t, memory.ErrInputMemory.Error(), readKeys("slow", 5000))
		require.Empty(t, readKeys("slow", 100))

		others.Resize(memory.MaxInputBytes / 2)
		socket, err := endpoint.Network.Dial(t.Context(), "server")
		require.NoError(t, err)
		defer func() { _ = socket.Close() }()
		hello := fmt.Sprintf(`{"version":%d,"service":"client","service_versions":{"min":1,"max":1}}`, wire.ProtocolVersion)
		input := append(binary.LittleEndian.AppendUint32([]byte{wire.MagicByte}, uint32(len(hello))), "\x00"+hello...)
		_, err = socket.Write(append(binary.LittleEndian.AppendUint32(input, 48<<20), make([]byte, 1<<20)...))
		require.NoError(t, err)
		time.Sleep(time.Second)
		require.InDelta(t, memory.MaxInputBytes/2+1<<20, budget.GetUsedBytes(), 1<<19)
		time.Sleep(memory.InputTimeout)
		require.Equal(t, memory.MaxInputBytes/2, budget.GetUsedBytes())
	})
}

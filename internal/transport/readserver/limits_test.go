package readserver

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/testing/simnet"
	"github.com/betterfield/freshpath/internal/transport/admission"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

func TestWaitingReadsAreLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		endpoint := &wire.Endpoint{Network: simnet.New()}
		require.NoError(t, endpoint.AdoptClusterID("cluster"))
		server := wire.NewServer(endpoint)
		server.Handle(wire.ServiceRead, func(ctx context.Context, conn *wire.Conn) {
			Server{Clock: clock.NewRuntime(), Admission: new(admission.Controller)}.ServeReads(ctx, conn, &echoReader{}, nil)
		})
		listener, err := endpoint.Network.Listen(t.Context(), "server")
		require.NoError(t, err)
		go server.Serve(t.Context(), listener)
		caller, err := endpoint.DialCaller(t.Context(), "server", wire.ServiceRead)
		require.NoError(t, err)
		defer caller.Close()

		const callCount = maxPendingCalls + 2*maxGroupKeys
		var batch lookup.Batch
		batch.AddKey([]byte("slow"), 0)
		reasons := make(chan string, callCount)
		for range callCount {
			_, err := caller.StartCall(wire.MethodRead, wire.EncodeBytes(batch.AppendRequest(nil, []int{0})), func(payload []byte, err error) {
				assert.NoError(t, err)
				assert.NoError(t, lookup.DecodeResponse(payload, 1, 0, func(_ int, answer lookup.Answer) { reasons <- answer.Reason }))
			})
			require.NoError(t, err)
		}
		// The refusals arrive first, while the admitted reads wait.
		counts := map[string]int{}
		require.Contains(t, <-reasons, "too many reads")
		for range callCount - 1 {
			counts[<-reasons]++
		}
		require.InDelta(t, maxPendingCalls+maxGroupKeys/2, counts[""], maxGroupKeys/2)
	})
}

package httpapi

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/testing/testenv"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

func TestUnknownTokenIsInvalidOnlyUnderConfirmedSettings(t *testing.T) {
	guard, access := testenv.NewGuard(t)
	var awaitsSettings atomic.Bool
	guard.MayLackRevocation = awaitsSettings.Load
	f := startFixture(t, wire.TCP{}, func(s *Server) { s.env.Guard = guard })
	f.transport.TLSClientConfig = access.TLSConfig
	for isAwaited, expected := range map[bool]int{true: http.StatusServiceUnavailable, false: http.StatusUnauthorized} {
		awaitsSettings.Store(isAwaited)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+f.address+"/v1/watch?key=rec:a", nil)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer added")
		reply, err := f.transport.RoundTrip(request)
		require.NoError(t, err)
		require.NoError(t, reply.Body.Close())
		require.Equal(t, expected, reply.StatusCode)
	}
}

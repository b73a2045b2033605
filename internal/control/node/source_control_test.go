package node

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/store/consensus/recovery"
)

func TestInitializationOutlastsAnyUnansweredStatus(t *testing.T) {
	for unansweredNumber := int32(1); unansweredNumber <= 4; unansweredNumber++ {
		var statusCount, initCount atomic.Int32
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			if request.URL.Path == InitRoute {
				initCount.Add(1)
			} else if statusCount.Add(1) == unansweredNumber {
				panic(http.ErrAbortHandler)
			}
			status := Status{Role: topology.RoleSource, Details: map[string]any{"recovery_state": recovery.AwaitsInit}}
			if initCount.Load() > 0 {
				status.IsReady, status.Details = true, map[string]any{"is_leader": true}
			}
			_ = json.NewEncoder(response).Encode(status)
		}))
		t.Cleanup(server.Close)
		member := topology.Node{Name: "source", Role: topology.RoleSource, HTTPAddress: server.Listener.Addr().String()}
		err := InitializeSource(t.Context(), []topology.Node{member}, InitRequest{})
		require.NoError(t, err, "unanswered_number=%d", unansweredNumber)
		require.EqualValues(t, 1, initCount.Load())
	}
}

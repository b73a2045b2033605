package backup

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/topology"
)

func TestRefusalOfOneNodeDoesNotEndTheCall(t *testing.T) {
	startNode := func(statusCode int) topology.Node {
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
			http.Error(response, http.StatusText(statusCode), statusCode)
		}))
		t.Cleanup(server.Close)
		return topology.Node{Name: "node", HTTPAddress: server.Listener.Addr().String()}
	}
	foreign, emptied, healthy := startNode(http.StatusMisdirectedRequest), startNode(http.StatusUnauthorized), startNode(http.StatusOK)
	reply, err := FetchSnapshot(t.Context(), []topology.Node{foreign, emptied, healthy}, Selection{}, 0)
	require.NoError(t, err)
	require.NoError(t, reply.Close())

	_, err = FetchSnapshot(t.Context(), []topology.Node{foreign, emptied}, Selection{}, time.Hour)
	require.ErrorContains(t, err, "Unauthorized")
	require.NotErrorIs(t, err, ErrUnavailable)
	_, err = FetchSnapshot(t.Context(), []topology.Node{startNode(http.StatusBadRequest), healthy}, Selection{}, time.Hour)
	require.ErrorContains(t, err, "Bad Request")
}

package main

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/testing/testcluster"
)

func TestOrderTrackerDisablesProxyBuffering(t *testing.T) {
	b := startShop(t, testcluster.BuildExecutable(t), "", "", false)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, b.shopURL+"/orders/"+b.loadFirstForm().Get("order_id")+"/events", nil)
	require.NoError(t, err)
	response, err := b.client.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, "no", response.Header.Get("X-Accel-Buffering"))
}

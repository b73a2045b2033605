package main

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/fleet"
	"github.com/betterfield/freshpath/internal/security"
)

func TestVerifyMetricsBeyondLoopbackNeedACredential(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t, smallShape)
	port := findBasePort(t, 1)
	command := &verifyCommand{MetricsAddress: fmt.Sprint(":", port)}
	c.requireFailure("verify --duration 1s --metrics-address "+command.MetricsAddress, "pass --identity-dir")

	reader := c.loadAccess(t, c.addCredential(t, "monitor"))
	leaked, other := c.loadAccess(t, c.addCredential(t, "leaked")), c.loadAccess(t, c.addCredential(t, "other"))
	manifest := c.GetManifest()
	identity, err := security.LoadIdentity(manifest.IdentityDirectory)
	require.NoError(t, err)
	ctx := security.WithAccess(t.Context(), identity.GetAccess())
	document, err := fleet.FetchDocument(ctx, []string{manifest.Nodes[0].HTTPAddress})
	require.NoError(t, err)
	stop, err := command.serveMetrics(ctx, manifest.IdentityDirectory, document, prometheus.NewRegistry())
	require.NoError(t, err)
	defer stop()
	fetchStatusCode := func(access security.Access) int {
		return sendRequest(t, access, fmt.Sprint("127.0.0.1:", port), "GET /metrics", "").statusCode
	}
	require.Equal(t, http.StatusOK, fetchStatusCode(reader))
	require.Equal(t, http.StatusUnauthorized, fetchStatusCode(security.Access{TLSConfig: reader.TLSConfig}))
	c.requireSuccess("credential revoke monitor --timeout 1m")
	poller.WaitUntil(t, "the revoked token was refused", func() bool { return fetchStatusCode(reader) == http.StatusUnauthorized })

	c.requireSuccess("fault kill source")
	poller.WaitUntil(t, "the token that was revoked without the source was refused", func() bool {
		_, _ = c.runCommand("credential revoke leaked --timeout 100ms")
		return fetchStatusCode(leaked) == http.StatusUnauthorized
	})
	poller.WaitUntil(t, "another token was accepted", func() bool { return fetchStatusCode(other) == http.StatusOK })
}

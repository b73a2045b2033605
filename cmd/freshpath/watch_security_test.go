package main

import (
	"bufio"
	"context"
	"errors"
	"io"
	"iter"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
)

func checkWatchAccess(t *testing.T, c *securedCluster) {
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.WaitTimeout)
	defer cancel()
	token := c.addCredential(t, "watcher --read prices")
	access := c.loadAccess(t, token)
	client := testcluster.DialClient(t, freshpath.Options{
		Addresses: []string{c.cache.RESPAddress}, TLSConfig: c.clientConfig, Token: token,
	})
	// readNext skips the refusals of a busy machine.
	readNext := func(next func() (freshpath.State, error, bool)) (state freshpath.State, err error) {
		for err = freshpath.ErrStale; errors.Is(err, freshpath.ErrStale); {
			state, err, _ = next()
		}
		return state, err
	}
	for _, key := range []string{"stock:{a}", "card:{a}"} {
		reply := sendRequest(t, access, c.cache.HTTPAddress, "GET /v1/watch?key=price:a&key="+key, "")
		require.Equal(t, http.StatusForbidden, reply.statusCode)
		next, stop := iter.Pull2(client.NewSession().Watch(ctx, []freshpath.Target{freshpath.Key(key)}))
		_, err := readNext(next)
		stop()
		require.ErrorIs(t, err, freshpath.ErrUnauthorized)
		require.ErrorIs(t, client.Replicate(ctx, []string{key}), freshpath.ErrUnauthorized)
	}

	require.NoError(t, client.Replicate(ctx, []string{"price:{a}"}))
	next, stop := iter.Pull2(client.NewSession().Watch(ctx, []freshpath.Target{freshpath.Key("price:a")}))
	defer stop()
	state, err := readNext(next)
	require.NoError(t, err)
	require.Equal(t, "349", string(state.Rows["price:a"].Value))
	request, err := http.NewRequestWithContext(
		ctx,
		http.MethodGet,
		"http://"+c.cache.HTTPAddress+"/v1/watch?key=price:a",
		nil,
	)
	require.NoError(t, err)
	response, err := access.WrapTransport(&http.Transport{}).RoundTrip(request)
	require.NoError(t, err)
	defer func() { _ = response.Body.Close() }()
	line, err := bufio.NewReader(response.Body).ReadString('\n')
	require.NoError(t, err)
	require.Contains(t, line, "event: ")

	c.requireAllowed(t, c.adminToken, "credential revoke --timeout 1m watcher")
	_, _ = io.Copy(io.Discard, response.Body) // The connection is reset.
	require.NoError(t, ctx.Err())
	for err == nil {
		_, err = readNext(next)
	}
	require.ErrorIs(t, err, freshpath.ErrUnauthorized)
	poller.WaitUntil(
		t,
		"the replica was dropped",
		func() bool { return client.GetStatistics().ReplicatedPrefixCount == 0 },
	)
}

package main

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/security"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

func TestSilentNodeDoesNotDelayEachConcurrentChangeInTurn(t *testing.T) {
	t.Parallel()
	const changeCount = 40
	c := startSecuredCluster(t, smallShape)
	ctx := security.WithAccess(t.Context(), c.loadAccess(t, c.adminToken))
	document, err := node.FetchSettings(ctx, c.cache.HTTPAddress)
	require.NoError(t, err)
	c.requireSuccess("fault pause cache")
	defer c.requireSuccess("fault resume cache")
	// That is less than one CollectionTimeout for each change.
	ctx, cancel := context.WithTimeout(ctx, (changeCount-5)*settings.CollectionTimeout)
	defer cancel()
	var changes errgroup.Group
	for i := range changeCount {
		changes.Go(func() error {
			_, err := settings.SubmitChange(ctx, wire.TCP{}, document.Topology, settings.Change{RevokeCredential: fmt.Sprint("leaked", i)})
			return err
		})
	}
	require.NoError(t, changes.Wait())
}

package settings

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/security"
	"github.com/betterfield/freshpath/internal/testing/simnet"
	"github.com/betterfield/freshpath/internal/testing/testenv"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

func TestPendingRevocationOutlastsARebootAndLaterCredentials(t *testing.T) {
	var leaked, added security.Credential
	leakedToken, addedToken := leaked.GenerateToken(), added.GenerateToken()
	document := newVersionedDocument(1, 1, "")
	document.CredentialsVersion, document.Credentials = 1, []security.Credential{leaked}
	disk := vfs.NewMem()
	startStore := func() *Store {
		env := testenv.New(t, simnet.New(), document.Topology, "cache-0", config.Default())
		env.FileSystem = disk
		env.Guard, _ = testenv.NewGuard(t)
		store := NewStore(env, nil)
		require.NoError(t, store.Adopt(document))
		return store
	}
	require.NoError(t, startStore().addPendingRevocations([]string{leaked.TokenHash}))

	store, later := startStore(), *document
	later.CredentialsVersion, later.Credentials = 2, []security.Credential{leaked, added}
	require.NoError(t, store.Adopt(&later))
	_, err := store.env.Guard.Authenticate("", leakedToken)
	require.ErrorIs(t, err, security.ErrInvalidToken)
	_, err = store.env.Guard.Authenticate("", addedToken)
	require.NoError(t, err)
	require.Equal(t, later.GetVersions(), store.GetSavedVersions(), "the node confirms only versions that the source has issued")

	document = recordRemovals(&later, later.revokeTokens(store.getPendingRevocations(), nil), nil)
	require.Equal(t, []security.Credential{added}, document.Credentials)
	require.Equal(t, []string{leaked.TokenHash}, document.RevokedHashes)
	store = startStore()
	store.recordComparison(0, true)
	require.Empty(t, startStore().getPendingRevocations())
}

func TestGrantAllowsOnlyItsOwnNotice(t *testing.T) {
	guard, access := testenv.NewGuard(t)
	otherGuard, _ := testenv.NewGuard(t)
	network, current := simnet.New(), newVersionedDocument(1, 1, "")
	startStore := func(guard *security.Guard, document *Document) *Store {
		env := testenv.New(t, network, current.Topology, "cache-0", config.Default())
		env.Guard, env.Server.Guard = guard, guard
		store := NewStore(env, nil)
		require.NoError(t, store.Adopt(document))
		env.AwaitsSettings.Store(false)
		return store
	}
	signNotice := func(guard *security.Guard, document *Document) Notice {
		reply, err := startStore(guard, document).serveGrantRequest()
		require.NoError(t, err)
		notice, err := decodeNotice(reply)
		require.NoError(t, err)
		return notice
	}
	stored, invented := *current, *current
	stored.CredentialsVersion, invented.CredentialsVersion = 1, 2
	signed, repeated, foreign := signNotice(guard, &stored), signNotice(guard, current), signNotice(otherGuard, &stored)
	store := startStore(guard, current)
	(&Service{Store: store}).Register()
	testenv.Serve(t, store.env)
	access.Token = "unknown"
	ctx, self := security.WithAccess(t.Context(), access), store.env.Self

	for _, refused := range []Notice{NewNotice(&stored), foreign, repeated, {grant: signed.grant, compressed: invented.compress()}} {
		_, err := SendNotice(ctx, network, self, refused)
		require.Error(t, err)
	}
	access.Token = signed.grant
	for _, method := range []wire.Kind{methodWatch, methodChange, methodRestart, methodGrant, methodRevoke} {
		_, err := callNode(ctx, access.NewEndpoint(network), self, method, signed.compressed)
		require.ErrorContains(t, err, "allows only the notice")
	}
	require.False(t, store.env.AwaitsSettings.Load())

	isSuspended, err := SendNotice(ctx, network, self, signed)
	require.NoError(t, err)
	require.True(t, isSuspended)
}

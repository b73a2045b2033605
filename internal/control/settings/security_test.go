package settings

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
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

func TestRevocationWithoutTheSourceEndsWhatItsTokenAddsLater(t *testing.T) {
	leaderGuard, admin := testenv.NewGuard(t)
	document, tokens := newVersionedDocument(1, 1, ""), map[string]string{"admin": admin.Token}
	addCredential := func(issuerName, name string) security.Credential {
		leaderGuard.SetCredentials(document.GetCredentials(leaderGuard))
		issuer, err := leaderGuard.Authenticate("", tokens[issuerName])
		require.NoError(t, err)
		added := security.Credential{Name: name, IsAdmin: true}
		tokens[name] = added.GenerateToken()
		document, err = (&Change{AddCredential: &added}).applyCredentials(document, leaderGuard, issuer)
		require.NoError(t, err)
		return added
	}
	disk := vfs.NewMem()
	startStore := func() *Store {
		env := testenv.New(t, simnet.New(), document.Topology, "cache-0", config.Default())
		env.FileSystem = disk
		env.Guard, _ = testenv.NewGuard(t)
		store := NewStore(env, nil)
		require.NoError(t, store.Adopt(document))
		return store
	}
	leaked := addCredential("admin", "leaked")
	// The node lacks a credential from before the revocation, which must stay.
	store := startStore()
	addCredential("leaked", "earlier")
	require.NoError(t, store.addRevokedIssuers([]string{leaked.TokenHash}, document.CredentialsVersion))
	child := addCredential("leaked", "child")
	addCredential("child", "grandchild")
	addCredential("earlier", "unrelated")
	document = document.revokeTokens([]string{leaked.TokenHash, child.TokenHash}, leaderGuard)

	store = startStore()
	var acceptedNames []string
	for name, token := range tokens {
		if _, err := store.env.Guard.Authenticate("", token); err == nil {
			acceptedNames = append(acceptedNames, name)
		}
	}
	require.ElementsMatch(t, []string{"admin", "earlier", "unrelated"}, acceptedNames)
	require.Len(t, document.revokeTokens(store.getPendingRevocations(), leaderGuard).Credentials, len(acceptedNames))
}

func TestNodeWithExpiredSettingsRefusesAnAdminToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		document := newVersionedDocument(1, 1, "")
		env := testenv.New(t, simnet.New(), document.Topology, "cache-0", config.Default())
		guard, admin := testenv.NewGuard(t)
		env.Guard = guard
		store := NewStore(env, nil)
		require.NoError(t, store.Adopt(document))
		requestRoute := func(path string) (statusCode int) {
			request, response := httptest.NewRequest(http.MethodGet, "https://node"+path, nil), httptest.NewRecorder()
			request.Header.Set("Authorization", "Bearer "+admin.Token)
			guard.WrapHandler(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})).ServeHTTP(response, request)
			return response.Code
		}
		store.recordRowComparison(freshness.NewMoment(env.Clock.Now()))
		time.Sleep(env.Config.Load().ComputeMaxAnswerAge() / 2)
		require.Equal(t, http.StatusOK, requestRoute("/debug/pprof/"))
		time.Sleep(env.Config.Load().ComputeMaxAnswerAge())
		require.Equal(t, http.StatusServiceUnavailable, requestRoute("/debug/pprof/"))
		require.Equal(t, http.StatusOK, requestRoute("/v1/status"))
		store.recordRowComparison(freshness.NewMoment(env.Clock.Now()))
		require.Equal(t, http.StatusOK, requestRoute("/debug/pprof/"))
	})
}

func TestReusedPathNameNeedsForce(t *testing.T) {
	const paths = "paths:\n  prices: {tables: [price], budget: 5s}\n"
	document := newVersionedDocument(1, 1, paths)
	document.Credentials = []security.Credential{{Name: "shop", Read: []string{"prices", "staff"}}}
	change := Change{ConfigText: new(paths + "  staff: {tables: [salary], budget: 5s}\n")}
	_, err := change.applyTo(document, nil)
	require.ErrorContains(t, err, "path staff is new, and credentials [shop] have access")
	for _, accepted := range []Change{{ConfigText: change.ConfigText, IsForced: true}, {ConfigText: new(paths + "  wages: {tables: [salary], budget: 5s}\n")}} {
		_, err = accepted.applyTo(document, nil)
		require.NoError(t, err)
	}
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

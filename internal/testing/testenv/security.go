package testenv

import (
	"path/filepath"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/security"
)

// NewGuard returns the Guard of a new authority, and the access of its admin.
func NewGuard(t testing.TB) (*security.Guard, security.Access) {
	t.Helper()
	directory := t.TempDir()
	_, err := security.Initialize(directory, nil)
	require.NoError(t, err)
	identity, err := security.LoadIdentity(filepath.Join(directory, security.IdentityDirectoryName))
	require.NoError(t, err)
	token, err := security.ReadToken(filepath.Join(directory, security.AdminTokenFileName))
	require.NoError(t, err)
	access, err := security.LoadAccess(filepath.Join(directory, security.AuthorityFileName), token)
	require.NoError(t, err)
	guard := security.NewGuard(identity, prometheus.NewRegistry())
	guard.SetCredentials(guard.GetInitialCredentials())
	return guard, access
}

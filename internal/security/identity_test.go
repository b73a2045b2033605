package security

import (
	"crypto/tls"
	"crypto/x509"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/transport/tlsconn"
)

func newTestGuard(t *testing.T) (guard *Guard, directory string) {
	directory = t.TempDir()
	_, err := Initialize(directory, nil)
	require.NoError(t, err)
	identity, err := LoadIdentity(filepath.Join(directory, IdentityDirectoryName))
	require.NoError(t, err)
	return NewGuard(identity, prometheus.NewRegistry()), directory
}

// issueCertificate writes an identity directory whose certificate has template's names and lifetime.
func issueCertificate(t *testing.T, authorityDirectory string, template x509.Certificate) (_ tls.Certificate, identityDirectory string) {
	authority, err := loadOrCreateAuthority(authorityDirectory)
	require.NoError(t, err)
	identityDirectory = t.TempDir()
	require.NoError(t, os.Link(filepath.Join(authorityDirectory, AuthorityFileName), filepath.Join(identityDirectory, AuthorityFileName)))
	issued, err := writeCertificate(&template, nil, &authority, filepath.Join(identityDirectory, certificateFileName), filepath.Join(identityDirectory, keyFileName))
	require.NoError(t, err)
	return issued, identityDirectory
}

// presentCertificate returns nil if the handshake fails.
func presentCertificate(t *testing.T, guard *Guard, certificate tls.Certificate) *Principal {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer func() { _ = client.Close() }()
	server, err := listener.Accept()
	require.NoError(t, err)
	defer func() { _ = server.Close() }()
	config := guard.identity.clientConfig.Clone()
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificate, nil }
	go func() { _, _ = tlsconn.Connect(t.Context(), client, "", config) }()
	ctx, _, err := guard.AcceptTLS(t.Context(), server, nil)
	if err != nil {
		return nil
	}
	return guard.GetPrincipal(ctx)
}

func TestOnlyNodeCertificateIsNode(t *testing.T) {
	guard, directory := newTestGuard(t)
	tomorrow := time.Now().Add(24 * time.Hour)
	for name, expected := range map[string]struct {
		authorityDirectory string
		template           x509.Certificate
		principal          *Principal
		loadError          string
	}{
		"node":            {directory, x509.Certificate{DNSNames: []string{NodeName}, NotAfter: tomorrow}, peerNode, ""},
		"client":          {directory, x509.Certificate{DNSNames: []string{"shop.example", "*"}, NotAfter: tomorrow}, anonymous, "lacks the DNS name"},
		"expired":         {directory, x509.Certificate{DNSNames: []string{NodeName}, NotAfter: time.Now().Add(-time.Hour)}, nil, "expired"},
		"other authority": {t.TempDir(), x509.Certificate{DNSNames: []string{NodeName}, NotAfter: tomorrow}, nil, ""},
		"server only": {directory, x509.Certificate{
			DNSNames: []string{NodeName}, NotAfter: tomorrow, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
		}, nil, "key usage"},
	} {
		certificate, identityDirectory := issueCertificate(t, expected.authorityDirectory, expected.template)
		require.True(t, expected.principal == presentCertificate(t, guard, certificate), name)
		_, err := LoadIdentity(identityDirectory)
		if expected.loadError == "" {
			require.NoError(t, err, name)
		} else {
			require.ErrorContains(t, err, expected.loadError, name)
		}
	}
	require.Same(t, anonymous, presentCertificate(t, guard, tls.Certificate{}))
}

func TestInitializeAgainRenewsOnlyTheCertificate(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "new")
	readFiles := func() (contents []string) {
		for _, name := range []string{authorityKeyFileName, AdminTokenFileName, "node/" + keyFileName, "node/" + credentialsFileName} {
			information, err := os.Stat(filepath.Join(directory, name))
			require.NoError(t, err)
			require.EqualValues(t, 0o600, information.Mode().Perm(), name)
			content, err := os.ReadFile(filepath.Join(directory, name))
			require.NoError(t, err)
			contents = append(contents, string(content))
		}
		return contents
	}
	_, err := Initialize(directory, []string{"cache:7001"})
	require.ErrorContains(t, err, "without a port")
	require.NoDirExists(t, directory)

	first, err := Initialize(directory, []string{"Cache1", "10.0.0.1"})
	require.NoError(t, err)
	firstFiles := readFiles()
	second, err := Initialize(directory, []string{"*.shop.example", "cache1"})
	require.NoError(t, err)
	require.Equal(t, firstFiles, readFiles())
	require.NotEqual(t, first.SerialNumber, second.SerialNumber)
	for _, host := range []string{"cache1", "10.0.0.1", "a.shop.example", "localhost", "::1"} {
		require.NoError(t, second.VerifyHostname(host))
	}
	require.NoFileExists(t, filepath.Join(directory, IdentityDirectoryName, authorityKeyFileName))
}

func TestInitializeNeverReplacesTheAuthorityOfAnIdentity(t *testing.T) {
	directory := t.TempDir()
	_, err := Initialize(directory, nil)
	require.NoError(t, err)
	expectedKey, err := os.ReadFile(filepath.Join(directory, authorityKeyFileName))
	require.NoError(t, err)
	require.NoError(t, os.Remove(filepath.Join(directory, AuthorityFileName)))
	_, err = Initialize(directory, nil)
	require.ErrorContains(t, err, "ca.crt is missing")
	actualKey, err := os.ReadFile(filepath.Join(directory, authorityKeyFileName))
	require.NoError(t, err)
	require.Equal(t, expectedKey, actualKey)
}

func TestFirstTokenIsRestrictedUntilTheClusterConfirmsIt(t *testing.T) {
	guard, directory := newTestGuard(t)
	token, err := ReadToken(filepath.Join(directory, AdminTokenFileName))
	require.NoError(t, err)
	principal, err := guard.Authenticate("", token)
	require.NoError(t, err)
	require.ErrorContains(t, principal.CheckAdmin(), "no admin access")
	guard.SetCredentials(guard.GetInitialCredentials())
	principal, err = guard.Authenticate("", token)
	require.NoError(t, err)
	require.NoError(t, principal.CheckAdmin())
}

func TestTokenFileErrorsHoldNoSecret(t *testing.T) {
	token := new(Credential).GenerateToken()
	fileName := filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(fileName, []byte("password: "+token), 0o600))
	for _, argument := range []string{token, fileName} {
		_, err := ReadToken(argument)
		require.Error(t, err)
		require.NotContains(t, err.Error(), token)
	}
}

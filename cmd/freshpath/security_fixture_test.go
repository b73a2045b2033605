package main

import (
	"crypto/tls"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/security"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
)

// securedCluster runs each command through --address, so that it has only the access of its token.
type securedCluster struct {
	*testCluster
	cache localcluster.ManifestNode
	// clientConfig verifies the host of an address, as a stock client does.
	clientConfig *tls.Config
	adminToken   string
	// tokens and outputs hold every token, and everything that a command has printed beside a new one.
	tokens, outputs []string
}

func startSecuredCluster(t *testing.T, shape localcluster.Shape) *securedCluster {
	return startSecuredClusterIn(t, t.TempDir(), shape)
}

func startSecuredClusterIn(t *testing.T, directory string, shape localcluster.Shape) *securedCluster {
	return newSecuredCluster(t, startCluster(t, localcluster.Options{
		Directory: directory, Shape: shape, IsSecure: true, NodeArguments: []string{"--log-level=debug"},
	}))
}

// startUninitializedSecuredCluster keeps the security files that directory has.
func startUninitializedSecuredCluster(t *testing.T, directory string) *securedCluster {
	securityDirectory := filepath.Join(directory, localcluster.SecurityDirectoryName)
	require.NoError(t, security.RenewIdentity(securityDirectory))
	return newSecuredCluster(t, startUninitializedCluster(t, localcluster.Options{
		Directory: directory, IdentityDirectory: filepath.Join(securityDirectory, security.IdentityDirectoryName),
	}))
}

func restoreSecuredCluster(t *testing.T, backupFile string) *securedCluster {
	c := startUninitializedSecuredCluster(t, t.TempDir())
	c.requireAllowed(t, "", "restore --timeout 1m --identity-dir "+c.options.IdentityDirectory+" "+backupFile)
	return c
}

func newSecuredCluster(t *testing.T, cluster *testCluster) *securedCluster {
	c := &securedCluster{testCluster: cluster}
	c.cache = c.GetManifest().SelectNodes(topology.RoleCache, "")[0]
	var err error
	c.adminToken, err = security.ReadToken(c.getSecurityPath(security.AdminTokenFileName))
	require.NoError(t, err)
	c.tokens, c.clientConfig = []string{c.adminToken}, &tls.Config{RootCAs: c.loadAccess(t, "").TLSConfig.RootCAs}
	return c
}

func (c *securedCluster) getSecurityPath(name string) string {
	return filepath.Join(c.directory, localcluster.SecurityDirectoryName, name)
}

func (c *securedCluster) loadAccess(t *testing.T, token string) security.Access {
	access, err := security.LoadAccess(c.getSecurityPath(security.AuthorityFileName), token)
	require.NoError(t, err)
	return access
}

// runWithToken runs the space-separated commandLine against the node at address.
func (c *securedCluster) runWithToken(t *testing.T, token, address, commandLine string) (standardOutput, allOutput string, err error) {
	command := newCommand(t, append(strings.Fields(commandLine), "--address", address, "--ca-file", c.getSecurityPath(security.AuthorityFileName))...)
	var standardError strings.Builder
	command.Env, command.Stderr = append(os.Environ(), tokenVariable+"="+token), &standardError
	content, err := command.Output()
	c.outputs = append(c.outputs, standardError.String())
	if !strings.HasPrefix(commandLine, "credential add") {
		c.outputs = append(c.outputs, string(content))
	}
	return string(content), string(content) + standardError.String(), err
}

func (c *securedCluster) requireAllowed(t *testing.T, token, commandLine string) (standardOutput string) {
	t.Helper()
	standardOutput, allOutput, err := c.runWithToken(t, token, c.cache.HTTPAddress, commandLine)
	require.NoError(t, err, "%s:\n%s", commandLine, allOutput)
	return standardOutput
}

func (c *securedCluster) requireRefused(t *testing.T, token, commandLine, expectedText string) {
	t.Helper()
	_, allOutput, err := c.runWithToken(t, token, c.cache.HTTPAddress, commandLine)
	require.Error(t, err, "%s:\n%s", commandLine, allOutput)
	require.Contains(t, allOutput, expectedText)
}

func (c *securedCluster) addCredential(t *testing.T, arguments string) (token string) {
	t.Helper()
	token = strings.TrimSpace(c.requireAllowed(t, c.adminToken, "credential add --timeout 1m "+arguments))
	c.tokens = append(c.tokens, token)
	return token
}

func (c *securedCluster) dialRedis(t *testing.T, options redis.Options) *redis.Client {
	options.Addr, options.TLSConfig, options.MaxRetries = c.cache.RESPAddress, c.clientConfig, -1
	options.DialTimeout, options.ReadTimeout, options.WriteTimeout = testcluster.WaitTimeout, testcluster.WaitTimeout, testcluster.WaitTimeout
	client := redis.NewClient(&options)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func (c *securedCluster) dialSession(t *testing.T, token string) *freshpath.Session {
	client, err := freshpath.Dial(t.Context(), freshpath.Options{
		Addresses: []string{c.cache.RESPAddress}, TLSConfig: c.clientConfig, Token: token, CommitTimeout: 30 * time.Second,
	})
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client.NewSession()
}

type httpReply struct {
	statusCode int
	header     http.Header
	body       string
}

// sendRequest sends line, which is "METHOD target", with alternating header names and values.
func sendRequest(t *testing.T, access security.Access, address, line, body string, headers ...string) httpReply {
	t.Helper()
	reply, err := trySendRequest(t, access, address, line, body, headers...)
	require.NoError(t, err)
	return reply
}

// trySendRequest is sendRequest for a connection that may fail.
func trySendRequest(
	t *testing.T, access security.Access, address, line, body string, headers ...string,
) (httpReply, error) {
	t.Helper()
	method, target, _ := strings.Cut(line, " ")
	request, err := http.NewRequestWithContext(t.Context(), method, "http://"+address+target, strings.NewReader(body))
	require.NoError(t, err)
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	request.Host = request.Header.Get("Host")
	response, err := access.WrapTransport(&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return httpReply{}, err
	}
	defer func() { _ = response.Body.Close() }()
	content, err := io.ReadAll(response.Body)
	return httpReply{response.StatusCode, response.Header, string(content)}, err
}

// retryUntilSuccess repeats a request that a busy machine may refuse as stale or unavailable.
func retryUntilSuccess(t *testing.T, request func() error) {
	t.Helper()
	poller.WaitUntil(t, "a request succeeded", func() bool {
		err := request()
		if err != nil {
			require.NotRegexp(t, "NOAUTH|NOPERM", err.Error())
			t.Log(err)
		}
		return err == nil
	})
}

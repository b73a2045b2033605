package security

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"strings"

	"github.com/betterfield/freshpath/internal/transport/wire"
)

// Access is what a process presents to a cluster. The zero value is for a cluster without security.
type Access struct {
	TLSConfig *tls.Config
	// Token is sent only over TLS. It is empty if TLSConfig has a node's certificate.
	Token string
}

// LoadAccess returns the Access of token to the cluster whose authority is in authorityFile.
func LoadAccess(authorityFile, token string) (Access, error) {
	config, err := loadClientConfig(authorityFile)
	return Access{TLSConfig: config, Token: token}, err
}

// ReadToken returns the token in a file. An error omits fileName, which could be a token passed by mistake.
func ReadToken(fileName string) (string, error) {
	content, err := os.ReadFile(fileName)
	if pathError, hasPath := err.(*os.PathError); hasPath { //nolint:errorlint // os.ReadFile does not wrap it.
		err = pathError.Err
	}
	if err != nil {
		return "", fmt.Errorf("read the token file: %w", err)
	}
	token := strings.TrimSpace(string(content))
	if !strings.HasPrefix(token, tokenPrefix) || len(strings.Fields(token)) != 1 {
		return "", fmt.Errorf("the token file holds no token: expected one word that starts with %s", tokenPrefix)
	}
	return token, nil
}

type accessKey struct{}

// WithAccess returns a context whose calls to a cluster present access.
func WithAccess(ctx context.Context, access Access) context.Context {
	return context.WithValue(ctx, accessKey{}, access)
}

// GetAccess returns the Access of ctx, or the zero value.
func GetAccess(ctx context.Context) Access {
	access, _ := ctx.Value(accessKey{}).(Access)
	return access
}

// NewEndpoint returns an Endpoint that presents a.
func (a Access) NewEndpoint(network wire.Network) *wire.Endpoint {
	return &wire.Endpoint{Network: network, TLSConfig: a.TLSConfig, Token: a.Token}
}

// WrapTransport takes over transport. With TLS, it sends the requests for http URLs to https, with the token.
// A request names the cluster of wire.WithClusterID.
func (a Access) WrapTransport(transport *http.Transport) http.RoundTripper {
	transport.TLSClientConfig = a.TLSConfig
	return &authenticatingTransport{Transport: transport, access: a}
}

type authenticatingTransport struct {
	*http.Transport
	access Access
}

func (t *authenticatingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	if clusterID := wire.GetExpectedClusterID(request.Context()); clusterID != "" {
		request.Header.Set(wire.ClusterIDHeader, clusterID)
	}
	if t.access.TLSConfig != nil {
		request.URL.Scheme = "https"
		if t.access.Token != "" {
			request.Header.Set("Authorization", "Bearer "+t.access.Token)
		}
	}
	return t.Transport.RoundTrip(request)
}

package security

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/betterfield/freshpath/internal/transport/tlsconn"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// defaultUserName is what a Redis client sends when it has only a password.
const defaultUserName = "default"

// Guard authenticates the connections of one node. It is safe for concurrent use.
type Guard struct {
	// MayLackRevocation, if set before the node serves, reports whether the credentials can be older than
	// some that the node has confirmed or has been told of.
	MayLackRevocation func() bool
	// HasExpiredSettings, if set before the node serves, reports whether a revocation that the node lacks can be in force.
	HasExpiredSettings func() bool

	identity *Identity
	// principals maps Credential.TokenHash. Each map is immutable.
	principals atomic.Pointer[map[string]*Principal]
	// revokedHashes are those of RevokeTokens.
	revokedHashes map[string]bool
	// invalidHashes holds those of every token whose revocation the node has seen.
	invalidHashes sync.Map
	failures      *prometheus.CounterVec
}

// NewGuard returns nil if identity is nil. Until SetCredentials, the initial credentials of identity can
// read only status and metrics, because the cluster may have revoked them.
func NewGuard(identity *Identity, metrics prometheus.Registerer) *Guard {
	if identity == nil {
		return nil
	}
	factory := promauto.With(metrics)
	g := &Guard{identity: identity, revokedHashes: map[string]bool{}, failures: factory.NewCounterVec(prometheus.CounterOpts{
		Name: "freshpath_security_authentication_failures_total", Help: "Refused tokens, and failed handshakes on the node port and on a cache's client ports.",
	}, []string{"reason"})}
	factory.NewGauge(prometheus.GaugeOpts{
		Name: "freshpath_security_certificate_expiry_timestamp_seconds", Help: "When the node's certificate, or an earlier one of its chain, expires.",
	}).Set(float64(identity.expiresAt.Unix()))
	g.principals.Store(&map[string]*Principal{})
	var restricted []Credential
	for _, credential := range identity.initialCredentials {
		restricted = append(restricted, Credential{Name: credential.Name, TokenHash: credential.TokenHash})
	}
	g.SetCredentials(restricted)
	return g
}

// GetInitialCredentials returns those that count until the cluster has stored any.
func (g *Guard) GetInitialCredentials() []Credential { return g.identity.initialCredentials }

// ListRevokedInitialHashes returns the Credential.TokenHash of each initial credential that the node refuses. A new
// cluster with the same identity would accept it. g may be nil.
func (g *Guard) ListRevokedInitialHashes() (hashes []string) {
	if g == nil {
		return nil
	}
	for _, credential := range g.identity.initialCredentials {
		if (*g.principals.Load())[credential.TokenHash] == nil {
			hashes = append(hashes, credential.TokenHash)
		}
	}
	return hashes
}

// SetCredentials revokes every other credential. Calls must not overlap.
func (g *Guard) SetCredentials(credentials []Credential) {
	previous, next := *g.principals.Load(), map[string]*Principal{}
	for _, credential := range credentials {
		if g.revokedHashes[credential.TokenHash] {
			continue
		}
		principal := previous[credential.TokenHash]
		if principal == nil || !principal.credential.isEqual(&credential) {
			principal = &Principal{credential: credential}
			principal.lifetime, principal.revoke = context.WithCancel(context.Background())
		}
		next[credential.TokenHash] = principal
	}
	g.principals.Store(&next)
	for hash, principal := range previous {
		if next[hash] == nil {
			g.invalidHashes.Store(hash, true)
		}
		if next[hash] != principal {
			principal.revoke()
		}
	}
}

// RevokeTokens revokes the tokens with hashes, also in later SetCredentials, with which a call must not overlap.
func (g *Guard) RevokeTokens(hashes []string) {
	for _, hash := range hashes {
		g.revokedHashes[hash] = true
		g.invalidHashes.Store(hash, true)
	}
	var credentials []Credential
	for _, principal := range *g.principals.Load() {
		credentials = append(credentials, principal.credential)
	}
	g.SetCredentials(credentials)
}

// Authenticate returns the owner of token. name is that of its credential, "default" or empty.
// The lookup is by hash, so its timing reveals nothing of a token. It fails with ErrInvalidToken or, while the node may
// lack the credential, with wire.ErrUnconfirmedToken.
func (g *Guard) Authenticate(name, token string) (*Principal, error) {
	hash := hashToken(token)
	principal := (*g.principals.Load())[hash]
	if principal == nil || !slices.Contains([]string{"", defaultUserName, principal.credential.Name}, name) {
		g.failures.WithLabelValues("token").Inc()
		if _, isRevoked := g.invalidHashes.Load(hash); principal == nil && !isRevoked && g.refusesAdminTokens() {
			return nil, wire.ErrUnconfirmedToken
		}
		return nil, ErrInvalidToken
	}
	return principal, nil
}

// ErrUnverifiedToken refuses a request for rows, status or admin access on a node that cannot verify its token.
var ErrUnverifiedToken = errors.New("the node awaits the cluster's settings, so the token may have been revoked; pass --identity-dir in its place")

// CheckTokenIsCurrent returns ErrUnverifiedToken if principal has a token that the node cannot verify. g may be nil.
func (g *Guard) CheckTokenIsCurrent(principal *Principal) error {
	if principal.HasToken() && g.mayLackRevocation() {
		return ErrUnverifiedToken
	}
	return nil
}

// CheckAdminIsCurrent is CheckTokenIsCurrent for admin access, which also ends with the node's settings. The status
// of such a node stays readable. g may be nil.
func (g *Guard) CheckAdminIsCurrent(principal *Principal) error {
	if principal.HasToken() && g.refusesAdminTokens() {
		return ErrUnverifiedToken
	}
	return nil
}

func (g *Guard) refusesAdminTokens() bool {
	return g.mayLackRevocation() || g.HasExpiredSettings != nil && g.HasExpiredSettings()
}

func (g *Guard) mayLackRevocation() bool { return g.MayLackRevocation != nil && g.MayLackRevocation() }

type principalKey struct{}

// GetPrincipal returns the caller of the connection or request of ctx. It is nil only for a nil g.
func (g *Guard) GetPrincipal(ctx context.Context) *Principal {
	if g == nil {
		return nil
	}
	if principal, isSet := ctx.Value(principalKey{}).(*Principal); isSet {
		return principal
	}
	return anonymous
}

func identifyPeer(state *tls.ConnectionState) *Principal {
	if len(state.VerifiedChains) > 0 && slices.Contains(state.VerifiedChains[0][0].DNSNames, NodeName) {
		return peerNode
	}
	return anonymous
}

// RequireTLS implements wire.Guard.
func (g *Guard) RequireTLS(serve func(context.Context, net.Conn)) func(context.Context, net.Conn) {
	return func(ctx context.Context, socket net.Conn) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		context.AfterFunc(ctx, func() { _ = socket.Close() })
		g.ChargeSocket(ctx)
		timeout := time.AfterFunc(tlsconn.HandshakeTimeout, cancel)
		prefix := make([]byte, 1)
		switch _, err := io.ReadFull(socket, prefix); {
		case !timeout.Stop() || err != nil:
		case prefix[0] != tlsconn.FirstByte:
			g.failures.WithLabelValues("handshake").Inc()
			wire.RefuseSocket(socket, "-ERR "+ErrPlaintext.Reason+"\r\n")
		default:
			if ctx, conn, err := g.AcceptTLS(ctx, socket, prefix); err == nil {
				serve(ctx, conn)
			}
		}
	}
}

// AdmitConnection implements wire.Guard. A token opens only the client service and, for an admin, the
// settings service. Revoking it closes the connection.
func (g *Guard) AdmitConnection(ctx context.Context, conn *wire.Conn, token string) (context.Context, error) {
	principal, isEncrypted := ctx.Value(principalKey{}).(*Principal)
	var err error
	switch service := conn.Peer.Service; {
	case !isEncrypted:
		return nil, ErrPlaintext
	case token == "" && principal == peerNode:
		return ctx, nil
	case service != wire.ServiceClient && service != wire.ServiceSettings:
		return nil, &DeniedError{wire.UnauthorizedCode, "this service requires a node certificate"}
	case token == "":
		return nil, ErrUnauthenticated
	case service == wire.ServiceSettings && strings.HasPrefix(token, grantPrefix):
		return g.admitGrant(ctx, token)
	}
	if principal, err = g.Authenticate("", token); err == nil && conn.Peer.Service == wire.ServiceSettings {
		err = principal.CheckAdmin()
	} else if errors.Is(err, wire.ErrUnconfirmedToken) && conn.Peer.Service == wire.ServiceSettings {
		// The admin commands then prove their access in another way.
		err = ErrInvalidToken
	}
	if err != nil {
		return nil, err
	}
	stop := principal.AfterRevocation(conn.Close)
	context.AfterFunc(ctx, func() { stop() })
	return context.WithValue(ctx, principalKey{}, principal), nil
}

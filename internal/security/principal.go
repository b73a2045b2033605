package security

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// DeniedError refuses a request for its credential. Nothing was read or written.
type DeniedError struct {
	// Code is wire.UnauthorizedCode or wire.ForbiddenCode.
	Code, Reason string
}

func (e *DeniedError) Error() string { return e.Code + " " + e.Reason }

var (
	// ErrUnauthenticated refuses a request without a credential.
	ErrUnauthenticated = &DeniedError{wire.UnauthorizedCode, "authentication required"}
	// ErrInvalidToken refuses a token that is unknown or revoked, or that has another name.
	ErrInvalidToken = &DeniedError{wire.UnauthorizedCode, "invalid credential: the token is unknown or revoked, or belongs to another name"}
	// ErrPlaintext refuses a connection without TLS.
	ErrPlaintext = &DeniedError{wire.UnauthorizedCode, "this address requires TLS"}
)

// Principal is the caller of a request. A nil one may do everything.
type Principal struct {
	credential Credential
	// lifetime ends when the credential is revoked.
	lifetime context.Context
	revoke   context.CancelFunc
}

var (
	anonymous = &Principal{lifetime: context.Background()}
	// peerNode has a name that no credential can have.
	peerNode = &Principal{credential: Credential{Name: "(node)", IsAdmin: true}, lifetime: context.Background()}
)

// IsAnonymous reports whether p has yet to authenticate.
func (p *Principal) IsAnonymous() bool { return p == anonymous }

// IsNode reports whether p has presented the node identity.
func (p *Principal) IsNode() bool { return p == peerNode }

// HasToken reports whether p has presented a token, which the cluster can revoke.
func (p *Principal) HasToken() bool { return p != nil && p != anonymous && p != peerNode }

// GetName returns the name of the credential, or "".
func (p *Principal) GetName() string {
	if p == nil {
		return ""
	}
	return p.credential.Name
}

// DeriveIssuers returns the Credential.Issuers of one that p adds to credentialsVersion.
func (p *Principal) DeriveIssuers(credentialsVersion uint64) map[string]uint64 {
	if !p.HasToken() {
		return nil
	}
	issuers := map[string]uint64{p.credential.TokenHash: credentialsVersion}
	maps.Copy(issuers, p.credential.Issuers)
	return issuers
}

// AfterRevocation calls disconnect on its own goroutine once the credential is revoked, unless stop was called.
func (p *Principal) AfterRevocation(disconnect func()) (stop func() bool) {
	return context.AfterFunc(p.lifetime, disconnect)
}

func (p *Principal) checkAuthenticated() error {
	switch {
	case p == anonymous:
		return ErrUnauthenticated
	case p.lifetime.Err() != nil:
		return ErrInvalidToken
	}
	return nil
}

// CheckAdmin returns a *DeniedError unless p is an admin or a node.
func (p *Principal) CheckAdmin() error {
	if p == nil {
		return nil
	}
	if err := p.checkAuthenticated(); err != nil || p.credential.IsAdmin {
		return err
	}
	return &DeniedError{wire.ForbiddenCode, fmt.Sprintf("credential=%s has no admin access", p.credential.Name)}
}

// CheckAnyPath returns a *DeniedError unless p may read or write some path. It precedes the buffering of a large request.
func (p *Principal) CheckAnyPath() error {
	if p == nil {
		return nil
	}
	if err := p.checkAuthenticated(); err != nil || p.credential.IsAdmin || len(p.credential.Read)+len(p.credential.Write) > 0 {
		return err
	}
	return &DeniedError{wire.ForbiddenCode, fmt.Sprintf("credential=%s has access to no path", p.credential.Name)}
}

func hasPath(names []string, path *config.Path) bool {
	return slices.Contains(names, path.Name) || slices.Contains(names, AllPaths)
}

// CheckRead returns a *DeniedError unless p may read table and, for a view, all that it is computed from.
func (p *Principal) CheckRead(table *config.Table) error {
	if p == nil {
		return nil
	}
	return p.checkRead(table)
}

func (p *Principal) checkRead(table *config.Table) error {
	if err := p.checkAuthenticated(); err != nil || p.credential.IsAdmin {
		return err
	}
	for _, path := range table.ExposedPaths {
		if !hasPath(p.credential.Read, path) {
			return &DeniedError{wire.ForbiddenCode, fmt.Sprintf("credential=%s has no read access to path=%s, which table=%s exposes", p.credential.Name, path.Name, table.Name)}
		}
	}
	return nil
}

func (p *Principal) checkWrite(table *config.Table) error {
	if p.credential.IsAdmin || hasPath(p.credential.Write, table.Path) {
		return nil
	}
	reason := fmt.Sprintf("credential=%s has no write access to path=%s", p.credential.Name, table.Path.Name)
	return &DeniedError{wire.ForbiddenCode, reason}
}

// AuthorizeCommit checks the keys of request. A condition needs read access, because a conflict reports the key's
// version, but one on the marker of an import needs write access. It then scopes request.ID to the credential, since a
// repeated ID returns the first request's result and writes nothing. Only an admin may send a transaction of a restore,
// whose ID stays as it is.
func (p *Principal) AuthorizeCommit(cfg *config.Config, request *commit.Request) error {
	if p == nil {
		return nil
	}
	if err := p.checkAuthenticated(); err != nil || request.IsClockQuery() {
		return err
	}
	if request.IsRestore() && !p.credential.IsAdmin {
		return p.CheckAdmin()
	}
	if err := cfg.ValidateCommit(request); err != nil || request.IsRestore() {
		return err
	}
	// Validate has resolved every key.
	for _, condition := range request.Conditions {
		key, isMarker := commit.CutMarkerKey(condition.Key)
		checkAccess := p.checkRead
		if isMarker {
			checkAccess = p.checkWrite
		}
		table, _ := cfg.ResolveKey(key)
		if err := checkAccess(table); err != nil {
			return err
		}
	}
	for i := range request.Writes {
		key, _ := commit.CutMarkerKey(request.Writes[i].Key)
		table, _ := cfg.ResolveKey(key)
		if err := p.checkWrite(table); err != nil {
			return err
		}
	}
	if len(request.ID) > 0 {
		scopedID := sha256.Sum256(slices.Concat([]byte(p.credential.Name), []byte{0}, request.ID))
		request.ID = scopedID[:]
	}
	return nil
}

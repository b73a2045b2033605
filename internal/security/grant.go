package security

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"strings"
)

// grantPrefix starts a token that is no credential, but a claim that a node has signed. It opens only the
// settings service, which decides what the claim allows.
const grantPrefix = "freshpath-grant."

// SignGrant returns a token with claim, which every node that has the key of this one verifies.
func (g *Guard) SignGrant(claim []byte) (token string) {
	signer := hmac.New(sha256.New, g.identity.grantKey)
	signer.Write(claim)
	return grantPrefix + base64.RawURLEncoding.EncodeToString(claim) + "." + base64.RawURLEncoding.EncodeToString(signer.Sum(nil))
}

type grantKey struct{}

// admitGrant returns a context whose principal is anonymous, for GetGrantClaim.
func (g *Guard) admitGrant(ctx context.Context, token string) (context.Context, error) {
	encoded, _, _ := strings.Cut(strings.TrimPrefix(token, grantPrefix), ".")
	claim, err := base64.RawURLEncoding.DecodeString(encoded)
	if err != nil || !hmac.Equal([]byte(token), []byte(g.SignGrant(claim))) {
		g.failures.WithLabelValues("token").Inc()
		return nil, ErrInvalidToken
	}
	return context.WithValue(context.WithValue(ctx, principalKey{}, anonymous), grantKey{}, claim), nil
}

// GetGrantClaim returns the verified claim of a connection that has presented a result of SignGrant.
func GetGrantClaim(ctx context.Context) (claim []byte, hasGrant bool) {
	claim, hasGrant = ctx.Value(grantKey{}).([]byte)
	return claim, hasGrant
}

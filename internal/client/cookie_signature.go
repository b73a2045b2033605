package client

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"slices"
	"strings"

	"github.com/betterfield/freshpath/internal/protocol/codec"
)

const (
	// signedCookiePrefix is the version of the format. No token of Session.EncodeToken has a period.
	signedCookiePrefix = "3."
	signatureBytes     = 16
)

// CookieSigner encodes a session as a signature and its floors. The cluster ID is part of each key, and not
// of the cookie, so that it is a secret from the user.
type CookieSigner struct {
	// keys verify cookies, and the first signs them.
	keys [][]byte
}

// NewCookieSigner uses the Router's token if secrets is empty.
func (r *Router) NewCookieSigner(secrets []string) (signer CookieSigner) {
	if len(secrets) == 0 {
		secrets = []string{r.options.Token}
	}
	for _, secret := range secrets {
		signer.keys = append(signer.keys, computeMAC([]byte(secret), []byte("freshpath cookie "+r.endpoint.GetClusterID())))
	}
	return signer
}

func computeMAC(key, message []byte) []byte {
	mac := hmac.New(sha256.New, key)
	mac.Write(message)
	return mac.Sum(nil)
}

func (s CookieSigner) signFloors(floors []byte) string {
	return signedCookiePrefix + base64.RawURLEncoding.EncodeToString(append(signContent(s.keys[0], floors), floors...))
}

// mergeCookie raises floors to those of value, if one of the keys has signed it.
func (s CookieSigner) mergeCookie(floors *Floors, value string) {
	text, hasPrefix := strings.CutPrefix(value, signedCookiePrefix)
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	if !hasPrefix || err != nil || len(encoded) < signatureBytes {
		return
	}
	signature, content := encoded[:signatureBytes], encoded[signatureBytes:]
	if slices.ContainsFunc(s.keys, func(key []byte) bool { return hmac.Equal(signature, signContent(key, content)) }) {
		floors.readCookieFloors(new(codec.NewDecoder(content)))
	}
}

// signContent covers the version too, so that no cookie can be read in another format.
func signContent(key, content []byte) []byte {
	return computeMAC(key, append([]byte(signedCookiePrefix), content...))[:signatureBytes]
}

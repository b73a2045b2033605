package security

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"

	"github.com/betterfield/freshpath/internal/config"
)

const (
	// AllPaths in Credential.Read or Credential.Write also covers the paths that are added later.
	AllPaths = "*"
	// MaxCredentialCount bounds the credentials of a cluster.
	MaxCredentialCount = 1000
	// tokenPrefix lets secret scanners recognize a token.
	tokenPrefix = "freshpath_"
)

var (
	namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,63}$`)
	hashPattern = regexp.MustCompile(`^[0-9a-f]{64}$`)
)

// Credential is what a cluster stores of one client. With no access at all it can still read status and metrics.
type Credential struct {
	Name string `json:"name"`
	// TokenHash is the SHA-256 of the token. A token has 130 random bits, so a slow hash would add nothing.
	TokenHash string `json:"token_sha256"`
	// Read and Write hold path names, or AllPaths.
	Read  []string `json:"read,omitempty"`
	Write []string `json:"write,omitempty"`
	// IsAdmin allows everything but the services between nodes.
	IsAdmin bool `json:"is_admin,omitempty"`
	// Issuers maps the hash of the token that added the credential, and of those from which that one derives, to the
	// version of the credentials to which it made its addition.
	Issuers map[string]uint64 `json:"issuers,omitempty"`
}

// GenerateToken returns a new token and sets c.TokenHash.
func (c *Credential) GenerateToken() (token string) {
	token = tokenPrefix + rand.Text()
	c.TokenHash = hashToken(token)
	return token
}

func hashToken(token string) string {
	hash := sha256.Sum256([]byte(token))
	return hex.EncodeToString(hash[:])
}

// MatchesToken reports whether token is that of c.
func (c *Credential) MatchesToken(token string) bool { return c.TokenHash == hashToken(token) }

func (c *Credential) isEqual(other *Credential) bool {
	return c.Name == other.Name && c.TokenHash == other.TokenHash && c.IsAdmin == other.IsAdmin &&
		slices.Equal(c.Read, other.Read) && slices.Equal(c.Write, other.Write)
}

func removeDuplicates(names []string) []string {
	isListed := map[string]bool{}
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		isDuplicate := isListed[name]
		isListed[name] = true
		return isDuplicate
	})
}

// AddCredential returns credentials with added, whose paths cfg must have. Adding it again has no effect.
func AddCredential(credentials []Credential, added Credential, cfg *config.Config) ([]Credential, error) {
	added.Read, added.Write = removeDuplicates(added.Read), removeDuplicates(added.Write)
	index := slices.IndexFunc(credentials, func(other Credential) bool { return other.Name == added.Name || other.TokenHash == added.TokenHash })
	switch {
	case index >= 0 && credentials[index].isEqual(&added):
		return credentials, nil
	case index >= 0:
		return nil, fmt.Errorf("credential %s exists; add one with another name, and then revoke it", credentials[index].Name)
	case !namePattern.MatchString(added.Name):
		return nil, fmt.Errorf("credential name=%.80q: expected 1 to 64 letters, digits, _, - or ., starting with a letter or digit", added.Name)
	case !hashPattern.MatchString(added.TokenHash):
		return nil, fmt.Errorf("credential %s has no SHA-256 of its token", added.Name)
	case len(credentials) >= MaxCredentialCount:
		return nil, fmt.Errorf("the cluster has the limit of %d credentials", MaxCredentialCount)
	}
	for _, name := range slices.Concat(added.Read, added.Write) {
		if name != AllPaths && cfg.FindPath(name) == nil {
			var names []string
			for _, path := range cfg.Paths {
				names = append(names, path.Name)
			}
			return nil, fmt.Errorf("unknown path %.80q: expected %s or one of %v", name, AllPaths, names)
		}
	}
	return append(slices.Clip(credentials), added), nil
}

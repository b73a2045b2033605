package settings

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"

	"github.com/betterfield/freshpath/internal/store/atomicfile"
)

// issuersFileName maps the hash of each token that a command has revoked on this node, without the source, to the
// latest Document.CredentialsVersion that the command found. A leader that has not heard of the revocation still accepts
// the token, so the node revokes every credential that derives from it since that version (journal/revoked-issuers.md).
const issuersFileName = "revoked-issuers.json"

func (s *Store) getIssuersPath() string {
	return s.env.FileSystem.PathJoin(s.env.DataDirectory, issuersFileName)
}

func (s *Store) loadRevokedIssuers() {
	if err := readJSONFile(s.env.FileSystem, s.getIssuersPath(), &s.revokedIssuers); err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.env.Logger.Error("ignoring the saved issuers of revoked credentials", "file", s.getIssuersPath(), "error", err)
	}
}

// addRevokedIssuers revokes the tokens with hashes, and what they add to credentialsVersion or a later one.
func (s *Store) addRevokedIssuers(hashes []string, credentialsVersion uint64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current, issuers := s.GetDocument(), map[string]uint64{}
	for _, hash := range hashes {
		issuers[hash] = credentialsVersion
	}
	// A repeated command keeps the version of the first.
	maps.Copy(issuers, s.revokedIssuers)
	s.revokedIssuers = issuers
	if err := s.updatePendingRevocationsLocked(append(s.listIssuedHashesLocked(current), hashes...)); err != nil {
		return err
	}
	if err := atomicfile.WriteJSON(s.env.FileSystem, s.getIssuersPath(), issuers); err != nil {
		return fmt.Errorf("it refuses the token, but cannot save the revocation: %w", err)
	}
	return nil
}

// listIssuedHashesLocked returns the credentials of document that derive from a token after its revocation.
func (s *Store) listIssuedHashesLocked(document *Document) (hashes []string) {
	for _, credential := range document.Credentials {
		for issuer, usedVersion := range credential.Issuers {
			if revokedVersion, isRevoked := s.revokedIssuers[issuer]; isRevoked && usedVersion >= revokedVersion {
				hashes = append(hashes, credential.TokenHash)
			}
		}
	}
	return hashes
}

package settings

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/security"
	"github.com/betterfield/freshpath/internal/store/atomicfile"
)

// pendingFileName holds the hashes of the tokens that were revoked without the source, and that the node's saved
// Document does not list as revoked yet. They only accumulate, so they need no version: each watch merges those of
// its two nodes, until the leader has stored them.
const pendingFileName = "pending-revocations.json"

func readJSONFile(fileSystem vfs.FS, path string, result any) error {
	file, err := fileSystem.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	content, err := io.ReadAll(file)
	if err != nil {
		return err
	}
	return json.Unmarshal(content, result)
}

func (s *Store) getPendingPath() string {
	return s.env.FileSystem.PathJoin(s.env.DataDirectory, pendingFileName)
}

func (s *Store) loadPendingRevocations() {
	if err := readJSONFile(s.env.FileSystem, s.getPendingPath(), &s.savedPendingHashes); err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.env.Logger.Error("ignoring the saved revocations, which the other nodes will send again", "file", s.getPendingPath(), "error", err)
	}
	_ = s.addPendingRevocations(s.savedPendingHashes) // The next watch repeats a failed save.
}

// getPendingRevocations returns an immutable list.
func (s *Store) getPendingRevocations() []string { return *s.pendingHashes.Load() }

// addPendingRevocations refuses the tokens with hashes from now on, even if it returns that it cannot save them.
func (s *Store) addPendingRevocations(hashes []string) error {
	if len(hashes) == 0 {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.updatePendingRevocationsLocked(hashes)
}

// updatePendingRevocationsLocked adds addedHashes and those of the evidence, and drops those of the saved Document.
func (s *Store) updatePendingRevocationsLocked(addedHashes []string) error {
	if s.env.Guard == nil {
		return nil
	}
	hashes := slices.Concat(s.getPendingRevocations(), addedHashes)
	if s.hasEvidenceLocked() {
		hashes = append(hashes, s.evidence.PendingHashes...)
	}
	if hashes = s.saved.Load().listUnrevoked(hashes); !slices.Equal(hashes, s.getPendingRevocations()) {
		s.env.Guard.RevokeTokens(hashes)
		s.pendingHashes.Store(&hashes)
		s.raiseEvidenceLocked(s.GetDocument().GetVersions())
	}
	if slices.Equal(hashes, s.savedPendingHashes) {
		return nil
	}
	if err := atomicfile.WriteJSON(s.env.FileSystem, s.getPendingPath(), hashes); err != nil {
		return fmt.Errorf("it refuses the token, but cannot save the revocation: %w", err)
	}
	s.savedPendingHashes = hashes
	return nil
}

// Revocations is the request of methodRevoke.
type Revocations struct {
	// Hashes are those of the tokens that the source has revoked, as far as the sender knows, and NewHashes of the others.
	Hashes, NewHashes []string
	// CredentialsVersion is the latest that the sender has found.
	CredentialsVersion uint64
}

// The optional fields of methodRevoke.
const (
	tagIssuers codec.Tag = 1 + iota
	tagCredentialsVersion
)

func (r *Revocations) encode() []byte {
	buffer := codec.AppendBytes(nil, strings.Join(slices.Concat(r.Hashes, r.NewHashes), " "))
	buffer = codec.AppendBytesField(buffer, tagIssuers, strings.Join(r.NewHashes, " "))
	return codec.EndFields(codec.AppendUintField(buffer, tagCredentialsVersion, r.CredentialsVersion))
}

// serveRevocations refuses a caller with a token, whose own revocation only the source can rule out.
func (s *Store) serveRevocations(ctx context.Context, payload []byte) error {
	if !s.env.Guard.GetPrincipal(ctx).IsNode() {
		return errors.New("a revocation without the source needs the node identity of a secured cluster")
	}
	decoder := codec.NewDecoder(payload)
	hashes, fields := strings.Fields(decoder.ReadString()), decoder.ReadFields()
	if err := decoder.Finish(); err != nil {
		return err
	}
	var err error
	if issuers := strings.Fields(fields.GetString(tagIssuers)); len(issuers) > 0 {
		err = s.addRevokedIssuers(issuers, fields.GetUint(tagCredentialsVersion))
	}
	return cmp.Or(s.addPendingRevocations(hashes), err)
}

// listUnrevoked returns the distinct hashes, in order, that d does not list as revoked.
func (d *Document) listUnrevoked(hashes []string) []string {
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(hashes))), func(hash string) bool { return slices.Contains(d.RevokedHashes, hash) })
}

// revokeTokens returns the successor of d that lists hashes as revoked, or d if it does.
func (d *Document) revokeTokens(hashes []string, guard *security.Guard) *Document {
	if hashes = d.listUnrevoked(hashes); len(hashes) == 0 {
		return d
	}
	return d.removeTokens(d.GetCredentials(guard), hashes)
}

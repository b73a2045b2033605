package settings

import (
	"reflect"
	"slices"

	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/store/atomicfile"
)

const evidenceFileName = "settings-versions.json"

// evidence bounds the Versions that a node has ever confirmed. It is kept in volatile storage, which an old
// copy of a disk cannot replace, so a process that finds it need not reach the source to rule out a rollback.
type evidence struct {
	ClusterID string `json:"cluster_id"`
	Name      string `json:"name"`
	Versions
	// PendingHashes are those of pendingFileName.
	PendingHashes []string `json:"pending_revocations,omitempty"`
}

// readEvidence returns the zero value, which is that of no cluster, if there is none.
func readEvidence(env *environment.Environment) (found evidence) {
	if env.VolatileDirectory == "" || readJSONFile(env.VolatileFileSystem, env.VolatileFileSystem.PathJoin(env.VolatileDirectory, evidenceFileName), &found) != nil {
		return evidence{}
	}
	return found
}

func (s *Store) hasEvidenceLocked() bool {
	return s.evidence.ClusterID != "" && s.evidence.ClusterID == s.env.Endpoint.GetClusterID() && s.evidence.Name == s.env.Self.Name
}

func (s *Store) coversEvidenceLocked(candidate *revision) bool {
	return s.hasEvidenceLocked() && candidate.GetVersions().Covers(s.evidence.Versions)
}

// raiseEvidenceLocked must precede the use of versions. A node that awaits its settings does not know what it
// has confirmed before, so it starts no evidence.
func (s *Store) raiseEvidenceLocked(versions Versions) {
	env, next := s.env, evidence{ClusterID: s.env.Endpoint.GetClusterID(), Name: s.env.Self.Name, Versions: versions, PendingHashes: s.getPendingRevocations()}
	if s.hasEvidenceLocked() {
		known := s.evidence.Versions
		next.Versions = Versions{
			max(known.Config, versions.Config), max(known.Topology, versions.Topology),
			max(known.Credentials, versions.Credentials), max(known.Cluster, versions.Cluster),
		}
		next.PendingHashes = s.saved.Load().listUnrevoked(slices.Concat(next.PendingHashes, s.evidence.PendingHashes))
	} else if env.AwaitsSettings.Load() {
		return
	}
	if reflect.DeepEqual(next, s.evidence) || env.VolatileDirectory == "" {
		return
	}
	s.evidence = next
	path := env.VolatileFileSystem.PathJoin(env.VolatileDirectory, evidenceFileName)
	if atomicfile.WriteJSON(env.VolatileFileSystem, path, next) != nil {
		_ = env.VolatileFileSystem.Remove(path) // Without the file, the next start waits for the source.
	}
}

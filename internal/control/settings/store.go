package settings

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/store/atomicfile"
)

const (
	// fileName holds the compressed form, whose checksum detects damage.
	fileName = "settings.json.gz"
	// storedConfigName stands for the file name in an error about Document.ConfigText.
	storedConfigName = "(stored configuration)"
)

// ReadFile returns the Document in a node's data directory, or nil if it has none.
func ReadFile(fileSystem vfs.FS, dataDirectory string) (*Document, error) {
	path := fileSystem.PathJoin(dataDirectory, fileName)
	file, err := fileSystem.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	document, err := decompressDocument(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return document, nil
}

// ParseConfig returns the configuration of d.
func (d *Document) ParseConfig() (*config.Config, error) {
	parsed, err := config.ParseTyped(storedConfigName, []byte(d.ConfigText), d.Typing)
	if err == nil {
		parsed.Restore, parsed.PathsVersion = d.Restore, d.PathsVersion
	}
	return parsed, err
}

// Store holds a node's Document, and keeps its disk and its environment equal to it.
type Store struct {
	env *environment.Environment
	// forcedTopology replaces every topology of a lower version. It may be nil.
	forcedTopology *topology.Map
	current        *watch.Value[*revision]
	// saved is the latest revision that is both in use and on the disk, or the provisional one.
	saved atomic.Pointer[revision]
	// failure is why the latest Document was not adopted or not saved, or "".
	failure *watch.Value[string]
	// pendingHashes are those of pendingFileName, whether or not the file has them.
	pendingHashes   atomic.Pointer[[]string]
	collectionCalls *collectionCalls
	// configAdoptedAt is the clock.Time from which the node has had its present configuration.
	configAdoptedAt atomic.Int64

	// mutex orders the changes of the Store, and guards the fields below.
	mutex              diskMutex
	evidence           evidence
	savedPendingHashes []string
	// revokedIssuers are those of issuersFileName.
	revokedIssuers map[string]uint64
	// startedAt is the node's start, or its latest suspension.
	startedAt clock.Time
}

type revision struct {
	*Document
	getCompressed func() []byte
	getDigest     func() uint64
}

func newRevision(document *Document) *revision {
	return &revision{Document: document, getCompressed: sync.OnceValue(document.compress), getDigest: sync.OnceValue(document.computeDigest)}
}

// decodeRevision keeps the encoding of a peer, so that no node of a large fleet encodes the topology for each change.
func decodeRevision(compressed []byte) (*revision, error) {
	document, err := decompressDocument(bytes.NewReader(compressed))
	if err != nil {
		return nil, err
	}
	compressed = slices.Clone(compressed)
	return &revision{
		Document: document, getCompressed: func() []byte { return compressed },
		getDigest: sync.OnceValue(func() uint64 {
			// The same bytes have just been decompressed, so neither call can fail.
			reader, _ := gzip.NewReader(bytes.NewReader(compressed))
			content, _ := io.ReadAll(io.LimitReader(reader, MaxDocumentBytes))
			return xxh3.Hash(content)
		}),
	}, nil
}

// NewStore returns a Store whose Document is provisional, with the values of env.
func NewStore(env *environment.Environment, forcedTopology *topology.Map) *Store {
	env.AwaitsSettings.Store(true)
	env.Settings.Store(&environment.Settings{Config: env.Config.Load(), Topology: env.Topology.Load()})
	first := newRevision(NewProvisional(env.Config.Load().Text, env.Topology.Load()))
	s := &Store{
		mutex: make(diskMutex, 1), env: env, forcedTopology: forcedTopology,
		current: watch.NewValue(first), failure: watch.NewValue(""), evidence: readEvidence(env), startedAt: env.Clock.Now(),
	}
	s.collectionCalls = newCollectionCalls()
	s.saved.Store(first)
	s.pendingHashes.Store(new([]string))
	s.loadPendingRevocations()
	s.loadRevokedIssuers()
	if env.Guard != nil {
		env.Guard.MayLackRevocation = func() bool { return env.AwaitsSettings.Load() && !env.GetSettings().IncludesConfirmed }
		env.Guard.HasExpiredSettings = func() bool { return env.HasExpiredSettings(0) }
	}
	return s
}

// GetDocument returns the current Document. The environment holds it, or a later one.
func (s *Store) GetDocument() *Document { return s.current.Load().Document }

// GetSavedVersions returns those of the latest Document that the node uses and has on its disk.
func (s *Store) GetSavedVersions() Versions { return s.saved.Load().GetVersions() }

// GetFailure describes why the node has not adopted or not saved the latest Document that it received, or returns "".
func (s *Store) GetFailure() string { return s.failure.Load() }

// Adopt publishes the parts of offered that are newer than the node's own. It does so even if it cannot save
// them, because an old budget or credential is worse than a restart that needs the cluster.
func (s *Store) Adopt(offered *Document) error { return s.adopt(newRevision(offered), false) }

// adopt with isAuthoritative also replaces a Document that has the same Versions and another content.
func (s *Store) adopt(offered *revision, isAuthoritative bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous := s.current.Load()
	next := previous.mergeNewer(offered.Document)
	if isAuthoritative && !offered.IsProvisional() && offered.GetVersions() == previous.GetVersions() &&
		offered.getDigest() != previous.getDigest() {
		next = new(*offered.Document)
	}
	// Any peer can supply the gaps of a later epoch, because every upstream can be down. A member has them from its rows,
	// and mergeNewer omits them if only another part than the configuration is newer.
	takesGaps := isAuthoritative || s.env.Self.Role != topology.RoleSource
	if gaps := offered.Restore.EpochGaps; takesGaps && gaps.GetLimit() > next.Restore.EpochGaps.GetLimit() {
		next = new(*next)
		next.Restore.EpochGaps = gaps
	}
	if next == previous.Document {
		return nil
	}
	if err := s.env.Endpoint.ClusterVersion.Activate("the cluster", next.GetClusterVersion()); err != nil {
		return err
	}
	next = keepRevocations(previous.Document, next)
	if s.forcedTopology != nil && s.forcedTopology.Version > next.Topology.Version {
		next.Topology = s.forcedTopology
	}
	configuration := s.env.Config.Load()
	isReapplied := !previous.IsProvisional() && next.ConfigVersion != previous.ConfigVersion
	if isReapplied || next.ConfigText != previous.ConfigText || !next.Typing.Equals(configuration.Typing) ||
		!next.Restore.Equal(configuration.Restore) || next.PathsVersion != configuration.PathsVersion {
		var err error
		if configuration, err = next.ParseConfig(); err != nil {
			s.reportFailure("cannot adopt the cluster's settings", err)
			s.suspendLocked(next)
			return err
		}
	}
	adopted := newRevision(next)
	if reflect.DeepEqual(next, offered.Document) {
		adopted.getCompressed, adopted.getDigest = offered.getCompressed, offered.getDigest
	}
	_ = s.updatePendingRevocationsLocked(s.listIssuedHashesLocked(next)) // The next comparison repeats a failed save.
	s.raiseEvidenceLocked(next.GetVersions())
	// A slow disk must not keep the change from this node and those below it for freshness.SettingsGrace.
	s.publish(previous.Document, adopted, configuration)
	// A restart writes nothing, so it works on a full disk.
	if previous.IsProvisional() && s.isSaved(adopted) || s.saveRevision(adopted) {
		s.saved.Store(adopted)
		s.failure.Store("")
	}
	return nil
}

func (s *Store) saveRevision(adopted *revision) (isSaved bool) {
	err := atomicfile.Write(s.env.FileSystem, s.env.FileSystem.PathJoin(s.env.DataDirectory, fileName), adopted.getCompressed())
	if err != nil {
		s.reportFailure("cannot save the cluster's settings", err)
	}
	return err == nil
}

func (s *Store) reportFailure(message string, err error) {
	if s.GetFailure() != err.Error() {
		s.env.Logger.Error(message, "error", err)
		s.failure.Store(err.Error())
	}
}

func (s *Store) publish(previous *Document, next *revision, configuration *config.Config) {
	env := s.env
	if next.ConfigVersion != previous.ConfigVersion {
		s.configAdoptedAt.Store(int64(env.Clock.Now()))
	}
	if configuration != env.Config.Load() {
		if previous.IsProvisional() && previous.ConfigText != "" && previous.ConfigText != next.ConfigText {
			env.Logger.Warn("the cluster's stored configuration replaces this node's file; `freshpath config apply` changes it")
		}
		env.Config.Store(configuration)
	}
	if next.Topology != previous.Topology {
		env.Topology.Store(next.Topology)
	}
	if env.Guard != nil {
		env.Guard.SetCredentials(next.GetCredentials(env.Guard))
	}
	env.Settings.Store(&environment.Settings{
		Config: configuration, Topology: next.Topology, ConfigVersion: next.ConfigVersion, Moment: env.Settings.Load().Moment,
		IncludesConfirmed: s.coversEvidenceLocked(next),
	})
	env.SettingsVersion.Store(next.getFencedVersion())
	s.current.Store(next)
	env.Logger.Info("settings applied", "config_version", next.ConfigVersion, "topology_version", next.Topology.Version, "credentials_version", next.CredentialsVersion)
}

// recordRowComparison is recordComparison for the row, as of a watermark of this member.
func (s *Store) recordRowComparison(moment freshness.Moment) {
	s.mutex.Lock()
	if moment >= freshness.NewMoment(s.startedAt) {
		s.env.AwaitsSettings.Store(false)
	}
	s.mutex.Unlock()
	s.recordComparison(moment, false)
}

// recordComparison follows the adoption of a peer's Document, or of the row, which had every change from before
// moment. It ends the node's wait if that rules out a rollback, and repeats a save that has failed.
func (s *Store) recordComparison(moment freshness.Moment, peerAwaitsSettings bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_ = s.updatePendingRevocationsLocked(nil) // The next comparison repeats a failed save.
	current, published := s.current.Load(), *s.env.Settings.Load()
	if current.IsProvisional() {
		return
	}
	if moment > published.Moment {
		published.Moment = moment
		s.env.Settings.Store(&published)
	}
	if moment.IsAfter(s.startedAt) || !peerAwaitsSettings && s.coversEvidenceLocked(current) {
		s.env.AwaitsSettings.Store(false)
	}
	s.raiseEvidenceLocked(current.GetVersions())
	if s.saved.Load() != current && s.saveRevision(current) {
		s.saved.Store(current)
		s.failure.Store("")
	}
}

func (s *Store) isSaved(adopted *revision) bool {
	saved, _ := ReadFile(s.env.FileSystem, s.env.DataDirectory)
	return saved != nil && saved.computeDigest() == adopted.getDigest()
}

// diskMutex is held across writes to disk. Virtual time would stand still while a goroutine waits for a sync.Mutex.
type diskMutex chan struct{}

// Lock implements sync.Locker.
func (m diskMutex) Lock() { m <- struct{}{} }

// Unlock implements sync.Locker.
func (m diskMutex) Unlock() { <-m }

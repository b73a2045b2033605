package settings

import (
	"errors"
	"fmt"
	"io/fs"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/config/environment"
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
	parsed, err := config.Parse(storedConfigName, []byte(d.ConfigText))
	if err == nil {
		parsed.Restore = d.Restore
	}
	return parsed, err
}

// Store holds a node's Document, and keeps its disk and its environment equal to it.
type Store struct {
	env *environment.Environment
	// forcedTopology replaces every topology of a lower version. It may be nil.
	forcedTopology *topology.Map
	current        *watch.Value[*revision]

	// mutex orders the calls of Adopt.
	mutex sync.Mutex
	// failure is why the latest Document was not adopted, or "".
	failure *watch.Value[string]
}

type revision struct {
	*Document
	getCompressed func() []byte
}

func newRevision(document *Document) *revision {
	return &revision{Document: document, getCompressed: sync.OnceValue(document.compress)}
}

// NewStore returns a Store whose Document is provisional, with the values of env.
func NewStore(env *environment.Environment, forcedTopology *topology.Map) *Store {
	env.AwaitsSettings.Store(true)
	first := newRevision(NewProvisional(env.Config.Load().Text, env.Topology.Load()))
	return &Store{env: env, forcedTopology: forcedTopology, current: watch.NewValue(first), failure: watch.NewValue("")}
}

// GetDocument returns the current Document. The environment holds it, or a later one.
func (s *Store) GetDocument() *Document { return s.current.Load().Document }

// GetFailure describes why the node has not adopted the latest Document that it received, or returns "".
func (s *Store) GetFailure() string { return s.failure.Load() }

// Adopt saves and then publishes the parts of offered that are newer than the node's own.
func (s *Store) Adopt(offered *Document) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous := s.GetDocument()
	next := previous.mergeNewer(offered)
	if next == previous {
		return nil
	}
	if s.forcedTopology != nil && s.forcedTopology.Version > next.Topology.Version {
		next.Topology = s.forcedTopology
	}
	if err := s.publish(previous, next); err != nil {
		if s.GetFailure() != err.Error() {
			s.env.Logger.Error("cannot adopt the cluster's settings", "error", err)
			s.failure.Store(err.Error())
		}
		return err
	}
	s.failure.Store("")
	return nil
}

func (s *Store) publish(previous, next *Document) (err error) {
	env := s.env
	configuration := env.Config.Load()
	if next.ConfigText != previous.ConfigText || next.Restore != configuration.Restore {
		if configuration, err = next.ParseConfig(); err != nil {
			return err
		}
	}
	adopted := newRevision(next)
	// A restart writes nothing, so it works on a full disk.
	if !previous.IsProvisional() || !s.isSaved(next) {
		if err := atomicfile.Write(env.FileSystem, env.FileSystem.PathJoin(env.DataDirectory, fileName), adopted.getCompressed()); err != nil {
			return err
		}
	}
	if configuration != env.Config.Load() {
		if previous.IsProvisional() && previous.ConfigText != "" {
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
	s.current.Store(adopted)
	env.Logger.Info("settings applied", "config_version", next.ConfigVersion, "topology_version", next.Topology.Version, "credentials_version", next.CredentialsVersion)
	return nil
}

func (s *Store) isSaved(document *Document) bool {
	saved, _ := ReadFile(s.env.FileSystem, s.env.DataDirectory)
	return saved != nil && saved.GetVersions() == document.GetVersions()
}

package fault

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/store/atomicfile"
)

// Processes share a State through two files: the State as JSON, and a counter that each maps into
// memory and that the writer increments after replacing the JSON. journal/fault-injection.md has
// the alternatives.
const (
	stateFileName      = "faults.json"
	generationFileName = "faults.generation"
	generationBytes    = 8
	formatVersion      = 1

	// Polling only wakes connections that are blocked in a node without any other activity.
	partitionedPollInterval = 5 * time.Millisecond
	pollInterval            = 200 * time.Millisecond
)

type stateFile struct {
	FormatVersion int    `json:"format_version"`
	State         *State `json:"state"`
}

// mapGeneration maps the counter of directory. The mapping lasts until its memory is unmapped.
func mapGeneration(directory string, flags, protection int) (counter *atomic.Uint64, memory []byte, err error) {
	file, err := os.OpenFile(filepath.Join(directory, generationFileName), flags, 0o600)
	if err != nil {
		return nil, nil, err
	}
	defer func() { _ = file.Close() }()
	if information, err := file.Stat(); err != nil || information.Size() != generationBytes {
		return nil, nil, errors.Join(err, fmt.Errorf("file=%s does not hold %d bytes", file.Name(), generationBytes))
	}
	if memory, err = unix.Mmap(int(file.Fd()), 0, generationBytes, protection, unix.MAP_SHARED); err != nil {
		return nil, nil, fmt.Errorf("map file=%s: %w", file.Name(), err)
	}
	return (*atomic.Uint64)(unsafe.Pointer(&memory[0])), memory, nil
}

// CreateFiles starts sharing initial through directory. No FileSource may be open on it.
func CreateFiles(directory string, initial *State) error {
	if err := atomicfile.Write(vfs.Default, filepath.Join(directory, generationFileName), make([]byte, generationBytes)); err != nil {
		return err
	}
	return PublishState(directory, initial)
}

// PublishState puts state in force in every FileSource of directory. Calls must not overlap.
func PublishState(directory string, state *State) error {
	generation, memory, err := mapGeneration(directory, os.O_RDWR, unix.PROT_READ|unix.PROT_WRITE)
	if err != nil {
		return err
	}
	if err = writeState(filepath.Join(directory, stateFileName), state); err == nil {
		generation.Add(1)
	}
	return errors.Join(err, unix.Munmap(memory))
}

// writeState does not sync. No State outlives its cluster, and a sync would delay those of the nodes.
func writeState(fileName string, state *State) error {
	content, err := json.Marshal(stateFile{FormatVersion: formatVersion, State: state})
	if err == nil {
		err = os.WriteFile(fileName+atomicfile.TemporarySuffix, content, 0o644)
	}
	if err != nil {
		return err
	}
	return os.Rename(fileName+atomicfile.TemporarySuffix, fileName)
}

// FileSource is the Source of a State that another process publishes. Watch costs two atomic loads.
type FileSource struct {
	directory        string
	logger           *slog.Logger
	generation       *atomic.Uint64
	loadedGeneration atomic.Uint64
	loadMutex        sync.Mutex
	state            *watch.Value[*State]
}

// OpenFileSource reads the State of directory. The FileSource lasts as long as the process.
func OpenFileSource(directory string, logger *slog.Logger) (*FileSource, error) {
	generation, _, err := mapGeneration(directory, os.O_RDONLY, unix.PROT_READ)
	if err != nil {
		return nil, fmt.Errorf("open fault state: %w", err)
	}
	s := &FileSource{directory: directory, logger: logger, generation: generation, state: watch.NewValue(&State{})}
	return s, s.loadState()
}

// Watch implements Source.
func (s *FileSource) Watch() (*State, <-chan struct{}) {
	if s.generation.Load() != s.loadedGeneration.Load() {
		if err := s.loadState(); err != nil {
			s.logger.Error("the previous faults stay in force", "error", err)
		}
	}
	return s.state.Watch()
}

func (s *FileSource) loadState() error {
	s.loadMutex.Lock()
	defer s.loadMutex.Unlock()
	generation := s.generation.Load()
	if generation == s.loadedGeneration.Load() {
		return nil
	}
	defer s.loadedGeneration.Store(generation)
	fileName := filepath.Join(s.directory, stateFileName)
	content, err := os.ReadFile(fileName)
	if err != nil {
		return fmt.Errorf("read fault state: %w", err)
	}
	var file stateFile
	if err := json.Unmarshal(content, &file); err != nil {
		return fmt.Errorf("decode file=%s: %w", fileName, err)
	}
	if file.FormatVersion != formatVersion || file.State == nil {
		return fmt.Errorf("file=%s has format_version=%d, expected a state of version %d", fileName, file.FormatVersion, formatVersion)
	}
	s.state.Store(file.State)
	return nil
}

// Poll looks for a new State until ctx ends.
func (s *FileSource) Poll(ctx context.Context, nodeName string) {
	for {
		state, replaced := s.Watch()
		interval := pollInterval
		if len(state.Sides) > 0 {
			// A large side means a large cluster, whose polling would take the whole machine.
			interval = min(pollInterval, partitionedPollInterval*time.Duration(1+len(state.Sides)/8))
		}
		select {
		case <-time.After(watch.ComputeTickDelay(nodeName, interval)):
		case <-replaced:
		case <-ctx.Done():
			return
		}
	}
}

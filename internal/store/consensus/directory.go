package consensus

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/store/atomicfile"
)

// The names in a member's data directory.
const (
	logDirectoryName        = "raft"
	quarantineDirectoryName = "raft.corrupted"
	generationsFileName     = "raft.generations"
	declarationsFileName    = "raft.declarations"
	spoolFileName           = "raft.spool"
	// The file lossMarkerName exists from the start at which the log was found empty, damaged or rolled
	// back until the member has recovered.
	lossMarkerName = "raft.incomplete"
	// The file secondClusterMarkerName exists from detectSecondCluster until the operator keeps this cluster.
	secondClusterMarkerName = "raft.second-cluster"
	// The file branchMarkerName exists from stopOnBranch until the member has recovered.
	branchMarkerName = "raft.branch"
	// The file conflictMarkerName makes the next start move the log and the state to lostHistoryDirectoryName.
	conflictMarkerName       = "raft.conflict"
	lostHistoryDirectoryName = "lost-history"
)

func getDataPath(env *environment.Environment, name string) string {
	return env.FileSystem.PathJoin(env.DataDirectory, name)
}

// listDataFiles returns the names in the data directory.
func listDataFiles(env *environment.Environment) (map[string]bool, error) {
	names, err := env.FileSystem.List(env.DataDirectory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("list directory=%s: %w", env.DataDirectory, err)
	}
	hasFile := map[string]bool{}
	for _, name := range names {
		hasFile[name] = true
	}
	return hasFile, nil
}

func writeMarker(env *environment.Environment, name string) error {
	return atomicfile.Write(env.FileSystem, getDataPath(env, name), nil)
}

func removeMarkers(env *environment.Environment, names ...string) error {
	for _, name := range names {
		if err := env.FileSystem.RemoveAll(getDataPath(env, name)); err != nil {
			return err
		}
	}
	return atomicfile.SyncDirectory(env.FileSystem, env.DataDirectory)
}

// requireRestart ends Run with ErrRestartRequired, and then writes the marker for the next start. Without a
// markerName it withdraws the evidence, so that the member recovers as after a reboot.
func (n *Node) requireRestart(markerName, format string, values ...any) {
	n.stop(restartError{error: fmt.Errorf("%w: %s", ErrRestartRequired, fmt.Sprintf(format, values...)), markerName: markerName})
}

type restartError struct {
	error
	markerName string
}

// recordRestart runs after the last write of the log.
func (n *Node) recordRestart(markerName string) error {
	if markerName == "" {
		return n.evidence.SaveLogChecksum(0)
	}
	return writeMarker(n.env, markerName)
}

func (e restartError) Unwrap() error { return e.error }

// PrepareDirectory completes what the previous process has left to this one. It must run before the
// StateMachine opens stateName, its file or directory in env.DataDirectory.
func PrepareDirectory(env *environment.Environment, stateName string) error {
	fileSystem, temporaryName := env.FileSystem, lostHistoryDirectoryName+atomicfile.TemporarySuffix
	if err := fileSystem.RemoveAll(getDataPath(env, spoolFileName)); err != nil {
		return err
	}
	hasFile, err := listDataFiles(env)
	if err != nil || !hasFile[conflictMarkerName] {
		return err
	}
	temporaryPath := getDataPath(env, temporaryName)
	for _, name := range []string{logDirectoryName, stateName} {
		if !hasFile[name] {
			continue
		}
		hasFile[temporaryName] = true
		if err := atomicfile.CreateDirectory(fileSystem, temporaryPath); err != nil {
			return err
		}
		if err := fileSystem.Rename(getDataPath(env, name), fileSystem.PathJoin(temporaryPath, name)); err != nil {
			return err
		}
	}
	if hasFile[temporaryName] {
		lostName := lostHistoryDirectoryName
		for number := 2; hasFile[lostName]; number++ {
			lostName = fmt.Sprintf("%s-%d", lostHistoryDirectoryName, number)
		}
		env.Logger.Warn("setting aside a history that the cluster no longer has; delete it once it is not needed", "directory", getDataPath(env, lostName))
		if err := atomicfile.SyncDirectory(fileSystem, temporaryPath); err != nil {
			return err
		}
		if err := fileSystem.Rename(temporaryPath, getDataPath(env, lostName)); err != nil {
			return err
		}
	}
	if err := atomicfile.SyncDirectory(fileSystem, env.DataDirectory); err != nil {
		return err
	}
	return removeMarkers(env, branchMarkerName, conflictMarkerName)
}

// loadDataFile decodes the JSON file called name. It leaves value unchanged if that is absent or damaged.
func loadDataFile[T any](n *Node, name string, value *T) error {
	file, err := n.env.FileSystem.Open(n.getDataPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	content, err := io.ReadAll(file)
	var decoded T
	if json.Unmarshal(content, &decoded) == nil {
		*value = decoded
	}
	return errors.Join(err, file.Close())
}

package localcluster

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/betterfield/freshpath/internal/atomicfile"
	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/topology"
	"github.com/betterfield/freshpath/internal/volatile"
	"github.com/betterfield/freshpath/internal/yamlfile"
)

const (
	logDirectoryName = "logs"
	// privateDirectoryName holds the files below, and the fault state.
	privateDirectoryName = "supervisor"
	topologyFileName     = "topology.yaml"
	configFileName       = "config.yaml"
	tokenFileName        = "fault-token"
	lockFileName         = "lock"
)

// clusterDirectory is the locked directory of a cluster.
type clusterDirectory struct {
	path   string
	lock   io.Closer
	config *config.Config
}

func (d *clusterDirectory) getPrivatePath(name string) string {
	return filepath.Join(d.path, privateDirectoryName, name)
}

func (d *clusterDirectory) getDataDirectory(name string) string { return filepath.Join(d.path, name) }

func (d *clusterDirectory) getLogFile(name string) string {
	return filepath.Join(d.path, logDirectoryName, name+".log")
}

// openDirectory checks everything that it can before it replaces the topology and the configuration.
func openDirectory(options Options, placement *topology.Map) (_ *clusterDirectory, err error) {
	d := &clusterDirectory{path: options.Directory}
	var configContent []byte
	if options.ConfigFile != "" {
		if configContent, err = yamlfile.ReadFile(options.ConfigFile); err != nil {
			return nil, fmt.Errorf("read configuration: %w", err)
		}
	}
	if d.config, err = config.Parse(options.ConfigFile, configContent); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(filepath.Join(d.path, logDirectoryName), 0o755); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(d.getPrivatePath(""), 0o700); err != nil {
		return nil, err
	}
	if d.lock, err = vfs.Default.Lock(d.getPrivatePath(lockFileName)); err != nil {
		return nil, fmt.Errorf("another cluster is running in %s: %w", d.path, err)
	}
	d.removeManifest()
	if err := d.prepare(options, placement, configContent); err != nil {
		d.close()
		return nil, err
	}
	return d, nil
}

func (d *clusterDirectory) prepare(options Options, placement *topology.Map, configContent []byte) error {
	if err := checkPorts(options.BasePort, options.Shape.CountPorts()); err != nil {
		return err
	}
	previous, err := config.LoadTopology(d.getPrivatePath(topologyFileName))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		d.removeVolatileState(placement)
	case err != nil:
		return err
	default:
		if err := checkCompatibility(previous, placement); err != nil {
			return fmt.Errorf("%s holds a cluster of another shape: %w; use the earlier flags or a new directory", d.path, err)
		}
	}
	return errors.Join(
		atomicfile.Write(vfs.Default, d.getPrivatePath(topologyFileName), config.FormatTopology(placement)),
		atomicfile.Write(vfs.Default, d.getPrivatePath(configFileName), configContent),
	)
}

// removeVolatileState discards what a deleted cluster at the same path has left in memory.
func (d *clusterDirectory) removeVolatileState(placement *topology.Map) {
	if store, err := volatile.OpenStore(); err == nil {
		for _, node := range placement.Nodes {
			_ = store.Remove(d.getDataDirectory(node.Name))
		}
	}
}

// checkCompatibility accepts new ports, and added or removed nodes other than source members.
func checkCompatibility(previous, next *topology.Map) error {
	listSources := func(placement *topology.Map) (names []string) {
		for _, node := range placement.Nodes {
			if node.Role == topology.RoleSource {
				names = append(names, node.Name)
			}
		}
		return names
	}
	if before, after := listSources(previous), listSources(next); !slices.Equal(before, after) {
		return fmt.Errorf("its source members are %v, and --sources and --regions give %v", before, after)
	}
	for _, after := range next.Nodes {
		if before, existed := previous.FindNode(after.Name); existed && after.Role != topology.RoleCache && before.Slots != after.Slots {
			return fmt.Errorf("%s holds the slots %s, and --shards and --views give it %s", after.Name, before.Slots, after.Slots)
		}
	}
	return nil
}

func (d *clusterDirectory) removeManifest() { _ = os.Remove(filepath.Join(d.path, ManifestFileName)) }

func (d *clusterDirectory) close() {
	d.removeManifest()
	_ = d.lock.Close()
}

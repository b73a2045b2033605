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

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/store/atomicfile"
	"github.com/betterfield/freshpath/internal/store/volatile"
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
	// isReused says that a cluster has run here before.
	isReused bool
}

func (d *clusterDirectory) getPrivatePath(name string) string {
	return filepath.Join(d.path, privateDirectoryName, name)
}

func (d *clusterDirectory) getDataDirectory(name string) string { return filepath.Join(d.path, name) }

func (d *clusterDirectory) getLogFile(name string) string {
	return filepath.Join(d.path, logDirectoryName, name+".log")
}

// openDirectory checks everything that it can before it replaces the topology and the configuration.
// It may raise the version of placement.
func openDirectory(options Options, placement *topology.Map) (_ *clusterDirectory, err error) {
	d := &clusterDirectory{path: options.Directory}
	if d.config, err = config.Load(options.ConfigFile); err != nil {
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
	if err := d.prepare(options, placement); err != nil {
		d.close()
		return nil, err
	}
	return d, nil
}

func (d *clusterDirectory) prepare(options Options, placement *topology.Map) error {
	if options.Host == nil {
		if err := checkPorts(options.BasePort, options.Shape.CountPorts()); err != nil {
			return err
		}
	}
	previous, err := config.LoadTopology(d.getPrivatePath(topologyFileName))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		d.removeVolatileState(placement)
	case err != nil:
		return err
	case options.Host == nil:
		if err := d.succeedTopology(previous, placement); err != nil {
			return fmt.Errorf("%s holds a cluster of another shape: %w; use the earlier flags or a new directory", d.path, err)
		}
	}
	if d.isReused = previous != nil; d.isReused && options.ConfigFile == "" {
		if d.config, err = config.Load(d.getPrivatePath(configFileName)); err != nil {
			return err
		}
	}
	return errors.Join(d.saveConfig(d.config), atomicfile.Write(vfs.Default, d.getPrivatePath(topologyFileName), config.FormatTopology(placement)))
}

func (d *clusterDirectory) saveConfig(configuration *config.Config) error {
	d.config = configuration
	return atomicfile.Write(vfs.Default, d.getPrivatePath(configFileName), []byte(configuration.Text))
}

// succeedTopology gives next a version above that of any topology that the stopped cluster has stored.
func (d *clusterDirectory) succeedTopology(previous, next *topology.Map) error {
	if err := checkCompatibility(previous, next); err != nil {
		return err
	}
	for _, member := range next.ListHolders(topology.RoleSource, keyspace.AllSlots) {
		// A node reports its own unreadable file when it starts.
		if stored, _ := settings.ReadFile(vfs.Default, d.getDataDirectory(member.Name)); stored != nil && stored.Topology.Version > previous.Version {
			previous = stored.Topology
		}
	}
	// One change can be committed and on no member's disk yet, so its version is skipped.
	next.Version = previous.Version + 2
	return checkSourceNames(previous, next)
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
	for _, after := range next.Nodes {
		if before, existed := previous.FindNode(after.Name); existed && after.Role != topology.RoleCache && before.Slots != after.Slots {
			return fmt.Errorf("%s holds the slots %s, and --shards and --views give it %s", after.Name, before.Slots, after.Slots)
		}
	}
	return checkSourceNames(previous, next)
}

func checkSourceNames(previous, next *topology.Map) error {
	listSources := func(placement *topology.Map) (names []string) {
		for _, node := range placement.Nodes {
			if node.Role == topology.RoleSource {
				names = append(names, node.Name)
			}
		}
		slices.Sort(names)
		return names
	}
	if before, after := listSources(previous), listSources(next); !slices.Equal(before, after) {
		return fmt.Errorf("its source members are %v, and --sources and --regions give %v", before, after)
	}
	return nil
}

func (d *clusterDirectory) removeManifest() { _ = os.Remove(filepath.Join(d.path, ManifestFileName)) }

func (d *clusterDirectory) close() {
	d.removeManifest()
	_ = d.lock.Close()
}

package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/version"
	"github.com/betterfield/freshpath/internal/store/atomicfile"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	identityFileName = "node.json"
	// identityFormatVersion 2 adds ClusterVersion. The releases without one refuse it.
	identityFormatVersion = 2
	maxIdentityBytes      = 4 << 10
	lockFileName          = "node.lock"
)

// identity says whose data a directory holds.
type identity struct {
	FormatVersion int           `json:"format_version"`
	Name          string        `json:"name"`
	Role          topology.Role `json:"role"`
	ClusterID     string        `json:"cluster_id"`
	// ClusterVersion is the latest under which the node may have written data. It is zero before the node knows one.
	ClusterVersion version.Cluster `json:"cluster_version"`
	// IsSecured says that the node has run with an identity.
	IsSecured bool `json:"is_secured,omitempty"`
}

// dataDirectory is a locked directory.
type dataDirectory struct {
	fileSystem vfs.FS
	path       string
	lock       io.Closer
	// mutex orders the changes of identity once the node runs.
	mutex    sync.Mutex
	identity identity
}

// openDataDirectory leaves the identity zero for an empty directory. It refuses data that is outside supported.
func openDataDirectory(
	fileSystem vfs.FS, path string, supported version.Range[version.Cluster],
) (*dataDirectory, error) {
	if err := atomicfile.CreateDirectory(fileSystem, path); err != nil {
		return nil, fmt.Errorf("create data directory %s: %w", path, err)
	}
	lock, err := fileSystem.Lock(fileSystem.PathJoin(path, lockFileName))
	if err != nil {
		return nil, fmt.Errorf("lock data directory %s (is another process using it?): %w", path, err)
	}
	d := &dataDirectory{fileSystem: fileSystem, path: path, lock: lock}
	if err := d.loadIdentity(supported); err != nil {
		d.close()
		return nil, fmt.Errorf("data directory %s: %w", path, err)
	}
	return d, nil
}

func (d *dataDirectory) close() { _ = d.lock.Close() }

func (d *dataDirectory) loadIdentity(supported version.Range[version.Cluster]) error {
	switch err := d.readIdentity(); {
	case errors.Is(err, fs.ErrNotExist):
		return d.checkEmpty()
	case err != nil:
		return fmt.Errorf("read %s: %w", identityFileName, err)
	case d.identity.FormatVersion == 1:
		d.identity.ClusterVersion = version.Initial
	case d.identity.FormatVersion != identityFormatVersion && d.identity.ClusterVersion <= supported.Max:
		return fmt.Errorf("%s has format_version=%d, expected %d", identityFileName, d.identity.FormatVersion, identityFormatVersion)
	}
	return version.CheckCluster(supported, identityFileName, d.identity.ClusterVersion)
}

// claim gives an empty directory to self, and refuses that of another node. A secured directory stays secured.
func (d *dataDirectory) claim(self topology.Node, isSecured bool) error {
	switch actual := d.identity; {
	case actual.Name == "":
		d.identity = identity{FormatVersion: identityFormatVersion, Name: self.Name, Role: self.Role, IsSecured: isSecured}
		return d.writeIdentity()
	case actual.Name != self.Name || actual.Role != self.Role:
		return fmt.Errorf("data directory %s belongs to node %s with role %s, not to node %s with role %s", d.path, actual.Name, actual.Role, self.Name, self.Role)
	case actual.IsSecured && !isSecured:
		return fmt.Errorf("data directory %s belongs to a secured cluster; pass --identity-dir", d.path)
	case isSecured && !actual.IsSecured, actual.FormatVersion < identityFormatVersion:
		d.identity.IsSecured, d.identity.FormatVersion = isSecured, identityFormatVersion
		return d.writeIdentity()
	}
	return nil
}

// checkEmpty refuses data of unknown origin, which could otherwise pass for that of this cluster.
func (d *dataDirectory) checkEmpty() error {
	names, err := d.fileSystem.List(d.path)
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(names, func(name string) bool {
		return name == lockFileName || name == identityFileName+atomicfile.TemporarySuffix || name == "lost+found" || strings.HasPrefix(name, ".")
	})
	if len(names) > 0 {
		return fmt.Errorf("it has no %s but is not empty (it holds %q); use an empty directory", identityFileName, slices.Min(names))
	}
	return nil
}

func (d *dataDirectory) readIdentity() error {
	file, err := d.fileSystem.Open(d.fileSystem.PathJoin(d.path, identityFileName))
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	return json.NewDecoder(io.LimitReader(file, maxIdentityBytes)).Decode(&d.identity)
}

// ReadClusterID returns the cluster ID that the data directory at path has stored, or "" if none can be read.
func ReadClusterID(path string) string {
	d := &dataDirectory{fileSystem: vfs.Default, path: path}
	_ = d.readIdentity()
	return d.identity.ClusterID
}

func (d *dataDirectory) writeIdentity() error {
	return atomicfile.WriteJSON(d.fileSystem, d.fileSystem.PathJoin(d.path, identityFileName), d.identity)
}

// saveClusterVersion writes nothing if the directory has next already, so that a restart works on a full disk.
func (d *dataDirectory) saveClusterVersion(next version.Cluster) (err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if saved := d.identity.ClusterVersion; next > saved {
		d.identity.ClusterVersion = next
		if err = d.writeIdentity(); err != nil {
			d.identity.ClusterVersion = saved
		}
	}
	return err
}

// bindClusterID gives endpoint the stored cluster ID, or stores the one that it adopts later.
func (d *dataDirectory) bindClusterID(endpoint *wire.Endpoint) error {
	if d.identity.ClusterID != "" {
		return endpoint.AdoptClusterID(d.identity.ClusterID)
	}
	endpoint.SaveClusterID = func(clusterID string) error {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.identity.ClusterID = clusterID
		return d.writeIdentity()
	}
	return nil
}

package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/betterfield/freshpath/internal/atomicfile"
	"github.com/betterfield/freshpath/internal/topology"
	"github.com/betterfield/freshpath/internal/wire"
)

const (
	identityFileName      = "node.json"
	identityFormatVersion = 1
	maxIdentityBytes      = 4 << 10
	lockFileName          = "node.lock"
)

// identity says whose data a directory holds.
type identity struct {
	FormatVersion int           `json:"format_version"`
	Name          string        `json:"name"`
	Role          topology.Role `json:"role"`
	Slots         string        `json:"slots"`
	ClusterID     string        `json:"cluster_id"`
}

// dataDirectory is a locked directory whose identity matches the node.
type dataDirectory struct {
	fileSystem vfs.FS
	path       string
	lock       io.Closer
	identity   identity
}

func openDataDirectory(fileSystem vfs.FS, path string, self topology.Node) (*dataDirectory, error) {
	if err := atomicfile.CreateDirectory(fileSystem, path); err != nil {
		return nil, fmt.Errorf("create data directory %s: %w", path, err)
	}
	lock, err := fileSystem.Lock(fileSystem.PathJoin(path, lockFileName))
	if err != nil {
		return nil, fmt.Errorf("lock data directory %s (is another process using it?): %w", path, err)
	}
	d := &dataDirectory{fileSystem: fileSystem, path: path, lock: lock}
	if err := d.claim(self); err != nil {
		d.close()
		return nil, fmt.Errorf("data directory %s: %w", path, err)
	}
	return d, nil
}

func (d *dataDirectory) close() { _ = d.lock.Close() }

func (d *dataDirectory) claim(self topology.Node) error {
	expected := identity{FormatVersion: identityFormatVersion, Name: self.Name, Role: self.Role, Slots: self.Slots.String()}
	err := d.readIdentity()
	switch actual := d.identity; {
	case errors.Is(err, fs.ErrNotExist):
		if err := d.checkEmpty(); err != nil {
			return err
		}
		d.identity = expected
		return d.writeIdentity()
	case err != nil:
		return fmt.Errorf("read %s: %w", identityFileName, err)
	case actual.FormatVersion != expected.FormatVersion:
		return fmt.Errorf("%s has format_version=%d, expected %d", identityFileName, actual.FormatVersion, expected.FormatVersion)
	case actual.Name != expected.Name || actual.Role != expected.Role:
		return fmt.Errorf("it belongs to node %s with role %s, not to node %s with role %s", actual.Name, actual.Role, self.Name, self.Role)
	case actual.Slots != expected.Slots && self.Role != topology.RoleCache:
		return fmt.Errorf("it holds slots=%s, but the topology assigns slots=%s; empty it to rebuild the node", actual.Slots, expected.Slots)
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

func (d *dataDirectory) writeIdentity() error {
	return atomicfile.WriteJSON(d.fileSystem, d.fileSystem.PathJoin(d.path, identityFileName), d.identity)
}

// bindClusterID gives endpoint the stored cluster ID, or stores the one that it adopts later.
func (d *dataDirectory) bindClusterID(endpoint *wire.Endpoint) error {
	if d.identity.ClusterID != "" {
		return endpoint.AdoptClusterID(d.identity.ClusterID)
	}
	endpoint.SaveClusterID = func(clusterID string) error {
		d.identity.ClusterID = clusterID
		return d.writeIdentity()
	}
	return nil
}

package localcluster

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

const (
	// ManifestFileName exists in the directory of a cluster from when it is ready until it stops.
	ManifestFileName      = "cluster.json"
	manifestFormatVersion = 1
)

// Manifest is the content of cluster.json.
type Manifest struct {
	FormatVersion int `json:"format_version"`
	SupervisorPID int `json:"supervisor_pid"`
	// ClusterID is for users who cannot read the data directories. It is empty until a node has joined its cluster.
	ClusterID string `json:"cluster_id,omitempty"`
	// ConfigFile is a copy of the configuration that the cluster started with.
	ConfigFile string `json:"config_file"`
	// IdentityDirectory is empty unless the cluster is secured.
	IdentityDirectory string `json:"identity_directory,omitempty"`
	// RoundTrips are those of Options.
	RoundTrips []time.Duration `json:"round_trips_ns,omitempty"`
	// FaultAddress is empty unless the cluster allows faults.
	FaultAddress string         `json:"fault_address,omitempty"`
	Nodes        []ManifestNode `json:"nodes"`
}

// ManifestNode is one process of a cluster.
type ManifestNode struct {
	Name   string        `json:"name"`
	Role   topology.Role `json:"role"`
	Region string        `json:"region"`
	// PID is that of the node's latest process, also after it has exited. It is zero for a node of
	// another machine, which has no DataDirectory or LogFile either.
	PID           int    `json:"pid"`
	RESPAddress   string `json:"resp_address,omitempty"`
	HTTPAddress   string `json:"http_address"`
	DataDirectory string `json:"data_directory"`
	LogFile       string `json:"log_file"`
}

// ReadManifest returns the Manifest of the cluster that runs in directory.
func ReadManifest(directory string) (Manifest, error) {
	return readManifestFile(directory, filepath.Join(directory, ManifestFileName))
}

// ReadWaitingManifest is ReadManifest, but also finds a cluster that is not ready because it waits for the operator.
func ReadWaitingManifest(directory string) (Manifest, error) {
	manifest, err := ReadManifest(directory)
	if errors.Is(err, fs.ErrNotExist) {
		fileName := filepath.Join(directory, privateDirectoryName, waitingManifestFileName)
		if waiting, err := readManifestFile(directory, fileName); err == nil {
			return waiting, nil
		}
	}
	return manifest, err
}

func readManifestFile(directory, fileName string) (Manifest, error) {
	var manifest Manifest
	content, err := os.ReadFile(fileName)
	wrapAbsence := func(cause error) error {
		return fmt.Errorf("no cluster is ready in %s (`freshpath cluster up --dir %s` starts one): %w", directory, directory, cause)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return manifest, wrapAbsence(err)
	} else if err != nil {
		return manifest, err
	}
	if err := json.Unmarshal(content, &manifest); err != nil {
		return manifest, fmt.Errorf("decode %s: %w", fileName, err)
	}
	if manifest.FormatVersion != manifestFormatVersion {
		return manifest, fmt.Errorf("%s has format_version=%d, expected %d", fileName, manifest.FormatVersion, manifestFormatVersion)
	}
	// A process loses its lock when it closes any descriptor of that file, so a supervisor does not test its own.
	if manifest.SupervisorPID == os.Getpid() {
		return manifest, nil
	}
	err = checkLocked((&clusterDirectory{path: directory}).getPrivatePath(lockFileName))
	if err != nil && (!errors.Is(err, fs.ErrPermission) || manifest.ClusterID == "") {
		return Manifest{}, wrapAbsence(fmt.Errorf("find the process that wrote %s: %w", fileName, err))
	}
	return manifest, nil
}

func checkLocked(fileName string) error {
	file, err := os.Open(fileName)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	lock := syscall.Flock_t{Type: syscall.F_WRLCK}
	if err = syscall.FcntlFlock(file.Fd(), syscall.F_GETLK, &lock); err == nil && lock.Type == syscall.F_UNLCK {
		return errors.New("it does not run there")
	}
	return err
}

// ReadClusterID returns the cluster ID in this machine's data directories, or else m.ClusterID. If they
// disagree, it returns that of the first with an error.
func (m Manifest) ReadClusterID() (clusterID string, err error) {
	var firstName string
	for _, member := range m.Nodes {
		if member.DataDirectory == "" {
			continue
		}
		switch storedID := node.ReadClusterID(member.DataDirectory); {
		case clusterID == "":
			clusterID, firstName = storedID, member.Name
		case storedID != "" && storedID != clusterID:
			return clusterID, newMixedClustersError(firstName, clusterID, member.Name, storedID)
		}
	}
	return cmp.Or(clusterID, m.ClusterID), nil
}

func newMixedClustersError(name, clusterID, otherName, otherClusterID string) error {
	return fmt.Errorf("the data directories belong to different clusters: %s has cluster_id=%s and %s has cluster_id=%s", name, clusterID, otherName, otherClusterID)
}

// SelectNodes returns the nodes of role in region. An empty role or region matches all.
func (m Manifest) SelectNodes(role topology.Role, region string) []ManifestNode {
	var selected []ManifestNode
	for _, node := range m.Nodes {
		if (role == "" || node.Role == role) && (region == "" || node.Region == region) {
			selected = append(selected, node)
		}
	}
	return selected
}

// ListRESPAddresses returns the addresses of the caches of region, or of all regions if it is empty.
func (m Manifest) ListRESPAddresses(region string) []string {
	var addresses []string
	for _, node := range m.SelectNodes(topology.RoleCache, region) {
		addresses = append(addresses, node.RESPAddress)
	}
	return addresses
}

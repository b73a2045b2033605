package wire

import (
	"cmp"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/betterfield/freshpath/internal/protocol/version"
)

// ClusterVersion holds the cluster version that a process has activated. It never decreases.
//
// A node announces a version on each connection to another node before it activates it, and the peer activates it
// before it reads the next frame. So whatever is sent under a version reaches only nodes that support it and have
// saved it (TestClusterVersionPrecedesGatedFrames).
type ClusterVersion struct {
	// Supported, unless it is zero, replaces version.Supported.
	Supported version.Range[version.Cluster]
	// Save, if set, persists a version before it becomes active.
	Save func(version.Cluster)
	// OnUnsupported, if set, receives the error for each version that the process learns of and does not support.
	OnUnsupported func(error)

	active atomic.Uint32
	// activationMutex orders the activations, which wait for the disk.
	activationMutex sync.Mutex

	mutex sync.Mutex
	// nodeConns are the open connections to other nodes on which a later version may have to be announced.
	nodeConns map[*Conn]struct{}
}

// GetSupported returns the versions that the process can activate.
func (v *ClusterVersion) GetSupported() version.Range[version.Cluster] {
	return cmp.Or(v.Supported, version.Supported)
}

// GetActive returns the active version, or zero while the process knows none.
func (v *ClusterVersion) GetActive() version.Cluster { return version.Cluster(v.active.Load()) }

// IsActive reports whether the process may send and store what gate has introduced. It is one atomic load.
func (v *ClusterVersion) IsActive(gate version.Cluster) bool { return v.GetActive() >= gate }

// Activate raises the active version to next, which the source must have stored. subject names its origin in an error.
func (v *ClusterVersion) Activate(subject string, next version.Cluster) error {
	if v.IsActive(next) {
		return nil
	}
	if err := v.checkSupport(subject, next); err != nil {
		return err
	}
	v.activationMutex.Lock()
	defer v.activationMutex.Unlock()
	if v.IsActive(next) {
		return nil
	}
	if v.Save != nil {
		v.Save(next)
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for conn := range v.nodeConns {
		conn.sendControl(control{ClusterVersion: next})
	}
	v.active.Store(uint32(next))
	return nil
}

// checkSupport accepts any version up to the active one, which a peer with an old disk can state.
func (v *ClusterVersion) checkSupport(subject string, next version.Cluster) error {
	err := version.CheckCluster(v.GetSupported(), subject, max(next, v.GetActive()))
	if err != nil && v.OnUnsupported != nil {
		v.OnUnsupported(err)
	}
	return err
}

// activateClusterVersion activates a version that the peer, an authenticated node, has stated.
func (c *Conn) activateClusterVersion(next version.Cluster) error {
	return c.nodeEndpoint.ClusterVersion.Activate(c.describePeerCluster(), next)
}

func (c *Conn) describePeerCluster() string {
	return fmt.Sprintf("the cluster of node=%.80s", c.Peer.Name)
}

// addNodeConn announces on conn, until it closes, each version after announced, which the peer already has.
func (v *ClusterVersion) addNodeConn(conn *Conn, announced version.Cluster) {
	if announced == v.GetSupported().Max {
		return
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if active := v.GetActive(); active > announced {
		conn.sendControl(control{ClusterVersion: active})
	}
	if v.nodeConns == nil {
		v.nodeConns = map[*Conn]struct{}{}
	}
	v.nodeConns[conn] = struct{}{}
	go func() {
		<-conn.closed
		v.mutex.Lock()
		defer v.mutex.Unlock()
		delete(v.nodeConns, conn)
	}()
}

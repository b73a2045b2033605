package wire

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/topology"
)

const (
	// ProtocolVersion is the version of the handshake and of every service's frames.
	ProtocolVersion = 1
	// MagicByte is the first byte that a dialer sends. No Redis command starts with it.
	MagicByte = 0xF7

	kindHello        Kind = 0
	maxHelloBytes         = 8 << 10
	handshakeTimeout      = 10 * time.Second
)

// ErrClusterMismatch reports a peer that belongs to another cluster.
var ErrClusterMismatch = errors.New("cluster ID mismatch")

// Service names what a connection is for.
type Service string

// The services.
const (
	// ServiceRead carries read and status calls.
	ServiceRead Service = "read"
	// ServiceStream carries one subscription.
	ServiceStream Service = "stream"
	// ServiceCommit carries transactions to a source member.
	ServiceCommit Service = "commit"
	// ServiceEscalation carries tokens and escalated reads to a source member.
	ServiceEscalation Service = "escalation"
	// ServiceConsensus connects source members. It alone works before the cluster has an ID.
	ServiceConsensus Service = "consensus"
	// ServiceClient connects the Go client to a cache.
	ServiceClient Service = "client"
)

// Hello is the first frame in each direction.
type Hello struct {
	Version   int           `json:"version"`
	Service   Service       `json:"service"`
	ClusterID string        `json:"cluster_id,omitempty"`
	Name      string        `json:"name,omitempty"`
	Role      topology.Role `json:"role,omitempty"`
	Region    string        `json:"region,omitempty"`
	// Error is why the acceptor rejects the connection.
	Error string `json:"error,omitempty"`
}

// Endpoint is one process's identity on a Network.
type Endpoint struct {
	Network Network
	// Self supplies the name, role and region of the handshake. It is zero for a client.
	Self topology.Node
	// SaveClusterID, if set, persists the cluster ID before the Endpoint adopts it.
	SaveClusterID func(clusterID string) error

	mutex     sync.Mutex
	clusterID string
}

// GetClusterID returns the cluster ID, or "" before it is known.
func (e *Endpoint) GetClusterID() string {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.clusterID
}

// AdoptClusterID sets the cluster ID once. A different one afterwards is ErrClusterMismatch.
func (e *Endpoint) AdoptClusterID(clusterID string) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.clusterID != "" {
		return checkClusterID(e.clusterID, clusterID)
	}
	if e.SaveClusterID != nil {
		if err := e.SaveClusterID(clusterID); err != nil {
			return fmt.Errorf("save cluster ID: %w", err)
		}
	}
	e.clusterID = clusterID
	return nil
}

func checkClusterID(local, remote string) error {
	if local != "" && remote != "" && local != remote {
		return fmt.Errorf("%w: local=%s remote=%s", ErrClusterMismatch, local, remote)
	}
	return nil
}

// Dial connects to service at address. Except for ServiceConsensus, an Endpoint without a cluster ID
// adopts the acceptor's. ctx bounds only the dial and the handshake.
func (e *Endpoint) Dial(ctx context.Context, address string, service Service) (*Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	socket, err := e.Network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	conn := newConn(socket)
	stop := context.AfterFunc(ctx, func() { conn.CloseWithCause(ctx.Err()) })
	conn.output = append(conn.output, MagicByte)
	err = e.sendHello(conn, service, nil)
	if err == nil {
		err = e.receiveHello(conn)
	}
	if err == nil && service != ServiceConsensus {
		err = e.AdoptClusterID(conn.Peer.ClusterID)
	}
	if !stop() && err == nil {
		err = ctx.Err()
	}
	if err != nil {
		conn.Close()
		return nil, fmt.Errorf("handshake with address=%s service=%s: %w", address, service, err)
	}
	return conn, nil
}

func (e *Endpoint) sendHello(conn *Conn, service Service, rejection error) error {
	hello := Hello{
		Version: ProtocolVersion, Service: service, ClusterID: e.GetClusterID(),
		Name: e.Self.Name, Role: e.Self.Role, Region: e.Self.Region,
	}
	if rejection != nil {
		hello.Error = rejection.Error()
	}
	payload, err := json.Marshal(hello)
	if err != nil {
		return err
	}
	return conn.Write(kindHello, EncodeBytes(payload))
}

func (e *Endpoint) receiveHello(conn *Conn) error {
	_, payload, err := conn.ReadFrame()
	if err != nil {
		return err
	}
	if err := json.Unmarshal(payload, &conn.Peer); err != nil {
		return fmt.Errorf("decode handshake: %w", err)
	}
	if conn.Peer.Version != ProtocolVersion {
		return fmt.Errorf("protocol version=%d, expected %d", conn.Peer.Version, ProtocolVersion)
	}
	if err := checkClusterID(e.GetClusterID(), conn.Peer.ClusterID); err != nil {
		return err
	}
	if conn.Peer.Error != "" {
		return fmt.Errorf("rejected: %s", conn.Peer.Error)
	}
	conn.payloadLimit = MaxPayloadBytes
	return nil
}

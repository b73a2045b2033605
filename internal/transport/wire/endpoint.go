package wire

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/version"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/transport/tlsconn"
)

const (
	// ProtocolVersion is the version of the handshake and the framing. Both ends must have the same, so raising it
	// would stop every node and client. Services change through serviceVersions instead.
	ProtocolVersion = 5
	// MagicByte is the first byte that a dialer sends. No Redis command starts with it.
	MagicByte = 0xF7
	// DialTimeout covers TCP, TLS and the Hello between any two nodes, which take three round trips.
	DialTimeout = 3 * time.Second

	// kindControl carries a Hello as the first frame in each direction, and a control afterwards.
	kindControl      Kind = 0
	maxHelloBytes         = 8 << 10
	handshakeTimeout      = 10 * time.Second
	refusalPrefix         = "-ERR "
)

// ErrClusterMismatch reports a peer that belongs to another cluster.
var ErrClusterMismatch = errors.New("cluster ID mismatch")

// These codes start the text of every refusal for a credential.
const (
	// UnauthorizedCode is that of a missing or invalid credential.
	UnauthorizedCode = "NOAUTH"
	// ForbiddenCode is that of a credential without the access. Redis clients reconnect and repeat their
	// commands after NOAUTH, but not after this.
	ForbiddenCode = "NOPERM"
)

// ErrUnauthorized reports a handshake that the acceptor refused for its credential.
var ErrUnauthorized = errors.New("unauthorized")

// ErrUnconfirmedToken refuses a token that the node does not know while it may lack the settings that have added it.
// A later attempt, or another node, can accept it.
var ErrUnconfirmedToken = errors.New("settings not confirmed: the token is not among those that this node has")

// UnauthorizedError is the text of a node's refusal of a credential.
type UnauthorizedError string

func (e UnauthorizedError) Error() string { return string(e) }

// Unwrap returns ErrUnauthorized.
func (UnauthorizedError) Unwrap() error { return ErrUnauthorized }

// Service names what a connection is for.
type Service string

// The services.
const (
	// ServiceRead carries read and status calls.
	ServiceRead Service = "read"
	// ServiceStream carries one subscription.
	ServiceStream Service = "stream"
	// ServiceHeartbeat carries the frames that reveal a freeze of the dialer's clock.
	ServiceHeartbeat Service = "heartbeat"
	// ServiceCommit carries transactions to a source member.
	ServiceCommit Service = "commit"
	// ServiceEscalation carries tokens and escalated reads to a source member.
	ServiceEscalation Service = "escalation"
	// ServiceConsensus connects source members. It alone works before the cluster has an ID.
	ServiceConsensus Service = "consensus"
	// ServiceSettings carries the settings to nodes, and changes from admins.
	ServiceSettings Service = "settings"
	// ServiceLiveness carries the reports of which caches are alive.
	ServiceLiveness Service = "liveness"
	// ServiceHotKeys carries the names of what a cache holds, to a cache that starts and to the replica that keeps them.
	ServiceHotKeys Service = "hot-keys"
	// ServiceConnector connects two PostgreSQL connectors.
	ServiceConnector Service = "postgres-connector"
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
	// ServiceVersions are the versions of Service that the sender supports.
	ServiceVersions version.Range[ServiceVersion] `json:"service_versions,omitzero"`
	// ClusterVersion is the sender's active version, and ClusterVersions are those that it supports. ServiceClient
	// has neither.
	ClusterVersion  version.Cluster                `json:"cluster_version,omitempty"`
	ClusterVersions version.Range[version.Cluster] `json:"cluster_versions,omitzero"`
	// Token is the dialer's secret. It is never left in Conn.Peer.
	Token string `json:"token,omitempty"`
	// Observation is sent by a dialer that has a cluster ID, and to Endpoint.FetchHello.
	Observation *Observation `json:"observation,omitempty"`
	// Error is why the acceptor rejects the connection.
	Error string `json:"error,omitempty"`
	// IsUnauthorized says that Error is a refusal of the dialer's credential.
	IsUnauthorized bool `json:"is_unauthorized,omitempty"`
}

// Observation is what a node has seen of the source. It reveals a member's old or empty disk to that member.
type Observation struct {
	// Position is a commit index that the node has applied. It is zero on a source member.
	Position        uint64 `json:"position"`
	TopologyVersion uint64 `json:"topology_version"`
	// IsStoreClosed says that the node can have a higher Position on its disk.
	IsStoreClosed bool `json:"is_store_closed,omitempty"`
	// SourceNames are the source members of that topology.
	SourceNames []string `json:"source_names"`
	// NodeAddress is where the node listens, which a peer with an earlier topology may not know.
	NodeAddress string `json:"node_address,omitempty"`
	// Conflict is the last point of the node's history that an upstream has contradicted.
	Conflict *freshness.LineagePoint `json:"conflict,omitempty"`
}

// Endpoint is one process's identity on a Network.
type Endpoint struct {
	Network Network
	// TLSConfig, if set, encrypts the connections that the Endpoint dials. Token is sent only on those.
	TLSConfig *tls.Config
	Token     string
	// Self supplies the name, role and region of the handshake. It is zero for a client.
	Self topology.Node
	// SaveClusterID, if set, persists the cluster ID before the Endpoint adopts it.
	SaveClusterID func(clusterID string) error
	// GetObservation, if set, supplies Hello.Observation for each dial.
	GetObservation func() *Observation
	// Conflict is Observation.Conflict.
	Conflict atomic.Pointer[freshness.LineagePoint]
	// ClusterVersion gates what the process sends and stores.
	ClusterVersion ClusterVersion
	// Logger, if set, receives the errors that other nodes report.
	Logger *slog.Logger
	// SendsImmediately omits the pacer on the connections of ServiceClient.
	SendsImmediately bool
	// Stalls, if set, exempts the stalls of this process from the timeouts that blame a peer.
	Stalls *watch.StallMonitor

	pacer pacer

	mutex sync.Mutex
	// clusterID is set once, under mutex.
	clusterID atomic.Pointer[string]
}

// GetClusterID returns the cluster ID, or "" before it is known.
func (e *Endpoint) GetClusterID() string {
	if clusterID := e.clusterID.Load(); clusterID != nil {
		return *clusterID
	}
	return ""
}

// AdoptClusterID sets the cluster ID once. A different one afterwards is ErrClusterMismatch.
func (e *Endpoint) AdoptClusterID(clusterID string) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if known := e.GetClusterID(); known != "" {
		return checkClusterID(known, clusterID)
	}
	if e.SaveClusterID != nil {
		if err := e.SaveClusterID(clusterID); err != nil {
			return fmt.Errorf("save cluster ID: %w", err)
		}
	}
	e.clusterID.Store(&clusterID)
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
	announced := e.ClusterVersion.GetActive()
	return e.dial(ctx, address, service, func(conn *Conn) error { return e.completeDial(conn, service, announced) })
}

// FetchHello returns the handshake of the node at address, even if that has not joined a cluster. It adopts nothing.
// For a source member it has the node's Observation.
func (e *Endpoint) FetchHello(ctx context.Context, address string) (Hello, error) {
	conn, err := e.dial(ctx, address, ServiceSettings, func(*Conn) error { return nil })
	if err != nil {
		return Hello{}, err
	}
	conn.Close()
	return conn.Peer, nil
}

// dial exchanges the handshakes, and then calls complete.
func (e *Endpoint) dial(
	ctx context.Context, address string, service Service, complete func(*Conn) error,
) (*Conn, error) {
	if err := e.AdoptExpectedClusterID(ctx); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	socket, err := e.connect(ctx, address)
	if err != nil {
		return nil, err
	}
	var token string
	if e.TLSConfig != nil {
		if socket, err = tlsconn.Connect(ctx, socket, address, e.TLSConfig); err != nil {
			return nil, fmt.Errorf("address=%s: %w", address, err)
		}
		token = e.Token
	}
	conn := newConn(socket)
	stop := context.AfterFunc(ctx, func() { conn.CloseWithCause(ctx.Err()) })
	conn.output = append(conn.output, MagicByte)
	if err = e.sendHello(conn, e.buildDialerHello(service, token), nil); err == nil {
		err = readRefusalLine(conn)
	}
	if err == nil {
		err = e.receiveHello(conn)
	}
	if err == nil {
		err = complete(conn)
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

// connect ends after DialTimeout even if the handshake has more time, because the kernel's retransmissions back off.
func (e *Endpoint) connect(ctx context.Context, address string) (net.Conn, error) {
	ctx, cancel := e.Stalls.WithTimeout(ctx, DialTimeout)
	defer cancel()
	socket, err := e.Network.Dial(ctx, address)
	return socket, watch.ExplainCancellation(ctx, err)
}

// completeDial acts on the acceptor's Hello. The dialer's has stated at least the cluster version announced.
func (e *Endpoint) completeDial(conn *Conn, service Service, announced version.Cluster) error {
	// An unsupported version is also the cause of any rejection, and these errors are typed.
	if err := e.ClusterVersion.checkSupport(conn.describePeerCluster(), conn.Peer.ClusterVersion); err != nil {
		return err
	}
	err := conn.negotiateVersion()
	if isOffered := conn.Peer.ServiceVersions.Max != 0; conn.Peer.Error != "" && (err == nil || !isOffered) {
		return fmt.Errorf("rejected: %s", conn.Peer.Error)
	}
	if err == nil && service != ServiceConsensus {
		err = e.AdoptClusterID(conn.Peer.ClusterID)
	}
	if err != nil || service == ServiceClient {
		return err
	}
	conn.nodeEndpoint = e
	e.ClusterVersion.addNodeConn(conn, max(announced, conn.Peer.ClusterVersion))
	return conn.activateClusterVersion(conn.Peer.ClusterVersion)
}

// readRefusalLine returns the Redis error with which an acceptor at its connection limit answers, if any.
func readRefusalLine(conn *Conn) error {
	if prefix, _ := conn.peekInput(len(refusalPrefix)); string(prefix) != refusalPrefix {
		return nil
	}
	line, _ := bufio.NewReader(inputReader{conn}).ReadSlice('\r')
	return fmt.Errorf("rejected: %.200s", bytes.TrimSpace(line[len(refusalPrefix):]))
}

func (e *Endpoint) buildDialerHello(service Service, token string) Hello {
	hello := Hello{Service: service, Token: token}
	if e.GetObservation != nil && e.GetClusterID() != "" {
		hello.Observation = e.GetObservation()
		hello.Observation.Conflict = e.Conflict.Load()
	}
	return hello
}

// sendHello adds the Endpoint's identity to hello, unless the peer is unauthorized.
func (e *Endpoint) sendHello(conn *Conn, hello Hello, rejection error) error {
	if hello.Version = ProtocolVersion; rejection != nil {
		hello.Error, hello.IsUnauthorized = rejection.Error(), errors.Is(rejection, ErrUnauthorized)
	}
	if !hello.IsUnauthorized && !errors.Is(rejection, ErrUnconfirmedToken) {
		hello.ClusterID, hello.Name, hello.Role, hello.Region = e.GetClusterID(), e.Self.Name, e.Self.Role, e.Self.Region
		if hello.ServiceVersions = serviceVersions[hello.Service]; hello.Service != ServiceClient {
			hello.ClusterVersion, hello.ClusterVersions = e.ClusterVersion.GetActive(), e.ClusterVersion.GetSupported()
		}
	}
	payload, err := json.Marshal(hello)
	if err != nil {
		return err
	}
	return conn.Write(kindControl, EncodeBytes(payload))
}

func (e *Endpoint) receiveHello(conn *Conn) error {
	_, payload, err := conn.readFrame()
	if err != nil {
		conn.CloseWithCause(err)
		return conn.GetCloseCause()
	}
	if err := json.Unmarshal(payload, &conn.Peer); err != nil {
		return fmt.Errorf("decode handshake: %w", err)
	}
	if conn.Peer.Version != ProtocolVersion {
		return fmt.Errorf("%w: protocol version=%d, expected %d; upgrade the older node or Go client",
			version.ErrUnsupported, conn.Peer.Version, ProtocolVersion)
	}
	if err := e.CheckClusterID(conn.Peer.ClusterID); err != nil {
		return err
	}
	if conn.Peer.IsUnauthorized {
		return UnauthorizedError(conn.Peer.Error)
	}
	conn.payloadLimit = MaxPayloadBytes
	return nil
}

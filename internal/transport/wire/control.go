package wire

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/betterfield/freshpath/internal/protocol/version"
)

// ErrUnknownMethod reports a call that the peer does not offer. It had no effect, and the connection stays usable.
var ErrUnknownMethod = errors.New("unknown method")

// control is the payload of a kindControl frame after the handshake. ReadFrame consumes it, on any service.
type control struct {
	// ClusterVersion is the version under which the sender may send the frames that follow.
	ClusterVersion version.Cluster `json:"cluster_version,omitempty"`
	// SkippedKind is the kind of a frame that the sender has skipped because it does not know it.
	SkippedKind Kind `json:"skipped_kind,omitempty"`
}

// sendControl closes c if message cannot be queued, so that no later frame arrives without it.
func (c *Conn) sendControl(message control) {
	payload, err := json.Marshal(message)
	if err == nil {
		err = c.Send(kindControl, EncodeBytes(payload))
	}
	if err != nil {
		c.CloseWithCause(err)
	}
}

// receiveControl ignores every peer but a node, so that a client can neither raise the version nor fill the log.
func (c *Conn) receiveControl(payload []byte) error {
	if c.nodeEndpoint == nil {
		return nil
	}
	var message control
	if err := json.Unmarshal(payload, &message); err != nil {
		return fmt.Errorf("decode control frame: %w", err)
	}
	if logger := c.nodeEndpoint.Logger; message.SkippedKind != 0 && logger != nil {
		logger.Error("a peer skips frames of a kind that it does not know",
			"peer", c.Peer.Name, "service", c.Peer.Service, "service_version", c.Version, "kind", message.SkippedKind)
	}
	return c.activateClusterVersion(message.ClusterVersion)
}

// ReadKnownFrame is ReadFrame for a service whose highest kind is lastKind. It skips frames of a higher kind, and
// reports the first to the peer.
func (c *Conn) ReadKnownFrame(lastKind Kind) (Kind, []byte, error) {
	for {
		kind, payload, err := c.ReadFrame()
		if kind <= lastKind {
			return kind, payload, err
		}
		if !c.hasSkippedFrame {
			c.hasSkippedFrame = true
			c.sendControl(control{SkippedKind: kind})
		}
	}
}

// FailUnknownMethod answers the call with ErrUnknownMethod.
func (c Call) FailUnknownMethod() {
	c.sendResponse(kindUnknownMethod, func(buffer []byte) []byte {
		return fmt.Appendf(buffer, "method=%d is not offered by service=%s at version=%d",
			c.Method, c.conn.Peer.Service, c.conn.Version)
	}, false)
}

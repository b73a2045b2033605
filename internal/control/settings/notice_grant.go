package settings

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// noticeClaim is that of a grant, with which a caller whose token a node does not know can send it one Document
// as a notice. The grant is of no use for any other Document, nor on a node that has this one.
type noticeClaim struct {
	ClusterID string `json:"cluster_id"`
	Versions
	Digest [sha256.Size]byte `json:"sha256"`
}

// serveGrantRequest returns a grant for the node's Document, and then that Document in compressed form.
func (s *Store) serveGrantRequest() ([]byte, error) {
	if s.env.Guard == nil {
		return nil, errors.New("the cluster runs without security, so a notice needs no grant")
	}
	current := s.current.Load()
	claim, err := json.Marshal(noticeClaim{ClusterID: s.env.Endpoint.GetClusterID(), Versions: current.GetVersions(), Digest: sha256.Sum256(current.getCompressed())})
	return append(codec.AppendBytes(codec.EndFields(nil), s.env.Guard.SignGrant(claim)), current.getCompressed()...), err
}

// serveGrantHolder serves a connection that has presented no credential, but a grant with encodedClaim.
func (s *Store) serveGrantHolder(conn *wire.Conn, encodedClaim []byte) {
	var claim noticeClaim
	if json.Unmarshal(encodedClaim, &claim) != nil || claim.ClusterID != s.env.Endpoint.GetClusterID() || s.GetDocument().GetVersions().Covers(claim.Versions) {
		return
	}
	defer time.AfterFunc(noticeTimeout, conn.Close).Stop()
	wire.ServeCalls(conn, func(call wire.Call) {
		if call.Method != methodNotice || sha256.Sum256(call.Payload) != claim.Digest {
			call.Fail(errors.New("the grant allows only the notice that it was signed for"))
		} else if reply, err := s.serveNotice(call.Payload); err != nil {
			call.Fail(err)
		} else {
			call.Reply(wire.EncodeBytes(reply))
		}
	})
}

package wire

import (
	"fmt"

	"github.com/betterfield/freshpath/internal/protocol/version"
)

// ServiceVersion is the version of the messages of one Service.
type ServiceVersion uint32

// PartitionReadVersion is the first version of ServiceRead with MethodPartition.
const PartitionReadVersion ServiceVersion = 2

// serviceVersions holds the range that this binary supports for each Service. Raise Max for a message that an
// earlier peer cannot skip, and send it only if Conn.Version has reached that. Applications embed the Go client and
// upgrade on their own schedule, so the Min of ServiceClient is independent of the others and of the cluster version.
var serviceVersions = map[Service]version.Range[ServiceVersion]{
	ServiceClient:     {Min: 1, Max: 1},
	ServiceCommit:     {Min: 1, Max: 1},
	ServiceConnector:  {Min: 1, Max: 1},
	ServiceConsensus:  {Min: 1, Max: 1},
	ServiceEscalation: {Min: 1, Max: 1},
	ServiceHeartbeat:  {Min: 1, Max: 1},
	ServiceHotKeys:    {Min: 1, Max: 1},
	ServiceLiveness:   {Min: 1, Max: 1},
	ServiceRead:       {Min: 1, Max: PartitionReadVersion},
	ServiceSettings:   {Min: 1, Max: 1},
	ServiceStream:     {Min: 1, Max: 1},
}

// negotiateVersion sets c.Version from c.Peer. Both ends compute the same result.
func (c *Conn) negotiateVersion() error {
	supported, isFound := serviceVersions[c.Peer.Service], false
	if c.Version, isFound = supported.Negotiate(c.Peer.ServiceVersions); !isFound {
		return fmt.Errorf("%w: for service=%s one end supports versions %v and the other %v; upgrade the older one",
			version.ErrUnsupported, c.Peer.Service, supported, c.Peer.ServiceVersions)
	}
	return nil
}

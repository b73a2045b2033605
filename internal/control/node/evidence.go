package node

import (
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/replication/members"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// claimEvidence calls Options.ClaimEvidence now, or before the node adopts a cluster ID.
func (n *node) claimEvidence() error {
	claim, endpoint := n.options.ClaimEvidence, n.env.Endpoint
	if claim == nil {
		return nil
	}
	if clusterID := endpoint.GetClusterID(); clusterID != "" {
		return claim(clusterID, n.env.Self, false)
	}
	save := endpoint.SaveClusterID
	endpoint.SaveClusterID = func(clusterID string) error {
		if err := claim(clusterID, n.env.Self, true); err != nil {
			return err
		}
		return save(clusterID)
	}
	return nil
}

// getObservation is wire.Endpoint.GetObservation.
func (n *node) getObservation() *wire.Observation {
	document := n.settings.GetDocument()
	observation := &wire.Observation{TopologyVersion: document.GetVersions().Topology, SourceNames: listSourceNames(document.Topology), NodeAddress: n.env.Self.NodeAddress}
	if n.env.Self.Role != topology.RoleSource {
		status := n.getRoleStatus()
		observation.Position, observation.IsStoreClosed = uint64(max(status.AppliedIndex, status.UnservedIndex)), status.IsStoreClosed
	}
	return observation
}

func listSourceNames(placement *topology.Map) (names []string) {
	for _, member := range members.List(placement) {
		names = append(names, member.Name)
	}
	return names
}

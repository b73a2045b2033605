package localcluster

import (
	"context"
	"fmt"
	"slices"

	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/replication/members"
	"github.com/betterfield/freshpath/internal/store/consensus/recovery"
)

// confirmSource makes the call for which a starting member waits in state. The start of a whole cluster is the
// operator's statement about its directory only, so a source with a joined member is left to the operator.
func (c *Cluster) confirmSource(ctx context.Context, member topology.Node, state recovery.State) error {
	if state != recovery.AwaitsInit && state != recovery.AwaitsResume {
		return nil
	}
	document, err := node.FetchSettings(ctx, member.HTTPAddress)
	if err != nil {
		return err
	}
	hasJoinedMember := slices.ContainsFunc(members.List(document.Topology), func(listed topology.Node) bool {
		planned, _ := c.placement.FindNode(listed.Name)
		return planned.NodeAddress != listed.NodeAddress
	})
	if hasJoinedMember || c.options.IsManualInit {
		c.operatorNotice.Do(func() {
			c.options.Logger.Warn("the source waits for the operator",
				"command", state.GetCommand()+" --address "+member.HTTPAddress)
		})
		return nil
	}
	if state == recovery.AwaitsResume {
		return node.ResumeMember(ctx, member.HTTPAddress)
	}
	for _, planned := range c.placement.Nodes {
		clusterID := node.ReadClusterID(c.directory.getDataDirectory(planned.Name))
		if clusterID != "" && planned.Role != topology.RoleSource {
			return fmt.Errorf("%w: %w", errFatal, node.NewEmptiedSourceError(planned.Name, clusterID))
		}
	}
	return node.InitializeMember(ctx, member.HTTPAddress, c.buildInitRequest())
}

func (c *Cluster) buildInitRequest() node.InitRequest {
	request := node.InitRequest{IsStandalone: len(members.List(c.placement)) <= recovery.MaxMinorityVoterCount}
	if c.options.Restore != nil {
		request.SystemRows = c.options.Restore.SystemRows
	}
	return request
}

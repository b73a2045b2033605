package localcluster

import (
	"context"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/replication/members"
	"github.com/betterfield/freshpath/internal/store/atomicfile"
	"github.com/betterfield/freshpath/internal/store/consensus/recovery"
)

// confirmSource makes the call for which a starting member waits in state. The start of a whole cluster is the
// operator's statement about its directory only, so a source with a joined member is left to the operator. So is the
// resumption of a source that is not standalone, because the directory could be a copy from before a growth.
func (c *Cluster) confirmSource(ctx context.Context, member topology.Node, state recovery.State) error {
	if state != recovery.AwaitsInit && state != recovery.AwaitsResume {
		return nil
	}
	hasJoinedMember, err := c.hasJoinedMember(ctx, member)
	if err != nil {
		return err
	}
	if hasJoinedMember || state == recovery.AwaitsResume || c.directory.origin.IsManualInit && c.options.Restore == nil {
		return c.notifyOperator(state.GetCommand() + " --address " + member.HTTPAddress)
	}
	for _, planned := range c.placement.Nodes {
		clusterID := node.ReadClusterID(c.directory.getDataDirectory(planned.Name))
		if clusterID != "" && planned.Role != topology.RoleSource {
			return fmt.Errorf("%w: %w", errFatal, node.NewEmptiedSourceError(planned.Name, clusterID))
		}
	}
	return node.InitializeMember(ctx, member.HTTPAddress, c.buildInitRequest())
}

// hasJoinedMember reports whether the topology of member lists a source member that this directory does not hold.
func (c *Cluster) hasJoinedMember(ctx context.Context, member topology.Node) (bool, error) {
	document, err := node.FetchSettings(ctx, member.HTTPAddress)
	if err != nil {
		return false, err
	}
	return slices.ContainsFunc(members.List(document.Topology), func(listed topology.Node) bool {
		planned, _ := c.placement.FindNode(listed.Name)
		return planned.NodeAddress != listed.NodeAddress
	}), nil
}

// notifyOperator logs command once, and lets ReadWaitingManifest find the cluster.
func (c *Cluster) notifyOperator(command string) error {
	if c.hasNotifiedOperator {
		return nil
	}
	c.hasNotifiedOperator = true
	if c.options.IdentityDirectory != "" {
		command += " --identity-dir " + c.options.IdentityDirectory
	}
	err := atomicfile.WriteJSON(vfs.Default, c.directory.getPrivatePath(waitingManifestFileName), c.buildManifest())
	c.options.Logger.Warn("the source waits for the operator", "command", command)
	return err
}

func (c *Cluster) buildInitRequest() node.InitRequest {
	request := node.InitRequest{IsStandalone: !c.directory.origin.canGrow()}
	if c.options.Restore != nil {
		request.SystemRows = c.options.Restore.SystemRows
	}
	return request
}

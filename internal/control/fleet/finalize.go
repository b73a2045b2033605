package fleet

import (
	"context"
	"fmt"

	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/protocol/version"
)

// FinalizeVersion stores the newest cluster version of the nodes' binaries, and waits until every node has saved it.
// It then replaces the views to which that version gives other rows, which are served meanwhile.
func (f *Fleet) FinalizeVersion(ctx context.Context) error {
	previous := f.Document.GetClusterVersion()
	document, err := f.submitChange(ctx, settings.Change{FinalizesVersion: true, CommandVersion: version.Supported.Max})
	if err != nil {
		return err
	}
	f.Document = document
	if stored := document.GetClusterVersion(); stored == previous {
		f.printLine("the cluster already has version %d, and no running node supports a later one", stored)
	} else {
		f.printLine("stored cluster version %d after commit index %d; older binaries can no longer run",
			stored, document.ClusterVersionIndex)
	}
	if pendingNodes := WaitForConfirmation(ctx, document, f.Timeout); len(pendingNodes) > 0 {
		return fmt.Errorf("%w; these adopt the version once they reach the cluster:\n%s",
			ErrUnconfirmed, formatPendingNodes(pendingNodes))
	}
	f.printLine("all %d nodes have confirmed", len(document.Topology.ListAllNodes()))
	if !document.HasOutdatedViews() {
		return nil
	}
	change := settings.Change{
		ConfigText: &document.ConfigText, ExpectedConfigVersion: document.ConfigVersion, IsReapplied: true,
	}
	if err := f.Apply(ctx, change); err != nil {
		return fmt.Errorf("the version is stored, but views keep their earlier rows until `freshpath config apply`: %w", err)
	}
	return nil
}

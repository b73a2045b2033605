package fleet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/security"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// RevokeCredential is Apply of a revocation. If the source does not store it and ctx has the node identity, each
// node that it reaches takes the revocation by itself. It returns nil only as Apply does.
func (f *Fleet) RevokeCredential(ctx context.Context, name string) error {
	err := f.Apply(ctx, settings.Change{RevokeCredential: name})
	if !errors.Is(err, settings.ErrNotStored) || ctx.Err() != nil {
		return err
	}
	if security.GetAccess(ctx).Token != "" {
		return fmt.Errorf("%w\nthe nodes still accept the token; to revoke it without the source, run the command again with --identity-dir", err)
	}
	// An older Document can have an earlier token under name, and can lack nodes.
	document := fetchLatestDocument(ctx, f.Document, f.Document.Topology.ListAllNodes())
	// The revoked hashes are for a name that the source has revoked before, and that some nodes still accept.
	revocations := &settings.Revocations{Hashes: document.RevokedHashes, CredentialsVersion: max(document.CredentialsVersion, f.Document.CredentialsVersion)}
	for _, credential := range slices.Concat(f.Document.Credentials, document.Credentials) {
		if credential.Name == name {
			revocations.NewHashes = append(revocations.NewHashes, credential.TokenHash)
		}
	}
	nodes := document.Topology.ListAllNodes()
	pendingNodes := make([]PendingNode, len(nodes))
	var calls sync.WaitGroup
	for i, member := range nodes {
		calls.Go(func() {
			if err := settings.SendRevocations(ctx, wire.TCP{}, member, revocations); errors.As(err, new(wire.RemoteError)) {
				pendingNodes[i] = PendingNode{Node: member, Reason: err.Error()}
			} else if err != nil {
				pendingNodes[i] = PendingNode{Node: member, Reason: node.DescribeFailure(err)}
			}
		})
	}
	for _, member := range listRemovedNodes(ctx, document) {
		// A removed node has usually been stopped.
		calls.Go(func() { _ = settings.SendRevocations(ctx, wire.TCP{}, member, revocations) })
	}
	calls.Wait()
	pendingNodes = slices.DeleteFunc(pendingNodes, func(pending PendingNode) bool { return pending.Reason == "" })
	f.printLine("%d of %d nodes have saved the revocation without the source, and refuse the token", len(nodes)-len(pendingNodes), len(nodes))
	if len(pendingNodes) == 0 {
		return err
	}
	return fmt.Errorf("%w\nthese nodes can accept the token until they reach one that has the revocation:\n%s", err, formatPendingNodes(pendingNodes))
}

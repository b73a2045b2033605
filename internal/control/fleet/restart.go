package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// RestartNodes makes each of nodes start its executable again. It restarts nodes of one role with disjoint slots at
// once, up to maxParallel unless that is zero, and only while their alternatives are ready. After each batch it waits
// for readiness and then for pause. It stops at the first node that does not return. It skips the nodes that do not
// answer, and names them in its error.
func (f *Fleet) RestartNodes(ctx context.Context, nodes []topology.Node, maxParallel int, pause time.Duration) error {
	var skippedNodes []PendingNode
	var doneCount int
	for remaining := orderForRestart(ctx, nodes); len(remaining) > 0; {
		var batch []topology.Node
		batch, remaining = takeBatch(remaining, cmp.Or(maxParallel, len(nodes)))
		startedAt, statuses := time.Now(), map[string]node.Status{}
		skippedNodes = append(skippedNodes, findPendingNodes(ctx, batch, newViewComparison(ctx, f.Document.Topology)(
			func(member topology.Node, status node.Status) string {
				statuses[member.Name] = status
				return ""
			}))...)
		batch = slices.DeleteFunc(batch, func(member topology.Node) bool { return statuses[member.Name].Name == "" })
		if len(batch) == 0 {
			continue
		}
		if err := f.restartBatch(ctx, batch, statuses); err != nil {
			return errors.Join(fmt.Errorf("the restart has stopped with %d of %d nodes done: %w", doneCount, len(nodes), err),
				newSkippedNodesError(skippedNodes))
		}
		doneCount += len(batch)
		f.printLine("restarted %s in %.1fs (%d of %d)", formatNames(batch), time.Since(startedAt).Seconds(), doneCount, len(nodes))
		if len(remaining) > 0 && !watch.Sleep(ctx, pause) {
			return context.Cause(ctx)
		}
	}
	return cmp.Or(context.Cause(ctx), newSkippedNodesError(skippedNodes))
}

// newSkippedNodesError returns nil without skippedNodes.
func newSkippedNodesError(skippedNodes []PendingNode) error {
	if len(skippedNodes) == 0 {
		return nil
	}
	return fmt.Errorf("these nodes were skipped, because only a running node can restart itself:\n%s", formatPendingNodes(skippedNodes))
}

// orderForRestart puts the leader last, so that the source has one election.
func orderForRestart(ctx context.Context, nodes []topology.Node) []topology.Node {
	ordered := slices.Clone(nodes)
	for i, member := range nodes {
		if member.Role != topology.RoleSource {
			continue
		}
		if status, _ := node.FetchStatus(ctx, member.HTTPAddress); status.IsLeader() {
			return append(slices.Delete(ordered, i, i+1), member)
		}
	}
	return ordered
}

// takeBatch selects nodes with the role of the first of which none is an alternative of another.
func takeBatch(nodes []topology.Node, maxParallel int) (batch, remaining []topology.Node) {
	for _, candidate := range nodes {
		if len(batch) == 0 || len(batch) < maxParallel && !slices.ContainsFunc(batch, func(member topology.Node) bool {
			return member.Role != candidate.Role || member.Slots.Overlaps(candidate.Slots)
		}) {
			batch = append(batch, candidate)
		} else {
			remaining = append(remaining, candidate)
		}
	}
	return batch, remaining
}

// newReadinessCheck accepts a ready node that is current or, as during a source outage, about as old as the node with
// the status before. Its caller has just fetched that.
func newReadinessCheck(before node.Status) statusCheck {
	fetchedAt := time.Now()
	return func(_ topology.Node, status node.Status) string {
		maxAge := node.CurrentAge
		switch age := before.AgeMilliseconds; {
		case !before.IsReady || before.Role == topology.RoleSource: // An old member does not show that a majority is in contact.
		case age == nil:
			maxAge = freshness.UnknownAge
		case *age > node.CurrentAge.Milliseconds():
			maxAge += time.Duration(*age)*time.Millisecond + time.Since(fetchedAt)
		}
		return describeUnreadyOrOlder(status, maxAge)
	}
}

// restartBatch takes the statuses of batch, by name, which its caller has just fetched.
func (f *Fleet) restartBatch(ctx context.Context, batch []topology.Node, statuses map[string]node.Status) error {
	compareViews, checks := newViewComparison(ctx, f.Document.Topology), map[string]statusCheck{}
	for _, member := range batch {
		checks[member.Name] = compareViews(newReadinessCheck(statuses[member.Name]))
	}
	for _, member := range batch {
		alternatives, neededCount := listAlternatives(f.Document.Topology, member)
		if len(alternatives) < neededCount {
			f.printLine("the topology has too few alternatives to %s, so its restart interrupts the service", member.Name)
		}
		if pendingNodes := waitForStatuses(ctx, alternatives, f.Timeout, max(0, len(alternatives)-neededCount), checks[member.Name]); len(pendingNodes) > 0 {
			return fmt.Errorf("too few ready nodes would remain without %s:\n%s", member.Name, formatPendingNodes(pendingNodes))
		}
	}
	for _, member := range batch {
		if err := settings.RequestRestart(ctx, wire.TCP{}, member); err != nil {
			return fmt.Errorf("%s: %w", member.Name, err)
		}
	}
	if pendingNodes := waitForStatuses(ctx, batch, f.Timeout, 0, func(member topology.Node, status node.Status) string {
		if status.StartID == statuses[member.Name].StartID {
			return "it has not stopped"
		} else if status.IsWarming() {
			return "it is still loading its hot keys"
		}
		return checks[member.Name](member, status)
	}); len(pendingNodes) > 0 {
		return fmt.Errorf("these nodes are not ready after %v:\n%s", f.Timeout, formatPendingNodes(pendingNodes))
	}
	return nil
}

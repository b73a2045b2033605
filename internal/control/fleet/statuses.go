package fleet

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
)

// PendingNode is a node that has not reached an expected state.
type PendingNode struct {
	topology.Node
	Reason string
}

func formatPendingNodes(pendingNodes []PendingNode) string {
	var lines []string
	for _, pending := range pendingNodes {
		lines = append(lines, fmt.Sprintf("  %s: %s", pending.Name, pending.Reason))
	}
	return strings.Join(lines, "\n")
}

// statusCheck returns why a node's status is not as expected, or "". Calls do not overlap.
type statusCheck func(topology.Node, node.Status) string

// findPendingNodes fetches the status of each of nodes once.
func findPendingNodes(ctx context.Context, nodes []topology.Node, check statusCheck) []PendingNode {
	return waitForStatuses(ctx, nodes, 0, 0, check)
}

// waitForStatuses returns nil once all but toleratedCount of nodes have passed check, and the others at
// timeout. It polls each node by itself, so a silent one does not hold up the rest.
func waitForStatuses(ctx context.Context, nodes []topology.Node, timeout time.Duration, toleratedCount int, check statusCheck) []PendingNode {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mutex sync.Mutex
	reasons, pendingCount, deadline := make([]string, len(nodes)), len(nodes), time.Now().Add(timeout)
	pollNode := func(i int) (hasPassed bool) {
		status, err := node.FetchStatus(ctx, nodes[i].HTTPAddress)
		mutex.Lock()
		defer mutex.Unlock()
		switch {
		case pendingCount <= toleratedCount:
			return true
		case err != nil:
			reasons[i] = node.DescribeFailure(err)
		case status.Name != nodes[i].Name:
			reasons[i] = fmt.Sprintf("node %s answers at its address", status.Name)
		default:
			reasons[i] = check(nodes[i], status)
		}
		if reasons[i] == "" {
			if pendingCount--; pendingCount <= toleratedCount {
				cancel()
			}
		}
		return reasons[i] == ""
	}
	var pollers sync.WaitGroup
	for i := range nodes {
		pollers.Go(func() {
			for delay := minPollInterval; !pollNode(i) && time.Now().Before(deadline) && watch.Sleep(ctx, delay); {
				delay = min(2*delay, maxPollInterval)
			}
		})
	}
	pollers.Wait()
	var pendingNodes []PendingNode
	for i, reason := range reasons {
		if reason != "" && pendingCount > toleratedCount {
			pendingNodes = append(pendingNodes, PendingNode{Node: nodes[i], Reason: reason})
		}
	}
	return pendingNodes
}

// WaitForConfirmation returns the nodes of document that do not serve with it, or a later one, within timeout.
func WaitForConfirmation(ctx context.Context, document *settings.Document, timeout time.Duration) []PendingNode {
	return waitForStatuses(ctx, document.Topology.ListAllNodes(), timeout, 0, func(_ topology.Node, status node.Status) string {
		switch {
		case status.Covers(document.GetVersions()):
			return ""
		case status.SettingsError != "":
			return status.SettingsError
		}
		return "it has " + status.Describe()
	})
}

// newViewComparison returns a function that gives a check the statuses of one node.ViewComparison.
func newViewComparison(ctx context.Context, placement *topology.Map) func(statusCheck) statusCheck {
	var views node.ViewComparison
	return func(check statusCheck) statusCheck {
		return func(member topology.Node, status node.Status) string {
			return check(member, views.AdjustAge(ctx, placement, member, status))
		}
	}
}

func describeUnready(_ topology.Node, status node.Status) string {
	return describeUnreadyOrOlder(status, node.CurrentAge)
}

// describeUnreadyOrOlder accepts an unknown age only if maxAge is freshness.UnknownAge.
func describeUnreadyOrOlder(status node.Status, maxAge time.Duration) string {
	switch {
	case !status.IsReady:
		return "not ready: " + status.DescribeWait()
	case maxAge == freshness.UnknownAge:
	case status.AgeMilliseconds == nil:
		return "its age is unknown"
	case *status.AgeMilliseconds > maxAge.Milliseconds():
		return fmt.Sprintf("it lags by %d ms", *status.AgeMilliseconds)
	}
	return ""
}

// checkReadiness refuses to route to a node that is not ready, and to give up a ready node whose
// alternatives are not, or a builder whose alternatives lack a view that it serves.
func checkReadiness(ctx context.Context, previous, next *topology.Map) error {
	compareViews := newViewComparison(ctx, previous)
	activatedNodes := slices.DeleteFunc(listDeactivatedNodes(next, previous), func(member topology.Node) bool {
		return member.Role == topology.RoleSource
	})
	if pendingNodes := findPendingNodes(ctx, activatedNodes, compareViews(describeUnready)); len(pendingNodes) > 0 {
		return fmt.Errorf("these nodes would be used before they are ready; start them first, or pass --force:\n%s", formatPendingNodes(pendingNodes))
	}
	deactivatedNodes, checks := listDeactivatedNodes(previous, next), map[string]statusCheck{}
	findPendingNodes(ctx, deactivatedNodes, compareViews(func(member topology.Node, status node.Status) string {
		// A source member that lags is no part of the majority, but any other node still answers reads.
		if status.IsCurrent() || status.IsReady && member.Role != topology.RoleSource {
			checks[member.Name] = compareViews(newReadinessCheck(status))
		} else if viewAges := status.ListViewAges(); member.Role == topology.RoleView && len(viewAges) > 0 {
			checks[member.Name] = newServedViewsCheck(viewAges)
		}
		return ""
	}))
	for _, deactivatedNode := range deactivatedNodes {
		if checks[deactivatedNode.Name] == nil {
			continue
		}
		alternatives, neededCount := listAlternatives(next, deactivatedNode)
		pendingNodes := findPendingNodes(ctx, alternatives, checks[deactivatedNode.Name])
		if len(pendingNodes) > 0 && len(alternatives)-len(pendingNodes) < neededCount {
			return fmt.Errorf("too few ready nodes would remain without %s; repair these first, or pass --force:\n%s",
				deactivatedNode.Name, formatPendingNodes(pendingNodes))
		}
	}
	if previous.HasHead() && !next.HasHead() {
		if err := checkShardReplicas(ctx, previous, next); err != nil {
			return err
		}
	}
	return checkMovedSlots(ctx, previous, next)
}

// newServedViewsCheck accepts a builder, ready or not, that serves each view of viewAges at about that age.
func newServedViewsCheck(viewAges map[string]time.Duration) statusCheck {
	fetchedAt := time.Now()
	return func(_ topology.Node, status node.Status) string {
		actualAges := status.ListViewAges()
		for _, name := range slices.Sorted(maps.Keys(viewAges)) {
			if age, isServed := actualAges[name]; !isServed {
				return "it does not serve view " + name
			} else if age > viewAges[name]+time.Since(fetchedAt)+node.CurrentAge {
				return fmt.Sprintf("view %s lags by %d ms", name, age.Milliseconds())
			}
		}
		return ""
	}
}

// checkShardReplicas refuses to give up the last head unless each slot keeps a ready replica.
func checkShardReplicas(ctx context.Context, previous, next *topology.Map) error {
	for _, part := range next.DivideByReplicas(keyspace.AllSlots) {
		holders := slices.DeleteFunc(next.ListHolders(topology.RoleReplica, part), func(holder topology.Node) bool {
			before, _ := previous.FindNode(holder.Name)
			return !before.Slots.Covers(part)
		})
		if pendingNodes := waitForStatuses(ctx, holders, 0, len(holders)-1, describeUnready); len(pendingNodes) > 0 {
			return fmt.Errorf("without a head, no ready replica would hold the slots %s; repair one first, or pass --force:\n%s",
				part, formatPendingNodes(pendingNodes))
		}
	}
	return nil
}

// checkMovedSlots refuses to move slots from a ready node of a role and region to nodes of which none is ready.
func checkMovedSlots(ctx context.Context, previous, next *topology.Map) error {
	isPeer := func(a, b *topology.Node) bool { return a.Role == b.Role && a.Region == b.Region }
	moved := next.SelectNodes(func(after *topology.Node) bool {
		before, isFound := previous.FindNode(after.Name)
		return isFound && before.Slots != after.Slots
	})
	affected := next.SelectNodes(func(member *topology.Node) bool {
		return slices.ContainsFunc(moved, func(other topology.Node) bool { return isPeer(member, &other) })
	})
	unready := findPendingNodes(ctx, affected, func(_ topology.Node, status node.Status) string {
		return describeUnreadyOrOlder(status, freshness.UnknownAge)
	})
	for _, pending := range unready {
		isReadyHolder := func(member *topology.Node) bool {
			return isPeer(member, &pending.Node) && member.Slots.Overlaps(pending.Slots) &&
				!slices.ContainsFunc(unready, func(other PendingNode) bool { return other.Name == member.Name })
		}
		if len(next.SelectNodes(isReadyHolder)) == 0 && len(previous.SelectNodes(isReadyHolder)) > 0 {
			return fmt.Errorf("no ready node would hold the slots %s; repair or remove this node first:\n%s", pending.Slots, formatPendingNodes([]PendingNode{pending}))
		}
	}
	return nil
}

// listAlternatives returns the other active nodes that can do the work of member, and how many of them must be ready.
func listAlternatives(placement *topology.Map, member topology.Node) (alternatives []topology.Node, neededCount int) {
	alternatives = placement.SelectNodes(func(other *topology.Node) bool {
		return other.Name != member.Name && other.Role == member.Role && other.Slots.Covers(member.Slots) && (other.IsHead || !member.IsHead)
	})
	if member.Role == topology.RoleSource {
		return alternatives, len(listSources(placement))/2 + 1
	}
	if local := slices.DeleteFunc(slices.Clone(alternatives), func(other topology.Node) bool { return other.Region != member.Region }); len(local) > 0 {
		alternatives = local
	}
	return alternatives, 1
}

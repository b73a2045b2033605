package fleet

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/transport/discovery"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	// leaseDelay outlasts the leases of watches, HTTP caches and a Go client's local cache, on a clock that a time daemon
	// slews by 10%.
	leaseDelay = max(freshness.LimitsLease, discovery.LocalCacheLease) * 11 / 10
	// minConfirmationTimeout is how long a change with a shorter fence delay still waits for confirmations, so that a
	// busy node is not reported as fenced.
	minConfirmationTimeout = 10 * time.Second
)

// fence is the time from which no node serves a client under the settings from before a change, confirmed or not.
type fence struct {
	clock  clock.Clock
	endsAt clock.Time
}

// startFence must follow the commit of the change.
func startFence(delay time.Duration) fence {
	systemClock := clock.NewSystem()
	// The margin covers the drift of this clock and of the source's.
	return fence{clock: systemClock, endsAt: systemClock.Now().Add(delay + delay/100)}
}

func (f fence) computeRemainder() time.Duration { return f.endsAt.Sub(f.clock.Now()) }

func (f fence) formatRemainder() string {
	return (f.computeRemainder().Truncate(time.Second) + time.Second).String()
}

// waitUntilInForce returns nil once every node has confirmed change, which f.Document includes, or is fenced by it.
func (f *Fleet) waitUntilInForce(ctx context.Context, change *settings.Change) error {
	document, timeout := f.Document, f.Timeout
	delay, isFenced := document.ComputeFenceDelay(change)
	oldLimits := startFence(delay)
	if isFenced {
		timeout = min(timeout, max(oldLimits.computeRemainder(), minConfirmationTimeout))
	}
	mayWaitForFence := isFenced && oldLimits.computeRemainder() <= f.Timeout
	pendingNodes, nodeCount := WaitForConfirmation(ctx, document, timeout), len(document.Topology.ListAllNodes())
	f.printLine("%d of %d nodes have confirmed", nodeCount-len(pendingNodes), nodeCount)
	var removedNodes []topology.Node
	if change.ConfigText != nil || change.RevokeCredential != "" {
		removedNodes = listRemovedNodes(ctx, document)
	}
	suspendedNodes, silentNodes := sendNotices(ctx, document, pendingNodes, removedNodes)
	for _, member := range silentNodes {
		// Only a cache answers under a configuration, but an admin token can export the rows of the other roles.
		if member.Role == topology.RoleCache || change.RevokeCredential != "" {
			pendingNodes = append(pendingNodes, PendingNode{Node: member, Reason: fmt.Sprintf(
				"removed and not reached; if it no longer runs, declare that with `freshpath topology forget %s`", member.Name)})
		}
	}
	if len(suspendedNodes) > 0 {
		f.printLine("removed but still running, and serving no client without this change: %s",
			formatNames(suspendedNodes))
	}
	// An interrupted run can have stored the change, so the previous Document does not show what clients hold.
	if change.ConfigText != nil && !watch.Sleep(ctx, leaseDelay) {
		return context.Cause(ctx)
	}
	for mayWaitForFence && len(pendingNodes) > 0 && oldLimits.computeRemainder() > 0 {
		if !watch.Sleep(ctx, oldLimits.computeRemainder()) {
			return context.Cause(ctx)
		}
	}
	hasPassed := isFenced && oldLimits.computeRemainder() <= 0
	switch listing := formatPendingNodes(pendingNodes); {
	case len(pendingNodes) == 0:
	case hasPassed:
		f.printLine("the old limits have passed, so these serve no client until they have the change:\n%s", listing)
	case isFenced:
		return fmt.Errorf("%w, so the change is pending for up to %s; until then these can serve under the old "+
			"settings, unless they reach the cluster:\n%s", ErrUnconfirmed, oldLimits.formatRemainder(), listing)
	default:
		return fmt.Errorf("%w; these adopt the settings once they reach the cluster:\n%s", ErrUnconfirmed, listing)
	}
	return nil
}

// listRemovedNodes returns the nodes that may still run after their removal. It returns none unless ctx has a
// cluster ID, because another cluster can have their addresses.
func listRemovedNodes(ctx context.Context, document *settings.Document) []topology.Node {
	if wire.GetExpectedClusterID(ctx) == "" {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(document.RemovedNodes), func(member topology.Node) bool { return member.State == topology.StateStopped })
}

// showsAbsentNode reports whether err is an answer that no node of the cluster runs at an address.
func showsAbsentNode(err error) bool {
	lookupFailure, isLookupFailure := errors.AsType[*net.DNSError](err)
	return errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, wire.ErrClusterMismatch) || isLookupFailure && lookupFailure.IsNotFound
}

// sendNotices reaches the nodes that are cut off from the cluster, but not from its clients. It adds the effect to the
// Reason of each of pendingNodes, and returns those of removedNodes that are suspended, and those whose
// address is silent.
func sendNotices(
	ctx context.Context, document *settings.Document, pendingNodes []PendingNode, removedNodes []topology.Node,
) (suspendedNodes, silentNodes []topology.Node) {
	notice := settings.NewNotice(document)
	signers := slices.DeleteFunc(listSources(document.Topology), func(member topology.Node) bool {
		return slices.ContainsFunc(pendingNodes, func(pending PendingNode) bool { return pending.Name == member.Name })
	})
	fetchSignedNotice := sync.OnceValues(func() (signed settings.Notice, err error) {
		err = errors.New("no source member has confirmed")
		for _, signer := range signers {
			if signed, err = settings.FetchSignedNotice(ctx, wire.TCP{}, signer); err == nil {
				break
			}
		}
		return signed, err
	})
	// The Reason of a node that the notice does not reach stays as it is.
	notifyNode := func(pending *PendingNode) (isSuspended, isSilent bool) {
		isSuspended, err := settings.SendNotice(ctx, wire.TCP{}, pending.Node, notice)
		if errors.Is(err, wire.ErrUnauthorized) {
			pending.Reason = "it has yet to learn of this token"
			var signed settings.Notice
			if signed, err = fetchSignedNotice(); err == nil {
				isSuspended, err = settings.SendNotice(ctx, wire.TCP{}, pending.Node, signed)
			}
			if err != nil {
				pending.Reason += ", and can keep its old budgets and tokens; " +
					"to stop that, run the command again with --identity-dir"
			}
		}
		if isSuspended {
			pending.Reason += ", and serves no client until then"
		}
		return isSuspended, err != nil && !showsAbsentNode(err)
	}
	var calls sync.WaitGroup
	for i := range pendingNodes {
		calls.Go(func() { notifyNode(&pendingNodes[i]) })
	}
	isSuspended, isSilent := make([]bool, len(removedNodes)), make([]bool, len(removedNodes))
	for i, member := range removedNodes {
		calls.Go(func() { isSuspended[i], isSilent[i] = notifyNode(&PendingNode{Node: member}) })
	}
	calls.Wait()
	for i, member := range removedNodes {
		if isSuspended[i] {
			suspendedNodes = append(suspendedNodes, member)
		} else if isSilent[i] {
			silentNodes = append(silentNodes, member)
		}
	}
	return suspendedNodes, silentNodes
}

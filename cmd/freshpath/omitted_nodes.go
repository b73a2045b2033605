package main

import (
	"context"
	"errors"
	"net"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

func hasCurrentRows(status node.Status) bool {
	return status.AgeMilliseconds != nil && *status.AgeMilliseconds < time.Second.Milliseconds()
}

func isNetworkTimeout(err error) bool {
	failure, isNetworkError := errors.AsType[net.Error](err)
	return isNetworkError && failure.Timeout()
}

// findOmittedNodes returns the Status.OmittedNodes that may be running. It asks the node at --address, and the
// source members and replicas of listedNodes. It returns none if one of those is current, because the source then
// works.
func (f fleetFlags) findOmittedNodes(ctx context.Context, listedNodes []topology.Node) (omittedNodes []topology.Node) {
	var addresses []string
	for _, member := range listedNodes {
		if member.Role == topology.RoleSource || member.Role == topology.RoleReplica {
			addresses = append(addresses, member.HTTPAddress)
		}
	}
	if f.Dir == "" {
		addresses = append(addresses, f.getAddress())
	}
	reporters, _ := node.FetchStatuses(ctx, addresses)
	if slices.ContainsFunc(reporters, hasCurrentRows) {
		return nil
	}
	var candidates []topology.Node
	var candidateAddresses, clusterIDs []string
	for _, reporter := range reporters {
		for _, member := range reporter.OmittedNodes {
			isSame := func(other topology.Node) bool {
				return other.Name == member.Name && other.HTTPAddress == member.HTTPAddress
			}
			if !slices.ContainsFunc(listedNodes, isSame) && !slices.ContainsFunc(candidates, isSame) {
				candidates, candidateAddresses = append(candidates, member), append(candidateAddresses, member.HTTPAddress)
				clusterIDs = append(clusterIDs, reporter.ClusterID)
			}
		}
	}
	statuses, failures := node.FetchStatuses(ctx, candidateAddresses)
	for i, member := range candidates {
		// Another node, also of another cluster, can have the address by now.
		isRunning := statuses[i].Name == member.Name && statuses[i].ClusterID == clusterIDs[i]
		withheld := node.FindUnverifiedTokenError(failures[i])
		if isRunning || withheld != nil && withheld.ClusterID == clusterIDs[i] || isNetworkTimeout(failures[i]) {
			omittedNodes = append(omittedNodes, member)
		}
	}
	return omittedNodes
}

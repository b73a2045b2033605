package settings

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/security"
)

func suggestForce(risks []string) error {
	if len(risks) == 0 {
		return nil
	}
	return fmt.Errorf("%s; --force accepts that", strings.Join(risks, "; "))
}

// listConfigRisks names what a running client or session would not survive.
func listConfigRisks(previous, next *config.Config, placement *topology.Map) (risks []string) {
	for _, before := range previous.Tables {
		var effect string
		switch after := next.FindTable([]byte(before.Name)); {
		case after == nil:
			effect = "is in no path any more, so its keys become invalid"
		case before.View == nil && after.View != nil:
			effect = "becomes a view, so its rows are hidden and writes to it fail"
		case before.View != nil && after.View == nil:
			effect = "stops being a view, so its rows vanish"
		case before.Path.Name != after.Path.Name:
			effect = fmt.Sprintf("moves from path %s to path %s, so other credentials may read it, and callers that pass their own floors can read it backwards", before.Path.Name, after.Path.Name)
		default:
			continue
		}
		risks = append(risks, fmt.Sprintf("table %s %s", before.Name, effect))
	}
	for _, after := range next.Tables {
		if after.View != nil && previous.FindTable([]byte(after.Name)) == nil && !placement.HasRole(topology.RoleView) {
			risks = append(risks, fmt.Sprintf("view %s is new, and the topology has no view builder", after.Name))
		}
	}
	return risks
}

// listAccessRisks names the new paths that credentials have kept from an earlier path of the same name.
func listAccessRisks(previous, next *config.Config, credentials []security.Credential) (risks []string) {
	for _, path := range next.Paths {
		var names []string
		for _, credential := range credentials {
			if slices.Contains(credential.Read, path.Name) || slices.Contains(credential.Write, path.Name) {
				names = append(names, credential.Name)
			}
		}
		if len(names) > 0 && previous.FindPath(path.Name) == nil {
			risks = append(risks, fmt.Sprintf("path %s is new, and credentials %v have access to it from an earlier path of that name", path.Name, names))
		}
	}
	return risks
}

// checkSourceChange keeps the members that hold the data listed. Caches reach only listed members,
// and listed members that are all empty would start a new cluster.
func checkSourceChange(previous, next *topology.Map, voters []string) error {
	listNames := func(placement *topology.Map) (names []string) {
		for _, member := range placement.ListHolders(topology.RoleSource, keyspace.AllSlots) {
			names = append(names, member.Name)
		}
		return names
	}
	subtractNames := func(names, excluded []string) []string {
		return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(excluded, name) })
	}
	before, after := listNames(previous), listNames(next)
	newNames := subtractNames(after, voters)
	if voters == nil {
		voters, newNames = before, nil
	}
	removedVoters := subtractNames(voters, after)
	switch {
	case len(subtractNames(removedVoters, subtractNames(voters, before))) == 0:
		return nil
	case 2*len(removedVoters) > len(voters):
		return fmt.Errorf("it removes the source members %v, more than half of the voters %v; replace members one at a time", removedVoters, voters)
	case len(newNames) > 0:
		return fmt.Errorf("it removes the source members %v while %v have not caught up; add members first, and remove others once the new ones vote", removedVoters, newNames)
	}
	return nil
}

// checkVoterRemoval keeps a working voter while one that stays is down or recovering.
func checkVoterRemoval(database Database, previous, next *topology.Map, voters []string) error {
	isListed := func(placement *topology.Map, name string) bool {
		_, isFound := placement.FindNode(name)
		return isFound
	}
	removedNames := slices.DeleteFunc(slices.Clone(voters), func(name string) bool { return !isListed(previous, name) || isListed(next, name) })
	group, hasVoters := database.(interface{ ListUnhealthyVoters() ([]string, error) })
	if !hasVoters || len(removedNames) == 0 {
		return nil
	}
	unhealthyNames, err := group.ListUnhealthyVoters()
	if err != nil {
		return fmt.Errorf("%w: %w", errRetryable, err)
	}
	removedNames = slices.DeleteFunc(removedNames, func(name string) bool { return slices.Contains(unhealthyNames, name) })
	unhealthyNames = slices.DeleteFunc(unhealthyNames, func(name string) bool { return !isListed(next, name) })
	if len(removedNames) > 0 && len(unhealthyNames) > 0 {
		return fmt.Errorf("it removes the source members %v while %v have not caught up; repair or remove those first", removedNames, unhealthyNames)
	}
	return nil
}

// checkNodeChanges refuses what a running process cannot follow.
func checkNodeChanges(previous, next *topology.Map) (err error) {
	for _, after := range next.ListAllNodes() {
		switch before, isFound := previous.FindNode(after.Name); {
		case !isFound:
		case before.Role != after.Role || before.Region != after.Region:
			err = errors.Join(err, fmt.Errorf("node %s changes its role or region; add a node with another name", after.Name))
		case (before.State == topology.StateActive || after.State == topology.StateActive) &&
			(before.NodeAddress != after.NodeAddress || before.HTTPAddress != after.HTTPAddress || before.RESPAddress != after.RESPAddress):
			err = errors.Join(err, fmt.Errorf("node %s changes an address while it is active; drain or replace it", after.Name))
		}
	}
	return err
}

// listTopologyRisks names what would be unavailable, at least until nodes have rebuilt their data.
func listTopologyRisks(previous, next *topology.Map) (risks []string) {
	hasData := func(after topology.Node) bool {
		before, isFound := previous.FindNode(after.Name)
		return isFound && before.Slots == after.Slots
	}
	isHeadWithData := func(node topology.Node) bool { return node.IsHead && hasData(node) }
	if next.HasHead() && !slices.ContainsFunc(next.Nodes, isHeadWithData) {
		risks = append(risks, "every head replica is new, so none has the data yet")
	}
	for _, part := range previous.DivideByReplicas(keyspace.AllSlots) {
		if !next.HasHead() && !slices.ContainsFunc(next.Nodes, func(after topology.Node) bool {
			before, _ := previous.FindNode(after.Name)
			return after.Role == topology.RoleReplica && before.Slots.Covers(part) && after.Slots.Overlaps(part)
		}) {
			risks = append(risks, fmt.Sprintf("every replica of the slots %s is new, so none has the data yet", part))
			break
		}
	}
	for _, shard := range next.ListShards(topology.RoleCache, "") {
		if previous.HasRole(topology.RoleView) && !slices.ContainsFunc(next.ListHolders(topology.RoleView, shard), hasData) {
			risks = append(risks, fmt.Sprintf("no view builder that has built the slots %s remains, so their views are refused", shard))
			break
		}
	}
	for _, region := range previous.ListRegions() {
		if previous.ListShards(topology.RoleCache, region) != nil && next.ListShards(topology.RoleCache, region) == nil {
			risks = append(risks, fmt.Sprintf("region %s loses its last cache, so its clients have none to use", region))
		}
	}
	return risks
}

package localcluster

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/betterfield/freshpath/internal/config/yamlfile"
	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
)

const (
	leaderSelector = "leader"
	// electionTimeout is how long `leader` waits for the source to have one.
	electionTimeout = 10 * time.Second
	// leaderQueryTimeout is how long a paused member can hold up the search.
	leaderQueryTimeout = 500 * time.Millisecond
)

// targets are the nodes that an Action names.
type targets struct {
	names []string
	// receivers are those of Action.To.
	receivers []string
	// leaders are the nodes for which `leader` stood, if the action used it.
	leaders []string
}

func (c *Cluster) resolveTargets(ctx context.Context, action Action) (resolved targets, err error) {
	if action.Kind == ActionHeal {
		return targets{}, nil
	}
	findLeaders := func() (_ []string, err error) {
		if resolved.leaders == nil {
			resolved.leaders, err = c.findLeaders(ctx, action)
		}
		return resolved.leaders, err
	}
	resolved.names, err = selectNames(c.placement, action.Nodes, findLeaders)
	if err == nil && action.Kind == ActionDelay {
		resolved.receivers, err = selectNames(c.placement, action.To, findLeaders)
	}
	return resolved, err
}

// selectNames returns the sorted union of a comma-separated list of names, roles, regions or "leader".
func selectNames(placement *topology.Map, selectors string, findLeaders func() ([]string, error)) ([]string, error) {
	var names []string
	for selector := range strings.SplitSeq(strings.ToLower(selectors), ",") {
		selector = strings.TrimSpace(selector)
		if selector == leaderSelector {
			leaders, err := findLeaders()
			if err != nil {
				return nil, err
			}
			names = append(names, leaders...)
			continue
		}
		matches := placement.SelectNodes(func(member *topology.Node) bool {
			return selector == member.Name || selector == string(member.Role) || selector == member.Region
		})
		// A cluster may have no view builders or gateways, and a list that includes their role still works there.
		if len(matches) == 0 && selector != "" && selector != string(topology.RoleView) && selector != string(topology.RoleGateway) {
			return nil, fmt.Errorf("%q is no node, role or region of this cluster; %s", selector, yamlfile.SuggestName(selector, listSelectors(placement)))
		}
		for _, match := range matches {
			names = append(names, match.Name)
		}
	}
	if len(names) == 0 {
		return nil, fmt.Errorf("%q names no node of this cluster", selectors)
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

func listSelectors(placement *topology.Map) []string {
	selectors := []string{leaderSelector}
	var names []string
	for _, member := range placement.Nodes {
		selectors, names = append(selectors, string(member.Role), member.Region), append(names, member.Name)
	}
	slices.Sort(selectors)
	return append(slices.Compact(selectors), names...)
}

// findLeaders resolves `leader`. A paused or cut-off leader is soon replaced, so in the action that
// ends such a fault the word stands for the nodes that it stood for when the fault began.
func (c *Cluster) findLeaders(ctx context.Context, action Action) ([]string, error) {
	var former []string
	c.mutex.Lock()
	if action.Kind == ActionResume {
		former = slices.Clone(c.formerLeaders[ActionPause])
	} else if action.Kind == ActionPartition && action.End || action.Kind == ActionSlow && action.Fraction == 1 {
		former = slices.Clone(c.formerLeaders[action.Kind])
	}
	c.mutex.Unlock()
	if len(former) > 0 {
		return former, nil
	}
	ctx, cancel := context.WithTimeout(ctx, electionTimeout)
	defer cancel()
	for {
		if leader := queryLeader(ctx, c.placement); leader != "" {
			return []string{leader}, nil
		}
		if !watch.Sleep(ctx, readinessPollInterval) {
			return nil, errors.New("no source member of this supervisor leads; `freshpath status` shows the leader, or what the members wait for")
		}
	}
}

// queryLeader returns the member of placement that leads in the highest term that any member reports, or "".
func queryLeader(ctx context.Context, placement *topology.Map) (leader string) {
	ctx, cancel := context.WithTimeout(ctx, leaderQueryTimeout)
	defer cancel()
	var addresses []string
	for _, member := range placement.Nodes {
		if member.Role == topology.RoleSource {
			addresses = append(addresses, member.HTTPAddress)
		}
	}
	statuses, _ := node.FetchStatuses(ctx, addresses)
	highestTerm := 0.0
	for _, status := range statuses {
		term, _ := status.Details["term"].(float64)
		if term > highestTerm {
			highestTerm, leader = term, ""
		}
		if term == highestTerm && status.IsLeader() {
			leader = status.Name
		}
	}
	return leader
}

func (c *Cluster) recordLeader(kind ActionKind, resolved *targets) {
	c.formerLeaders[kind] = append(c.formerLeaders[kind], resolved.leaders...)
}

func (c *Cluster) forgetLeaders(kind ActionKind, names []string) {
	c.formerLeaders[kind] = slices.DeleteFunc(c.formerLeaders[kind], func(name string) bool { return slices.Contains(names, name) })
}

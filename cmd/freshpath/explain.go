package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/diagnosis"
	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

// explainReadTimeout exceeds the 3 s within which a running cache answers.
type explainCommand struct {
	Key string `arg:"" help:"Such as 'price:{s12}:sku881'."`
	fleetFlags
	Region string        `help:"Read in this region (default: that of --address, or of the first cache)."`
	Budget time.Duration `help:"Tighten the budget of the key's path."`
	After  uint64        `help:"The session's floor: an as_of or a commit index." placeholder:"N"`
}

func (c *explainCommand) Validate() error {
	if c.Budget != 0 && c.Budget < time.Millisecond {
		return fmt.Errorf("--budget=%v must be at least 1ms", c.Budget)
	}
	return nil
}

func (c *explainCommand) Run(ctx context.Context) error {
	document, err := c.fetchDocument(ctx)
	if err != nil {
		return err
	}
	configuration, err := document.ParseConfig()
	if err != nil {
		return err
	}
	table, err := configuration.ResolveKey([]byte(c.Key))
	if err == nil {
		err = table.CheckKey([]byte(c.Key))
	}
	if err != nil {
		return err
	}
	slot, region := keyspace.ComputeSlot([]byte(c.Key)), c.selectRegion(document.Topology)
	assignments := document.Topology.ListAssignments(region)
	index := slices.IndexFunc(assignments, func(assignment topology.Assignment) bool { return assignment.Slots.Contains(slot) })
	if index < 0 {
		return fmt.Errorf("region=%q has no cache for slot=%d", region, slot)
	}
	fleet, _ := node.SurveyFleet(ctx, configuration, document.Topology.Nodes)
	output, limits := newTextTable(os.Stdout), table.Path.Limits
	if c.Budget > 0 {
		limits = limits.TightenBudget(c.Budget)
	}
	output.printLine("%s: path %s, budget %v, policy %s, slot %d, region %s\n", formatValue(true, []byte(c.Key)), table.Path.Name, limits.Budget, table.Path.Policy, slot, region)
	// Clients try the slot's owner first, and then the rest of its group.
	for _, member := range assignments[index].Caches {
		if cache := fleet.FindNode(member.Name); cache.Failure != "" {
			output.printLine("Skipped %s: %s\n", cache.Name, cache.Failure)
		} else {
			return cmp.Or(c.explainRead(ctx, output, fleet, cache, table, limits.Budget), output.Flush())
		}
	}
	output.printFindings(fleet.Findings)
	return cmp.Or(output.Flush(), fmt.Errorf("no cache of region=%s answers for slot=%d: --region selects another", region, slot))
}

func (c *explainCommand) selectRegion(placement *topology.Map) string {
	address := trimSchemes([]string{c.Address})[0]
	candidates := slices.Concat(
		placement.SelectNodes(func(member *topology.Node) bool { return member.HTTPAddress == address }),
		placement.SelectNodes(func(member *topology.Node) bool { return member.Role == topology.RoleCache }), placement.Nodes)
	return cmp.Or(c.Region, candidates[0].Region)
}

func (c *explainCommand) explainRead(ctx context.Context, output textTable, fleet *diagnosis.Fleet, cache *diagnosis.Node, table *config.Table, budget time.Duration) error {
	route := fleet.TraceRoute(cache, table)
	printRoute(output, route, budget)
	result, err := node.Probe{Table: table, Key: c.Key, After: c.After, Budget: c.Budget}.ReadFrom(ctx, cache.HTTPAddress)
	streamAge := route[len(route)-1].Age
	age, ttl := time.Duration(result.AgeMilliseconds)*time.Millisecond, time.Duration(result.TTLMilliseconds)*time.Millisecond
	switch {
	case err != nil:
		err = fmt.Errorf("read the key from %s: %w", cache.Name, err)
	case result.Status == freshness.StatusRefused.String():
		output.printLine("Read: refused: %s", result.Reason)
	default:
		output.printLine("Read: %s, age %v, budget left %v, found=%t version=%d as_of=%d", result.Status, age, ttl, result.Found, result.Version, result.AsOf)
		if result.Status == freshness.StatusDegraded.String() {
			output.printLine("No layer has a value within budget=%v less the delivery reserve, so policy degrade labels it, up to max_stale=%v.", budget, table.Path.Limits.MaxStale)
		} else if streamAge > diagnosis.Age(budget) {
			output.printLine("The stream is past the budget, so the cache fetched the key from a younger node or from the source.")
		}
	}
	state := fleet.Paths[slices.IndexFunc(fleet.Paths, func(state diagnosis.PathState) bool {
		return state.Path == table.Path.Name && state.Region == cache.Region
	})]
	output.printLine("Path: %s. Clients affected: %s.", strings.TrimSpace(state.State.String()+" "+state.DescribeCause()), state.DescribeImpact())
	if result.Status != freshness.StatusFresh.String() || streamAge > fleet.LagThreshold || state.State != diagnosis.StateFresh {
		output.printFindings(fleet.SelectFindings(cache.Region, table))
	}
	return err
}

func printRoute(output textTable, route []diagnosis.Hop, budget time.Duration) {
	output.printLine("NODE\tROLE\tREGION\tAGE\tADDED\tBUDGET LEFT\tNOTE")
	for i, hop := range route {
		budgetLeft, note := max(0, diagnosis.Age(budget)-hop.Age), ""
		switch {
		case !hop.Node.IsReady:
			note = hop.Node.DescribeCondition()
		case i == 0 && hop.Node.Role != topology.RoleSource:
			note = "has no upstream"
		case hop.Node.IsLeader:
			note = "leader"
		}
		output.printLine("%s\t%s\t%s\t%s\t%s\t%s\t%s", hop.Node.Name, hop.Node.Role, hop.Node.Region, hop.Age, hop.AddedAge, budgetLeft, note)
	}
	output.printLine("")
}

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"text/tabwriter"

	"github.com/betterfield/freshpath/internal/control/diagnosis"
	"github.com/betterfield/freshpath/internal/control/fleet"
	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/control/settings"
)

// Without --all, a fleet above maxListedNodeCount lists at most maxUnhealthyNodeCount nodes.
const (
	maxListedNodeCount    = 30
	maxUnhealthyNodeCount = 10
)

type statusCommand struct {
	fleetFlags
	All  bool     `help:"List every node of a fleet of over 30, not only the first 10 that are not current."`
	Node []string `help:"List only these nodes: names, roles, regions or leader." placeholder:"NODES" xor:"output"`
	JSON bool     `name:"json" xor:"output" help:"Print the findings, the paths, and every node's whole status document."`
}

// findClusterID accepts data directories of several clusters, because the command then names the foreign nodes.
func (c *statusCommand) findClusterID(ctx context.Context) (string, error) {
	clusterID, err := c.fleetFlags.findClusterID(ctx)
	if clusterID != "" {
		return clusterID, nil
	}
	return "", err
}

// surveyFleet asks the source for later settings meanwhile, so that a silent member costs only one timeout.
func surveyFleet(ctx context.Context, seed *settings.Document) (*diagnosis.Fleet, []node.Status, error) {
	later := make(chan *settings.Document, 1)
	go func() { later <- fleet.FetchLaterDocument(ctx, seed) }()
	surveyed, statuses, err := surveyListedNodes(ctx, seed)
	if document := <-later; document.GetVersions() != seed.GetVersions() {
		return surveyListedNodes(ctx, document)
	}
	return surveyed, statuses, err
}

func surveyListedNodes(ctx context.Context, document *settings.Document) (*diagnosis.Fleet, []node.Status, error) {
	configuration, err := document.ParseConfig()
	if err != nil {
		return nil, nil, err
	}
	surveyed, statuses := node.SurveyFleet(ctx, configuration, sortByRole(document.Topology.ListAllNodes()))
	return surveyed, statuses, nil
}

func (c *statusCommand) Run(ctx context.Context) error {
	seed, err := c.fetchSeedDocument(ctx)
	if err != nil {
		if nodes, manifestErr := c.listManifestNodes(); c.Dir != "" && manifestErr == nil {
			return fmt.Errorf("no node answers, of %d: %w", len(nodes), err)
		}
		return err
	}
	fleet, statuses, err := surveyFleet(ctx, seed)
	if err != nil {
		return err
	}
	if c.JSON {
		err = printJSON(map[string]any{"findings": append([]diagnosis.Finding{}, fleet.Findings...),
			"paths": fleet.Paths, "rates": fleet.Rates,
			"missing_members": fleet.ListMissingMembers(), "warnings": fleet.ListWarnings(), "nodes": statuses})
	} else {
		err = printFleet(os.Stdout, fleet, statuses, c.All, c.Node)
	}
	if err == nil && !slices.ContainsFunc(fleet.Nodes, func(member *diagnosis.Node) bool { return member.Failure == "" }) {
		return errors.New("no node answers")
	}
	return err
}

// textTable aligns the tab-separated columns of each run of lines.
type textTable struct{ *tabwriter.Writer }

func newTextTable(output io.Writer) textTable {
	return textTable{tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)}
}

// printLine leaves an error to Flush.
func (t textTable) printLine(format string, arguments ...any) {
	_, _ = fmt.Fprintf(t, format+"\n", arguments...)
}

func (t textTable) printFindings(findings []diagnosis.Finding) {
	for _, finding := range findings {
		t.printLine("Cause: %s: %s", finding.Cause, finding.Detail)
	}
}

// printFleet starts with the paths, and ends with the findings, which therefore stay on the screen. statuses are indexed as fleet.Nodes.
func printFleet(output io.Writer, fleet *diagnosis.Fleet, statuses []node.Status, listsAllNodes bool, selectors []string) error {
	for _, selector := range selectors {
		if !slices.ContainsFunc(fleet.Nodes, func(member *diagnosis.Node) bool { return matchesSelectors(member, selector) }) {
			return fmt.Errorf("--node=%q matches no node: expected a name, a role, a region, or leader while there is one", selector)
		}
	}
	table := newTextTable(output)
	table.printLine("PATH\tSTATE\tBUDGET USED\tCLIENTS AFFECTED\tCAUSE")
	for _, state := range fleet.SummarizePaths() {
		table.printLine("%s\t%s\t%s\t%s\t%s", state.Path, state.State, state.DescribeBudgetUse(), state.DescribeImpact(), cmp.Or(state.DescribeCause(), "-"))
	}
	table.printLine("")
	printNodes(table, fleet, statuses, listsAllNodes || len(selectors) > 0 || len(statuses) <= maxListedNodeCount, selectors)
	table.printLine("REGION\tROLE\tNODES\tCURRENT\tLAGGING\tSILENT\tOLDEST")
	for _, group := range fleet.ListGroups() {
		table.printLine("%s\t%s\t%d\t%d\t%d\t%d\t%s", group.Region, group.Role, group.NodeCount, group.CurrentCount, group.LaggingCount, group.SilentCount, group.OldestAge)
	}
	table.printVersions(statuses)
	readyCount := 0
	for _, status := range statuses {
		if status.IsReady {
			readyCount++
		}
	}
	table.printLine("\n%d of %d nodes are ready. Leader: %s. Escalations: %.0f/s of %d. Refused keys: %.0f/s.",
		readyCount, len(statuses), cmp.Or(fleet.DescribeLeader(), "none"), fleet.Rates.Escalations, fleet.Config.Escalation.MaxRate, fleet.Rates.RefusedKeys)
	for _, member := range fleet.ListMissingMembers() {
		table.printLine("Note: %s", member)
	}
	for _, warning := range fleet.ListWarnings() {
		table.printLine("Warning: %s", warning)
	}
	table.printFindings(fleet.Findings)
	return table.Flush()
}

func matchesSelectors(member *diagnosis.Node, selectors ...string) bool {
	return len(selectors) == 0 || slices.ContainsFunc(selectors, func(selector string) bool {
		return selector == member.Name || selector == string(member.Role) || selector == member.Region || selector == "leader" && member.IsLeader
	})
}

func printNodes(table textTable, fleet *diagnosis.Fleet, statuses []node.Status, listsAllNodes bool, selectors []string) {
	var rows []string
	for i, status := range statuses {
		member := fleet.Nodes[i]
		if !matchesSelectors(member, selectors...) {
			continue
		}
		progress := fmt.Sprintf("%s\t%d\t%s\t%s", status.Slots, status.AppliedIndex, member.GetAge(), describeState(status))
		if member.Failure != "" {
			progress = "-\t-\t-\t" + member.Failure
		}
		if listsAllNodes || !fleet.IsCurrent(member) || status.State != node.StateActive || status.SettingsError != "" {
			rows = append(rows, fmt.Sprintf("%s\t%s\t%s\t%s", member.Name, member.Role, member.Region, progress))
		}
	}
	if !listsAllNodes {
		rows = rows[:min(len(rows), maxUnhealthyNodeCount)]
	}
	if len(rows) > 0 {
		table.printLine("NAME\tROLE\tREGION\tSLOTS\tINDEX\tAGE\tSTATE")
	}
	for _, row := range rows {
		table.printLine("%s", row)
	}
	if !listsAllNodes {
		table.printLine("--all lists %d more nodes.", len(statuses)-len(rows))
	}
	table.printLine("")
}

func describeState(status node.Status) string {
	state := "ready"
	if !status.IsReady {
		state = "not ready: " + status.DescribeWait()
	}
	if status.State != node.StateActive {
		state += ", " + status.State
	}
	if status.SettingsError != "" {
		state += ", has old settings: " + status.SettingsError
	}
	if status.IsLeader() {
		state += ", leader"
	}
	if upstream, _ := status.Details["upstream"].(string); upstream != "" {
		state += ", follows " + upstream
	}
	return state
}

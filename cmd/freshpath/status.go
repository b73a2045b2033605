package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/betterfield/freshpath/internal/fleet"
	"github.com/betterfield/freshpath/internal/node"
)

type statusCommand struct {
	fleetFlags
	JSON bool `name:"json" help:"Print every node's whole status document."`
}

func (c *statusCommand) Run(ctx context.Context) error {
	nodes, err := c.listNodes(ctx)
	if err != nil {
		return err
	}
	var addresses []string
	for _, member := range nodes {
		addresses = append(addresses, member.HTTPAddress)
	}
	statuses, failures := node.FetchStatuses(ctx, addresses)
	for i, member := range nodes {
		if failures[i] != nil {
			statuses[i] = node.Status{Name: member.Name, Role: member.Role, Region: member.Region, Details: map[string]any{"error": fleet.DescribeFailure(failures[i])}}
		}
	}
	if c.JSON {
		err = printJSON(map[string]any{"nodes": statuses})
	} else {
		err = printStatuses(statuses, failures)
	}
	if err == nil && !slices.Contains(failures, nil) {
		return errors.New("no node answers")
	}
	return err
}

func printStatuses(statuses []node.Status, failures []error) error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintln(table, "NAME\tROLE\tREGION\tSLOTS\tINDEX\tAGE\tSTATE")
	readyCount := 0
	for i, status := range statuses {
		progress := fmt.Sprintf("%s\t%d\t%s\t%s", status.Slots, status.AppliedIndex, formatAge(status.AgeMilliseconds), describeState(status))
		if failures[i] != nil {
			progress = "-\t-\t-\t" + fleet.DescribeFailure(failures[i])
		}
		_, _ = fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", status.Name, status.Role, status.Region, progress)
		if status.IsReady {
			readyCount++
		}
	}
	_, _ = fmt.Fprintf(table, "\n%d of %d nodes are ready.\n", readyCount, len(statuses))
	return table.Flush()
}

func formatAge(milliseconds *int64) string {
	if milliseconds == nil {
		return "unknown"
	}
	return (time.Duration(*milliseconds) * time.Millisecond).String()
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

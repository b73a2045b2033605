package main

import (
	"context"
	"fmt"
	"math"
	"os"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// maxListedNames is how many affected nodes are printed by name.
const maxListedNames = 12

type faultCommand struct {
	Dir string `required:"" help:"Directory of the local cluster." placeholder:"D"`

	Kill    nodesArgument `cmd:"" help:"Send SIGKILL."`
	Pause   nodesArgument `cmd:"" help:"Send SIGSTOP."`
	Resume  nodesArgument `cmd:"" help:"Send SIGCONT."`
	Restart struct {
		nodesArgument
		Wipe bool `help:"Empty the data directory first."`
	} `cmd:"" help:"Kill the nodes if they run, then start them with the same addresses."`
	Slow struct {
		nodesArgument
		Fraction float64       `arg:"" help:"From 0.01 to 1, such as 0.33; 1 ends the slowdown."`
		Period   time.Duration `help:"Length of one cycle of SIGSTOP and SIGCONT (default: 30ms)."`
	} `cmd:"" help:"Let the nodes run for only a fraction of the time."`
	Lag struct {
		nodesArgument
		Duration time.Duration `arg:"" help:"Such as 8s; 0 ends the lag."`
	} `cmd:"" help:"Make gateways, replicas or view builders apply every change and watermark later."`
	Delay struct {
		From     string        `arg:"" help:"Sending nodes."`
		To       string        `arg:"" help:"Receiving nodes."`
		Duration time.Duration `arg:"" help:"Such as 300ms; 0 ends the delay."`
		Jitter   time.Duration `help:"Add a random delay of up to this much."`
	} `cmd:"" help:"Delay the traffic between nodes, in one direction and in order."`
	Partition struct {
		nodesArgument
		End bool `help:"Reconnect the nodes."`
	} `cmd:"" help:"Silently cut the nodes off from the others; clients still reach both."`
	Clock struct {
		nodesArgument
		Offset   time.Duration `help:"Shift of the wall clock, such as -1h."`
		DriftPPM float64       `name:"drift-ppm" help:"Rate error of both clocks, in parts per million."`
		SlewPPM  float64       `name:"slew-ppm" help:"Rate at which a time daemon slews the kernel's clocks, up to 100000."`
	} `cmd:"" help:"Skew the clocks that the nodes see."`
	FullDisk struct {
		nodesArgument
		End bool `help:"Free the space."`
	} `cmd:"" help:"Make every write to the data directory fail with ENOSPC."`
	Heal struct{} `cmd:"" help:"End every slowdown, lag, delay, partition, clock and disk fault."`
}

type nodesArgument struct {
	Nodes string `arg:"" help:"Comma-separated names, roles, regions or 'leader'."`
}

func (c *faultCommand) getAction(kind localcluster.ActionKind) localcluster.Action {
	action := map[localcluster.ActionKind]localcluster.Action{
		localcluster.ActionKill:      {Nodes: c.Kill.Nodes},
		localcluster.ActionPause:     {Nodes: c.Pause.Nodes},
		localcluster.ActionResume:    {Nodes: c.Resume.Nodes},
		localcluster.ActionRestart:   {Nodes: c.Restart.Nodes, Wipe: c.Restart.Wipe},
		localcluster.ActionSlow:      {Nodes: c.Slow.Nodes, Fraction: c.Slow.Fraction, Period: c.Slow.Period},
		localcluster.ActionLag:       {Nodes: c.Lag.Nodes, Duration: c.Lag.Duration},
		localcluster.ActionDelay:     {Nodes: c.Delay.From, To: c.Delay.To, Duration: c.Delay.Duration, Jitter: c.Delay.Jitter},
		localcluster.ActionPartition: {Nodes: c.Partition.Nodes, End: c.Partition.End},
		localcluster.ActionClock:     {Nodes: c.Clock.Nodes, Offset: c.Clock.Offset, DriftPPM: c.Clock.DriftPPM, SlewPPM: c.Clock.SlewPPM},
		localcluster.ActionFullDisk:  {Nodes: c.FullDisk.Nodes, End: c.FullDisk.End},
	}[kind]
	action.Kind = kind
	return action
}

func (c *faultCommand) Run(ctx context.Context, parsed *kong.Context) error {
	action := c.getAction(localcluster.ActionKind(parsed.Selected().Name))
	names, err := localcluster.SendFault(ctx, c.Dir, action)
	if err != nil {
		return err
	}
	if toleratedPPM := freshness.MaxDrift * 1e6; math.Abs(action.DriftPPM) > toleratedPPM {
		fmt.Fprintf(os.Stderr, "warning: ages are upper bounds only for a drift of up to %.0f ppm\n", toleratedPPM)
	}
	affected := strings.Join(names, ", ")
	if len(names) > maxListedNames {
		affected = fmt.Sprintf("%d nodes", len(names))
	} else if len(names) == 0 {
		affected = "all nodes"
	}
	fmt.Printf("%s: %s\n", action.Kind, affected)
	return nil
}

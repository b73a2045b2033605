package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

type sourceCommand struct {
	DeclareLost declareLostCommand `cmd:"" help:"Let recovering members stop waiting for a member whose disk is gone for good."`
}

type declareLostCommand struct {
	Member string `arg:"" help:"Name of the lost source member."`
	fleetFlags
	AcceptDataLoss bool `help:"Confirm that writes saved only on that member and on rolled-back disks may be lost."`
}

func (c *declareLostCommand) Run(ctx context.Context) error {
	if !c.AcceptDataLoss {
		return exitError{fmt.Errorf("acknowledged writes that only %s still holds would be lost; restart it if you can, or pass --accept-data-loss", c.Member), exitUsage}
	}
	nodes, err := c.listNodes(ctx)
	if err != nil {
		return err
	}
	members := &topology.Map{Nodes: nodes}
	members.Nodes = members.SelectNodes(func(member *topology.Node) bool { return member.Role == topology.RoleSource })
	lost, err := settings.FindNode(members, c.Member)
	if err != nil {
		return fmt.Errorf("among the source members, %w", err)
	}
	if _, err := node.FetchStatus(ctx, lost.HTTPAddress); err == nil {
		return fmt.Errorf("%s is running, so it is not lost", lost.Name)
	}
	failure := errors.New("no member accepted the declaration")
	for _, member := range members.SelectNodes(func(member *topology.Node) bool { return member.Name != lost.Name }) {
		if err := node.DeclareLost(ctx, member.HTTPAddress, lost.Name); err != nil {
			fmt.Printf("%s: %v\n", member.Name, err)
			continue
		}
		fmt.Printf("%s: no longer waits for %s\n", member.Name, lost.Name)
		failure = nil
	}
	return failure
}

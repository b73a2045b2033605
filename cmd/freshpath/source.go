package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/replication/members"
	"github.com/betterfield/freshpath/internal/security"
)

type sourceCommand struct {
	DeclareLost declareLostCommand `cmd:"" help:"Let recovering members stop waiting for a member whose disk is gone for good, or accept a loss that they have found."`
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
	members := members.List(&topology.Map{Nodes: append(nodes, c.findOmittedNodes(ctx, nodes)...)})
	var addresses []string
	for _, member := range members {
		addresses = append(addresses, member.HTTPAddress)
	}
	statuses, failures := node.FetchStatuses(ctx, addresses)
	for i, failure := range failures {
		if reply, hasReplied := errors.AsType[*node.HTTPError](failure); hasReplied && reply.StatusCode == http.StatusUnauthorized {
			return fmt.Errorf("%s does not know the token, as after losing its disk; pass --identity-dir in its place", members[i].Name)
		} else if node.FindUnverifiedTokenError(failure) != nil {
			return fmt.Errorf("%s: %w", members[i].Name, failure)
		}
	}
	// The members check the name, because they can wait for one that the topology no longer lists.
	lostIndex := slices.IndexFunc(members, func(member topology.Node) bool { return member.Name == c.Member })
	isRunning := lostIndex >= 0 && failures[lostIndex] == nil
	if isRunning && !awaitsAcceptance(statuses[lostIndex]) {
		return fmt.Errorf("%s is running, so it is not lost", c.Member)
	}
	// A member that awaits an acceptance has every report that it needs.
	mayNeedReport := func(status node.Status) bool { return status.Name != "" && !awaitsAcceptance(status) }
	if lostIndex < 0 && slices.ContainsFunc(statuses, awaitsAcceptance) && !slices.ContainsFunc(statuses, mayNeedReport) {
		return fmt.Errorf("the topology does not list %s, and no member waits for its report; to accept the loss, name a listed member that waits, or pass --address with the http_address of %s", c.Member, c.Member)
	}
	failure := errors.New("no member accepted the declaration")
	var refusal error
	for i, member := range members {
		name, effect := c.Member, "no longer waits for "+c.Member
		if isRunning {
			name, effect = member.Name, "accepts the loss"
		}
		if isRunning && !awaitsAcceptance(statuses[i]) || !isRunning && i == lostIndex {
			continue
		}
		if err := node.DeclareLost(ctx, member.HTTPAddress, name); err != nil {
			if effect = err.Error(); node.FindUnverifiedTokenError(err) != nil {
				refusal = fmt.Errorf("%s: %w", member.Name, security.ErrUnverifiedToken)
			}
		} else {
			failure = nil
		}
		fmt.Printf("%s: %s\n", member.Name, effect)
	}
	return cmp.Or(refusal, failure)
}

// awaitsAcceptance reports whether a member waits for a newer data directory.
func awaitsAcceptance(status node.Status) bool { return status.Details["awaits_acceptance"] == true }

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"
	"time"

	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/replication/members"
	"github.com/betterfield/freshpath/internal/security"
)

type sourceCommand struct {
	Init        sourceInitCommand   `cmd:"" help:"Start a new cluster on running source members that are all empty."`
	Resume      sourceResumeCommand `cmd:"" help:"Confirm that the data directories of a waiting source are its latest."`
	DeclareLost declareLostCommand  `cmd:"" help:"Let recovering members stop waiting for a member whose disk is gone for good, or accept a loss that they have found."`
}

// startingFleetFlags find a cluster whose nodes can still be starting.
type startingFleetFlags struct {
	fleetFlags
	Timeout time.Duration `default:"20s" help:"How long to wait for the nodes to start, and then for the source to serve."`
}

// waitForSeed repeats fetch for up to timeout, while the node that it asks is starting or slow.
func waitForSeed[T any](ctx context.Context, timeout time.Duration, fetch func(context.Context) (T, error)) (T, error) {
	for deadline := time.Now().Add(timeout); ; {
		result, err := fetch(ctx)
		isStarting := errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, fs.ErrNotExist) || isNetworkTimeout(err)
		if !isStarting || time.Now().After(deadline) || !watch.Sleep(ctx, 50*time.Millisecond) {
			return result, err
		}
	}
}

func (f startingFleetFlags) findClusterID(ctx context.Context) (string, error) {
	return waitForSeed(ctx, f.Timeout, f.fleetFlags.findClusterID)
}

// callSource passes the cluster's nodes to call, with a context that ends after Timeout.
func (f startingFleetFlags) callSource(ctx context.Context, call func(context.Context, []topology.Node) error) error {
	nodes, err := waitForSeed(ctx, f.Timeout, f.listNodes)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, f.Timeout, fmt.Errorf("the source does not serve after %v", f.Timeout))
	defer cancel()
	if err = call(ctx, nodes); errors.Is(err, node.ErrNotEmbedded) {
		fmt.Println("the source is PostgreSQL, which does not need this command")
		return nil
	}
	return err
}

// standaloneFlag is that of the commands that initialize a source.
type standaloneFlag struct {
	Standalone bool `help:"Let a source of one or two members restart without 'source resume'. It can never add or replace a member."`
}

type sourceInitCommand struct {
	startingFleetFlags
	standaloneFlag
}

func (c *sourceInitCommand) Run(ctx context.Context) error {
	return c.callSource(ctx, func(ctx context.Context, nodes []topology.Node) error {
		err := node.InitializeSource(ctx, nodes, node.InitRequest{IsStandalone: c.Standalone})
		existing, isInitialized := errors.AsType[*node.InitializedError](err)
		if isInitialized && existing.IsStandalone == c.Standalone {
			fmt.Println(err)
			return nil
		} else if err == nil {
			fmt.Println("the source is initialized, and serves")
		}
		return err
	})
}

type sourceResumeCommand struct {
	startingFleetFlags
	Standalone bool `help:"Also make the source standalone, so that it never needs this command again. It can then never add or replace a member."`
}

func (c *sourceResumeCommand) Run(ctx context.Context) error {
	return c.callSource(ctx, func(ctx context.Context, nodes []topology.Node) error {
		err := node.ResumeSource(ctx, nodes, func(status node.Status) {
			fmt.Printf("%s: resumes on its data directory, which has applied commit_index=%d\n", status.Name, status.AppliedIndex)
		})
		if err == nil && c.Standalone {
			if err = node.MakeSourceStandalone(ctx, nodes); err == nil {
				fmt.Println("the source is standalone")
			}
		}
		if err == nil {
			fmt.Println("the source serves")
		}
		return err
	})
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
	statuses, failures, err := node.FetchMemberStatuses(ctx, members)
	if err != nil {
		return err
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

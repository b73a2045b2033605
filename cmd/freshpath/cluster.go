package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/security"
)

type clusterCommand struct {
	Up       clusterUpCommand       `cmd:"" help:"Run each node as a process on 127.0.0.1 until SIGINT or SIGTERM."`
	Host     clusterHostCommand     `cmd:"" help:"Run this machine's nodes of a topology file, and restart those that exit, until SIGINT or SIGTERM."`
	Restart  clusterRestartCommand  `cmd:"" help:"Restart the nodes of a running cluster one after another, each from its executable on disk."`
	Finalize clusterFinalizeCommand `cmd:"" help:"Turn on the cluster version that every node's binary supports. Older binaries cannot return."`
}

type clusterUpCommand struct {
	Dir        string `required:"" help:"Directory for the data, the logs and cluster.json." placeholder:"D"`
	Config     string `help:"Configuration file; it replaces the one that D has stored." placeholder:"FILE"`
	Force      bool   `help:"Accept the effects of --config that a refusal has named."`
	BasePort   int    `default:"7001" help:"First port; 0 finds free ones."`
	Faults     bool   `help:"Allow 'freshpath fault'."`
	Secure     bool   `help:"Require TLS and credentials, with the files in D/security. D then stays secured."`
	ManualInit bool   `help:"Leave 'source init' and 'source resume' to the operator, so that a source of one or two members can grow." xor:"init"`
	Restore    string `help:"Start a new cluster from this backup, with its configuration unless --config is set." placeholder:"FILE" xor:"init"`
	shapeFlags
	postgresFlag
	RoundTrips   []time.Duration `help:"Round-trip times to add between the regions r1-r2, r1-r3, r2-r3, ..., such as 30ms,60ms,80ms." placeholder:"DURATION"`
	ReadyTimeout time.Duration   `default:"3m" help:"How long the cluster may take to become ready."`
	diagnosticFlags
}

func (c *clusterUpCommand) Run(ctx context.Context, access *accessFlags) error {
	startedAt := time.Now()
	var restore *localcluster.Restore
	if c.Restore != "" {
		run, err := c.verifyBackup(ctx)
		if err != nil {
			return err
		}
		defer func() { _ = run.input.Close() }()
		restore = &localcluster.Restore{
			BackupID:   fmt.Sprintf("%s@%d", run.header.ClusterID, run.header.AsOf),
			SystemRows: run.state.ListSystemRows(), Finish: run.finishOnce,
		}
	}
	cluster, err := localcluster.Start(ctx, localcluster.Options{
		Restore:   restore,
		Directory: c.Dir, Shape: c.getShape(), BasePort: c.BasePort, ConfigFile: c.Config, IsForced: c.Force, IsManualInit: c.ManualInit,
		IsSecure: c.Secure, IdentityDirectory: access.IdentityDir, AllowsFaults: c.Faults, RoundTrips: c.RoundTrips, ReadyTimeout: c.ReadyTimeout,
		NodeArguments: c.formatArguments(), NodeEnvironment: c.formatEnvironment(), Logger: slog.New(slog.NewTextHandler(os.Stderr, nil)),
	})
	if ctx.Err() != nil && errors.Is(err, context.Cause(ctx)) {
		return nil
	} else if err != nil {
		return err
	}
	defer cluster.Stop()
	manifest := cluster.GetManifest()
	cache := cluster.GetEntryNode()
	if cluster.IsRestoring() {
		fmt.Printf("%d nodes run, but refuse clients until `freshpath restore FILE --dir %s` has finished.\n",
			len(manifest.Nodes), c.Dir)
	} else {
		fmt.Printf("%d nodes are ready after %.1fs. Ctrl-C stops them.\n", len(manifest.Nodes), time.Since(startedAt).Seconds())
	}
	fmt.Printf("  Redis protocol  %s\n", cmp.Or(cache.RESPAddress, "(the topology has no active cache)"))
	if manifest.IdentityDirectory == "" {
		fmt.Printf("  status page     http://%s/ (also the HTTP API)\n", cache.HTTPAddress)
	} else {
		fmt.Printf("  status page     https://%s/ (also the HTTP API)\n", cache.HTTPAddress)
		fmt.Printf("  TLS and token   %s and %s in %s\n", security.AuthorityFileName, security.AdminTokenFileName, filepath.Dir(manifest.IdentityDirectory))
	}
	fmt.Printf("  all addresses   %s\n", filepath.Join(c.Dir, localcluster.ManifestFileName))
	fmt.Printf("  logs            %s\n", filepath.Dir(manifest.Nodes[0].LogFile))
	<-ctx.Done()
	return nil
}

// verifyBackup returns a run without a rate limit, because no client can use the cluster meanwhile.
func (c *clusterUpCommand) verifyBackup(ctx context.Context) (*restoreRun, error) {
	command := &restoreCommand{File: c.Restore, KeepConfig: c.Config != "", Timeout: c.ReadyTimeout}
	cfg, err := config.Load(c.Config)
	if err != nil {
		return nil, err
	}
	return command.verifyBackup(ctx, cfg)
}

type clusterHostCommand struct {
	Dir           string `required:"" help:"Directory for the data, the logs and cluster.json." placeholder:"D"`
	Topology      string `required:"" help:"Topology file, the same on every machine." placeholder:"FILE"`
	Host          string `help:"Run the nodes whose node_address has this host (default: the host name)."`
	Config        string `help:"Configuration file of a new cluster." placeholder:"FILE"`
	ListenHost    string `help:"Listen on this host, such as 0.0.0.0, in place of those of the nodes' addresses. Beyond loopback they need --identity-dir." placeholder:"HOST"`
	ForceTopology bool   `help:"Let the topology file replace a stored topology of a lower version."`
	Faults        bool   `help:"Allow 'freshpath fault', which acts on this machine's nodes."`
	diagnosticFlags
}

func (c *clusterHostCommand) Run(ctx context.Context, access *accessFlags) (err error) {
	host := &localcluster.Host{TopologyFile: c.Topology, Name: c.Host}
	if host.Name == "" {
		if host.Name, err = os.Hostname(); err != nil {
			return err
		}
	}
	if err := node.CheckLoopback(net.JoinHostPort(cmp.Or(c.ListenHost, host.Name), "*")); err != nil && access.IdentityDir == "" {
		return err
	}
	cluster, err := localcluster.Start(ctx, localcluster.Options{
		Directory: c.Dir, Host: host, ConfigFile: c.Config, IdentityDirectory: access.IdentityDir, AllowsFaults: c.Faults, Logger: slog.New(slog.NewTextHandler(os.Stderr, nil)),
		NodeArguments: append(c.formatArguments(), "--listen-host="+c.ListenHost, fmt.Sprintf("--force-topology=%t", c.ForceTopology)),
	})
	if err != nil {
		return err
	}
	defer cluster.Stop()
	nodes := slices.DeleteFunc(cluster.GetManifest().Nodes, func(member localcluster.ManifestNode) bool { return member.PID == 0 })
	fmt.Printf("%d nodes of host %s have started, with logs in %s. `freshpath status --dir %s` shows the cluster.\n", len(nodes), host.Name, filepath.Dir(nodes[0].LogFile), c.Dir)
	<-ctx.Done()
	return nil
}

type clusterRestartCommand struct {
	Nodes []string `arg:"" optional:"" help:"Names, roles or regions (default: every node)."`
	fleetFlags
	Parallel int           `help:"The most nodes that restart at once (default: one of each shard)."`
	Pause    time.Duration `default:"1s" help:"Time between two batches, in which a cache warms."`
	Timeout  time.Duration `default:"2m" help:"How long a node may take to be ready again."`
}

func (c *clusterRestartCommand) Run(ctx context.Context) error {
	cluster, err := c.connect(ctx, c.Timeout)
	if err != nil {
		return err
	}
	nodes, err := selectNodes(cluster.Document.Topology, c.Nodes)
	if err != nil {
		return err
	}
	return cluster.RestartNodes(ctx, nodes, c.Parallel, c.Pause)
}

// selectNodes returns the nodes that a name, role or region of selectors matches, or all without selectors.
func selectNodes(placement *topology.Map, selectors []string) ([]topology.Node, error) {
	isMatch := func(member topology.Node, selector string) bool {
		return selector == member.Name || selector == string(member.Role) || selector == member.Region
	}
	nodes := placement.ListAllNodes()
	for _, selector := range selectors {
		if !slices.ContainsFunc(nodes, func(member topology.Node) bool { return isMatch(member, selector) }) {
			_, err := settings.FindNode(placement, selector)
			return nil, err
		}
	}
	return slices.DeleteFunc(nodes, func(member topology.Node) bool {
		return len(selectors) > 0 && !slices.ContainsFunc(selectors, func(selector string) bool { return isMatch(member, selector) })
	}), nil
}

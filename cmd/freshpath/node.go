package main

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/fault"
	"github.com/betterfield/freshpath/internal/node"
	"github.com/betterfield/freshpath/internal/topology"
	"github.com/betterfield/freshpath/internal/volatile"
)

// diagnosticFlags are those that `cluster up` passes on to its nodes.
type diagnosticFlags struct {
	LogLevel  slog.Level `default:"info" help:"Lowest level that nodes log: debug, info, warn or error."`
	LogFormat string     `default:"text" enum:"text,json" help:"Format of the nodes' logs: text or json."`
	// Profiles find where CPU and memory go. They are off because the HTTP address has no
	// authentication; turn them on while measuring (journal/node-process.md).
	Pprof bool `help:"Serve Go profiles at /debug/pprof/ on each HTTP address."`
}

func (f diagnosticFlags) formatArguments() []string {
	return []string{"--log-level=" + f.LogLevel.String(), "--log-format=" + f.LogFormat, fmt.Sprintf("--pprof=%t", f.Pprof)}
}

func (f diagnosticFlags) newLogger() *slog.Logger {
	options := &slog.HandlerOptions{Level: f.LogLevel}
	if f.LogFormat == "json" {
		return slog.New(slog.NewJSONHandler(os.Stderr, options))
	}
	return slog.New(slog.NewTextHandler(os.Stderr, options))
}

type nodeCommand struct {
	Name       string `required:"" help:"Name of this node in the topology file."`
	Topology   string `required:"" help:"Topology file, the same on every node." placeholder:"FILE"`
	DataDir    string `required:"" help:"Data directory of this node; it is created if absent." placeholder:"DIRECTORY"`
	Config     string `help:"Configuration file, the same on every node." placeholder:"FILE"`
	ListenHost string `help:"Listen on this host, such as 0.0.0.0. Required unless the node's addresses are on loopback." placeholder:"HOST"`
	diagnosticFlags
	// `cluster up` sets these two.
	FaultDir      string `hidden:""`
	ExitWithStdin bool   `hidden:""`
}

func (c *nodeCommand) Run(ctx context.Context) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	options := node.Options{
		Name: c.Name, ListenHost: c.ListenHost, ServesProfiles: c.Pprof, Logger: c.newLogger(), Metrics: prometheus.NewRegistry(),
	}
	self, err := c.loadFiles(&options)
	if err != nil {
		return err
	}
	if self.Role == topology.RoleSource {
		options.VolatileDirectory = prepareVolatileDirectory(options.DataDirectory, options.Logger)
	}
	if c.FaultDir != "" {
		source, err := fault.OpenFileSource(c.FaultDir, options.Logger)
		if err != nil {
			return err
		}
		options.Faults = source
		go source.Poll(ctx)
	}
	if c.ExitWithStdin {
		go func() {
			_, _ = io.Copy(io.Discard, os.Stdin)
			cancel()
		}()
	}
	options.Metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	go node.TuneGarbageCollector(ctx, self.Role)
	return node.Run(ctx, options)
}

func (c *nodeCommand) loadFiles(options *node.Options) (self topology.Node, err error) {
	if options.Config, err = config.Load(c.Config); err != nil {
		return self, err
	}
	if options.Topology, err = config.LoadTopology(c.Topology); err != nil {
		return self, err
	}
	if options.DataDirectory, err = filepath.Abs(c.DataDir); err != nil {
		return self, err
	}
	if self, err = node.FindNode(options.Topology, c.Name); err != nil || c.ListenHost != "" {
		return self, err
	}
	return self, checkLoopback(self)
}

func checkLoopback(self topology.Node) error {
	for _, address := range []string{self.NodeAddress, self.HTTPAddress, self.RESPAddress} {
		if host, _, err := net.SplitHostPort(address); err == nil && host != "localhost" && !net.ParseIP(host).IsLoopback() {
			return fmt.Errorf("address %s is not on loopback, and nodes do not authenticate their peers; on a trusted network, pass --listen-host %s", address, host)
		}
	}
	return nil
}

// prepareVolatileDirectory returns "" where there is none, which is safe but slows a restart.
func prepareVolatileDirectory(dataDirectory string, logger *slog.Logger) (directory string) {
	store, err := volatile.OpenStore()
	if err == nil {
		directory, err = store.Prepare(dataDirectory)
	}
	if err != nil {
		logger.Warn("no memory-backed storage: after each restart this member needs the others to confirm its disk", "error", err)
		return ""
	}
	return directory
}

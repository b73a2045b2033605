package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/betterfield/freshpath/internal/localcluster"
	"github.com/betterfield/freshpath/internal/topology"
)

type clusterCommand struct {
	Up clusterUpCommand `cmd:"" help:"Run each node as a process on 127.0.0.1 until SIGINT or SIGTERM."`
}

type clusterUpCommand struct {
	Dir      string `required:"" help:"Directory for the data, the logs and cluster.json." placeholder:"D"`
	Config   string `help:"Configuration file." placeholder:"FILE"`
	BasePort int    `default:"7001" help:"First port; 0 finds free ones."`
	Faults   bool   `help:"Allow 'freshpath fault'."`
	shapeFlags
	RoundTrips   []time.Duration `help:"Round-trip times to add between the regions r1-r2, r1-r3, r2-r3, ..., such as 30ms,60ms,80ms." placeholder:"DURATION"`
	ReadyTimeout time.Duration   `default:"3m" help:"How long the cluster may take to become ready."`
	diagnosticFlags
}

func (c *clusterUpCommand) Run(ctx context.Context) error {
	startedAt := time.Now()
	cluster, err := localcluster.Start(ctx, localcluster.Options{
		Directory: c.Dir, Shape: c.getShape(), BasePort: c.BasePort, ConfigFile: c.Config,
		AllowsFaults: c.Faults, RoundTrips: c.RoundTrips, ReadyTimeout: c.ReadyTimeout,
		NodeArguments: c.formatArguments(), Logger: slog.New(slog.NewTextHandler(os.Stderr, nil)),
	})
	if ctx.Err() != nil && errors.Is(err, context.Cause(ctx)) {
		return nil
	} else if err != nil {
		return err
	}
	defer cluster.Stop()
	manifest := cluster.GetManifest()
	cache := manifest.SelectNodes(topology.RoleCache, "")[0]
	fmt.Printf("%d nodes are ready after %.1fs. Ctrl-C stops them.\n", len(manifest.Nodes), time.Since(startedAt).Seconds())
	fmt.Printf("  Redis protocol  %s\n", cache.RESPAddress)
	fmt.Printf("  HTTP            http://%s\n", cache.HTTPAddress)
	fmt.Printf("  all addresses   %s\n", filepath.Join(c.Dir, localcluster.ManifestFileName))
	fmt.Printf("  logs            %s\n", filepath.Dir(cache.LogFile))
	<-ctx.Done()
	return nil
}

// Package demo runs a small cluster through a source outage under load, shows each path second by
// second, and checks the history.
//
// Invariant: when Run returns, for any reason, none of its processes or files remains
// (TestDemoPassesAndLeavesNothing, TestInterruptedDemoLeavesNothing).
package demo

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/role/source/postgres"
	"github.com/betterfield/freshpath/internal/store/volatile"
	"github.com/betterfield/freshpath/internal/testing/history"
	"github.com/betterfield/freshpath/internal/testing/sqlstore"
	"github.com/betterfield/freshpath/internal/testing/workload"
)

// The size of the demo, which fits two cores.
var (
	shape   = localcluster.Shape{Sources: 3, Regions: 3, Shards: 1, Replicas: 1, Views: 1, Caches: 1}
	catalog = workload.NewCatalog(20_000, 20)
	rates   = workload.Rates{Reads: 1000, Writes: 100}
)

const (
	calmDuration     = 4 * time.Second
	recoveryDuration = 7 * time.Second
	// commitTimeout is short, so that the outage shows as failed writes.
	commitTimeout = 2 * time.Second
	samplePeriod  = 200 * time.Millisecond
	// MaxOutage bounds the history, which the demo keeps in memory.
	MaxOutage = 15 * time.Minute
)

// Options configure Run.
type Options struct {
	// Outage is how long the source stays down. Stock is degraded once it exceeds 30 s.
	Outage time.Duration
	// KeepsCluster leaves the cluster up after the verdict, until the context ends.
	KeepsCluster bool
	Output       io.Writer
	UsesColor    bool
	// Executable is the freshpath binary. The default is the running one.
	Executable string
	// PostgresURL, if set, makes that database the source.
	PostgresURL string
}

// Run returns an error that wraps history.ErrRejected if a promise was broken.
func Run(ctx context.Context, options Options) (err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	view := &display{output: options.Output, usesColor: options.UsesColor, config: config.Default(), onError: cancel}
	directory, err := os.MkdirTemp("", "freshpath-demo-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, removeDirectory(directory)) }()
	clusterOptions := localcluster.Options{
		Directory: directory, Shape: shape, AllowsFaults: true, Executable: options.Executable,
		NodeEnvironment: []string{postgres.URLVariable + "=" + options.PostgresURL},
	}
	var database *sqlstore.Database
	if options.PostgresURL != "" {
		if database, err = preparePostgres(ctx, options.PostgresURL, view, &clusterOptions); database != nil {
			defer func() { err = errors.Join(err, database.Remove()) }()
		}
		if err != nil {
			return err
		}
	}
	view.printLine("Starting %d processes: %d source nodes, and a replica, a view builder and a cache in each of %d regions.",
		shape.CountNodes(), shape.Sources, shape.Regions)
	cluster, err := localcluster.Start(ctx, clusterOptions)
	if err != nil {
		return err
	}
	defer cluster.Stop()
	view.printLine("Live status page: http://%s/", cluster.GetManifest().SelectNodes(topology.RoleCache, "")[0].HTTPAddress)
	var recorded bytes.Buffer
	if err := runTraffic(ctx, cluster, database, view, options.Outage, &recorded); err != nil {
		return err
	}
	view.printLine("\nChecking every answer against the writes that clients saw acknowledged.\n")
	report, err := history.Check(ctx, history.Options{ReturnDelay: history.DefaultReturnDelay}, bytes.NewReader(recorded.Bytes()))
	if err != nil {
		return err
	}
	view.printText(report.String())
	if options.KeepsCluster {
		view.printLine("\nThe cluster stays up until Ctrl-C. Try:\n  freshpath get --dir %[1]s 'card:{s12}:sku7'\n"+
			"  freshpath fault --dir %[1]s lag replica 8s\n  freshpath status --dir %[1]s\n  freshpath explain --dir %[1]s 'card:{s12}:sku7'", directory)
		<-ctx.Done()
	}
	return report.Err()
}

// removeDirectory also removes what the nodes keep in memory-backed storage, where the host has any.
func removeDirectory(directory string) (err error) {
	directory, err = filepath.Abs(directory)
	if err != nil {
		return err
	}
	entries, err := os.ReadDir(directory)
	if store, storeErr := volatile.OpenStore(); storeErr == nil {
		for _, entry := range entries {
			err = errors.Join(err, store.Remove(filepath.Join(directory, entry.Name())))
		}
	}
	return errors.Join(err, os.RemoveAll(directory))
}

func runTraffic(ctx context.Context, cluster *localcluster.Cluster, database *sqlstore.Database, view *display, outage time.Duration, recorded io.Writer) error {
	options := workload.Options{
		Config: view.config, Catalog: catalog, Rates: rates, Seed: 1, SessionCount: 1000,
		History: recorded, SamplePeriod: samplePeriod, OnInterval: view.printInterval,
	}
	disconnect, err := workload.NewLocalTarget(cluster.GetManifest()).Connect(ctx, &options, commitTimeout)
	if err != nil {
		return err
	}
	defer disconnect()
	if database != nil {
		options.Store = database.WrapStore(options.Store, commitTimeout)
	}
	driver, err := workload.New(options)
	if err != nil {
		return err
	}
	view.printLine("Loading a grocery catalog: %d keys in %d stores.", catalog.CountKeys(), catalog.StoreCount)
	if err := driver.LoadCatalog(ctx); err != nil {
		return err
	}
	view.printLine("Offering %.0f reads of about 10 keys, and %.0f writes, per second.", rates.Reads, rates.Writes)
	view.printLine("Each path shows the %% of its requests that were fresh, degraded and refused, and the oldest answer's age.\n")
	view.printHeader()
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error { return injectOutage(groupCtx, cluster, view, outage) })
	summary := driver.Run(groupCtx, calmDuration+outage+recoveryDuration)
	if err := group.Wait(); err != nil {
		return err
	}
	view.printText("\n" + summary.FormatTable())
	return errors.Join(driver.ReadBack(ctx), driver.Close())
}

func injectOutage(ctx context.Context, cluster *localcluster.Cluster, view *display, outage time.Duration) error {
	for _, step := range []struct {
		delay   time.Duration
		kind    localcluster.ActionKind
		message string
	}{
		// The extra delay puts each message after the row of the second that precedes it.
		{calmDuration + 50*time.Millisecond, localcluster.ActionKill, fmt.Sprintf("killed every source node, for %v", outage)},
		{outage, localcluster.ActionRestart, "restarted the source nodes"},
	} {
		if !watch.Sleep(ctx, step.delay) {
			return context.Cause(ctx)
		}
		if _, err := cluster.InjectFault(ctx, localcluster.Action{Kind: step.kind, Nodes: "source"}); err != nil {
			return fmt.Errorf("%s the source nodes: %w", step.kind, err)
		}
		view.printEvent(step.message)
	}
	return nil
}

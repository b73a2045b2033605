package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/config/yamlfile"
	"github.com/betterfield/freshpath/internal/control/settings"
)

type configCommand struct {
	Check configCheckCommand `cmd:"" help:"Validate a configuration file and print what it means."`
	Show  configShowCommand  `cmd:"" help:"Print the configuration of a running cluster."`
	Plan  configPlanCommand  `cmd:"" help:"Print what 'config apply' would reload, rebuild or refuse. It changes nothing."`
	Apply configApplyCommand `cmd:"" help:"Replace the configuration of a running cluster, and wait for every node to confirm."`
}

type configShowCommand struct {
	fleetFlags
	YAML bool `name:"yaml" help:"Print the stored file, which 'config apply' accepts."`
}

func (c *configShowCommand) Run(ctx context.Context) error {
	document, err := c.fetchDocument(ctx)
	if err != nil {
		return err
	}
	if c.YAML {
		text := document.ConfigText
		if config.CheckNotEmpty("", text) != nil {
			text = config.DefaultsText
		}
		_, err = fmt.Print(text)
		return err
	}
	cfg, err := document.ParseConfig()
	if err != nil {
		return err
	}
	fmt.Printf("configuration version %d\n\n", document.ConfigVersion)
	return printConfig(cfg)
}

type configApplyCommand struct {
	File string `arg:"" help:"Configuration file. An omitted field returns to its default."`
	changeFlags
}

func (c *configApplyCommand) readChange() (change settings.Change, _ error) {
	if c.File == "" {
		return change, exitError{errors.New("the file name is empty"), exitUsage}
	}
	// The source checks the views, because it knows their columns, and which of them are migrated.
	cfg, err := config.LoadStored(c.File)
	if err != nil {
		return change, err
	}
	change = settings.Change{ConfigText: &cfg.Text, ConfigFileName: c.File, IsReapplied: true, IsForced: c.Force}
	return change, config.CheckNotEmpty(c.File, cfg.Text)
}

func (c *configApplyCommand) Run(ctx context.Context) error {
	change, err := c.readChange()
	if err != nil {
		return err
	}
	return c.applyChange(ctx, change)
}

type configPlanCommand struct{ configApplyCommand }

func (c *configPlanCommand) Run(ctx context.Context) error {
	change, err := c.readChange()
	if err != nil {
		return err
	}
	cluster, err := c.connect(ctx, c.Timeout)
	if err != nil {
		return err
	}
	plan, err := cluster.FetchPlan(ctx, change)
	if err != nil {
		return err
	}
	table := newTextTable(os.Stdout)
	if len(plan.Effects) == 0 {
		table.printLine("No table is reloaded, and no view is rebuilt.")
	}
	for _, name := range slices.Sorted(maps.Keys(plan.Effects)) {
		table.printLine("%s\t%s", name, plan.Effects[name])
	}
	return table.Flush()
}

type configCheckCommand struct {
	File     string `arg:"" optional:"" help:"Configuration file; without one, the defaults are printed."`
	Topology string `help:"Validate this topology file too." placeholder:"FILE"`
}

func (c *configCheckCommand) Run() error {
	cfg, err := config.LoadStored(c.File)
	if err == nil {
		for _, migration := range cfg.ListMigrations() {
			fmt.Printf("# %s\n%s\n", migration.Summary, migration.YAML)
		}
		err = cfg.GetStrictError()
	}
	if c.Topology == "" && err == nil {
		return printConfig(cfg)
	} else if c.Topology == "" {
		return err
	}
	placement, topologyError := config.LoadTopology(c.Topology)
	if err := errors.Join(err, topologyError); err != nil {
		return err
	}
	if err := printConfig(cfg); err != nil {
		return err
	}
	_, err = fmt.Printf("\n%s", config.FormatTopology(placement))
	return err
}

func printConfig(cfg *config.Config) error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	printLine := func(format string, arguments ...any) { _, _ = fmt.Fprintf(table, format+"\n", arguments...) }
	printLine("PATH\tBUDGET\tPOLICY\tMAX_STALE\tWEIGHT\tTABLES")
	for _, path := range cfg.Paths {
		maxStale := "-"
		if path.Limits.MaxStale > 0 {
			maxStale = yamlfile.FormatDuration(path.Limits.MaxStale)
		}
		printLine("%s\t%s\t%s\t%s\t%d\t%s", path.Name, yamlfile.FormatDuration(path.Limits.Budget), path.Policy, maxStale, path.Weight, describeTables(path))
	}
	printLine("\nescalation.max_rate\t%d per second", cfg.Escalation.MaxRate)
	printLine("escalation.max_bypass_bandwidth\t%s per second", humanize.IBytes(uint64(cfg.Escalation.MaxBypassBandwidth)))
	printLine("cache.max_memory\t%s", humanize.IBytes(uint64(cfg.Cache.MaxMemory)))
	printLine("cache.delivery_reserve\t%s", yamlfile.FormatDuration(cfg.Cache.DeliveryReserve))
	printLine("cache.coalescing_delay\t%gms", 1000*cfg.Cache.GetCoalescingDelay().Seconds())
	printLine("storage.cache_memory\t%s", humanize.IBytes(uint64(cfg.Storage.CacheMemory)))
	if slices.ContainsFunc(cfg.Tables, func(t *config.Table) bool { return t.View != nil && t.View.AwaitsColumns }) {
		printLine("\nThe types in the views are not checked; `freshpath postgres check` does that.")
	}
	return table.Flush()
}

func describeTables(path *config.Path) string {
	var descriptions []string
	for _, table := range path.Tables {
		description := table.Name
		if table.View != nil {
			description += fmt.Sprintf(" (view of %s)", strings.Join(table.View.Inputs, " and "))
		}
		descriptions = append(descriptions, description)
	}
	return strings.Join(descriptions, ", ")
}

package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/betterfield/freshpath/internal/testing/demo"
)

type demoCommand struct {
	Outage   time.Duration `default:"34s" help:"How long the source stays down. Stock is degraded from 30s on."`
	Keep     bool          `help:"Keep the cluster up after the verdict, until Ctrl-C."`
	Postgres string        `help:"Use this PostgreSQL database as the source, in a schema that the demo creates and removes." placeholder:"URL"`
}

func (c *demoCommand) Validate() error {
	if c.Outage < 0 || c.Outage > demo.MaxOutage {
		return fmt.Errorf("--outage=%v must be from 0s to %v", c.Outage, demo.MaxOutage)
	}
	return nil
}

func (c *demoCommand) Run(ctx context.Context) error {
	// A closed terminal or pipe must not end the process before it has removed its files.
	ctx, stop := signal.NotifyContext(ctx, syscall.SIGHUP)
	defer stop()
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	info, err := os.Stdout.Stat()
	usesColor := err == nil && info.Mode()&os.ModeCharDevice != 0 && os.Getenv("NO_COLOR") == "" && os.Getenv("TERM") != "dumb"
	err = demo.Run(ctx, demo.Options{Outage: c.Outage, KeepsCluster: c.Keep, Output: os.Stdout, UsesColor: usesColor, PostgresURL: c.Postgres})
	if err != nil && ctx.Err() != nil && !c.Keep {
		return context.Cause(ctx)
	}
	return err
}

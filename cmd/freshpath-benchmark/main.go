// Command freshpath-benchmark runs failure scenarios and compares freshpath with other servers. It is a
// separate program, so that their client libraries stay out of the freshpath binary. docs/evidence/performance.md has its results.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"

	"github.com/betterfield/freshpath/internal/testing/benchmark"
)

const scenarioHelp = "Run the Betterfield mix through a scripted failure on a cluster of its own, and compare it with the targets."

func main() {
	if err := runCase(); err != nil {
		fmt.Fprintln(os.Stderr, "freshpath-benchmark:", err)
		os.Exit(1)
	}
}

func runCase() error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	// A scenario has its own --duration and --base-port, so it cannot inherit the flags of the cases.
	if len(os.Args) > 1 && os.Args[1] == "scenario" {
		return kong.Parse(&struct{}{}, kong.DynamicCommand("scenario", scenarioHelp, "", &scenarioCommand{}), kong.BindTo(ctx, (*context.Context)(nil))).Run()
	}
	parserOptions := []kong.Option{
		kong.DynamicCommand("scenario", scenarioHelp, "", &struct{}{}),
		kong.Description("Measure freshpath and its peers in turn, on the cores that this process may use, and verify every answer."),
		kong.BindTo(ctx, (*context.Context)(nil)),
	}
	for _, c := range benchmark.ListCases() {
		parserOptions = append(parserOptions, kong.DynamicCommand(c.Name, c.Help, "", c.Command))
	}
	var options benchmark.Options
	parsed := kong.Parse(&options, parserOptions...)
	harness, err := benchmark.NewHarness(options, os.Stdout)
	if err != nil {
		return err
	}
	defer harness.Close()
	return parsed.Run(harness)
}

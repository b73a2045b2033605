package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/betterfield/freshpath/internal/control/verify"
)

const minVerifyMemory = 1 << 20

type verifyCommand struct {
	fleetFlags
	postgresFlag
	Duration       time.Duration `default:"30s" help:"How long to audit. 0 runs until SIGINT or SIGTERM."`
	JSON           bool          `name:"json" help:"Print the report as one JSON object."`
	Rate           int           `default:"2000" help:"Rows read per second, from all caches together." placeholder:"N"`
	MaxMemory      string        `default:"256MiB" help:"Size of the sampled rows of all tables." placeholder:"SIZE"`
	CanaryTable    string        `help:"Write one row of this table 10 times a second. Without it, nothing is written." placeholder:"TABLE"`
	MetricsAddress string        `help:"Serve /metrics here. Beyond loopback that needs --identity-dir, and callers need TLS and a credential." placeholder:"HOST:PORT"`
	maxMemoryBytes uint64
}

func (c *verifyCommand) Validate() (err error) {
	c.maxMemoryBytes, err = humanize.ParseBytes(c.MaxMemory)
	switch {
	case err != nil || c.maxMemoryBytes < minVerifyMemory || c.maxMemoryBytes > math.MaxInt:
		return fmt.Errorf("--max-memory=%s must be a size of at least 1MiB", c.MaxMemory)
	case c.Duration < 0:
		return fmt.Errorf("--duration=%v must not be negative", c.Duration)
	case c.Rate < 1:
		return fmt.Errorf("--rate=%d must be at least 1", c.Rate)
	}
	return nil
}

func (c *verifyCommand) Run(ctx context.Context, access *accessFlags) error {
	document, err := c.fetchDocument(ctx)
	if err != nil {
		return err
	}
	registry := prometheus.NewRegistry()
	if c.MetricsAddress != "" {
		stop, err := c.serveMetrics(ctx, access.IdentityDir, document, registry)
		if err != nil {
			return fmt.Errorf("--metrics-address=%s: %w", c.MetricsAddress, err)
		}
		defer stop()
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if c.Duration > 0 {
		defer time.AfterFunc(c.Duration, cancel).Stop()
	}
	report, runErr := verify.Run(ctx, verify.Options{
		Document: document, Rate: c.Rate, MaxMemory: int(c.maxMemoryBytes), CanaryTable: c.CanaryTable,
		PostgresURL: c.Postgres, Metrics: registry, OnViolation: printViolation,
	})
	if runErr != nil && len(report.Tables) == 0 {
		return runErr
	}
	if c.JSON {
		err = json.NewEncoder(os.Stdout).Encode(report)
	} else {
		err = printVerifyReport(&report)
	}
	return cmp.Or(runErr, err, c.checkReport(&report))
}

func (c *verifyCommand) checkReport(report *verify.Report) error {
	var uncheckedNames []string
	for _, cache := range report.Caches {
		if cache.IsUnchecked {
			uncheckedNames = append(uncheckedNames, cache.Cache)
		}
	}
	switch {
	case report.ViolationCount > 0:
		return fmt.Errorf("violation_count=%d: answers contradict the source", report.ViolationCount)
	case report.CheckedCount == 0:
		cause := errors.New("no answer was checked: the report names the cause, unless no table has rows")
		return exitError{cause, exitRefused}
	case c.CanaryTable != "" && report.CanaryCount == 0:
		return exitError{fmt.Errorf("no canary write was acknowledged: %s", report.LastSourceFailure), exitRefused}
	case len(uncheckedNames) > 0:
		return exitError{fmt.Errorf("caches=%v were not checked: the report names the cause, unless the sample has no "+
			"row in their slots; --canary-table checks every cache", uncheckedNames), exitRefused}
	}
	return nil
}

// printViolation uses standard error, which leaves standard output to the report.
func printViolation(violation verify.Violation) {
	text := fmt.Sprintf("%s violation kind=%s table=%s cache=%s key=%q as_of=%d: %s\n",
		violation.Time.Format(time.RFC3339), violation.Kind, violation.Table, cmp.Or(violation.Cache, "none"),
		violation.Key, violation.AsOf, violation.Detail)
	if len(violation.Route) > 0 {
		text += "  route: " + strings.Join(violation.Route, ", ") + "\n"
	}
	for _, finding := range violation.Findings {
		text += "  " + finding + "\n"
	}
	fmt.Fprint(os.Stderr, text)
}

func printVerifyReport(report *verify.Report) error {
	const countColumns = "CHECKED\tVIOLATIONS\tUNDECIDED\tREFUSED\tFAILED"
	formatCounts := func(c verify.Counts) string {
		return fmt.Sprintf("%d\t%d\t%d\t%d\t%d",
			c.CheckedCount, c.ViolationCount, c.UndecidedCount, c.RefusedCount, c.FailedCount)
	}
	convertMilliseconds := func(count int64) time.Duration { return time.Duration(count) * time.Millisecond }
	output := newTextTable(os.Stdout)
	output.printLine("TABLE\tPATH\t%s\tMAX AGE\tPROVEN\tSLOTS\tNOTE", countColumns)
	for _, table := range report.Tables {
		output.printLine("%s\t%s\t%s\t%v\t%v\t%d\t%s", table.Table, table.Path, formatCounts(table.Counts),
			convertMilliseconds(table.MaxAgeMilliseconds), convertMilliseconds(table.MaxProvenAgeMilliseconds),
			table.SlotCount, table.Note)
	}
	output.printLine("\nCACHE\t%s\tLAST FAILURE", countColumns)
	for _, cache := range report.Caches {
		output.printLine("%s\t%s\t%s", cache.Cache, formatCounts(cache.Counts), cache.LastFailure)
	}
	output.printLine("\nchecked_count=%d violation_count=%d canary_count=%d sql_row_count=%d duration=%v",
		report.CheckedCount, report.ViolationCount, report.CanaryCount, report.SQLRowCount,
		convertMilliseconds(report.DurationMilliseconds))
	if report.LastSourceFailure != "" {
		output.printLine("Last failure of the source: %s", report.LastSourceFailure)
	}
	return output.Flush()
}

// Command freshpath runs and operates a freshpath cluster. docs/start/getting-started.md introduces its commands.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"reflect"
	"syscall"

	"github.com/alecthomas/kong"
)

// The exit codes other than 0.
const (
	exitFailure = 1
	exitUsage   = 2
	// exitNotFound reports an absent key.
	exitNotFound = 3
	// exitRefused reports a read that could not be answered within its budget.
	exitRefused = 4
	// exitConflict reports a failed --if-version.
	exitConflict = 5
	// exitUnknownOutcome reports a write that may or may not commit.
	exitUnknownOutcome = 6
)

type commands struct {
	accessFlags
	Demo       demoCommand       `cmd:"" help:"Start a small cluster, run traffic through a source outage, and check every answer."`
	Cluster    clusterCommand    `cmd:"" help:"Run a cluster, or its part on this machine, and restart or upgrade a fleet."`
	Node       nodeCommand       `cmd:"" help:"Run one node, from a topology file or a seed address."`
	Status     statusCommand     `cmd:"" help:"Show the fleet by path, region and role, and the cause of any staleness."`
	Explain    explainCommand    `cmd:"" help:"Show a key's route, the age that each layer added, and why it is refused or degraded."`
	Verify     verifyCommand     `cmd:"" help:"Compare the answers of every cache of a live cluster with its source."`
	Get        getCommand        `cmd:"" help:"Read keys, with their age."`
	Range      rangeCommand      `cmd:"" help:"Read a page of the rows with a prefix, or of a group of an ordered view."`
	Set        setCommand        `cmd:"" help:"Write a key."`
	Delete     deleteCommand     `cmd:"" aliases:"del" help:"Delete keys in one transaction."`
	Import     importCommand     `cmd:"" help:"Write the rows of a CSV or JSON Lines file."`
	Export     exportCommand     `cmd:"" help:"Save base tables, at one commit index, as CSV or JSON Lines."`
	Backup     backupCommand     `cmd:"" help:"Save every row and the configuration, at one commit index."`
	Restore    restoreCommand    `cmd:"" help:"Start a new cluster from a backup, in place of 'source init'."`
	Fault      faultCommand      `cmd:"" help:"Inject a fault into a local cluster that was started with --faults."`
	Load       loadCommand       `cmd:"" help:"Run the Betterfield mix against a cluster, and record and check a history."`
	Check      checkCommand      `cmd:"" help:"Check the six promises on recorded histories."`
	Timeline   timelineCommand   `cmd:"" help:"Summarize and plot the phases of a timeline that load recorded."`
	Source     sourceCommand     `cmd:"" help:"Operate the source."`
	Config     configCommand     `cmd:"" help:"Check, show and apply the configuration."`
	Topology   topologyCommand   `cmd:"" help:"Generate, show and change the list of nodes."`
	Security   securityCommand   `cmd:"" help:"Make the certificates that secure a cluster."`
	Credential credentialCommand `cmd:"" help:"Add, revoke and list the credentials of a secured cluster."`
	Postgres   postgresCommand   `cmd:"" help:"Prepare a PostgreSQL database as the source."`
	Version    versionCommand    `cmd:"" help:"Print the version."`
}

// exitError is an error with its own exit code.
type exitError struct {
	error
	code int
}

func main() { os.Exit(runCommand(os.Args[1:])) }

func runCommand(arguments []string) (exitCode int) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	var root commands
	parser := kong.Must(&root,
		kong.Name("freshpath"),
		kong.Description("A read path whose every answer is within its freshness budget, labeled with its age, or refused."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.WithHyphenPrefixedParameters(true),
		kong.KindMapper(reflect.String, kong.MapperFunc(decodeString)),
		kong.BindTo(ctx, (*context.Context)(nil)),
	)
	if len(arguments) == 0 {
		arguments = []string{"--help"}
	}
	parsed, err := parser.Parse(arguments)
	if err != nil {
		fmt.Fprintf(os.Stderr, "freshpath: %v (--help shows the usage)\n", err)
		return exitUsage
	}
	if err = root.bindAccess(ctx, parsed); err == nil {
		err = parsed.Run()
	}
	if err == nil {
		return 0
	}
	fmt.Fprintf(os.Stderr, "freshpath: %v\n", err)
	if exit, hasCode := errors.AsType[exitError](err); hasCode {
		return exit.code
	}
	return exitFailure
}

// decodeString keeps the bytes that are not UTF-8, which kong's own mapper replaces.
func decodeString(ctx *kong.DecodeContext, target reflect.Value) error {
	token, err := ctx.Scan.PopValue("string")
	if err == nil {
		target.SetString(fmt.Sprint(token.Value))
	}
	return err
}

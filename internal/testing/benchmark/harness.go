// Package benchmark compares freshpath with other servers, as real processes on pinned cores. It needs
// Linux and taskset, and finds the other servers on PATH.
//
// A case is one file that calls registerCase from init. Its Run method starts servers through the
// Harness, which stops them afterwards, and measures them in turn with runAlternately.
//
// Every reply is verified: a wrong or outdated value fails the run (TestGeneratorRejectsWrongReplies).
package benchmark

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"github.com/betterfield/freshpath/internal/testing/executable"
	"github.com/betterfield/freshpath/internal/transport/loopback"
)

// Case is a subcommand. Command points to a struct of kong flags with the method
// Run(context.Context, *Harness) error.
type Case struct {
	Name, Help string
	Command    any
}

var cases []Case

func registerCase(name, help string, command any) {
	cases = append(cases, Case{Name: name, Help: help, Command: command})
}

// ListCases returns every registered Case.
func ListCases() []Case { return cases }

// Options are the flags of all cases.
type Options struct {
	Executable     string        `help:"The freshpath binary. The default is built from the module in the working directory." type:"path"`
	Directory      string        `help:"Parent of the temporary data directory." type:"path"`
	BasePort       int           `help:"First of up to 200 loopback ports. The default finds free ones."`
	Runs           int           `default:"3" help:"Measured runs of each server."`
	Duration       time.Duration `default:"2s" help:"Measured time of one run."`
	Warmup         time.Duration `default:"300ms" help:"Unmeasured load before each run."`
	GeneratorCores int           `default:"8" help:"Most cores for the load generator."`
	ProfileDir     string        `help:"Write a CPU profile of the cache for each run to this directory." type:"path"`
}

// Harness owns the processes, ports and files of one case.
type Harness struct {
	Options
	output io.Writer
	// cores are those that the process was allowed to use at its start.
	cores         coreSet
	workDirectory string
	nextPort      int
	cleanups      []func()
	// allowsFaults and isSecure apply to the clusters that are started afterwards.
	allowsFaults, isSecure bool
}

// NewHarness returns a Harness that reports to output. The caller must close it.
func NewHarness(options Options, output io.Writer) (*Harness, error) {
	if options.Runs < 1 || options.Duration <= 0 || options.GeneratorCores < 1 {
		return nil, fmt.Errorf("--runs=%d --duration=%v --generator-cores=%d: expected positive values", options.Runs, options.Duration, options.GeneratorCores)
	}
	self, err := procfs.Self()
	if err != nil {
		return nil, fmt.Errorf("the benchmark needs Linux: %w", err)
	}
	status, err := self.NewStatus()
	if err != nil {
		return nil, err
	}
	h := &Harness{Options: options, output: output, cores: status.CpusAllowedList, nextPort: options.BasePort}
	h.workDirectory, err = os.MkdirTemp(options.Directory, "freshpath-benchmark-")
	return h, err
}

// Close stops every server and removes its data.
func (h *Harness) Close() {
	h.stopServers()
	_ = os.RemoveAll(h.workDirectory)
}

// stopServers stops everything that was started so far, the latest first.
func (h *Harness) stopServers() {
	for _, cleanup := range slices.Backward(h.cleanups) {
		cleanup()
	}
	h.cleanups = nil
}

func (h *Harness) addCleanup(cleanup func()) { h.cleanups = append(h.cleanups, cleanup) }

func (h *Harness) printf(format string, arguments ...any) {
	_, _ = fmt.Fprintf(h.output, format, arguments...)
}

// reservePorts returns the first of portCount consecutive ports.
func (h *Harness) reservePorts(portCount int) (int, error) {
	if h.BasePort == 0 {
		return loopback.FindFreePorts(portCount)
	}
	h.nextPort += portCount
	return h.nextPort - portCount, nil
}

func (h *Harness) buildExecutable(ctx context.Context) (path string, err error) {
	if h.Executable == "" {
		h.Executable, err = executable.Build(ctx, h.workDirectory)
	}
	return h.Executable, err
}

// coreSet lists processor numbers. String returns the syntax of taskset.
type coreSet []uint64

func (s coreSet) String() string {
	var numbers []string
	for _, core := range s {
		numbers = append(numbers, strconv.FormatUint(core, 10))
	}
	return strings.Join(numbers, ",")
}

// corePlan divides the cores among the measured server, this process, and the other nodes of a cluster.
type corePlan struct{ server, generator, others coreSet }

// planCores also pins this process to the generator's cores.
func (h *Harness) planCores(serverCoreCount int) (corePlan, error) {
	remainingCount := len(h.cores) - serverCoreCount
	if serverCoreCount < 1 || remainingCount < 2 {
		return corePlan{}, fmt.Errorf("server_cores=%d: expected 1 to %d, which leaves 2 of the available cores", serverCoreCount, len(h.cores)-2)
	}
	generatorEnd := serverCoreCount + min(h.GeneratorCores, max(1, remainingCount*3/4))
	plan := corePlan{server: h.cores[:serverCoreCount], generator: h.cores[serverCoreCount:generatorEnd], others: h.cores[generatorEnd:]}
	runtime.GOMAXPROCS(len(plan.generator))
	h.printf("cores: server=%d generator=%d others=%d\n", len(plan.server), len(plan.generator), len(plan.others))
	return plan, pinProcess(os.Getpid(), plan.generator)
}

func pinProcess(pid int, cores coreSet) error {
	if output, err := exec.Command("taskset", "--all-tasks", "--pid", "--cpu-list", cores.String(), strconv.Itoa(pid)).CombinedOutput(); err != nil {
		return fmt.Errorf("pin pid=%d to cores=%s: %w: %s", pid, cores, err, output)
	}
	return nil
}

// usage is what a process has consumed. The CPU time includes that in the kernel.
type usage struct {
	cpuSeconds                                       float64
	residentBytes, peakResidentBytes, anonymousBytes uint64
}

func readUsage(pid int) (usage, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return usage{}, err
	}
	stat, err := process.Stat()
	if err != nil {
		return usage{}, err
	}
	status, err := process.NewStatus()
	return usage{cpuSeconds: stat.CPUTime(), residentBytes: status.VmRSS, peakResidentBytes: status.VmHWM, anonymousBytes: status.RssAnon}, err
}

package main

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/betterfield/freshpath/internal/control/diagnosis"
	"github.com/betterfield/freshpath/internal/control/fleet"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
	"github.com/betterfield/freshpath/internal/testing/workload"
)

const (
	phaseWarmup   = 4 * time.Second
	phaseDuration = 8 * time.Second
	// clockTicksPerSecond is the unit of the times in /proc/PID/stat.
	clockTicksPerSecond = 100
)

// processUsage is a sum over processes. cpuSeconds and sentBytes count from their starts.
type processUsage struct{ processCount, cpuSeconds, sentBytes, anonymousBytes, socketCount float64 }

func measureUsage(b *testing.B, nodes []localcluster.ManifestNode) (usage processUsage) {
	for _, member := range nodes {
		directory := fmt.Sprintf("/proc/%d/", member.PID)
		// readNumber returns the field at index among those that follow label.
		readNumber := func(fileName, label string, index int) float64 {
			content, err := os.ReadFile(directory + fileName)
			require.NoError(b, err)
			_, rest, _ := strings.Cut(string(content), label)
			number, err := strconv.ParseFloat(strings.Fields(rest)[index], 64)
			require.NoError(b, err)
			return number
		}
		usage.processCount++
		usage.cpuSeconds += (readNumber("stat", ") ", 11) + readNumber("stat", ") ", 12)) / clockTicksPerSecond
		usage.anonymousBytes += readNumber("status", "RssAnon:", 0) * 1024
		descriptors, err := os.ReadDir(directory + "fd")
		require.NoError(b, err)
		for _, descriptor := range descriptors {
			if target, _ := os.Readlink(directory + "fd/" + descriptor.Name()); strings.HasPrefix(target, "socket:") {
				usage.socketCount++
				usage.sentBytes += readSentBytes(b, member.PID, descriptor.Name())
			}
		}
	}
	return usage
}

// readSentBytes returns the TCP payload that a socket of a child has sent, or zero if it has closed.
func readSentBytes(b *testing.B, pid int, descriptorName string) float64 {
	process, err := unix.PidfdOpen(pid, 0)
	require.NoError(b, err)
	defer func() { _ = unix.Close(process) }()
	descriptor, _ := strconv.Atoi(descriptorName)
	socket, err := unix.PidfdGetfd(process, descriptor, 0)
	if errors.Is(err, unix.EBADF) {
		return 0
	}
	require.NoError(b, err)
	defer func() { _ = unix.Close(socket) }()
	information, err := unix.GetsockoptTCPInfo(socket, unix.IPPROTO_TCP, unix.TCP_INFO)
	if errors.Is(err, unix.ENOTSOCK) {
		return 0
	}
	require.NoError(b, err)
	return float64(information.Bytes_sent)
}

func measureRoles(b *testing.B, manifest localcluster.Manifest) (usages []processUsage, measuredAt []time.Time) {
	for _, role := range diagnosis.Roles {
		usages, measuredAt = append(usages, measureUsage(b, manifest.SelectNodes(role, ""))), append(measuredAt, time.Now())
	}
	return usages, measuredAt
}

// BenchmarkFleetCost prints the mean cost of a node of each role: idle, under a load that is the same for
// each size, and under that load with every replica behind. It also prints the times in which all nodes confirm a
// new configuration and recover from a source outage. It needs a quiet machine, with about 24 cores for the
// last size. Egress is too low if connections close meanwhile.
func BenchmarkFleetCost(b *testing.B) {
	shapes := []localcluster.Shape{{Shards: 1, Views: 2}, {Shards: 4, Views: 6, ExtraReplicas: 21}, localcluster.FleetShape()}
	baseline := sourceBaseline{}
	for _, shape := range shapes {
		shape.Sources, shape.Regions, shape.Replicas, shape.Caches, shape.Gateways = 5, 3, 3, 10, 2
		b.Run(fmt.Sprint(shape.CountNodes(), "_nodes"), func(b *testing.B) {
			startedAt := time.Now()
			cluster := testcluster.Start(b, localcluster.Options{
				Directory: b.TempDir(), Shape: shape, ReadyTimeout: time.Minute, AllowsFaults: true,
				RoundTrips: []time.Duration{30 * time.Millisecond, 60 * time.Millisecond, 80 * time.Millisecond},
			})
			fmt.Printf("\n%d nodes are ready after %.1fs\n", shape.CountNodes(), time.Since(startedAt).Seconds())
			manifest := cluster.GetManifest()
			baseline.printCosts(b, "idle", manifest)
			measureConfirmation(b, manifest)
			measureRecovery(b, cluster)
			manifest = cluster.GetManifest()
			load := startLoad(b, manifest, workload.Rates{Reads: 2000, Writes: 500})
			defer load.stop()
			baseline.printLoadedCosts(b, "load", manifest, load.driver)
			_, err := cluster.InjectFault(b.Context(), localcluster.Action{Kind: localcluster.ActionLag, Nodes: "replica", Duration: time.Minute})
			require.NoError(b, err)
			baseline.printLoadedCosts(b, "lag", manifest, load.driver)
		})
	}
}

// sourceBaseline has the cost of a source member in the first fleet that ran, by the label of the phase.
type sourceBaseline map[string]nodeCost

type nodeCost struct{ cpuShare, bytesPerSecond float64 }

func (s sourceBaseline) printGrowth(label string, cost nodeCost) {
	first, isKnown := s[label]
	if !isKnown {
		s[label] = cost
		return
	}
	fmt.Printf("%-7s source / that of the smallest fleet: cpu=%.2f egress=%.2f (target: nearly 1)\n", label, cost.cpuShare/first.cpuShare, cost.bytesPerSecond/first.bytesPerSecond)
}

func (s sourceBaseline) printLoadedCosts(b *testing.B, label string, manifest localcluster.Manifest, driver *workload.Driver) {
	window := driver.OpenWindow()
	s.printCosts(b, label, manifest)
	window.Close()
	fmt.Printf("%-7s %s\n", label, window.Summarize().FormatLine())
}

func (s sourceBaseline) printCosts(b *testing.B, label string, manifest localcluster.Manifest) {
	time.Sleep(phaseWarmup)
	before, beforeTimes := measureRoles(b, manifest)
	time.Sleep(phaseDuration)
	after, afterTimes := measureRoles(b, manifest)
	var coreCount float64
	for i, role := range diagnosis.Roles {
		count := after[i].processCount
		if count == 0 {
			continue
		}
		processSeconds := count * afterTimes[i].Sub(beforeTimes[i]).Seconds()
		cpuShare := (after[i].cpuSeconds - before[i].cpuSeconds) / processSeconds
		bytesPerSecond := (after[i].sentBytes - before[i].sentBytes) / processSeconds
		coreCount += count * cpuShare
		fmt.Printf("%-7s %-8s count=%-4.0f cpu=%5.2f%% memory=%5.1fMiB sockets=%-6.1f egress=%.1fKiB/s\n", label, role, count, 100*cpuShare,
			after[i].anonymousBytes/count/(1<<20), after[i].socketCount/count, bytesPerSecond/1024)
		if role == topology.RoleSource {
			s.printGrowth(label, nodeCost{cpuShare, bytesPerSecond})
		}
	}
	fmt.Printf("%-7s all      cores=%.1f\n", label, coreCount)
}

func measureConfirmation(b *testing.B, manifest localcluster.Manifest) {
	ctx := b.Context()
	document, err := fleet.FetchDocument(ctx, []string{manifest.SelectNodes(topology.RoleSource, "")[0].HTTPAddress})
	require.NoError(b, err)
	startedAt := time.Now()
	require.NoError(b, (&fleet.Fleet{Document: document, Timeout: time.Minute, Output: os.Stdout}).Apply(ctx, settings.Change{ConfigText: new("escalation: {max_rate: 40000}")}))
	fmt.Printf("the change took %.2fs\n", time.Since(startedAt).Seconds())
}

func measureRecovery(b *testing.B, cluster *localcluster.Cluster) {
	injectFault := func(kind localcluster.ActionKind) {
		_, err := cluster.InjectFault(b.Context(), localcluster.Action{Kind: kind, Nodes: "source"})
		require.NoError(b, err)
	}
	caches := cluster.GetManifest().SelectNodes(topology.RoleCache, "")
	injectFault(localcluster.ActionKill)
	survivors := cluster.GetManifest()
	survivors.Nodes = slices.DeleteFunc(survivors.Nodes, func(member localcluster.ManifestNode) bool { return member.Role == topology.RoleSource })
	sourceBaseline{}.printCosts(b, "outage", survivors)
	startedAt := time.Now()
	injectFault(localcluster.ActionRestart)
	for len(caches) > 0 {
		require.Less(b, time.Since(startedAt), 30*time.Second, "%d caches have not recovered", len(caches))
		if status, _ := node.FetchStatus(b.Context(), caches[0].HTTPAddress); status.AgeMilliseconds != nil && *status.AgeMilliseconds < 1000 {
			caches = caches[1:]
		} else {
			time.Sleep(20 * time.Millisecond)
		}
	}
	fmt.Printf("every cache is under 1s old %.1fs after the source's restart\n", time.Since(startedAt).Seconds())
}

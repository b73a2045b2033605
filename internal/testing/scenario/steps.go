package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"runtime/pprof"
	"slices"
	"strings"
	"time"

	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/testing/workload"
)

const (
	statusPollPeriod = 20 * time.Millisecond
	// recoveryTimeout is how long a script waits for a node before the run fails.
	recoveryTimeout    = 90 * time.Second
	maxProfileDuration = 10 * time.Second
)

func (r *run) sleep(duration time.Duration) { watch.Sleep(r.ctx, duration) }

// require ends the script if err is not nil.
func (r *run) require(err error) {
	if err != nil {
		r.fail(err)
	}
}

func (r *run) printEvent(format string, arguments ...any) {
	var elapsed time.Duration
	if startedAt := r.startedAt.Load(); startedAt != nil {
		elapsed = time.Since(*startedAt)
	}
	r.printLine("%6.1fs  -- %s", elapsed.Seconds(), fmt.Sprintf(format, arguments...))
}

// inject puts action in force and returns the names of the affected nodes.
func (r *run) inject(action localcluster.Action) []string {
	if r.ctx.Err() != nil {
		return nil
	}
	names, err := r.cluster.InjectFault(r.ctx, action)
	if err != nil {
		r.fail(fmt.Errorf("%s: %w", describeAction(action), err))
		return nil
	}
	if action.Kind == localcluster.ActionRestart {
		r.pinNodes()
	}
	if r.cacheAside != nil {
		r.require(r.cacheAside.SetFaults(r.cluster.GetFaults()))
		affectsProcess := slices.Contains([]localcluster.ActionKind{localcluster.ActionKill, localcluster.ActionPause, localcluster.ActionRestart}, action.Kind)
		isCache := func(n localcluster.ManifestNode) bool { return n.Role == topology.RoleCache }
		if r.cacheAside.IsEnabled() && affectsProcess && slices.ContainsFunc(r.selectNodes(names...), isCache) {
			r.fail(fmt.Errorf("%s: --valkey cannot apply a fault of a cache's process to Valkey", describeAction(action)))
		}
	}
	if action.Nodes == "leader" {
		action.Nodes += " " + strings.Join(names, ",")
	}
	r.printEvent("%s", describeAction(action))
	return names
}

func describeAction(action localcluster.Action) string {
	words := []string{string(action.Kind), action.Nodes, action.To}
	addWord := func(isPresent bool, format string, arguments ...any) {
		if isPresent {
			words = append(words, fmt.Sprintf(format, arguments...))
		}
	}
	addWord(action.Kind == localcluster.ActionLag || action.Kind == localcluster.ActionDelay, "%v", action.Duration)
	addWord(action.Jitter != 0, "--jitter=%v", action.Jitter)
	addWord(action.Kind == localcluster.ActionClock, "--offset=%v --drift-ppm=%.0f --slew-ppm=%.0f", action.Offset, action.DriftPPM, action.SlewPPM)
	addWord(action.Wipe, "--wipe")
	addWord(action.End, "--end")
	return strings.Join(strings.Fields(strings.Join(words, " ")), " ")
}

// apply injects an action that has no parameter but its nodes.
func (r *run) apply(kind localcluster.ActionKind, nodes ...string) []string {
	return r.inject(localcluster.Action{Kind: kind, Nodes: strings.Join(nodes, ",")})
}

// isolate cuts nodes off from the other nodes and from the clients, except for those of clientRegions.
func (r *run) isolate(nodes string, clientRegions ...string) {
	side := r.apply(localcluster.ActionPartition, nodes)
	for _, region := range clientRegions {
		side = append(side, workload.FormatClientName(region))
	}
	r.clients.Partition(side)
}

func (r *run) heal() {
	r.apply(localcluster.ActionHeal)
	r.clients.Heal()
}

func (r *run) setRates(rates workload.Rates) {
	r.require(r.driver.SetRates(rates))
	r.printEvent("offer %.0f reads/s, %.0f writes/s and %.0f feed rows/s", rates.Reads, rates.Writes, rates.FeedRows)
}

// selectNodes returns the nodes that have one of selectors as their name, role or region.
func (r *run) selectNodes(selectors ...string) []localcluster.ManifestNode {
	return slices.DeleteFunc(r.cluster.GetManifest().Nodes, func(n localcluster.ManifestNode) bool {
		return !slices.Contains(selectors, n.Name) && !slices.Contains(selectors, string(n.Role)) && !slices.Contains(selectors, n.Region)
	})
}

// waitUntil polls isDone and returns how long that took.
func (r *run) waitUntil(description string, isDone func() bool) time.Duration {
	startedAt := time.Now()
	for r.ctx.Err() == nil && !isDone() {
		r.sleep(statusPollPeriod)
		if time.Since(startedAt) > recoveryTimeout {
			r.printStatuses()
			r.fail(fmt.Errorf("timeout after %v: expected that %s", recoveryTimeout, description))
		}
	}
	return time.Since(startedAt)
}

// printStatuses describes the nodes that have not caught up.
func (r *run) printStatuses() {
	for _, n := range r.cluster.GetManifest().Nodes {
		if !r.isCurrent(n) {
			status, err := node.FetchStatus(r.ctx, n.HTTPAddress)
			r.printEvent("%s: error=%v status=%v", n.Name, err, status.Details)
		}
	}
}

// findLeader returns the source's leader. After a failure of the script it returns any member.
func (r *run) findLeader() localcluster.ManifestNode {
	sources := r.selectNodes(roleSource)
	leaderIndex := -1
	r.waitUntil("the source has a leader", func() bool {
		leaderIndex = slices.IndexFunc(sources, func(n localcluster.ManifestNode) bool {
			status, err := node.FetchStatus(r.ctx, n.HTTPAddress)
			return err == nil && status.IsLeader()
		})
		return leaderIndex >= 0
	})
	return sources[max(0, leaderIndex)]
}

// findFollowerRegionIndex returns the index of a region that does not have the leader.
func (r *run) findFollowerRegionIndex() int {
	return (slices.Index(regions, r.findLeader().Region) + 1) % len(regions)
}

// isCurrent reports whether a node is ready and has a watermark of the last second.
func (r *run) isCurrent(n localcluster.ManifestNode) bool {
	status, err := node.FetchStatus(r.ctx, n.HTTPAddress)
	return err == nil && status.IsReady && status.AgeMilliseconds != nil && *status.AgeMilliseconds < 1000
}

// waitUntilCurrent returns how long the selected nodes took to catch up.
func (r *run) waitUntilCurrent(selectors ...string) (duration time.Duration) {
	for _, n := range r.selectNodes(selectors...) {
		duration += r.waitUntil(n.Name+" catches up", func() bool { return r.isCurrent(n) })
	}
	return duration
}

// startProfiles takes CPU profiles of the next duration, if they were asked for.
func (r *run) startProfiles(duration time.Duration) {
	if !r.options.TakesProfiles {
		return
	}
	duration = max(time.Second, min(duration, maxProfileDuration))
	writeProfile := func(name string, write func(io.Writer) error) {
		r.profiles.Go(func() {
			file, err := os.Create(r.getPath(name + ".pprof"))
			if err == nil {
				err = errors.Join(write(file), file.Close())
			}
			if err != nil {
				r.printEvent("no profile of %s: %v", name, err)
			}
		})
	}
	for _, n := range r.cluster.GetManifest().Nodes {
		writeProfile(n.Name, func(output io.Writer) error { return fetchProfile(r.ctx, n.HTTPAddress, duration, output) })
	}
	writeProfile("load", func(output io.Writer) error {
		if err := pprof.StartCPUProfile(output); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
		r.sleep(duration)
		return nil
	})
}

func fetchProfile(ctx context.Context, address string, duration time.Duration, output io.Writer) error {
	ctx, cancel := context.WithTimeout(ctx, duration+maxProfileDuration)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%.0f", address, duration.Seconds()), nil)
	if err != nil {
		return err
	}
	response, err := (&http.Client{Transport: &http.Transport{DisableKeepAlives: true}}).Do(request)
	if err != nil {
		return err
	}
	_, err = io.Copy(output, response.Body)
	return errors.Join(err, response.Body.Close())
}

package simulation

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/fault"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/testing/simnet"
	"github.com/betterfield/freshpath/internal/testing/workload"
)

const (
	statusInterval = 200 * time.Millisecond
	statusTimeout  = 10 * time.Millisecond
	// clientPrefix and a region are the host name of that region's client.
	clientPrefix = "client-"
)

// linkRule changes the links that a fault affects.
type linkRule func(from, to string, link *simnet.Link)

// cluster is the machines of one run and the network between them.
type cluster struct {
	plan      plan
	config    *config.Config
	placement *topology.Map
	logger    *slog.Logger
	network   *simnet.Network
	machines  []*machine
	// hostNames are those of the nodes and the clients.
	hostNames, regions []string
	arrivals           *arrivalLog
	httpClient         *http.Client
	maxStall           *watch.Value[time.Duration]
	// driver is set before the first fault.
	driver *workload.Driver
	// watchers is nil unless the plan has watches.
	watchers *workload.Watchers

	supervisors                    sync.WaitGroup
	processCount, lossCount        atomic.Int64
	isStopping, hasOvertakenBypass atomic.Bool
	isInitialized                  atomic.Bool

	// mutex guards the fields below and the replacement of faults, which holds lags and clock faults.
	mutex     sync.Mutex
	faults    *watch.Value[*fault.State]
	linkRules []*linkRule
	// registries holds that of every cache process so far.
	registries prometheus.Gatherers
	failures   []error
	// slotsVersion is the topology version of the last change of slots.
	slotsVersion uint64
}

func startCluster(p plan, logger *slog.Logger) (*cluster, error) {
	c := &cluster{plan: p, logger: logger, network: simnet.New(), faults: watch.NewValue(&fault.State{}), arrivals: &arrivalLog{}}
	c.maxStall = watch.NewValue(time.Duration(0))
	var err error
	if c.config, err = config.Parse("simulation.yaml", []byte(p.promisesText+p.tuningText)); err != nil {
		return nil, err
	}
	if c.placement, err = localcluster.PlanTopology(p.shape, 1); err != nil {
		return nil, err
	}
	c.httpClient = &http.Client{Timeout: statusTimeout, Transport: &http.Transport{
		DisableKeepAlives: true,
		DialContext:       func(ctx context.Context, _, address string) (net.Conn, error) { return c.network.Dial(ctx, address) },
	}}
	for _, self := range c.placement.Nodes {
		c.machines, c.hostNames = append(c.machines, newMachine(c, self)), append(c.hostNames, self.Name)
		if !slices.Contains(c.regions, self.Region) {
			c.regions, c.hostNames = append(c.regions, self.Region), append(c.hostNames, clientPrefix+self.Region)
		}
	}
	c.applyLinkRules()
	for _, m := range c.machines {
		m.start()
	}
	return c, nil
}

// stop ends every process. No fault may be in progress.
func (c *cluster) stop() {
	c.isStopping.Store(true)
	for _, m := range c.machines {
		m.claim <- struct{}{}
		m.process.terminate(false)
		m.waitForExit()
		m.release()
	}
	c.supervisors.Wait()
}

func (c *cluster) addFailure(format string, arguments ...any) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.failures = append(c.failures, fmt.Errorf(format, arguments...))
}

// getRegion relies on the names of localcluster.PlanTopology, such as cache-r1-0.
func getRegion(hostName string) string { return strings.Split(hostName, "-")[1] }

func (c *cluster) applyLinkRules() {
	c.network.SetLinks(c.hostNames, func(from, to string) simnet.Link {
		link := simnet.Link{Delay: c.plan.localDelay, Jitter: c.plan.localDelay}
		if getRegion(from) != getRegion(to) {
			link.Delay += c.plan.regionDelay
		}
		for _, rule := range c.linkRules {
			(*rule)(from, to, &link)
		}
		return link
	})
}

func (c *cluster) addLinkRule(rule linkRule) (remove func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.linkRules = append(c.linkRules, &rule)
	c.applyLinkRules()
	return func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.linkRules = slices.DeleteFunc(c.linkRules, func(other *linkRule) bool { return other == &rule })
		c.applyLinkRules()
	}
}

func (c *cluster) updateFaults(update func(*fault.State) *fault.State) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.faults.Store(update(c.faults.Load()))
}

func (c *cluster) selectMachines(isSelected func(*machine) bool) []*machine {
	return slices.DeleteFunc(slices.Clone(c.machines), func(m *machine) bool { return !isSelected(m) })
}

func (c *cluster) listRole(roles ...topology.Role) []*machine {
	return c.selectMachines(func(m *machine) bool { return slices.Contains(roles, m.node.Role) })
}

// keepsMajorityWithout reports whether a majority of the source members remains without m and those that have not
// recovered. A member that was removed counts among them, because it may not vote yet. It needs the mutex.
func (c *cluster) keepsMajorityWithout(m *machine) bool {
	lostSources := c.selectMachines(func(other *machine) bool {
		return other.node.Role == topology.RoleSource && (other == m || other.lossNumber.Load() != 0 || other.wasRemoved)
	})
	return m.node.Role != topology.RoleSource || 2*len(lostSources) < c.plan.shape.Sources
}

// allowDataLoss reports whether m may lose data now, and if so counts it as lost.
func (c *cluster) allowDataLoss(m *machine) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if m.wasRemoved || !c.keepsMajorityWithout(m) {
		return false
	}
	m.lossNumber.Store(c.lossCount.Add(1))
	return true
}

// allowRemoval reports whether m may leave the topology now, and if so counts it as removed.
func (c *cluster) allowRemoval(m *machine) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if m.wasRemoved || m.lossNumber.Load() != 0 || !c.keepsMajorityWithout(m) {
		return false
	}
	m.wasRemoved = true
	return true
}

// fetchStatus uses a host that no link fault affects.
func (c *cluster) fetchStatus(m *machine) (status node.Status, err error) {
	response, err := c.httpClient.Get("http://" + m.node.HTTPAddress + "/v1/status")
	if err != nil {
		return status, err
	}
	defer func() { _ = response.Body.Close() }()
	return status, json.NewDecoder(response.Body).Decode(&status)
}

// findLeader returns a source member that claims to lead, or else the first one.
func (c *cluster) findLeader() *machine {
	sources := c.listRole(topology.RoleSource)
	return sources[max(0, slices.IndexFunc(sources, func(m *machine) bool {
		status, err := c.fetchStatus(m)
		return err == nil && status.IsLeader()
	}))]
}

// waitUntilReady waits until every node has its current slots, is ready and is at most healthyAge old. No
// fault may be in progress.
func (c *cluster) waitUntilReady() error {
	deadline := time.Now().Add(recoveryTimeout)
	for _, m := range c.machines {
		// A builder follows no stream, and so has no age, if the caches compute every view.
		isIdleBuilder := m.node.Role == topology.RoleView &&
			!slices.ContainsFunc(c.config.Tables, func(table *config.Table) bool { return table.View != nil && !table.View.IsComputedOnRead() })
		for ; ; time.Sleep(statusInterval) {
			status, err := c.fetchStatus(m)
			if err == nil && status.Topology >= c.slotsVersion && status.IsReady &&
				(isIdleBuilder || status.AgeMilliseconds != nil && *status.AgeMilliseconds <= healthyAge.Milliseconds()) {
				break
			}
			if time.Now().After(deadline) {
				for _, source := range c.listRole(topology.RoleSource) {
					sourceStatus, _ := c.fetchStatus(source) // The log of a member that is down says why.
					c.logger.Info("status", "node", source.node.Name, "details", sourceStatus.Details)
				}
				return fmt.Errorf("node=%s is not ready within %v: status=%v error=%v", m.node.Name, recoveryTimeout, status.Details, fmt.Sprint(err))
			}
		}
	}
	return nil
}

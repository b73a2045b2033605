package localcluster

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/config/yamlfile"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

// restartInterval separates two starts of a node that keeps failing.
const restartInterval = time.Second

// Host selects one machine's nodes of a topology file. The supervisor restarts those that exit.
type Host struct {
	TopologyFile string
	// Name is the host of the nodes' node_address.
	Name string
}

func (h *Host) loadTopology() (*topology.Map, error) {
	placement, err := config.LoadTopology(h.TopologyFile)
	if err != nil || len(h.selectNodes(placement)) > 0 {
		return placement, err
	}
	var names []string
	for _, node := range placement.Nodes {
		names = append(names, node.GetHost())
	}
	slices.Sort(names)
	return nil, fmt.Errorf("%s has no node on host %q; %s", h.TopologyFile, h.Name, yamlfile.SuggestName(h.Name, slices.Compact(names)))
}

// selectNodes returns every node for a nil Host.
func (h *Host) selectNodes(placement *topology.Map) []topology.Node {
	return slices.DeleteFunc(placement.ListAllNodes(), func(node topology.Node) bool { return h != nil && !strings.EqualFold(node.GetHost(), h.Name) })
}

// restartFailedNodes runs until the Cluster has stopped. It leaves out the nodes that a fault has killed.
func (c *Cluster) restartFailedNodes() {
	for isStopped := false; !isStopped; {
		time.Sleep(restartInterval)
		c.mutex.Lock()
		var names []string
		for name, running := range c.processes {
			if running.hasExited() && !running.isExitExpected.Load() {
				names = append(names, name)
			}
		}
		if isStopped = c.isStopped; !isStopped && len(names) > 0 {
			if err := c.startNodes(names); err != nil {
				c.options.Logger.Error("cannot restart nodes", "error", err)
			}
		} else if hasFailed := c.manifestError != nil; !isStopped && (hasFailed || !c.hasWrittenClusterID && c.buildManifest().ClusterID != "") {
			if err := c.writeManifest(); err != nil && !hasFailed {
				c.options.Logger.Error("cannot record the cluster ID", "error", err)
			}
		}
		c.mutex.Unlock()
	}
}

// Machine is a host that PlanMachines may use.
type Machine struct {
	Host, Region string
	// Role reserves the host for that role. A role without reserved hosts in a region uses the
	// region's hosts whose Role is empty. Without those, gateways use the hosts of the replicas.
	Role topology.Role
}

// PlanMachines assigns the nodes of shape to the machines of their region in turn, so the copies of a
// shard share a machine only where there are too few. It ignores shape.Regions. The ports of each
// host start at basePort.
func PlanMachines(shape Shape, machines []Machine, basePort int) (*topology.Map, error) {
	var regions []string
	for _, machine := range machines {
		if !slices.Contains(regions, machine.Region) {
			regions = append(regions, machine.Region)
		}
	}
	shape.Regions = len(regions)
	if err := shape.Validate(); err != nil {
		return nil, err
	}
	nodes := planNodes(shape, regions)
	// Nodes that apply every change come first, and the copies of one shard are adjacent.
	roleOrder := []topology.Role{topology.RoleSource, topology.RoleGateway, topology.RoleReplica, topology.RoleView, topology.RoleCache}
	slices.SortStableFunc(nodes, func(a, b topology.Node) int {
		return cmp.Or(slices.Index(roleOrder, a.Role)-slices.Index(roleOrder, b.Role), slices.Index(regions, a.Region)-slices.Index(regions, b.Region),
			int(a.Slots.Start)-int(b.Slots.Start), int(b.Slots.End)-int(a.Slots.End))
	})
	pools := map[Machine][]string{}
	for _, machine := range machines {
		pool := Machine{Region: machine.Region, Role: machine.Role}
		pools[pool] = append(pools[pool], machine.Host)
	}
	usedPorts, assignedCounts := map[string]int{}, map[Machine]int{}
	for i := range nodes {
		pool := Machine{Region: nodes[i].Region, Role: nodes[i].Role}
		if pools[pool] == nil {
			pool.Role = ""
		}
		if pools[pool] == nil && nodes[i].Role == topology.RoleGateway {
			pool.Role = topology.RoleReplica
		}
		if pools[pool] == nil {
			return nil, fmt.Errorf("region %s has no host for role %s", nodes[i].Region, nodes[i].Role)
		}
		host := pools[pool][assignedCounts[pool]%len(pools[pool])]
		assignedCounts[pool]++
		nextPort := nodes[i].AssignAddresses(host, basePort+usedPorts[host])
		usedPorts[host] = nextPort - basePort
		if basePort < 1 || nextPort-1 > math.MaxUint16 {
			return nil, fmt.Errorf("--base-port=%d: the nodes of host %s do not fit the ports from 1 to %d", basePort, host, math.MaxUint16)
		}
	}
	placement := &topology.Map{Nodes: nodes}
	if _, err := config.ParseTopology("(generated)", config.FormatTopology(placement)); err != nil {
		return nil, errors.Join(errors.New("the hosts give an invalid topology"), err)
	}
	return placement, nil
}

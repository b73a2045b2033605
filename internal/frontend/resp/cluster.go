package resp

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net"
	"strconv"
	"strings"

	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

// clusterNode is a cache as the CLUSTER commands show it. Every cache is the master of some slots, and a
// replica for the others of its shard.
type clusterNode struct {
	id, host string
	port     int
}

// computeNodeID returns the 40 hexadecimal digits that Redis clients expect.
func computeNodeID(nodeName string) string {
	digest := sha256.Sum256([]byte(nodeName))
	return hex.EncodeToString(digest[:20])
}

func newClusterNode(node *topology.Node) clusterNode {
	host, portText, _ := net.SplitHostPort(node.RESPAddress)
	port, _ := strconv.Atoi(portText)
	return clusterNode{id: computeNodeID(node.Name), host: host, port: port}
}

func executeCluster(c *connection, arguments [][]byte) error {
	env := c.server.env
	assignments, epoch := c.server.assignments.Load(), env.Topology.Load().Version
	switch name := arguments[1]; {
	case isKeyword(name, "KEYSLOT") && len(arguments) == 3:
		c.addValue(int(keyspace.ComputeSlot(arguments[2])))
	case len(arguments) != 2:
		return newSubcommandError(arguments)
	case isKeyword(name, "MYID"):
		c.addValue(computeNodeID(env.Self.Name))
	case isKeyword(name, "SLOTS"):
		if c.mayBeRedisPy {
			assignments = listMastersFirst(assignments)
		}
		c.addValue(describeSlots(assignments, c.isNodeRedis))
	case isKeyword(name, "SHARDS"):
		c.addValue(describeShards(assignments))
	case isKeyword(name, "NODES"):
		c.addText(describeNodes(assignments, env.Self.Name, epoch))
	case isKeyword(name, "INFO"):
		c.addText(describeCluster(assignments, epoch))
	default:
		return newSubcommandError(arguments)
	}
	return nil
}

// listMastersFirst moves the first slot of each assignment to the front, without replicas. redis.asyncio keeps the
// role with which a node is first listed, and fails every command once all nodes that it knows as masters are gone.
func listMastersFirst(assignments []topology.Assignment) []topology.Assignment {
	var firstSlots, otherSlots []topology.Assignment
	for _, assignment := range assignments {
		if len(assignment.Caches) == 1 {
			firstSlots = append(firstSlots, assignment)
			continue
		}
		first := topology.Assignment{Slots: assignment.Slots, Caches: assignment.Caches[:1]}
		first.Slots.End = min(first.Slots.Start+1, first.Slots.End)
		firstSlots = append(firstSlots, first)
		if assignment.Slots.Start = first.Slots.End; assignment.Slots.Start < assignment.Slots.End {
			otherSlots = append(otherSlots, assignment)
		}
	}
	return append(firstSlots, otherSlots...)
}

// describeSlots, with aliasesReplicas, writes the port of a replica with a leading zero. With useReplicas,
// node-redis fails to connect if the same text is the address of a master and of a replica.
func describeSlots(assignments []topology.Assignment, aliasesReplicas bool) (ranges []any) {
	for _, assignment := range assignments {
		entry := []any{int(assignment.Slots.Start), int(assignment.Slots.End) - 1}
		for i := range assignment.Caches {
			node := newClusterNode(&assignment.Caches[i])
			var port any = node.port
			if i > 0 && aliasesReplicas {
				port = fmt.Sprint("0", node.port)
			}
			entry = append(entry, []any{node.host, port, node.id, keyValues{}})
		}
		ranges = append(ranges, entry)
	}
	return ranges
}

// groupByOwner returns the assignments of each cache, which has several while it stands in for another.
func groupByOwner(assignments []topology.Assignment) (groups [][]topology.Assignment) {
	indexes := map[string]int{}
	for _, assignment := range assignments {
		owner := assignment.Caches[0].Name
		if _, isKnown := indexes[owner]; !isKnown {
			indexes[owner], groups = len(groups), append(groups, nil)
		}
		groups[indexes[owner]] = append(groups[indexes[owner]], assignment)
	}
	return groups
}

func describeShards(assignments []topology.Assignment) (shards []any) {
	for _, owned := range groupByOwner(assignments) {
		var slots, nodes []any
		var caches []topology.Node
		for _, assignment := range owned {
			slots = append(slots, int(assignment.Slots.Start), int(assignment.Slots.End)-1)
			if len(assignment.Caches) > len(caches) {
				caches = assignment.Caches
			}
		}
		for i, role := 0, "master"; i < len(caches); i, role = i+1, "replica" {
			node := newClusterNode(&caches[i])
			nodes = append(nodes, keyValues{"id", node.id, "port", node.port, "ip", node.host, "endpoint", node.host, "role", role, "replication-offset", 0, "health", "online"})
		}
		shards = append(shards, keyValues{"slots", slots, "nodes", nodes})
	}
	return shards
}

// describeNodes lists only masters, because in this reply a node has one role.
func describeNodes(assignments []topology.Assignment, selfName string, epoch uint64) string {
	var text strings.Builder
	for _, owned := range groupByOwner(assignments) {
		node, flags := newClusterNode(&owned[0].Caches[0]), "master"
		if owned[0].Caches[0].Name == selfName {
			flags = "myself,master"
		}
		fmt.Fprintf(&text, "%s %s:%d@0 %s - 0 0 %d connected", node.id, node.host, node.port, flags, epoch)
		for _, assignment := range owned {
			fmt.Fprintf(&text, " %s", assignment.Slots)
		}
		text.WriteByte('\n')
	}
	return text.String()
}

func describeCluster(assignments []topology.Assignment, epoch uint64) string {
	slotCount := 0
	for _, assignment := range assignments {
		slotCount += int(assignment.Slots.End - assignment.Slots.Start)
	}
	return fmt.Sprintf("cluster_state:ok\r\ncluster_slots_assigned:%[1]d\r\ncluster_slots_ok:%[1]d\r\ncluster_slots_pfail:0\r\ncluster_slots_fail:0\r\n"+
		"cluster_known_nodes:%[2]d\r\ncluster_size:%[2]d\r\ncluster_current_epoch:%[3]d\r\ncluster_my_epoch:%[3]d\r\n", slotCount, len(groupByOwner(assignments)), epoch)
}

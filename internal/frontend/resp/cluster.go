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

// clusterNode is a cache as the CLUSTER commands show it. Every cache is the master of one range.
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
	placement := env.Topology.Load()
	switch name := arguments[1]; {
	case isKeyword(name, "KEYSLOT") && len(arguments) == 3:
		c.addValue(int(keyspace.ComputeSlot(arguments[2])))
	case len(arguments) != 2:
		return newSubcommandError(arguments)
	case isKeyword(name, "MYID"):
		c.addValue(computeNodeID(env.Self.Name))
	case isKeyword(name, "SLOTS"):
		c.addValue(describeSlots(placement.ListAssignments(env.Self.Region)))
	case isKeyword(name, "SHARDS"):
		c.addValue(describeShards(placement.ListAssignments(env.Self.Region)))
	case isKeyword(name, "NODES"):
		c.addText(describeNodes(placement, &env.Self))
	case isKeyword(name, "INFO"):
		c.addText(describeCluster(placement, &env.Self))
	default:
		return newSubcommandError(arguments)
	}
	return nil
}

func describeSlots(assignments []topology.Assignment) (ranges []any) {
	for _, assignment := range assignments {
		entry := []any{int(assignment.Slots.Start), int(assignment.Slots.End) - 1}
		for i := range assignment.Caches {
			node := newClusterNode(&assignment.Caches[i])
			entry = append(entry, []any{node.host, node.port, node.id, keyValues{}})
		}
		ranges = append(ranges, entry)
	}
	return ranges
}

// describeShards lists only owners: in this reply a node belongs to one shard.
func describeShards(assignments []topology.Assignment) (shards []any) {
	for _, assignment := range assignments {
		node := newClusterNode(&assignment.Caches[0])
		shards = append(shards, keyValues{
			"slots", []any{int(assignment.Slots.Start), int(assignment.Slots.End) - 1},
			"nodes", []any{keyValues{
				"id", node.id, "port", node.port, "ip", node.host, "endpoint", node.host,
				"role", "master", "replication-offset", 0, "health", "online",
			}},
		})
	}
	return shards
}

func describeNodes(placement *topology.Map, self *topology.Node) string {
	var text strings.Builder
	for _, assignment := range placement.ListAssignments(self.Region) {
		node, flags := newClusterNode(&assignment.Caches[0]), "master"
		if assignment.Caches[0].Name == self.Name {
			flags = "myself,master"
		}
		fmt.Fprintf(&text, "%s %s:%d@0 %s - 0 0 %d connected %s\n", node.id, node.host, node.port, flags, placement.Version, assignment.Slots)
	}
	return text.String()
}

func describeCluster(placement *topology.Map, self *topology.Node) string {
	assignments, slotCount := placement.ListAssignments(self.Region), 0
	for _, assignment := range assignments {
		slotCount += int(assignment.Slots.End - assignment.Slots.Start)
	}
	return fmt.Sprintf("cluster_state:ok\r\ncluster_slots_assigned:%[1]d\r\ncluster_slots_ok:%[1]d\r\ncluster_slots_pfail:0\r\ncluster_slots_fail:0\r\n"+
		"cluster_known_nodes:%[2]d\r\ncluster_size:%[2]d\r\ncluster_current_epoch:%[3]d\r\ncluster_my_epoch:%[3]d\r\n", slotCount, len(assignments), placement.Version)
}

package consensus

import (
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

// replicaAnswer is what a replica has told this process, for recovery.AwaitsReplicas. Only a head dials the members
// in an outage, so the member asks.
type replicaAnswer uint8

const (
	replicaSilent replicaAnswer = iota
	// replicaAsked is replicaSilent during a dial.
	replicaAsked
	// replicaEmpty has no commit to show, or runs an earlier release.
	replicaEmpty
	replicaObserved
)

func (n *Node) listActiveReplicas() []topology.Node {
	return n.env.Topology.Load().SelectNodes(func(node *topology.Node) bool {
		return node.Role == topology.RoleReplica && node.State == topology.StateActive
	})
}

// summarizeReplicas returns the fields of recovery.View.
func (n *Node) summarizeReplicas() (observedCount int, silentNames []string) {
	for _, replica := range n.listActiveReplicas() {
		switch n.replicaAnswers[replica.Name] {
		case replicaObserved:
			observedCount++
		case replicaSilent, replicaAsked:
			silentNames = append(silentNames, replica.Name)
		case replicaEmpty:
		}
	}
	return observedCount, silentNames
}

func (n *Node) surveyReplicas() {
	for _, replica := range n.listActiveReplicas() {
		if n.replicaAnswers[replica.Name] == replicaSilent {
			n.replicaAnswers[replica.Name] = replicaAsked
			n.goroutines.Go(func() {
				answer := n.askReplica(replica)
				n.postEvent(func() { n.replicaAnswers[replica.Name] = answer })
			})
		}
	}
}

// askReplica records the replica's observation before it returns.
func (n *Node) askReplica(replica topology.Node) replicaAnswer {
	peer, err := n.env.Endpoint.FetchHello(n.lifetime, replica.NodeAddress)
	switch observation := peer.Observation; {
	case err != nil || peer.Name != replica.Name:
		return replicaSilent
	case peer.ClusterID == "":
		return replicaEmpty
	case peer.Error != "" || observation != nil && observation.IsStoreClosed:
		return replicaSilent
	case observation == nil || observation.Position == 0:
		return replicaEmpty
	}
	n.recordObservation(peer)
	return replicaObserved
}

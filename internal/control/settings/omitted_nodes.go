package settings

import (
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/store/atomicfile"
)

const omittedFileName = "omitted-nodes.json"

func (s *Store) getOmittedPath() string {
	return s.env.FileSystem.PathJoin(s.env.DataDirectory, omittedFileName)
}

// LoadOmittedNodes must precede the first call to another node. It takes an absent or damaged file as empty.
func (s *Store) LoadOmittedNodes() {
	var nodes []topology.Node
	if readJSONFile(s.env.FileSystem, s.getOmittedPath(), &nodes) == nil {
		s.env.OmittedNodes.Store(&nodes)
	}
}

// ListOmittedNodes returns the source members and heads that a peer's topology has dropped without a record of
// their removal. Such a topology can be from a history that never knew them, and they can hold writes that it lacks.
func (s *Store) ListOmittedNodes() []topology.Node {
	if nodes := s.env.OmittedNodes.Load(); nodes != nil {
		return s.GetDocument().selectOmittedNodes(*nodes)
	}
	return nil
}

// selectOmittedNodes returns the distinct source members and heads of nodes that d neither lists nor has removed.
func (d *Document) selectOmittedNodes(nodes []topology.Node) (omitted []topology.Node) {
	known := slices.Concat(d.Topology.ListAllNodes(), d.RemovedNodes)
	for _, node := range nodes {
		isSame := func(other topology.Node) bool {
			return other.Name == node.Name && other.HTTPAddress == node.HTTPAddress
		}
		if (node.Role == topology.RoleSource || node.IsHead) && !slices.ContainsFunc(known, isSame) && !slices.ContainsFunc(omitted, isSame) {
			omitted = append(omitted, node)
		}
	}
	return omitted[max(0, len(omitted)-maxRemovalCount):]
}

// recordOmittedNodes precedes the adoption of offered, so that a crash between the two loses no node.
func (s *Store) recordOmittedNodes(offered *Document) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := s.GetDocument()
	if current.IsProvisional() || offered.GetVersions().Topology <= current.Topology.Version {
		return
	}
	added := offered.selectOmittedNodes(current.Topology.ListAllNodes())
	if len(added) == 0 {
		return
	}
	nodes := offered.selectOmittedNodes(append(s.ListOmittedNodes(), added...))
	s.env.OmittedNodes.Store(&nodes)
	if err := atomicfile.WriteJSON(s.env.FileSystem, s.getOmittedPath(), nodes); err != nil {
		s.env.Logger.Error("cannot save the nodes that the cluster's topology omits", "error", err)
	}
}

package settings

import (
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/security"
)

const (
	// maxRemovalCount bounds the revoked names and tokens that a Document keeps.
	maxRemovalCount = 256
	// maxRemovedNodeCount exceeds the size of a large fleet, whose removed nodes can all still run.
	maxRemovedNodeCount = 2048
)

// recordRemovals returns next with the nodes and credentials that it has dropped from current. They tell the
// repeat of an interrupted command from a misspelled name.
func recordRemovals(current, next *Document, guard *security.Guard) *Document {
	recorded := *next
	if next.Topology.Version != current.Topology.Version {
		// A node can still run after one at another address has taken its name.
		recorded.RemovedNodes = keepAbsent(slices.Concat(current.RemovedNodes, current.Topology.ListAllNodes()), maxRemovedNodeCount, func(node topology.Node) bool {
			listed, isListed := next.Topology.FindNode(node.Name)
			return isListed && listed.NodeAddress == node.NodeAddress
		})
	}
	if next.CredentialsVersion != current.CredentialsVersion {
		names, hashes := slices.Clone(current.RevokedNames), slices.Clone(next.RevokedHashes)
		for _, credential := range current.GetCredentials(guard) {
			if names = append(names, credential.Name); !slices.Contains(next.RevokedHashes, credential.TokenHash) {
				hashes = append(hashes, credential.TokenHash)
			}
		}
		recorded.RevokedHashes = keepAbsent(hashes, maxRemovalCount, func(hash string) bool { return hasToken(next.Credentials, hash) })
		recorded.RevokedNames = keepAbsent(names, maxRemovalCount, func(name string) bool {
			return slices.ContainsFunc(next.Credentials, func(credential security.Credential) bool { return credential.Name == name })
		})
	}
	return &recorded
}

// markStoppedNodes returns next with the removed nodes that c declares stopped.
func (c *Change) markStoppedNodes(current, next *Document) *Document {
	if len(c.Stopped) == 0 {
		return next
	}
	marked := *next
	marked.RemovedNodes = slices.Clone(next.RemovedNodes)
	for i := range marked.RemovedNodes {
		if node := &marked.RemovedNodes[i]; slices.Contains(c.Stopped, node.Name) && node.State != topology.StateStopped {
			node.State, marked.Topology = topology.StateStopped, next.Topology.Clone()
			marked.Topology.Version = max(next.Topology.Version, current.Topology.Version+1)
		}
	}
	return &marked
}

func hasToken(credentials []security.Credential, hash string) bool {
	return slices.ContainsFunc(credentials, func(credential security.Credential) bool { return credential.TokenHash == hash })
}

// keepRevocations returns next, or a later version without the tokens that current has revoked. A source that has
// lost a revocation can issue a newer list with the token, and takes the later version back from this node.
func keepRevocations(current, next *Document) *Document {
	revived := slices.DeleteFunc(slices.Clone(current.RevokedHashes), func(hash string) bool { return !hasToken(next.Credentials, hash) })
	if len(revived) == 0 {
		return next
	}
	return next.removeTokens(next.Credentials, revived)
}

// removeTokens returns the successor of d, which has credentials, without the tokens with hashes.
func (d *Document) removeTokens(credentials []security.Credential, hashes []string) *Document {
	next := *d
	next.CredentialsVersion, next.RevokedHashes = d.CredentialsVersion+1, slices.Concat(d.RevokedHashes, hashes)
	next.Credentials = slices.DeleteFunc(slices.Clone(credentials), func(credential security.Credential) bool {
		return slices.Contains(hashes, credential.TokenHash)
	})
	return &next
}

// keepAbsent returns the last maxCount of items that are not present. It modifies items.
func keepAbsent[T any](items []T, maxCount int, isPresent func(T) bool) []T {
	items = slices.DeleteFunc(items, isPresent)
	return items[max(0, len(items)-maxCount):]
}

// FindListedOrRemovedNode is FindNode that also knows the recently removed nodes.
func (d *Document) FindListedOrRemovedNode(name string) (topology.Node, error) {
	node, err := FindNode(d.Topology, name)
	for _, removed := range slices.Backward(d.RemovedNodes) {
		if err != nil && removed.Name == name {
			return removed, nil
		}
	}
	return node, err
}

// Package diagnosis derives, from the status documents of a fleet, the age of each path, the route of
// each table, and the cause of any staleness. It does no I/O and needs no source member to answer.
// `freshpath status`, `freshpath explain` and the status page all print its results.
package diagnosis

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/replication/stream"
)

// Age is an upper bound of staleness.
type Age time.Duration

// UnknownAge is larger than every other Age.
const UnknownAge = Age(math.MaxInt64)

func (a Age) String() string {
	switch duration := time.Duration(a); {
	case a == UnknownAge:
		return "unknown"
	case duration >= 10*time.Second:
		return duration.Round(100 * time.Millisecond).String()
	default:
		return duration.String()
	}
}

// Stream is the part of a status document that describes one subscription.
type Stream struct {
	Upstream string `json:"upstream"`
	// AgeMilliseconds is nil while the age is unknown.
	AgeMilliseconds *int64 `json:"age_ms"`
}

// GetAge returns UnknownAge for a stream without a watermark.
func (s Stream) GetAge() Age {
	if s.AgeMilliseconds == nil {
		return UnknownAge
	}
	return Age(time.Duration(*s.AgeMilliseconds) * time.Millisecond)
}

// Report is the part of GET /v1/status that the diagnosis reads.
type Report struct {
	Stream
	IsReady    bool   `json:"is_ready"`
	IsLeader   bool   `json:"is_leader"`
	WaitingFor string `json:"waiting_for"`
	// Streams are a cache's, by dataset, and BypassWindows by path. Views are a view builder's, by name.
	Streams       map[string]Stream `json:"streams"`
	BypassWindows map[string]Stream `json:"bypass_windows"`
	Views         map[string]Stream `json:"views"`
}

// Rates are per second.
type Rates struct {
	// Escalations and BypassBytes are counted on source members.
	Escalations float64 `json:"escalations"`
	BypassBytes float64 `json:"bypass_bytes"`
	// TokenlessKeys were to be escalated and got no token. They and RefusedKeys are counted on caches.
	TokenlessKeys float64 `json:"tokenless_keys"`
	RefusedKeys   float64 `json:"refused_keys"`
}

// Node is one member of the topology with what it reported.
type Node struct {
	topology.Node
	Report
	Rates Rates
	// Failure is why the node gave no Report, or "".
	Failure string
}

// Fleet is every node of a cluster at about one moment.
type Fleet struct {
	Config *config.Config
	Nodes  []*Node
	// LagThreshold is the age above which subscribers leave a node.
	LagThreshold Age
	// Rates are the sums over Nodes.
	Rates    Rates
	Findings []Finding

	nodesByName map[string]*Node
}

// NewFleet diagnoses nodes.
func NewFleet(configuration *config.Config, nodes []*Node) *Fleet {
	f := &Fleet{Config: configuration, Nodes: nodes, LagThreshold: Age(stream.ComputeEjectionThreshold(configuration)), nodesByName: map[string]*Node{}}
	for _, node := range nodes {
		f.nodesByName[node.Name] = node
		f.Rates.Escalations += node.Rates.Escalations
		f.Rates.BypassBytes += node.Rates.BypassBytes
		f.Rates.TokenlessKeys += node.Rates.TokenlessKeys
		f.Rates.RefusedKeys += node.Rates.RefusedKeys
	}
	f.Findings = f.listFindings()
	return f
}

// FindNode returns the node called name, or nil.
func (f *Fleet) FindNode(name string) *Node { return f.nodesByName[name] }

// IsCurrent reports whether node answers, is ready, and is within LagThreshold or has nothing to follow.
func (f *Fleet) IsCurrent(node *Node) bool {
	return node.IsReady && (node.GetAge() <= f.LagThreshold || isBuilderWithoutViews(node))
}

func isBuilderWithoutViews(node *Node) bool {
	return node.Role == topology.RoleView && len(node.Views) == 0 && node.GetAge() == UnknownAge
}

// ListEjectedReplicas returns the active replicas that subscribers leave whenever another is current.
func (f *Fleet) ListEjectedReplicas() []*Node {
	return selectNodes(f.listActive(topology.RoleReplica, ""), func(node *Node) bool { return !f.IsCurrent(node) })
}

// listActive returns the nodes that are routed to. An empty role or region matches all.
func (f *Fleet) listActive(role topology.Role, region string) []*Node {
	return selectNodes(f.Nodes, func(node *Node) bool {
		return node.State == topology.StateActive && cmp.Or(role, node.Role) == node.Role && cmp.Or(region, node.Region) == node.Region
	})
}

func (f *Fleet) listRegions() []string { return listRegionsOf(f.listActive("", "")) }

func selectNodes(nodes []*Node, isSelected func(*Node) bool) []*Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node *Node) bool { return !isSelected(node) })
}

func hasAnswered(node *Node) bool { return node.Failure == "" }

// Group summarizes the active nodes of one role in one region.
type Group struct {
	Region string
	Role   topology.Role
	// LaggingCount nodes answer but are not current, and SilentCount nodes do not answer.
	NodeCount, CurrentCount, LaggingCount, SilentCount int
	// OldestAge is that of the nodes that answer, or UnknownAge without any.
	OldestAge Age
}

// ListGroups returns the groups by region, upstream roles first.
func (f *Fleet) ListGroups() (groups []Group) {
	for _, region := range f.listRegions() {
		for _, role := range []topology.Role{topology.RoleSource, topology.RoleGateway, topology.RoleReplica, topology.RoleView, topology.RoleCache} {
			nodes := f.listActive(role, region)
			if len(nodes) == 0 {
				continue
			}
			answering, currentCount := selectNodes(nodes, hasAnswered), len(selectNodes(nodes, f.IsCurrent))
			groups = append(groups, Group{
				Region: region, Role: role, NodeCount: len(nodes), CurrentCount: currentCount,
				LaggingCount: len(answering) - currentCount, SilentCount: len(nodes) - len(answering), OldestAge: findOldestAge(answering),
			})
		}
	}
	return groups
}

func findOldestAge(nodes []*Node) Age {
	if len(nodes) == 0 {
		return UnknownAge
	}
	return slices.MaxFunc(nodes, func(a, b *Node) int { return cmp.Compare(a.GetAge(), b.GetAge()) }).GetAge()
}

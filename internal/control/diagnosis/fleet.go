// Package diagnosis derives, from the status documents of a fleet, what clients get on each path, the route
// of each table, and the cause of any failure. It does no I/O and needs no source member to answer.
// `freshpath status`, `freshpath explain` and the status page all print its results.
//
// Invariant: a path that is not fresh, or a failing write, always has a finding (TestImpairmentAlwaysHasFinding).
package diagnosis

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/replication/streaming"
	"github.com/betterfield/freshpath/internal/store/consensus/recovery"
)

// Roles lists upstream roles first.
var Roles = []topology.Role{topology.RoleSource, topology.RoleGateway, topology.RoleReplica, topology.RoleView, topology.RoleCache}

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
	IsReady       bool   `json:"is_ready"`
	IsLeader      bool   `json:"is_leader"`
	WaitingFor    string `json:"waiting_for"`
	Rates         Rates  `json:"rates"`
	UptimeSeconds int64  `json:"uptime_s"`
	// RecoveryState is set by a member of the embedded source.
	RecoveryState recovery.State `json:"recovery_state,omitempty"`
	// PeakAgeMilliseconds is the highest GetOwnAge of PeakAgeWindow, or nil if one was unknown.
	PeakAgeMilliseconds *int64 `json:"peak_age_ms"`
	// Streams are a cache's, by dataset. CannotCommit says that it has no route to a leader.
	Streams      map[string]Stream `json:"streams"`
	CannotCommit bool              `json:"cannot_commit"`
	// Views are a view builder's, by name.
	Views map[string]View `json:"views"`
	// OptionalMembers says, by view and by JSON member, whether an input row of a builder or a cache has had it.
	OptionalMembers map[string]map[string]bool `json:"optional_members"`
	// TableProblems are a PostgreSQL connector's.
	TableProblems []TableProblem `json:"table_problems"`
	// Warnings are a connector's, about the settings of its server.
	Warnings []string `json:"warnings"`
}

// viewOutOfMemory is the View.State of a view that its builder has dropped.
const viewOutOfMemory = "out_of_memory"

// View is one view on one builder.
type View struct {
	Stream
	State          string `json:"state"`
	FailedRowCount int    `json:"failed_row_count"`
}

// TableProblem is a table that is not ready, or has failed rows.
type TableProblem struct {
	Table          string `json:"table"`
	State          string `json:"state"`
	Cause          string `json:"cause"`
	FailedRowCount int    `json:"failed_row_count"`
}

// Node is one member of the topology with what it reported.
type Node struct {
	topology.Node
	Report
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
	// Paths are by path, tightest first, and then by region.
	Paths      []PathState
	SurveyedAt time.Time

	nodesByName map[string]*Node
	// peak is nil until addEndedFindings needs it.
	peak          *Fleet
	endedFindings []Finding
}

// NewFleet diagnoses nodes.
func NewFleet(configuration *config.Config, nodes []*Node, surveyedAt time.Time) *Fleet {
	f := &Fleet{
		Config: configuration, Nodes: nodes, SurveyedAt: surveyedAt.UTC(),
		LagThreshold: Age(streaming.ComputeEjectionThreshold(configuration)), nodesByName: map[string]*Node{},
	}
	for _, node := range nodes {
		f.nodesByName[node.Name] = node
		f.Rates.AddScaled(node.Rates, 1)
	}
	f.Findings = f.listFindings()
	f.Paths = f.listPathStates()
	f.Findings = slices.Concat(f.Findings, f.endedFindings, f.listUnexplainedPaths())
	return f
}

// FindNode returns the node called name, or nil.
func (f *Fleet) FindNode(name string) *Node { return f.nodesByName[name] }

// IsCurrent reports whether node answers, is ready, and is within LagThreshold.
func (f *Fleet) IsCurrent(node *Node) bool { return node.IsReady && node.GetAge() <= f.LagThreshold }

// isBuilderWithoutViews reports whether node is current only because it follows nothing.
func isBuilderWithoutViews(node *Node) bool {
	return node.Role == topology.RoleView && !slices.ContainsFunc(slices.Collect(maps.Values(node.Views)), func(view View) bool { return view.State != viewOutOfMemory })
}

func (f *Fleet) isSourceCurrent() bool {
	return slices.ContainsFunc(f.listActive(topology.RoleSource, ""), f.IsCurrent)
}

// DescribeLeader returns the names of the current members that lead, or "".
func (f *Fleet) DescribeLeader() string {
	var names []string
	for _, node := range f.Nodes {
		if node.IsLeader && f.IsCurrent(node) {
			names = append(names, node.Name)
		}
	}
	return joinLimited(names)
}

// ListNodesByUrgency returns every node, with those that are not current first.
func (f *Fleet) ListNodesByUrgency() []*Node {
	return append(selectNodes(f.Nodes, func(node *Node) bool { return !f.IsCurrent(node) }), selectNodes(f.Nodes, f.IsCurrent)...)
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

func isUnready(node *Node) bool { return !node.IsReady }

// hasGap reports whether the slots of one of nodes are held by none that isAvailable.
func hasGap(nodes []*Node, isAvailable func(*Node) bool) bool {
	return slices.ContainsFunc(nodes, func(node *Node) bool { return !isCovered(node, nodes, isAvailable) })
}

// isCovered reports whether those of candidates that are available hold every slot of node.
func isCovered(node *Node, candidates []*Node, isAvailable func(*Node) bool) bool {
	for slot := node.Slots.Start; ; {
		index := slices.IndexFunc(candidates, func(other *Node) bool { return other.Slots.Contains(slot) && isAvailable(other) })
		if index < 0 {
			return false
		} else if slot = candidates[index].Slots.End; slot >= node.Slots.End {
			return true
		}
	}
}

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
		for _, role := range Roles {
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

// ListWarnings returns the distinct Report.Warnings of all nodes.
func (f *Fleet) ListWarnings() []string {
	warnings := []string{}
	for _, node := range f.Nodes {
		warnings = append(warnings, node.Warnings...)
	}
	slices.Sort(warnings)
	return slices.Compact(warnings)
}

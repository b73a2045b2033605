package diagnosis

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

// Cause names a kind of failure.
type Cause string

// The causes, in the order of Fleet.Findings.
const (
	CauseSourceOutage     Cause = "source outage"
	CauseNoLeader         Cause = "no leader"
	CauseMemberRecovering Cause = "member waiting to recover"
	CauseRegionCutOff     Cause = "cut-off region"
	CauseLaggingMember    Cause = "lagging source member"
	CauseLaggingGateways  Cause = "lagging gateways"
	CauseLaggingReplicas  Cause = "lagging replicas"
	CauseStalledView      Cause = "stalled view builder"
	CauseLaggingCache     Cause = "lagging cache"
	CauseRestore          Cause = "restore in progress"
	CauseTableLoading     Cause = "table loading"
	CauseTableBlocked     Cause = "table blocked"
	CauseViewMemory       Cause = "view out of memory"
	CauseFailedRows       Cause = "failed rows"
	CauseCapReached       Cause = "cap reached"
	CauseOverloadedCache  Cause = "overloaded cache"
	CauseLateDelivery     Cause = "late delivery"
	CauseFailingWrites    Cause = "failing writes"
	CauseNodeDown         Cause = "node down"
	CauseUnknown          Cause = "unknown cause"
)

const (
	// recoveryPrefix starts Report.WaitingFor on a source member that cannot trust its disk.
	recoveryPrefix = "recovery: "
	maxListedCount = 5
)

// Finding is one cause with its evidence.
type Finding struct {
	Cause  Cause  `json:"cause"`
	Detail string `json:"detail"`
	// Regions are those whose paths it can impair. It is empty if it impairs none.
	Regions []string `json:"regions,omitempty"`
	// Table, if set, limits that to one table and the views over it, and Path to one path.
	Table string `json:"table,omitempty"`
	Path  string `json:"path,omitempty"`
}

// SelectFindings returns the findings that can impair table in region.
func (f *Fleet) SelectFindings(region string, table *config.Table) []Finding {
	return slices.DeleteFunc(slices.Clone(f.Findings), func(finding Finding) bool {
		return !slices.Contains(finding.Regions, region) ||
			finding.Path != "" && finding.Path != table.Path.Name ||
			!finding.AffectsTable(table) ||
			finding.Cause == CauseStalledView && !hasBuilders(table) ||
			finding.Cause == CauseCapReached && table.Path.Policy != freshness.PolicyEscalate
	})
}

// AffectsTable reports whether f concerns no single table, or else table or one of its base tables.
func (f Finding) AffectsTable(table *config.Table) bool {
	return f.Table == "" || f.Table == table.Name || table.View != nil && slices.Contains(table.View.BaseTables, f.Table)
}

// listFindings reports each failure at the highest layer that shows it. Layers below it are old too, and
// are not reported.
func (f *Fleet) listFindings() []Finding {
	members := f.listActive(topology.RoleSource, "")
	isSourceCurrent := f.isSourceCurrent()
	var findings []Finding
	var affectedRegions []string
	if !isSourceCurrent {
		affectedRegions = f.listRegions()
		findings = append(findings, f.diagnoseSource(members))
	}
	for _, member := range selectNodes(members, isRecovering) {
		detail := member.Name + " waits for " + strings.TrimPrefix(member.WaitingFor, recoveryPrefix)
		findings = append(findings, Finding{Cause: CauseMemberRecovering, Detail: detail, Regions: affectedRegions})
	}
	if isSourceCurrent {
		findings = append(findings, f.diagnoseReadPath()...)
	}
	findings = slices.Concat(findings, f.diagnoseTables(), f.diagnoseTraffic())
	silent := selectNodes(f.listActive("", ""), func(node *Node) bool { return !hasAnswered(node) })
	if len(silent) > 0 {
		findings = append(findings, Finding{Cause: CauseNodeDown, Detail: describeNodes(silent), Regions: f.listRegionsWithoutCache()})
	}
	return findings
}

func isRecovering(member *Node) bool { return member.RecoveryState.IsRecovering() }

// diagnoseSource explains why none of members has a recent watermark.
func (f *Fleet) diagnoseSource(members []*Node) Finding {
	answeringCount := len(selectNodes(members, hasAnswered))
	cause, detail := CauseSourceOutage, fmt.Sprintf("%d of %d source members answer, and none has a recent watermark", answeringCount, len(members))
	if f.Config.Postgres == nil && answeringCount > len(members)/2 {
		cause = CauseNoLeader
	}
	return Finding{Cause: cause, Detail: detail + ": " + describeNodes(members), Regions: f.listRegions()}
}

// diagnoseReadPath requires a current source member.
func (f *Fleet) diagnoseReadPath() (findings []Finding) {
	connected := f.listActive("", "")
	for _, region := range f.listRegions() {
		if nodes := f.listActive("", region); f.isCutOff(nodes) {
			detail := fmt.Sprintf("no node of %s is current, while other regions are: %s", region, describeNodes(nodes))
			findings = append(findings, Finding{Cause: CauseRegionCutOff, Detail: detail, Regions: []string{region}})
			connected = selectNodes(connected, func(node *Node) bool { return node.Region != region })
		}
	}
	hasCurrentReplica := func(subscriber *Node) bool {
		return slices.ContainsFunc(connected, func(node *Node) bool {
			return node.Role == topology.RoleReplica && node.Slots.Covers(subscriber.Slots) && f.IsCurrent(node)
		})
	}
	// Without gateways, the source members have their role.
	gateways := f.listActive(topology.RoleGateway, "")
	hasCurrentGateway := len(gateways) == 0 || slices.ContainsFunc(gateways, f.IsCurrent)
	hasCurrentUpstream := func(subscriber *Node) bool {
		return hasCurrentGateway && f.Config.Escalation.MaxBypassBandwidth > 0 || hasCurrentReplica(subscriber)
	}
	addFinding := func(cause Cause, role topology.Role, isAffected func(*Node) bool, listRegions func([]*Node) []string) {
		nodes := selectNodes(connected, func(node *Node) bool { return node.Role == role && !f.IsCurrent(node) && isAffected(node) })
		if len(nodes) > 0 {
			findings = append(findings, Finding{Cause: cause, Detail: describeNodes(nodes), Regions: listRegions(nodes)})
		}
	}
	// Subscribers fall back to other regions, so builders can affect every region, and replicas only the
	// caches for which none is current.
	listUnservedRegions := func([]*Node) []string {
		return listRegionsOf(selectNodes(connected, func(node *Node) bool { return node.Role == topology.RoleCache && !hasCurrentReplica(node) }))
	}
	listAllRegions := func([]*Node) []string { return f.listRegions() }
	listNoRegions := func([]*Node) []string { return nil }
	addFinding(CauseLaggingMember, topology.RoleSource, func(node *Node) bool { return hasAnswered(node) && !isRecovering(node) }, listNoRegions)
	if !hasCurrentGateway {
		return append(findings, Finding{Cause: CauseLaggingGateways, Detail: "none is current: " + describeNodes(gateways), Regions: f.listRegions()})
	}
	addFinding(CauseLaggingGateways, topology.RoleGateway, hasAnswered, listNoRegions)
	addFinding(CauseLaggingReplicas, topology.RoleReplica, func(node *Node) bool { return hasAnswered(node) || !hasCurrentReplica(node) }, listUnservedRegions)
	addFinding(CauseStalledView, topology.RoleView, func(node *Node) bool { return !hasAnswered(node) || hasCurrentUpstream(node) }, listAllRegions)
	addFinding(CauseLaggingCache, topology.RoleCache, func(node *Node) bool {
		return hasAnswered(node) && (!node.IsReady || node.Streams[baseDataset].GetAge() > f.LagThreshold) && hasCurrentUpstream(node)
	}, listRegionsOf)
	return findings
}

// isCutOff reports whether no stream reaches nodes, which are one region's, though a replica elsewhere is current.
func (f *Fleet) isCutOff(nodes []*Node) bool {
	return slices.ContainsFunc(f.listActive(topology.RoleReplica, ""), f.IsCurrent) && !slices.ContainsFunc(nodes, func(node *Node) bool {
		return f.IsCurrent(node) && !isBuilderWithoutViews(node) || node.Streams[baseDataset].GetAge() <= f.LagThreshold
	})
}

// listRegionsWithoutCache returns the regions in which every cache of some shard is silent.
func (f *Fleet) listRegionsWithoutCache() []string {
	caches := f.listActive(topology.RoleCache, "")
	return listRegionsOf(selectNodes(caches, func(silent *Node) bool {
		return !hasAnswered(silent) && !slices.ContainsFunc(caches, func(other *Node) bool {
			return other.Region == silent.Region && other.Slots.Covers(silent.Slots) && hasAnswered(other)
		})
	}))
}

func listRegionsOf(nodes []*Node) (regions []string) {
	for _, node := range nodes {
		regions = append(regions, node.Region)
	}
	slices.Sort(regions)
	return slices.Compact(regions)
}

// DescribeCondition returns the node's failure, what it waits for, or its age.
func (n *Node) DescribeCondition() string {
	switch {
	case n.Failure != "":
		return n.Failure
	case !n.IsReady:
		return "not ready: " + cmp.Or(n.WaitingFor, "catching up")
	case n.WaitingFor != "":
		return "age " + n.GetAge().String() + ", waits for " + n.WaitingFor
	default:
		return "age " + n.GetAge().String()
	}
}

func describeNodes(nodes []*Node) string {
	var descriptions []string
	for _, node := range nodes {
		descriptions = append(descriptions, fmt.Sprintf("%s (%s)", node.Name, node.DescribeCondition()))
	}
	return joinLimited(descriptions)
}

// joinLimited joins the first maxListedCount items, and counts the others.
func joinLimited[T ~string](items []T) string {
	var listed []string
	for _, item := range items[:min(len(items), maxListedCount)] {
		listed = append(listed, string(item))
	}
	if len(items) > len(listed) {
		listed = append(listed, fmt.Sprintf("and %d more", len(items)-len(listed)))
	}
	return strings.Join(listed, ", ")
}

package diagnosis

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

// State is the worst outcome that reads of a path get, or would get.
type State uint8

// The states, in ascending order of severity.
const (
	StateFresh State = iota
	// StateEscalating: a stream is past the budget or no replica runs, so reads need the source, or a view's inputs.
	StateEscalating
	StateDegraded
	// StateUnknown: no cache of the region answers.
	StateUnknown
	StateRefused
)

func (s State) String() string {
	return [...]string{"fresh", "escalating", "degraded", "unknown", "refused"}[s]
}

// MarshalText implements encoding.TextMarshaler.
func (s State) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// PathState describes one path on the caches of one region.
type PathState struct {
	Path   string `json:"path"`
	Region string `json:"region"`
	State  State  `json:"state"`
	// Since is when the path stopped being fresh, or zero if it is fresh or that is not known.
	Since time.Time `json:"since,omitzero"`
	// IsStale says that a resident key is no longer fresh, so the path's policy applies.
	IsStale bool    `json:"is_stale"`
	Causes  []Cause `json:"causes,omitempty"`
	Keys    Traffic `json:"keys"`

	Policy freshness.Policy `json:"-"`
	Budget time.Duration    `json:"-"`
	// Age and Route are those of the oldest table on any cache that answers.
	Age   Age   `json:"-"`
	Route []Hop `json:"-"`
}

// listPathStates returns the states by path, tightest first, and then by region.
func (f *Fleet) listPathStates() (states []PathState) {
	regions := listRegionsOf(f.listActive(topology.RoleCache, ""))
	for _, path := range f.Config.Paths {
		for _, region := range regions {
			states = append(states, f.computePathState(path, region))
		}
	}
	return states
}

func (f *Fleet) computePathState(path *config.Path, region string) PathState {
	s := PathState{Path: path.Name, Region: region, Policy: path.Policy, Budget: path.Limits.Budget, Age: UnknownAge}
	answering := selectNodes(f.listActive(topology.RoleCache, region), hasAnswered)
	for _, cache := range answering {
		s.Keys.AddScaled(cache.Rates.Paths[path.Name], 1)
	}
	// Clients are not routed to an unready cache that has an alternative.
	isReady := func(cache *Node) bool { return cache.IsReady }
	caches := selectNodes(answering, func(cache *Node) bool { return cache.IsReady || !isCovered(cache, answering, isReady) })
	for _, cache := range caches {
		if table, age := cache.FindOldestTable(path); s.Route == nil || age > s.Age {
			s.Age, s.Route = age, f.TraceRoute(cache, table)
		}
	}
	maxFreshAge := ComputeMaxFreshAge(f.Config, path)
	s.IsStale = s.Age > maxFreshAge
	for _, table := range path.Tables {
		var causes []Cause
		for _, finding := range f.SelectFindings(region, table) {
			if finding.Cause != CauseFailedRows || s.Keys.Failures[lookup.CodeRowFailed.String()] > 0 {
				causes = append(causes, finding.Cause)
			}
		}
		if state := max(s.Keys.observeState(), f.predictState(table, caches, causes)); state != StateFresh {
			s.State, s.Causes = max(s.State, state), appendDistinct(s.Causes, causes...)
		}
	}
	if s.State == StateFresh {
		return s
	}
	if len(s.Causes) == 0 && !s.IsStale && s.Keys.IsImpaired() {
		for _, table := range path.Tables {
			s.Causes = appendDistinct(s.Causes, f.addEndedFindings(region, table)...)
		}
	}
	if len(s.Causes) == 0 {
		s.Causes = []Cause{CauseUnknown}
	}
	duration := s.Keys.getImpairedDuration()
	if s.Age != UnknownAge {
		duration = max(duration, time.Duration(s.Age-maxFreshAge))
	}
	if duration > 0 {
		s.Since = f.SurveyedAt.Add(-duration)
	}
	return s
}

func (t Traffic) observeState() State {
	switch {
	case t.isFailing():
		return StateRefused
	case t.isDegraded():
		return StateDegraded
	default:
		return StateFresh
	}
}

// predictState returns what a read of table would get on the worst of caches, so that a path without
// traffic is not reported as fresh.
func (f *Fleet) predictState(table *config.Table, caches []*Node, causes []Cause) State {
	var age Age
	for _, cache := range caches {
		age = max(age, findStream(topology.RoleCache, &cache.Report, table).GetAge())
	}
	hasCause := func(candidates ...Cause) bool {
		return slices.ContainsFunc(candidates, func(cause Cause) bool { return slices.Contains(causes, cause) })
	}
	gateways := f.listActive(topology.RoleGateway, "")
	isSourceReachable := !hasCause(CauseSourceOutage, CauseNoLeader, CauseRegionCutOff, CauseLaggingCache) && (len(gateways) == 0 || slices.ContainsFunc(gateways, hasAnswered))
	canEscalate, canUseInputs := isSourceReachable && f.Config.Escalation.MaxRate > 0, table.View == nil || table.View.CanEscalate
	// A key that is not resident needs a builder or a replica, however young the cache's stream is.
	lacksBuilder := hasBuilders(table) && hasGap(f.listActive(topology.RoleView, ""), func(builder *Node) bool { return builder.Views[table.Name].GetAge() != UnknownAge })
	lacksReplica := (!hasBuilders(table) || lacksBuilder) && hasGap(f.listActive(topology.RoleReplica, ""), func(replica *Node) bool { return replica.IsReady })
	switch path := table.Path; {
	case len(caches) == 0:
		return StateUnknown
	case hasCause(CauseTableLoading, CauseTableBlocked, CauseOverloadedCache, CauseRestore) || slices.ContainsFunc(caches, isUnready),
		hasGap(f.listActive(topology.RoleCache, ""), hasAnswered),
		lacksBuilder && !canUseInputs, lacksReplica && (!canEscalate || path.Policy == freshness.PolicyRefuse):
		return StateRefused
	case age <= ComputeMaxFreshAge(f.Config, path) && lacksReplica:
		return StateEscalating
	case age <= ComputeMaxFreshAge(f.Config, path):
		return StateFresh
	case path.Policy == freshness.PolicyDegrade && age <= Age(path.Limits.MaxStale):
		return StateDegraded
	case !canUseInputs || !isSourceReachable:
		return StateRefused
	case path.Policy == freshness.PolicyEscalate && canEscalate, hasBuilders(table) && hasCause(CauseStalledView):
		return StateEscalating
	default:
		return StateRefused
	}
}

// SummarizePaths returns one state for each path: that of its worst region with a cache that answers, with the
// traffic and the causes of all those. Region lists those in which the path is not fresh.
func (f *Fleet) SummarizePaths() (summaries []PathState) {
	for states := range slices.Chunk(f.Paths, max(1, len(f.Paths)/len(f.Config.Paths))) {
		if known := slices.DeleteFunc(slices.Clone(states), func(state PathState) bool { return state.State == StateUnknown }); len(known) > 0 {
			states = known
		}
		summary := slices.MaxFunc(states, func(a, b PathState) int { return cmp.Or(cmp.Compare(a.State, b.State), cmp.Compare(a.Age, b.Age)) })
		summary.Keys, summary.Causes = Traffic{}, nil
		var regions []string
		for _, state := range states {
			summary.Keys.AddScaled(state.Keys, 1)
			if state.State != StateFresh {
				summary.Causes, regions = appendDistinct(summary.Causes, state.Causes...), append(regions, state.Region)
			}
		}
		summary.Region = strings.Join(regions, ", ")
		summaries = append(summaries, summary)
	}
	return summaries
}

// listUnexplainedPaths reports every path that is not fresh for no known cause.
func (f *Fleet) listUnexplainedPaths() (findings []Finding) {
	for _, s := range f.Paths {
		if !slices.Contains(s.Causes, CauseUnknown) {
			continue
		}
		detail := fmt.Sprintf("%s is %s in %s", s.Path, s.State, s.Region)
		if s.Keys.isFailing() {
			detail += ", with " + s.Keys.listFailureCodes() + " in the last few seconds"
		}
		if s.IsStale {
			var hops []string
			for _, hop := range s.Route {
				hops = append(hops, fmt.Sprintf("%s on %s", hop.Age, hop.Node.Name))
			}
			detail += "; its age is " + strings.Join(hops, ", ")
		}
		findings = append(findings, Finding{Cause: CauseUnknown, Detail: detail, Regions: []string{s.Region}, Path: s.Path})
	}
	return findings
}

// ComputeMaxFreshAge returns the budget of path less its delivery reserve.
func ComputeMaxFreshAge(configuration *config.Config, path *config.Path) Age {
	return Age(path.Limits.Budget - path.Limits.ComputeReserve(configuration.Cache.DeliveryReserve))
}

// ComputeBudgetPercent returns age as a share of the budget, without a limit of 100.
func (s PathState) ComputeBudgetPercent(age Age) float64 {
	return 100 * float64(age) / float64(s.Budget)
}

// DescribeBudgetUse returns the age as a share of the budget.
func (s PathState) DescribeBudgetUse() string {
	if s.Age == UnknownAge {
		return "unknown of " + s.Budget.String()
	}
	return fmt.Sprintf("%.0f%% of %v", s.ComputeBudgetPercent(s.Age), s.Budget)
}

// DescribeImpact says whether clients are affected.
func (s PathState) DescribeImpact() string {
	switch keys := s.Keys; {
	case s.State == StateFresh:
		return "no"
	case keys.sumFailures() > 0:
		return fmt.Sprintf("yes: %s refused (%s)", keys.describeShare(keys.sumFailures(), "keys"), keys.listFailureCodes())
	case keys.Degraded > 0:
		return fmt.Sprintf("yes: %s degraded", keys.describeShare(keys.Degraded, "keys"))
	case slices.Contains(s.Causes, CauseOverloadedCache):
		return "yes: reads are shed"
	case s.State == StateUnknown:
		return "unknown"
	default:
		return "none counted yet"
	}
}

// DescribeCause returns where, since when and why the path is not fresh, or "".
func (s PathState) DescribeCause() string {
	if s.State == StateFresh {
		return ""
	}
	return fmt.Sprintf("in %s%s: %s", s.Region, describeSince(s.Since), joinLimited(s.Causes))
}

func describeSince(since time.Time) string {
	if since.IsZero() {
		return ""
	}
	return since.Format(" since Jan 2 15:04:05 MST")
}

func appendDistinct[T comparable](items []T, additions ...T) []T {
	for _, item := range additions {
		if !slices.Contains(items, item) {
			items = append(items, item)
		}
	}
	return items
}

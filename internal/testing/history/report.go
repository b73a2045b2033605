package history

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"text/tabwriter"
	"time"
)

// ErrRejected reports a history that breaks a promise or proves too little.
var ErrRejected = errors.New("history rejected")

// Rule is a promise, or a property on which the promises rest.
type Rule uint8

// The rules.
const (
	// RuleState requires that an answer is the source's state at its as-of.
	RuleState Rule = iota
	RuleDurable
	RuleBounded
	RuleMonotonic
	RuleExplicit
	RuleCapped
	RuleSnapshot
	// RuleCoverage requires enough evidence for the other rules to mean something.
	RuleCoverage
	ruleCount
)

// String returns the rule's name.
func (r Rule) String() string {
	return [ruleCount]string{"true as-of", "P1 durable", "P2 bounded", "P3 monotonic", "P4 explicit", "P5 capped", "P6 snapshot", "coverage"}[r]
}

// maxExampleCount bounds the violations that a Report describes, per rule.
const maxExampleCount = 10

// Violations are the breaches of one rule.
type Violations struct {
	Count int64
	// Examples describe some of them. Times count from the start of the earliest history.
	Examples []string
}

// PathSummary counts the keys that were read on one path.
type PathSummary struct {
	Name                                    string
	FreshCount, DegradedCount, RefusedCount int64
	// MaxFreshAge and MaxDegradedAge are the largest true ages that the acknowledged writes prove.
	MaxFreshAge, MaxDegradedAge time.Duration
}

// Report is the verdict on a history.
type Report struct {
	// Violations is indexed by Rule.
	Violations [ruleCount]Violations
	Paths      []PathSummary
	// VerifiedCount is the number of answers that matched the state at their as-of. UnverifiedCount is
	// the number of those whose state the recorded writes do not determine.
	VerifiedCount, UnverifiedCount int64
	// SuspendedReadCount is the part of ReadCount that exceeded Options.ReturnDelay, and by so much that
	// an answer's true age exceeded its budget or, if it is degraded, its label.
	ReadCount, SuspendedReadCount int64
	// OverwrittenReadCount is the part of ReadCount in which a fresh answer's own key had been overwritten
	// more than the budget before. Each is also a violation of P2, which counts a write to any key.
	OverwrittenReadCount int64
	// PageCount is the part of ReadCount that has returned a page of a range.
	PageCount int64
	// SnapshotCounts is by Scope: the part of ReadCount in which two answers had to share an as-of.
	SnapshotCounts [ScopeValues + 1]int64
	// The numbers of transactions by outcome. ResolvedCount is the part of UnknownCount that was read.
	CommittedCount, ConflictCount, RejectedCount, UnknownCount, ResolvedCount int
	// WrittenKeyCount is the number of keys with a committed write, and ReadBackKeyCount that of
	// those that were read back.
	WrittenKeyCount, ReadBackKeyCount int
	// LinearizedKeyCount is the number of keys whose writes porcupine accepted.
	LinearizedKeyCount int
	SampleCount        int
	// PeakEscalationCount is the most escalations that the samples place inside one second.
	PeakEscalationCount uint64
	MaxEscalationRate   int
	Options             Options
	// PeerClocks is zero without peers.
	PeerClocks Uncertainty
}

// MergeReports returns the verdict on a run from that of each of its generators, of which there must be
// at least one. A key counts once for each generator that wrote it.
func MergeReports(reports []*Report) *Report {
	merged := &reportBuilder{Report: Report{MaxEscalationRate: reports[0].MaxEscalationRate, Options: reports[0].Options}}
	for _, path := range reports[0].Paths {
		merged.Paths = append(merged.Paths, PathSummary{Name: path.Name})
	}
	for _, r := range reports {
		merged.addReadTotals(r)
		for rule, violations := range r.Violations {
			sum := &merged.Violations[rule]
			sum.Count += violations.Count
			sum.Examples = append(sum.Examples, violations.Examples[:min(len(violations.Examples), maxExampleCount-len(sum.Examples))]...)
		}
		merged.CommittedCount += r.CommittedCount
		merged.ConflictCount += r.ConflictCount
		merged.RejectedCount += r.RejectedCount
		merged.UnknownCount += r.UnknownCount
		merged.ResolvedCount += r.ResolvedCount
		merged.WrittenKeyCount += r.WrittenKeyCount
		merged.ReadBackKeyCount += r.ReadBackKeyCount
		merged.LinearizedKeyCount += r.LinearizedKeyCount
		// Every generator checks the same samples.
		merged.SampleCount, merged.PeakEscalationCount = max(merged.SampleCount, r.SampleCount), max(merged.PeakEscalationCount, r.PeakEscalationCount)
		merged.PeerClocks.add(r.PeerClocks)
	}
	return &merged.Report
}

// Err returns nil for an accepted history, and otherwise an error that wraps ErrRejected.
func (r *Report) Err() error {
	var details []string
	for rule, violations := range r.Violations {
		if violations.Count > 0 {
			details = append(details, fmt.Sprintf("%v: count=%d, such as: %s", Rule(rule), violations.Count, violations.Examples[0]))
		}
	}
	if len(details) == 0 {
		return nil
	}
	return fmt.Errorf("%w: %s", ErrRejected, strings.Join(details, "; "))
}

// String returns the report as lines of text.
func (r *Report) String() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	printRow := func(format string, arguments ...any) { _, _ = fmt.Fprintf(table, format+"\n", arguments...) }
	printRow("path\tfresh keys\tdegraded\trefused\tmax true age, fresh\tmax true age, degraded")
	var answerCount, labelledCount int64
	for _, path := range r.Paths {
		printRow("%s\t%d\t%d\t%d\t%v\t%v", path.Name, path.FreshCount, path.DegradedCount, path.RefusedCount,
			path.MaxFreshAge.Round(time.Millisecond), path.MaxDegradedAge.Round(time.Millisecond))
		answerCount += path.FreshCount + path.DegradedCount
		labelledCount += path.DegradedCount + path.RefusedCount
	}
	printRow("")
	for rule, evidence := range [ruleCount]string{
		RuleState: fmt.Sprintf("%d answers match the recorded writes, %d are not determined by them", r.VerifiedCount, r.UnverifiedCount),
		RuleDurable: fmt.Sprintf("%d commits, %d of %d keys read back, %d keys linearized",
			r.CommittedCount, r.ReadBackKeyCount, r.WrittenKeyCount, r.LinearizedKeyCount),
		RuleBounded: fmt.Sprintf("%d reads, %d expired in a return delay over %v, clock uncertainty %s",
			r.ReadCount, r.SuspendedReadCount, r.Options.ReturnDelay, r.describeUncertainty()),
		RuleMonotonic: fmt.Sprintf("%d answers", answerCount),
		RuleExplicit:  fmt.Sprintf("%d keys degraded or refused", labelledCount),
		RuleCapped:    fmt.Sprintf("%d samples, peak %d escalations in one second, cap %d", r.SampleCount, r.PeakEscalationCount, r.MaxEscalationRate),
		RuleSnapshot: fmt.Sprintf("%d batches table by table, %d as a whole, %d by their values alone, %d pages",
			r.SnapshotCounts[ScopeTable], r.SnapshotCounts[ScopeBatch], r.SnapshotCounts[ScopeValues], r.PageCount),
		RuleCoverage: fmt.Sprintf("other writes: %d conflicts, %d rejected, %d unknown (%d resolved by reads)",
			r.ConflictCount, r.RejectedCount, r.UnknownCount, r.ResolvedCount),
	} {
		printRow("%v\t%s\t%s", Rule(rule), r.describeVerdict(Rule(rule)), evidence)
	}
	_ = table.Flush() // A strings.Builder never fails.
	for rule, violations := range r.Violations {
		for _, example := range violations.Examples {
			fmt.Fprintf(&text, "  %v: %s\n", Rule(rule), example)
		}
	}
	if r.Err() != nil {
		return text.String() + "verdict: FAIL\n"
	}
	return text.String() + "verdict: PASS, 0 violations\n"
}

func (r *Report) describeUncertainty() string {
	if r.PeerClocks.Count == 0 {
		return r.Options.ClockUncertainty.String()
	}
	return fmt.Sprintf("%.1fms on average and %.1fms at most", 1000*r.PeerClocks.SumSeconds/float64(r.PeerClocks.Count), 1000*r.PeerClocks.Max.Seconds())
}

func (r *Report) describeVerdict(rule Rule) string {
	switch count := r.Violations[rule].Count; {
	case count > 0:
		return fmt.Sprintf("FAILED (%d)", count)
	case rule == RuleCapped && r.SampleCount == 0:
		return "not checked"
	default:
		return "ok"
	}
}

// reportBuilder lets parallel checks share a Report.
type reportBuilder struct {
	mutex sync.Mutex
	Report
}

func (b *reportBuilder) addViolation(rule Rule, format string, arguments ...any) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	violations := &b.Violations[rule]
	violations.Count++
	if len(violations.Examples) < maxExampleCount {
		violations.Examples = append(violations.Examples, fmt.Sprintf(format, arguments...))
	}
}

package diagnosis

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

// diagnoseTraffic reports what clients get, whatever the ages are.
func (f *Fleet) diagnoseTraffic() (findings []Finding) {
	caches, members := f.listActive(topology.RoleCache, ""), f.listActive(topology.RoleSource, "")
	// Keys also get no token from a source that cannot serve them, so a member must have used much of its share.
	if f.Rates.TokenlessKeys > 0 && slices.ContainsFunc(members, func(member *Node) bool {
		return f.IsCurrent(member) && 2*member.Rates.Escalations*float64(len(members)) >= float64(f.Config.Escalation.MaxRate)
	}) {
		findings = append(findings, Finding{
			Cause:   CauseCapReached,
			Detail:  fmt.Sprintf("%.0f keys/s get no token; the source receives %.0f/s of max_rate=%d", f.Rates.TokenlessKeys, f.Rates.Escalations, f.Config.Escalation.MaxRate),
			Regions: listRegionsOf(selectNodes(caches, func(node *Node) bool { return node.Rates.TokenlessKeys > 0 })),
		})
	}
	if overloaded := selectNodes(caches, func(node *Node) bool { return node.Rates.ShedReads > 0 }); len(overloaded) > 0 {
		detail := fmt.Sprintf("%.0f reads/s are shed by %s", f.Rates.ShedReads, describeNodes(overloaded))
		findings = append(findings, Finding{Cause: CauseOverloadedCache, Detail: detail, Regions: listRegionsOf(overloaded)})
	}
	if late := selectNodes(caches, func(node *Node) bool { return node.Rates.ExpiredReplies > 0 }); len(late) > 0 {
		detail := fmt.Sprintf("%.1f connections/s are reset by %s, because their clients do not receive a reply within its budget", f.Rates.ExpiredReplies, describeNodes(late))
		findings = append(findings, Finding{Cause: CauseLateDelivery, Detail: detail, Regions: listRegionsOf(late)})
	}
	return append(findings, f.diagnoseWrites(caches)...)
}

func (f *Fleet) diagnoseWrites(caches []*Node) []Finding {
	var evidence []string
	commits := f.Rates.Commits
	if commits.isFailing() {
		evidence = append(evidence, fmt.Sprintf("%s fail (%s)", commits.describeShare(commits.sumFailures(), "commits"), commits.listFailureCodes()))
	}
	if isolated := selectNodes(caches, func(node *Node) bool { return node.CannotCommit }); len(isolated) > 0 {
		evidence = append(evidence, fmt.Sprintf("no leader answers within %v on %s", commit.MaxOrderingDelay, describeNodes(isolated)))
	}
	if len(evidence) == 0 {
		return nil
	}
	var since time.Time
	if commits.ImpairedMilliseconds > 0 {
		since = f.SurveyedAt.Add(-commits.getImpairedDuration())
	}
	return []Finding{{Cause: CauseFailingWrites, Detail: strings.Join(evidence, ", and ") + describeSince(since)}}
}

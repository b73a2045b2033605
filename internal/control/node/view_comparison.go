package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/control/diagnosis"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

// surveyLifetime is how long the nodes of one role and slot range share a survey, which a silent node makes slow.
const surveyLifetime = time.Second

// ViewComparison compares the views of caches and builders with those of other nodes. Its zero value is ready to use.
type ViewComparison struct {
	mutex   sync.Mutex
	surveys map[surveyScope]viewSurvey
}

type surveyScope struct {
	role  topology.Role
	slots keyspace.SlotRange
}

type viewSurvey struct {
	nodes   []*diagnosis.Node
	endedAt time.Time
}

// AdjustAge returns status, which is that of member, with an age that compares it with the other nodes of placement.
// A cache's omits each view that is not current on them either, because no choice of cache serves it better. A builder's
// is unknown if it has dropped a view that another builder serves.
func (c *ViewComparison) AdjustAge(ctx context.Context, placement *topology.Map, member topology.Node, status Status) Status {
	report, err := status.buildReport()
	hasOldView := !status.IsCurrent() && report.GetOwnAge(member.Role) < report.GetAge()
	if err != nil || !hasOldView && !report.HasDroppedView() {
		return status
	}
	self := &diagnosis.Node{Node: member, Report: report}
	others := slices.DeleteFunc(c.surveyPeers(ctx, placement, member), func(other *diagnosis.Node) bool { return other.Name == member.Name })
	if diagnosis.LacksViewOfOthers(self, others, diagnosis.Age(CurrentAge)) {
		status.AgeMilliseconds = nil
	} else if age := diagnosis.ComputeAgeWithoutStalledViews(self, others, diagnosis.Age(CurrentAge)); age < report.GetAge() {
		status.AgeMilliseconds = new(time.Duration(age).Milliseconds())
	}
	return status
}

// surveyPeers returns the builders, and the nodes with the role of member, that hold any of its slots.
func (c *ViewComparison) surveyPeers(ctx context.Context, placement *topology.Map, member topology.Node) []*diagnosis.Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	scope := surveyScope{member.Role, member.Slots}
	if time.Since(c.surveys[scope].endedAt) > surveyLifetime {
		nodes, _ := surveyNodes(ctx, placement.SelectNodes(func(other *topology.Node) bool {
			return (other.Role == member.Role || other.Role == topology.RoleView) && other.Slots.Overlaps(member.Slots)
		}))
		if c.surveys == nil {
			c.surveys = map[surveyScope]viewSurvey{}
		}
		c.surveys[scope] = viewSurvey{nodes, time.Now()}
	}
	return slices.Clone(c.surveys[scope].nodes)
}

// ListViewAges returns the age of each view that the builder with s serves. It need not be ready.
func (s Status) ListViewAges() map[string]time.Duration {
	report, _ := s.buildReport() // A malformed report has no views.
	ages := map[string]time.Duration{}
	for name, view := range report.Views {
		if age := view.GetAge(); age != diagnosis.UnknownAge {
			ages[name] = time.Duration(age)
		}
	}
	return ages
}

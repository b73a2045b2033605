package settings

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/version"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	// finalizeSurveyTimeout covers the paced dials of a large fleet, and the timeout of the last one.
	finalizeSurveyTimeout = wire.DialTimeout + 2*time.Second
	// firstSurveyTimeout is how long a silent node delays the first settings of a new cluster.
	firstSurveyTimeout = time.Second
)

var errNotSurveyed = errors.New("it has joined during this command")

// GetClusterVersion returns zero for a provisional Document.
func (d *Document) GetClusterVersion() version.Cluster {
	if d.IsProvisional() {
		return 0
	}
	return max(d.ClusterVersion, version.Initial)
}

// versionSurvey holds what each node's handshake has stated, by name.
type versionSurvey map[string]versionReport

type versionReport struct {
	// supported is zero if the node has not answered, and err is then the cause.
	supported version.Range[version.Cluster]
	err       error
}

// surveyVersions asks every listed node, including those that are drained or joining, for its cluster versions.
func (s *Store) surveyVersions(ctx context.Context, timeout time.Duration) versionSurvey {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	nodes := s.GetDocument().Topology.ListAllNodes()
	reports := make([]versionReport, len(nodes))
	var calls sync.WaitGroup
	for i, node := range nodes {
		calls.Go(func() { reports[i] = s.fetchVersions(ctx, node) })
	}
	calls.Wait()
	survey := versionSurvey{}
	for i, node := range nodes {
		survey[node.Name] = reports[i]
	}
	return survey
}

func (s *Store) fetchVersions(ctx context.Context, node topology.Node) versionReport {
	if node.Name == s.env.Self.Name {
		return versionReport{supported: s.env.Endpoint.ClusterVersion.GetSupported()}
	}
	if !s.collectionCalls.acquireSlot(ctx) {
		return versionReport{err: ctx.Err()}
	}
	defer s.collectionCalls.slots.Release(1)
	hello, err := s.env.Endpoint.FetchHello(ctx, node.NodeAddress)
	if err == nil && hello.Name != node.Name {
		return versionReport{err: fmt.Errorf("node %.80q answers at its address", hello.Name)}
	}
	return versionReport{hello.ClusterVersions, err}
}

// findCommonVersion returns the newest version that every node which has answered supports.
func (v versionSurvey) findCommonVersion(own version.Range[version.Cluster]) version.Cluster {
	for _, report := range v {
		if highest, isFound := own.Negotiate(report.supported); isFound {
			own.Max = highest
		}
	}
	return own.Max
}

// selectFinalVersion returns the newest version of any node, or an error that names each node which may lack it.
func (v versionSurvey) selectFinalVersion(current *Document) (version.Cluster, error) {
	active := current.GetClusterVersion()
	newest := active
	for _, report := range v {
		newest = max(newest, report.supported.Max)
	}
	var obstacles []string
	for _, node := range current.Topology.ListAllNodes() {
		report, isSurveyed := v[node.Name]
		if !isSurveyed {
			report.err = errNotSurveyed
		}
		if report.err != nil {
			obstacles = append(obstacles, fmt.Sprintf("  %s: its version is unknown: %v", node.Name, report.err))
		} else if report.supported.Max < newest {
			obstacles = append(obstacles, fmt.Sprintf("  %s: its binary supports only %v", node.Name, report.supported))
		}
	}
	if newest > active && len(obstacles) > 0 {
		return 0, fmt.Errorf("cluster version %d needs every node; upgrade, start or remove these first:\n%s",
			newest, strings.Join(obstacles, "\n"))
	}
	return newest, nil
}

// checkMembersAreListed refuses while the source still has a removed member, which no survey covers. details is the
// result of Database.GetDetails.
func checkMembersAreListed(details map[string]any, placement *topology.Map) error {
	for _, field := range []string{"voters", "learners"} {
		names, _ := details[field].([]string)
		for _, name := range names {
			if _, isListed := placement.FindNode(name); !isListed {
				return fmt.Errorf("the source's %s still include the removed member %s, which a new cluster version can stop; "+
					"finalize once it has left", field, name)
			}
		}
	}
	return nil
}

// raiseClusterVersion returns next with the cluster version of a new cluster, or that which change finalizes. It also
// stores again a version that the source has lost, and that this member has from another node.
func (a *Authority) raiseClusterVersion(ctx context.Context, change *Change, next *Document) (_ *Document, err error) {
	own := &a.store.env.Endpoint.ClusterVersion
	target, supported := own.GetActive(), own.GetSupported()
	switch {
	case change.FinalizesVersion:
		target, err = change.survey.selectFinalVersion(next)
		if err == nil && target > next.GetClusterVersion() {
			err = checkMembersAreListed(a.database.GetDetails(), next.Topology)
		}
		if err == nil && target > change.CommandVersion {
			// The command could not decode the reply, and would report a failure of a change that cannot be undone.
			err = fmt.Errorf("the nodes support cluster version %d, and this command only %d; run it from their binary",
				target, change.CommandVersion)
		}
	case a.store.GetDocument().IsProvisional() && supported.Max > version.Initial:
		target = a.store.surveyVersions(ctx, firstSurveyTimeout).findCommonVersion(supported)
	}
	if err != nil || target <= next.GetClusterVersion() {
		return next, err
	}
	raised := *next
	raised.ClusterVersion, raised.ClusterVersionIndex = target, a.database.GetPosition()
	// The columns of a new cluster can be recorded later, so its views may not be compiled yet.
	_, hasColumns := a.database.(configChecker)
	if a.store.GetDocument().IsProvisional() && (hasColumns || raised.HasOutdatedViews()) {
		raised.Typing = raised.UpgradeTyping(raised.Typing)
	}
	return &raised, nil
}

// UpgradeTyping returns typing with the semantics of views that the cluster version of d allows.
func (d *Document) UpgradeTyping(typing config.Typing) config.Typing {
	typing.HasCanonicalText = d.GetClusterVersion() >= version.Bindings
	return typing
}

// HasOutdatedViews reports whether a view would be rebuilt if ConfigText were applied again, under UpgradeTyping.
func (d *Document) HasOutdatedViews() bool {
	stored, err := d.ParseConfig()
	return err == nil && slices.ContainsFunc(stored.Recompile(d.UpgradeTyping(d.Typing)).Tables,
		func(table *config.Table) bool { return table.View != nil && stored.IsReplacedBy(table.View) })
}

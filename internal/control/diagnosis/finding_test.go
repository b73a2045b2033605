package diagnosis

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

var (
	surveyedAt    = time.Date(2030, 1, 2, 12, 0, 0, 0, time.UTC)
	defaultConfig = config.Default()
)

// newNode returns a node whose streams all have one age.
func newNode(name string, role topology.Role, ageMilliseconds int64) *Node {
	stream := Stream{AgeMilliseconds: &ageMilliseconds}
	node := &Node{
		Node:   topology.Node{Name: name, Role: role, Region: "r1", Slots: keyspace.AllSlots},
		Report: Report{IsReady: true, Stream: stream, UptimeSeconds: 60, PeakAgeMilliseconds: &ageMilliseconds, Views: map[string]View{}},
	}
	if role == topology.RoleCache {
		node.Streams = map[string]Stream{baseDataset: stream}
	}
	for _, table := range defaultConfig.Tables {
		if hasBuilders(table) && role == topology.RoleCache {
			node.Streams[viewDatasetPrefix+table.Name] = stream
		} else if hasBuilders(table) && role == topology.RoleView {
			node.Views[table.Name] = View{Stream: stream, State: "serving"}
		}
	}
	return node
}

// newHealthyNodes returns one node of each role, by role.
func newHealthyNodes() map[topology.Role]*Node {
	nodes := map[topology.Role]*Node{}
	for _, role := range Roles {
		nodes[role] = newNode(string(role), role, 20)
	}
	return nodes
}

func diagnoseNodes(nodes map[topology.Role]*Node, others ...*Node) *Fleet {
	return NewFleet(defaultConfig, slices.AppendSeq(others, maps.Values(nodes)), surveyedAt)
}

func findPath(fleet *Fleet, name string) PathState {
	paths := fleet.SummarizePaths()
	return paths[slices.IndexFunc(paths, func(state PathState) bool { return state.Path == name })]
}

func listCauses(fleet *Fleet) (causes []Cause) {
	for _, finding := range fleet.Findings {
		causes = append(causes, finding.Cause)
	}
	return causes
}

func TestSourceOutageNamesWhatTheConnectorWaitsFor(t *testing.T) {
	connector := newNode("source", topology.RoleSource, 9000)
	connector.WaitingFor = "PostgreSQL: table prices does not exist"
	require.Contains(t, diagnoseNodes(nil, connector).Findings[0].Detail, connector.WaitingFor)
}

func TestBuilderWithoutViewsIsNotStalled(t *testing.T) {
	builder := newNode("idle", topology.RoleView, 0)
	builder.Views = nil
	require.Empty(t, diagnoseNodes(newHealthyNodes(), builder).Findings)
}

func TestBuilderWithoutViewsHidesNoCutOffRegion(t *testing.T) {
	builder, cache := newNode("idle", topology.RoleView, 0), newNode("isolated", topology.RoleCache, 9000)
	builder.Views, builder.Region, cache.Region = nil, "r2", "r2"
	require.Equal(t, []Cause{CauseRegionCutOff}, listCauses(diagnoseNodes(newHealthyNodes(), builder, cache)))
}

func TestEjectedReplicaIsNoCauseWhileAnotherIsCurrent(t *testing.T) {
	nodes := newHealthyNodes()
	nodes[topology.RoleView] = newNode("view", topology.RoleView, 9000)
	nodes[topology.RoleCache].Streams["view:open_orders"] = nodes[topology.RoleView].Stream
	fleet := diagnoseNodes(nodes, newNode("ejected", topology.RoleReplica, 8000))
	require.Equal(t, StateRefused, findPath(fleet, "open_orders").State)
	require.Equal(t, []Cause{CauseStalledView}, findPath(fleet, "open_orders").Causes)
	require.Equal(t, StateFresh, findPath(fleet, "prices").State)
	require.Equal(t, Finding{Cause: CauseLaggingReplicas, Detail: "ejected (age 8s)"}, fleet.Findings[0])
}

func TestSourceOutageGivesEachPathItsOutcomeAndStart(t *testing.T) {
	cache, member := newNode("cache", topology.RoleCache, 40_020), newNode("source", topology.RoleSource, 0)
	member.Report, member.Failure = Report{}, "down"
	cache.Streams[baseDataset] = Stream{Upstream: "replica", AgeMilliseconds: cache.AgeMilliseconds}
	fleet := diagnoseNodes(nil, member, newNode("replica", topology.RoleReplica, 40_000), cache)
	for name, expected := range map[string]State{"order_status": StateRefused, "stock_levels": StateDegraded, "recommendations": StateFresh} {
		require.Equal(t, expected, findPath(fleet, name).State, name)
	}
	stock := findPath(fleet, "stock_levels")
	require.Equal(t, "in r1 since Jan 2 11:59:49 UTC: source outage", stock.DescribeCause())
	require.Equal(t, Hop{Node: member, Age: UnknownAge, AddedAge: Age(40 * time.Second)}, stock.Route[0])
	require.Zero(t, stock.Route[1].AddedAge)
}

func TestReloadIsNotReportedAsCapReached(t *testing.T) {
	nodes := newHealthyNodes()
	member := nodes[topology.RoleSource]
	member.Rates.Escalations, member.TableProblems = 12, []TableProblem{{Table: "stock", State: "loading", Cause: "a column was added"}}
	nodes[topology.RoleCache].Rates.AddRefusals("prices", "no_token", 100)
	fleet := diagnoseNodes(nodes)
	require.Equal(t, []Cause{CauseTableLoading}, listCauses(fleet))
	require.Equal(t, "stock on source: a column was added", fleet.Findings[0].Detail)
	require.Equal(t, StateRefused, findPath(fleet, "aisle_stock").State)
	require.Equal(t, StateFresh, findPath(fleet, "order_status").State)
	member.Rates.Escalations, member.TableProblems = 49_000, nil
	require.Equal(t, []Cause{CauseCapReached}, listCauses(diagnoseNodes(nodes)))
}

func TestInvalidRequestsImpairNoPath(t *testing.T) {
	nodes := newHealthyNodes()
	nodes[topology.RoleCache].Rates.AddRefusals("prices", "invalid_floor", 100)
	require.Empty(t, diagnoseNodes(nodes).Findings)
}

func TestImpairmentAlwaysHasFinding(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		nodes := newHealthyNodes()
		for _, role := range rapid.SliceOfN(rapid.SampledFrom(Roles), 0, 2).Draw(t, "laggingRoles") {
			nodes[role] = newNode(string(role), role, 9000)
		}
		cache, path := nodes[topology.RoleCache], rapid.SampledFrom(defaultConfig.Paths).Draw(t, "path").Name
		switch rapid.IntRange(0, 4).Draw(t, "impairment") {
		case 0:
			cache.Rates.AddRefusals(path, rapid.SampledFrom([]string{"unavailable", "no_token", "row_failed"}).Draw(t, "code"), 1)
		case 1:
			cache.Rates.AddToPath(path, Traffic{Total: 100, Degraded: 1}, 1)
		case 2:
			cache.Rates.ShedReads = 1
		case 3:
			cache.IsReady = false
		default:
			path, cache.Streams["view:open_orders"] = "open_orders", Stream{AgeMilliseconds: new(int64(8000))}
		}
		cache.Rates.Commits = Traffic{Total: 1, Failures: map[string]float64{"unknown": 1}}
		fleet := diagnoseNodes(nodes)
		state := findPath(fleet, path)
		require.NotEqual(t, StateFresh, state.State)
		require.NotEmpty(t, state.Causes)
		require.Subset(t, listCauses(fleet), append(state.Causes, CauseFailingWrites))
	})
}

func TestExpiredRepliesAreAFinding(t *testing.T) {
	nodes := newHealthyNodes()
	require.Empty(t, listCauses(diagnoseNodes(nodes)))
	nodes[topology.RoleCache].Rates.ExpiredReplies = 0.2
	require.Equal(t, []Cause{CauseLateDelivery}, listCauses(diagnoseNodes(nodes)))
}

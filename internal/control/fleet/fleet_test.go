package fleet

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/security"
)

// serveStatus returns a node that answers with status.
func serveStatus(t *testing.T, role topology.Role, status node.Status) topology.Node {
	status.AgeMilliseconds = cmp.Or(status.AgeMilliseconds, new(int64(10)))
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(response).Encode(status)
	}))
	t.Cleanup(server.Close)
	return topology.Node{Name: status.Name, Role: role, Slots: keyspace.AllSlots, HTTPAddress: server.Listener.Addr().String()}
}

func TestWaitForConfirmationNamesEachPendingNode(t *testing.T) {
	placement := &topology.Map{Version: 2}
	for _, status := range []node.Status{
		{Name: "later", Versions: settings.Versions{Config: 4, Topology: 2}},
		{Name: "earlier", Versions: settings.Versions{Config: 4, Topology: 1}},
		{Name: "failing", SettingsError: "no space left on device"},
		{Name: "other", Versions: settings.Versions{Config: 3, Topology: 2}},
	} {
		placement.AddNode(serveStatus(t, topology.RoleCache, status))
	}
	placement.Nodes[3].Name = "absent"
	pendingNodes := WaitForConfirmation(t.Context(), &settings.Document{ConfigVersion: 3, Topology: placement}, 100*time.Millisecond)
	require.Equal(t, "  earlier: it has configuration version 4 and topology version 1\n"+
		"  failing: no space left on device\n  absent: node other answers at its address", formatPendingNodes(pendingNodes))
}

func TestCheckReadinessKeepsAReadyAlternative(t *testing.T) {
	previous := &topology.Map{}
	for role, readyCount := range map[topology.Role]int{topology.RoleSource: 2, topology.RoleView: 1} {
		for i := range readyCount + 1 {
			previous.AddNode(serveStatus(t, role, node.Status{Name: fmt.Sprint(role, i), IsReady: i > 0}))
		}
	}
	for name, isSafe := range map[string]bool{"source0": true, "source1": false, "view0": true, "view1": false} {
		next := previous.Clone()
		next.RemoveNode(name)
		err := checkReadiness(t.Context(), previous, next)
		require.Equal(t, isSafe, err == nil, "without node=%s, error=%v", name, err)
		if name == "view0" {
			require.ErrorContains(t, checkReadiness(t.Context(), next, previous), "view0: not ready")
		}
	}
}

func TestCheckReadinessKeepsAReadyHolderOfMovedSlots(t *testing.T) {
	for readyCount, isSafe := range map[int]bool{1: false, 2: true, 3: true} {
		previous := &topology.Map{}
		for i := range 3 {
			previous.AddNode(serveStatus(t, topology.RoleCache, node.Status{Name: fmt.Sprint("cache", i), IsReady: i < readyCount}))
		}
		next := previous.Clone()
		require.True(t, next.SplitShard(topology.RoleCache, "", keyspace.AllSlots))
		err := checkReadiness(t.Context(), previous, next)
		require.Equal(t, isSafe, err == nil, "ready_count=%d error=%v", readyCount, err)
		require.NoError(t, checkReadiness(t.Context(), next, previous))
	}
}

func TestTakeBatchNeverJoinsAlternatives(t *testing.T) {
	var nodes []topology.Node
	for i := range 6 {
		nodes = append(nodes, topology.Node{Name: fmt.Sprint("cache", i), Role: topology.RoleCache, Slots: keyspace.AllSlots.GetPart(i/2, 3)})
	}
	nodes = append(nodes, topology.Node{Name: "replica", Role: topology.RoleReplica, Slots: nodes[0].Slots})
	var batches []string
	for len(nodes) > 0 {
		var batch []topology.Node
		batch, nodes = takeBatch(nodes, 2)
		batches = append(batches, formatNames(batch))
	}
	require.Equal(t, []string{"cache0, cache2", "cache1, cache3", "cache4", "cache5", "replica"}, batches)
}

func TestRemovalWaitsForEveryRemainingMember(t *testing.T) {
	for _, field := range []string{"voters", "learners"} {
		placement := &topology.Map{}
		placement.AddNode(serveStatus(t, topology.RoleSource, node.Status{Name: "a", Details: map[string]any{"voters": []string{"a"}}}))
		cluster := &Fleet{Document: &settings.Document{Topology: placement}}
		require.NoError(t, cluster.waitForSourceRemovals(t.Context()))
		placement.AddNode(serveStatus(t, topology.RoleSource, node.Status{Name: "b", Details: map[string]any{field: []string{"a", "removed"}}}))
		require.ErrorContains(t, cluster.waitForSourceRemovals(t.Context()), "b: its "+field+" still include removed")
	}
}

func TestCheckReadinessKeepsAnAlternativeOfALaggingNode(t *testing.T) {
	for _, isAlternativeReady := range []bool{false, true} {
		previous := &topology.Map{}
		for i, isReady := range []bool{true, isAlternativeReady} {
			previous.AddNode(serveStatus(t, topology.RoleReplica, node.Status{Name: fmt.Sprint("replica", i), IsReady: isReady, AgeMilliseconds: new(int64(8000))}))
		}
		next := previous.Clone()
		next.RemoveNode("replica0")
		err := checkReadiness(t.Context(), previous, next)
		require.Equal(t, isAlternativeReady, err == nil, "error=%v", err)
	}
}

func TestCacheIsUnreadyOnlyForAViewThatOthersHave(t *testing.T) {
	serveView := func(name string, role topology.Role, ageMilliseconds int64) topology.Node {
		view := map[string]any{"age_ms": ageMilliseconds}
		return serveStatus(t, role, node.Status{Name: name, IsReady: true, AgeMilliseconds: &ageMilliseconds, Details: map[string]any{
			"streams": map[string]any{"base": map[string]any{"age_ms": 10}, "view:sales": view}, "views": map[string]any{"sales": view},
		}})
	}
	for _, role := range []topology.Role{topology.RoleCache, topology.RoleView} {
		for ageMilliseconds, isAccepted := range map[int64]bool{10: false, 9000: true} {
			previous := &topology.Map{}
			previous.AddNode(serveView("other", role, ageMilliseconds))
			next := previous.Clone()
			next.AddNode(serveView("added", topology.RoleCache, 9000))
			err := checkReadiness(t.Context(), previous, next)
			require.Equal(t, isAccepted, err == nil, "role=%s age_ms=%d error=%v", role, ageMilliseconds, err)
		}
	}
}

func TestBuilderWithADroppedViewIsNoAlternative(t *testing.T) {
	serveBuilder := func(name string, view map[string]any) topology.Node {
		return serveStatus(t, topology.RoleView, node.Status{Name: name, IsReady: true, Details: map[string]any{"views": map[string]any{"sales": view}}})
	}
	dropped := map[string]any{"state": "out_of_memory"}
	for isAccepted, view := range map[bool]map[string]any{false: {"state": "serving", "age_ms": 10}, true: dropped} {
		previous := &topology.Map{}
		previous.AddNode(serveBuilder("removed", view))
		previous.AddNode(serveBuilder("small", dropped))
		next := previous.Clone()
		next.RemoveNode("removed")
		err := checkReadiness(t.Context(), previous, next)
		require.Equal(t, isAccepted, err == nil, "error=%v", err)
	}
}

func TestCachesWithAnOldViewShareOneSurvey(t *testing.T) {
	var requestCount atomic.Int64
	builder := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		requestCount.Add(1)
		response.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer builder.Close()
	previous := &topology.Map{}
	previous.AddNode(topology.Node{Name: "builder", Role: topology.RoleView, Slots: keyspace.AllSlots, HTTPAddress: builder.Listener.Addr().String()})
	const cacheCount = 20
	for i := range cacheCount {
		previous.AddNode(serveStatus(t, topology.RoleCache, node.Status{Name: fmt.Sprint("cache", i), IsReady: true, AgeMilliseconds: new(int64(9000)), Details: map[string]any{
			"streams": map[string]any{"base": map[string]any{"age_ms": 10}, "view:sales": map[string]any{"age_ms": 9000}},
		}}))
	}
	next := previous.Clone()
	next.RemoveNode("cache0")
	require.NoError(t, checkReadiness(t.Context(), previous, next))
	require.Less(t, requestCount.Load(), int64(cacheCount/4))
}

func TestFetchDocumentPrefersOneWithCredentials(t *testing.T) {
	document := settings.Document{FormatVersion: 1, ConfigVersion: 1, Topology: &topology.Map{Version: 1}}
	serveDocument := func(credentials ...security.Credential) string {
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
			served := document
			served.Credentials = credentials
			_ = json.NewEncoder(response).Encode(&served)
		}))
		t.Cleanup(server.Close)
		return server.Listener.Addr().String()
	}
	document.Topology.AddNode(topology.Node{Name: "source", Role: topology.RoleSource, Slots: keyspace.AllSlots, HTTPAddress: serveDocument(security.Credential{Name: "shop"})})
	fetched, err := FetchDocument(t.Context(), []string{serveDocument()})
	require.NoError(t, err)
	require.Len(t, fetched.Credentials, 1)
}

func TestFetchDocumentTriesEveryAddress(t *testing.T) {
	failingServer := httptest.NewServer(http.NotFoundHandler())
	defer failingServer.Close()
	document := settings.Document{FormatVersion: 1, ConfigVersion: 7, Topology: &topology.Map{Version: 1}}
	document.Topology.AddNode(topology.Node{Name: "source", Role: topology.RoleSource, Slots: keyspace.AllSlots, HTTPAddress: failingServer.Listener.Addr().String()})
	runningServer := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(response).Encode(&document)
	}))
	defer runningServer.Close()
	addresses := slices.Repeat([]string{failingServer.Listener.Addr().String()}, 40)
	_, err := FetchDocument(t.Context(), addresses)
	require.ErrorContains(t, err, "404")

	fetched, err := FetchDocument(t.Context(), append(addresses, runningServer.Listener.Addr().String()))
	require.NoError(t, err)
	require.Equal(t, document.ConfigVersion, fetched.ConfigVersion)
}

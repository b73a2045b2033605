package verify

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

func TestOldCanaryIsAViolationOnlyUnderTheSameConfiguration(t *testing.T) {
	for _, tested := range []struct {
		sequence, savedVersion, adoptedVersion int
		expected                               Counts
	}{
		{2, 7, 7, Counts{CheckedCount: 1}},
		{1, 7, 7, Counts{CheckedCount: 1, ViolationCount: 1}},
		{1, 8, 8, Counts{UndecidedCount: 1}},
		{1, 7, 8, Counts{UndecidedCount: 1}},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/v1/settings" {
				_, _ = fmt.Fprintf(response, `{"format_version": 2, "config_version": %d,
					"topology": {"version": 1, "nodes": [{"name": "cache"}]}}`, tested.adoptedVersion)
				return
			}
			// The reply is both a status document and the result of a read.
			_ = json.NewEncoder(response).Encode(map[string]any{
				"config_version": tested.savedVersion,
				"results": []any{map[string]any{
					"status": "fresh", "found": true, "value": fmt.Append(nil, tested.sequence), "age_ms": 10,
				}},
			})
		}))
		t.Cleanup(server.Close)
		member := topology.Node{Name: "cache", Role: topology.RoleCache, HTTPAddress: server.Listener.Addr().String()}
		a := &audit{
			verifier: &verifier{recorder: newRecorder(nil), clock: clock.NewSystem(), canary: &canary{key: "rec:a"}},
			document: &settings.Document{ConfigVersion: 7, Topology: &topology.Map{Nodes: []topology.Node{member}}},
			config:   config.Default(),
		}
		a.canary.acknowledgements.recordCommit(2, a.clock.Now().Add(-time.Second))
		cache := &cacheNode{Node: member, client: server.Client(), clock: a.clock}
		require.NoError(t, a.auditCanary(t.Context(), a.config.FindTable([]byte("rec")), cache))
		a.diagnoses.Wait()
		report := a.buildReport()
		require.Equal(t, tested.expected, report.Counts, "%+v", tested)
		require.Len(t, report.Violations, int(tested.expected.ViolationCount))
	}
}

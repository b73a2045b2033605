package localcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/viewlang"
)

func TestProbeUsesKeyTypesRecordedAfterTheSettingsCheck(t *testing.T) {
	const configText = "paths: {prices: {tables: [price], budget: 5s}}\n" +
		"postgres: {tables: [{from: prices, key: 'price:{id}'}]}"
	placement, err := PlanTopology(Shape{Sources: 1, Regions: 1, Shards: 1, Replicas: 1, Caches: 1}, 1)
	require.NoError(t, err)
	document := settings.NewProvisional(configText, placement)
	untyped, err := document.ParseConfig()
	require.NoError(t, err)
	document.Typing.Tables = map[string]viewlang.Table{"price": {
		KeyLiterals: untyped.Postgres.Tables[0].KeyLiterals, KeyColumns: []viewlang.Column{{Name: "id", Type: "integer"}},
	}}
	typed, err := document.ParseConfig()
	require.NoError(t, err)

	handler := http.NewServeMux()
	handler.HandleFunc("/v1/settings", func(response http.ResponseWriter, _ *http.Request) {
		assert.NoError(t, json.NewEncoder(response).Encode(document))
	})
	handler.HandleFunc("/v1/read", func(response http.ResponseWriter, request *http.Request) {
		var read struct{ Keys [1][]byte }
		assert.NoError(t, json.NewDecoder(request.Body).Decode(&read))
		if err := typed.Tables[0].CheckKey(read.Keys[0]); err != nil {
			http.Error(response, err.Error(), http.StatusBadRequest)
			return
		}
		_, _ = fmt.Fprint(response, `{"results": [{"status": "fresh"}]}`)
	})
	server := httptest.NewServer(handler)
	defer server.Close()
	cache := topology.Node{HTTPAddress: server.Listener.Addr().String(), Slots: keyspace.SlotRange{End: keyspace.SlotCount}}

	require.ErrorContains(t, probeTable(t.Context(), cache, untyped.Tables[0]), config.ErrInvalidKey.Error())
	cluster := &Cluster{directory: &clusterDirectory{config: untyped}}
	faults := &tableFaults{config: untyped, logger: slog.New(slog.DiscardHandler)}
	require.NoError(t, cluster.probeCache(t.Context(), cache, faults))
}

func TestSlowStartLogsItsCause(t *testing.T) {
	for waited, expectedLineCount := range map[time.Duration]int{4 * time.Second: 0, 6 * time.Second: 1, time.Minute: 4} {
		synctest.Test(t, func(t *testing.T) {
			var log strings.Builder
			cluster := &Cluster{placement: &topology.Map{}}
			cluster.options.Logger = slog.New(slog.NewTextHandler(&log, nil))
			ctx, cancel := context.WithTimeout(t.Context(), waited)
			defer cancel()
			require.Error(t, cluster.retryCheck(ctx, func(context.Context) error { return errors.New("wal_level") }))
			require.Equal(t, expectedLineCount, strings.Count(log.String(), "cause=wal_level"), waited)
		})
	}
}

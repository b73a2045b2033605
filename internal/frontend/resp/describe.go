package resp

import (
	"encoding/json"
	"fmt"

	"github.com/betterfield/freshpath/internal/frontend/service"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/version"
)

// describedTable is what a client needs to keep session floors and to check an age again.
type describedTable struct {
	Path                 string   `json:"path"`
	AffectedPaths        []string `json:"affected_paths"`
	IsView               bool     `json:"is_view"`
	MaxStaleMilliseconds int64    `json:"max_stale_ms"`
	BudgetMilliseconds   int64    `json:"budget_ms"`
	// Definition is the fingerprint of a view, and the ConfigVersion, which reveals a change that was reverted.
	Definition string `json:"definition,omitempty"`
}

// executeFDescribe replies with JSON, which has the same form in RESP2 and RESP3 and in every library.
func executeFDescribe(c *connection, _ [][]byte) error {
	cfg, tables := c.server.env.Config.Load(), map[string]describedTable{}
	for _, table := range cfg.Tables {
		described := describedTable{Path: table.Path.Name, IsView: table.View != nil, MaxStaleMilliseconds: table.Path.Limits.MaxStale.Milliseconds()}
		described.BudgetMilliseconds = table.Path.Limits.Budget.Milliseconds()
		if table.View != nil {
			described.Definition = fmt.Sprintf("%s.%d", table.View.Fingerprint, c.server.env.GetSettings().ConfigVersion)
		}
		for _, path := range table.AffectedPaths {
			described.AffectedPaths = append(described.AffectedPaths, path.Name)
		}
		tables[table.Name] = described
	}
	// These indexes are text, because JavaScript rounds a number from 2^53.
	epochLimit, epochGaps := "0", [][2]string{}
	if reader, hasEpochs := c.server.service.Reader.(service.EpochReader); hasEpochs {
		epochLimit = fmt.Sprintf("%d", reader.ComputeEpochLimit(cfg))
	}
	for _, gap := range cfg.Restore.EpochGaps {
		epochGaps = append(epochGaps, [2]string{fmt.Sprintf("%d", gap.After), fmt.Sprintf("%d", gap.Before)})
	}
	reply, err := json.Marshal(map[string]any{
		"cluster_id": c.server.env.Endpoint.GetClusterID(), "max_drift": freshness.MaxDrift, "tables": tables,
		"floor_names": cfg.ListFloorNames(), "epoch_limit": epochLimit, "epoch_gaps": epochGaps,
		// Without these, the packages of cd0fa5f would send commits that never expire, and round large indexes.
		"accepts_expires": true, "accepts_text_indexes": true,
		// A client sends WITHCLOCK to every cache, and one of an earlier release rejects it.
		"accepts_with_clock": c.server.env.Endpoint.ClusterVersion.IsActive(version.Bindings),
	})
	if err == nil {
		c.addValue(string(reply))
	}
	return err
}

package localcluster

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/diagnosis"
	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

// surveyInterval bounds the load that failing probes put on the source and the builders.
const surveyInterval = time.Second

// tableFaults finds the tables that stay refused until an operator acts, who needs a running cluster for that.
type tableFaults struct {
	config *config.Config
	logger *slog.Logger

	mutex      sync.Mutex
	surveyedAt time.Time
	// causes are by table.
	causes map[string]string
}

// needsRepair reports whether table is blocked, or is a view that is dropped or has no builder. seed knows the topology.
func (f *tableFaults) needsRepair(ctx context.Context, seed topology.Node, table *config.Table) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.causes[table.Name] == "" && time.Since(f.surveyedAt) >= surveyInterval {
		f.surveyTables(ctx, seed)
		f.surveyedAt = time.Now()
	}
	return f.causes[table.Name] != ""
}

func (f *tableFaults) surveyTables(ctx context.Context, seed topology.Node) {
	document, err := node.FetchSettings(ctx, seed.HTTPAddress)
	if err != nil {
		return
	}
	fleet, _ := node.SurveyFleet(ctx, f.config, document.Topology.SelectNodes(func(member *topology.Node) bool {
		return member.Role == topology.RoleSource || member.Role == topology.RoleView
	}))
	causes := map[string]string{}
	for _, table := range f.config.Tables {
		if index := slices.IndexFunc(fleet.Findings, func(finding diagnosis.Finding) bool {
			return (finding.Cause == diagnosis.CauseTableBlocked || finding.Cause == diagnosis.CauseViewMemory) && finding.AffectsTable(table)
		}); index >= 0 {
			causes[table.Name] = fleet.Findings[index].Detail
		} else if table.View != nil && !document.Topology.HasRole(topology.RoleView) {
			causes[table.Name] = "the topology has no view builder"
		}
		if causes[table.Name] != "" && f.causes[table.Name] == "" {
			f.logger.Warn("the cluster starts without waiting for a table", "table", table.Name, "cause", causes[table.Name])
		}
	}
	f.causes = causes
}

package settings

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/security"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// Plan is the result of a Change with IsDryRun.
type Plan struct {
	// Effects holds, by name, what the Change would do to each table or view that it affects.
	Effects map[string]string `json:"effects"`
	// Compressed is the Document that it would store, without its new versions.
	Compressed []byte `json:"document"`
	// ConfigVersion is that of the configuration that it would replace, or zero if the leader lacks
	// Change.ExpectedConfigVersion.
	ConfigVersion uint64 `json:"config_version,omitempty"`
}

// Preparation is the progress of a builder with the views of a Plan.
type Preparation struct {
	// BuildingViews have yet to catch up, and OversizedViews do not fit in memory beside the present views.
	BuildingViews  []string `json:"building_views"`
	OversizedViews []string `json:"oversized_views"`
	// StalledViews are those of BuildingViews whose present definition has passed its budget on the builder.
	StalledViews []string `json:"stalled_views,omitempty"`
}

// tablePlanner is a Database that loads its tables from elsewhere.
type tablePlanner interface {
	// PlanTables returns Plan.Effects for the loads under next, and for the views that would wait for them.
	PlanTables(next *config.Config) (map[string]string, error)
}

// FetchPlan is SubmitChange for a dry run. It fails with ErrRefused if that would.
func FetchPlan(ctx context.Context, network wire.Network, placement *topology.Map, change Change) (*Plan, error) {
	change.IsDryRun = true
	reply, err := submitToLeader(ctx, network, placement, change)
	if err != nil {
		return nil, err
	}
	plan := &Plan{}
	return plan, json.Unmarshal(reply, plan)
}

// PrepareViews makes builder build the changed views of plan beside the present ones, while it is called repeatedly.
func PrepareViews(
	ctx context.Context, network wire.Network, builder topology.Node, plan *Plan,
) (progress Preparation, _ error) {
	endpoint := security.GetAccess(ctx).NewEndpoint(network)
	reply, err := callNodeBriefly(ctx, endpoint, builder, methodPrepare, plan.Compressed)
	if err == nil {
		err = json.Unmarshal(reply, &progress)
	}
	return progress, err
}

func (s *Service) servePreparation(ctx context.Context, payload []byte) ([]byte, error) {
	document, err := decompressDocument(bytes.NewReader(payload))
	if err != nil {
		return nil, err
	}
	if s.Store.GetDocument().IsProvisional() {
		return nil, errors.New("the builder lacks the cluster's settings, and so does not know which views change")
	}
	next, err := document.ParseConfig()
	if err != nil {
		return nil, err
	}
	progress, err := s.PrepareViews(ctx, next)
	if err != nil {
		return nil, err
	}
	return json.Marshal(progress)
}

// planChange takes the Document that has passed every check of a Change.
func (a *Authority) planChange(previous, next *Document) (*Plan, error) {
	before, err := previous.ParseConfig()
	if err != nil {
		return nil, err
	}
	after, err := next.ParseConfig()
	if err != nil {
		return nil, err
	}
	plan := &Plan{
		Effects: map[string]string{}, Compressed: next.compress(), ConfigVersion: a.store.GetDocument().ConfigVersion,
	}
	if planner, loadsTables := a.database.(tablePlanner); loadsTables {
		if plan.Effects, err = planner.PlanTables(after); err != nil {
			return nil, fmt.Errorf("%w: %w", errRetryable, err)
		}
	}
	for _, table := range before.Tables {
		if after.FindTable([]byte(table.Name)) == nil && plan.Effects[table.Name] == "" {
			plan.Effects[table.Name] = "removed"
		}
	}
	for _, table := range after.Tables {
		if effect := describeTableChange(before, table); effect != "" && plan.Effects[table.Name] == "" {
			plan.Effects[table.Name] = effect
		}
	}
	return plan, nil
}

// describeTableChange returns "" if before has table, with the same definition.
func describeTableChange(before *config.Config, table *config.Table) string {
	switch view := table.View; {
	case view == nil && before.FindTable([]byte(table.Name)) == nil:
		return "added"
	case view == nil || before.HasView(view):
		return ""
	case view.Refusal != "":
		return "refused: " + view.Refusal
	case view.IsComputedOnRead():
		return "computed by the caches under its new definition, without a build"
	case before.IsReplacedBy(view):
		return "rebuilt beside the present view, which is served meanwhile"
	default:
		return "built, and refused until its builders have caught up"
	}
}

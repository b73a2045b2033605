package fleet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// FetchPlan returns what change would do, or the refusal that Apply would return.
func (f *Fleet) FetchPlan(ctx context.Context, change settings.Change) (*settings.Plan, error) {
	ctx, cancel := context.WithTimeout(ctx, f.computeSubmitTimeout(ctx))
	defer cancel()
	return settings.FetchPlan(ctx, wire.TCP{}, f.Document.Topology, change)
}

// prepareViews returns once each builder that answers has built the changed views of change beside the present ones.
// It stores nothing, and the builders drop those views if no Apply follows.
// It sets change.ExpectedConfigVersion, so that change cannot overwrite a configuration that is stored meanwhile.
func (f *Fleet) prepareViews(ctx context.Context, change *settings.Change) error {
	if change.ConfigText == nil || !f.mayReplaceViews(*change.ConfigText) {
		return nil
	}
	plan, err := f.FetchPlan(ctx, *change)
	if errors.Is(err, settings.ErrRefused) {
		// The change itself reports that, unless the leader only is too old for a dry run.
		return nil
	} else if err != nil {
		return err
	}
	change.ExpectedConfigVersion = plan.ConfigVersion
	builders := slices.DeleteFunc(f.Document.Topology.ListAllNodes(),
		func(member topology.Node) bool { return member.Role != topology.RoleView })
	for reported := ""; ; {
		reports := collectPreparations(ctx, builders, plan)
		building, oversized, stalled := summarizePreparations(builders, reports, change.IsForced)
		if oversized != "" && !change.IsForced {
			return fmt.Errorf("%w: builder.max_memory leaves no room for %s beside the present views; "+
				"--force replaces those, which refuses their reads meanwhile", settings.ErrRefused, oversized)
		} else if building == "" {
			return ctx.Err()
		}
		line := fmt.Sprintf("building %s beside the present views", building)
		if stalled != "" {
			line += fmt.Sprintf("; those have passed their budgets on %s, for which --force would not wait", stalled)
		}
		if line != reported {
			reported = line
			f.printLine("%s", line)
		}
		watch.Sleep(ctx, maxPollInterval)
	}
}

// mayReplaceViews compiles text with the recorded columns, which only the source can update.
func (f *Fleet) mayReplaceViews(text string) bool {
	before, beforeErr := f.Document.ParseConfig()
	after, afterErr := config.ParseTyped("", []byte(text), f.Document.UpgradeTyping(f.Document.Typing))
	return beforeErr == nil && afterErr == nil && slices.ContainsFunc(after.Tables,
		func(table *config.Table) bool { return table.View != nil && before.IsReplacedBy(table.View) })
}

// collectPreparations returns an empty report for a builder that does not answer, which backfills after the change.
func collectPreparations(ctx context.Context, builders []topology.Node, plan *settings.Plan) []settings.Preparation {
	reports := make([]settings.Preparation, len(builders))
	var calls sync.WaitGroup
	for i, builder := range builders {
		calls.Go(func() { reports[i], _ = settings.PrepareViews(ctx, wire.TCP{}, builder, plan) })
	}
	calls.Wait()
	return reports
}

// summarizePreparations returns the names of the building views, of the oversized ones, and of the builders with
// stalled ones.
func summarizePreparations(
	builders []topology.Node, reports []settings.Preparation, omitsStalledViews bool,
) (_, _, _ string) {
	var building, oversized, stalled []string
	for i, report := range reports {
		if omitsStalledViews {
			report.BuildingViews = slices.DeleteFunc(slices.Clone(report.BuildingViews),
				func(name string) bool { return slices.Contains(report.StalledViews, name) })
		} else if len(report.StalledViews) > 0 {
			stalled = append(stalled, builders[i].Name)
		}
		building, oversized = append(building, report.BuildingViews...), append(oversized, report.OversizedViews...)
	}
	formatNames := func(names []string) string {
		return strings.Join(slices.Compact(slices.Sorted(slices.Values(names))), ", ")
	}
	return formatNames(building), formatNames(oversized), formatNames(stalled)
}

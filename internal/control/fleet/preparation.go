package fleet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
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

// prepareViews returns once each builder that answers has built the changed views of change beside the present ones,
// and, unless change is forced, those builders hold every slot.
// It stores nothing, and the builders drop those views if no Apply follows.
// It sets change.ExpectedConfigVersion, so that change cannot overwrite a configuration that is stored meanwhile.
func (f *Fleet) prepareViews(ctx context.Context, change *settings.Change) error {
	if change.ConfigText == nil {
		return nil
	}
	replacements := f.listReplacingViews(*change.ConfigText)
	if len(replacements) == 0 {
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
	needsEverySlot := !change.IsForced && slices.ContainsFunc(replacements,
		func(view *config.View) bool { return !view.IsComputedOnRead() })
	if needsEverySlot && !f.Document.Topology.HasRole(topology.RoleView) {
		return fmt.Errorf("%w: a changed view needs a view builder, and the topology has none; "+
			"--force stores it, which refuses its reads", settings.ErrRefused)
	}
	return f.waitForPreparations(ctx, builders, change.IsForced, needsEverySlot,
		func(builder topology.Node) (settings.Preparation, error) {
			return settings.PrepareViews(ctx, wire.TCP{}, builder, plan)
		})
}

// waitForPreparations polls builders with prepare. If needsEverySlot, it fails once a slot has had no report for
// f.Timeout.
func (f *Fleet) waitForPreparations(
	ctx context.Context, builders []topology.Node, isForced, needsEverySlot bool,
	prepare func(topology.Node) (settings.Preparation, error),
) error {
	reports := make([]settings.Preparation, len(builders))
	for reported, coveredAt := "", time.Now(); ; {
		silentBuilders := collectPreparations(builders, reports, prepare)
		if !needsEverySlot || holdsEverySlot(builders, silentBuilders) {
			silentBuilders, coveredAt = nil, time.Now()
		}
		building, oversized, stalled := summarizePreparations(builders, reports, isForced)
		if oversized != "" && !isForced {
			return fmt.Errorf("%w: builder.max_memory leaves no room for %s beside the present views; "+
				"--force replaces those, which refuses their reads meanwhile", settings.ErrRefused, oversized)
		} else if building == "" && silentBuilders == nil || ctx.Err() != nil {
			return ctx.Err()
		} else if silentBuilders != nil && time.Since(coveredAt) > f.Timeout {
			return fmt.Errorf("%w: for some slots no builder reports the changed views; repair these first, or pass "+
				"--force, which refuses the views until they are built:\n%s", settings.ErrRefused, formatPendingNodes(silentBuilders))
		}
		line := fmt.Sprintf("building %s beside the present views", building)
		if silentBuilders != nil {
			line = "waiting for a builder of each slot; these give no report:\n" + formatPendingNodes(silentBuilders)
		} else if stalled != "" {
			line += fmt.Sprintf("; those have passed their budgets on %s, for which --force would not wait", stalled)
		}
		if line != reported {
			reported = line
			f.printLine("%s", line)
		}
		watch.Sleep(ctx, maxPollInterval)
	}
}

// listReplacingViews compiles text with the recorded columns, which only the source can update.
func (f *Fleet) listReplacingViews(text string) (views []*config.View) {
	before, beforeErr := f.Document.ParseConfig()
	after, afterErr := config.ParseTyped("", []byte(text), f.Document.UpgradeTyping(f.Document.Typing))
	if beforeErr != nil || afterErr != nil {
		return nil
	}
	for _, table := range after.Tables {
		if table.View != nil && before.IsReplacedBy(table.View) {
			views = append(views, table.View)
		}
	}
	return views
}

// collectPreparations replaces reports, and returns the builders that gave none. A builder reports an oversized view
// once and then builds it again, so that view stays oversized here.
func collectPreparations(
	builders []topology.Node, reports []settings.Preparation, prepare func(topology.Node) (settings.Preparation, error),
) (silentBuilders []PendingNode) {
	failures := make([]error, len(builders))
	var calls sync.WaitGroup
	for i, builder := range builders {
		calls.Go(func() {
			report, oversized := &reports[i], reports[i].OversizedViews
			*report, failures[i] = prepare(builder)
			isOversized := func(name string) bool { return slices.Contains(oversized, name) }
			report.BuildingViews = slices.DeleteFunc(report.BuildingViews, isOversized)
			report.OversizedViews = append(slices.DeleteFunc(report.OversizedViews, isOversized), oversized...)
		})
	}
	calls.Wait()
	for i, err := range failures {
		if err != nil {
			silentBuilders = append(silentBuilders, PendingNode{Node: builders[i], Reason: err.Error()})
		}
	}
	return silentBuilders
}

// holdsEverySlot reports whether each slot has an active builder that is not among silentBuilders.
func holdsEverySlot(builders []topology.Node, silentBuilders []PendingNode) bool {
	for slot := keyspace.AllSlots.Start; slot < keyspace.AllSlots.End; {
		index := slices.IndexFunc(builders, func(builder topology.Node) bool {
			return builder.State == topology.StateActive && builder.Slots.Contains(slot) &&
				!slices.ContainsFunc(silentBuilders, func(silent PendingNode) bool { return silent.Name == builder.Name })
		})
		if index < 0 {
			return false
		}
		slot = builders[index].Slots.End
	}
	return true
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

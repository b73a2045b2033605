package fleet

import (
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

func TestOnlyForcedChangeOmitsStalledViews(t *testing.T) {
	builders := []topology.Node{{Name: "a"}, {Name: "b"}}
	reports := []settings.Preparation{
		{BuildingViews: []string{"total"}},
		{BuildingViews: []string{"list", "total"}, StalledViews: []string{"list", "total"}},
	}
	for isForced, expected := range map[bool][]string{false: {"list, total", "b"}, true: {"total", ""}} {
		building, _, stalled := summarizePreparations(builders, reports, isForced)
		require.Equal(t, expected, []string{building, stalled})
	}
}

func TestPreparationNeedsAReportForEachSlot(t *testing.T) {
	lower, upper := keyspace.AllSlots.GetPart(0, 2), keyspace.AllSlots.GetPart(1, 2)
	builders := []topology.Node{
		{Name: "lower", Slots: lower}, {Name: "stopped", Slots: lower}, {Name: "upper", Slots: upper},
		{Name: "drained", Slots: upper, State: topology.StateDrained},
	}
	const timeout = time.Minute
	for _, silence := range []time.Duration{0, timeout / 2, 2 * timeout} {
		synctest.Test(t, func(t *testing.T) {
			f, startedAt := &Fleet{Timeout: timeout, Output: io.Discard}, time.Now()
			err := f.waitForPreparations(t.Context(), builders, false, true, func(builder topology.Node) (settings.Preparation, error) {
				if builder.Name == "stopped" || builder.Name == "upper" && time.Since(startedAt) < silence {
					return settings.Preparation{}, errors.New("no answer")
				}
				return settings.Preparation{}, nil
			})
			if silence > timeout {
				require.ErrorContains(t, err, "upper: no answer")
			} else {
				require.NoError(t, err)
			}
			require.InDelta(t, min(silence, timeout), time.Since(startedAt), float64(time.Second))
		})
	}
}

func TestForcedPreparationEndsWhenBuildersRepeatAnOversizedView(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, startedAt := &Fleet{Output: io.Discard}, time.Now()
		builders := []topology.Node{{Name: "a"}, {Name: "b"}}
		require.NoError(t, f.waitForPreparations(t.Context(), builders, true, false, func(builder topology.Node) (settings.Preparation, error) {
			if pollIndex := time.Since(startedAt) / maxPollInterval; pollIndex > 10 || builders[pollIndex%2] == builder {
				return settings.Preparation{OversizedViews: []string{"total"}}, nil
			}
			return settings.Preparation{BuildingViews: []string{"total"}}, nil
		}))
		require.Equal(t, maxPollInterval, time.Since(startedAt))
	})
}

func TestBackfillingBuilderNeedsAnAlternativeForItsServedViews(t *testing.T) {
	backfilling, serving := map[string]any{"state": "backfilling"}, map[string]any{"state": "serving", "age_ms": 10}
	serveBuilder := func(name string, present map[string]any) topology.Node {
		views := map[string]any{"present": present, "added": backfilling}
		return serveStatus(t, topology.RoleView, node.Status{Name: name, Details: map[string]any{"views": views}})
	}
	for isAccepted, present := range map[bool]map[string]any{false: backfilling, true: serving} {
		previous := &topology.Map{}
		previous.AddNode(serveBuilder("removed", serving))
		previous.AddNode(serveBuilder("other", present))
		next := previous.Clone()
		next.RemoveNode("removed")
		err := checkReadiness(t.Context(), previous, next)
		require.Equal(t, isAccepted, err == nil, "error=%v", err)
	}
}

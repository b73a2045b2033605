package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/settings"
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

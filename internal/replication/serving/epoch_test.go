package serving

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/version"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

func TestFloorBeforeAnEpochNeedsItsGap(t *testing.T) {
	lineage, clusterVersion := freshness.Lineage{{Index: 1000, ID: freshness.InitialLineageID}}, &wire.ClusterVersion{}
	listCodes := func(gaps config.IndexGaps) (codes []string) {
		var batch lookup.Batch
		for _, floor := range []freshness.CommitIndex{0, 10, 11, 1000} {
			batch.AddKey([]byte("price:a"), floor)
		}
		NewEpochs(&config.Config{Restore: config.Restore{EpochGaps: gaps}}, lineage, clusterVersion).RefuseLostFloors(&batch)
		for _, item := range batch.Items {
			if codes = append(codes, ""); item.State == lookup.StateRefused {
				codes[len(codes)-1] = item.Code.String()
			}
		}
		return codes
	}
	require.Equal(t, []string{"", "", "", ""}, listCodes(nil), "no leader lists gaps before version.Bindings")
	require.NoError(t, clusterVersion.Activate("the test", version.Bindings))
	require.Equal(t, []string{"", "unavailable", "unavailable", ""}, listCodes(nil))
	require.Equal(t, []string{"", "", "invalid_floor", ""}, listCodes(config.IndexGaps{{After: 10, Before: 1000}}))
}

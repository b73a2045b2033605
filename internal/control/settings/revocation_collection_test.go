package settings

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config/security"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

func TestCollectionAsksEachOtherMemberAndEachRegion(t *testing.T) {
	placement := &topology.Map{Nodes: []topology.Node{
		{Name: "self", Role: topology.RoleSource, Region: "large"},
		{Name: "peer", Role: topology.RoleSource, Region: "large"},
		{Name: "remote", Role: topology.RoleCache, Region: "small"},
	}}
	for i := range 1000 {
		placement.Nodes = append(placement.Nodes, topology.Node{Name: fmt.Sprint("cache-", i), Role: topology.RoleCache, Region: "large"})
	}
	selected := selectCollectedNodes(placement, "self")
	require.Len(t, selected, 1+collectedNodeCount)
	require.Subset(t, selected, placement.Nodes[1:3])
}

func TestSilentNodeIsSkippedBrieflyAndOnlyForOneCaller(t *testing.T) {
	var silent silentNodes
	caller, now := new(security.Principal), clock.Time(1)
	silent.recordNames(caller, []string{"cache"}, now)
	require.Equal(t, []string{"cache"}, silent.listNames(caller, now.Add(CollectionTimeout/2)))
	require.Empty(t, silent.listNames(new(security.Principal), now.Add(CollectionTimeout/2)))
	require.Empty(t, silent.listNames(caller, now.Add(CollectionTimeout)))
}

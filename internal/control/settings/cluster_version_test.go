package settings

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/version"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

type membershipDatabase struct {
	Database
	details map[string]any
}

func (d membershipDatabase) GetDetails() map[string]any       { return d.details }
func (membershipDatabase) GetPosition() freshness.CommitIndex { return 1 }

func TestFinalizationWaitsForRemovedMembers(t *testing.T) {
	current := newDocument()
	change := &Change{FinalizesVersion: true, CommandVersion: version.Supported.Max, survey: versionSurvey{}}
	current.ClusterVersion = version.Supported.Max - 1
	for _, node := range current.Topology.ListAllNodes() {
		change.survey[node.Name] = versionReport{supported: version.Supported}
	}
	store := &Store{env: &environment.Environment{Endpoint: &wire.Endpoint{}}, current: watch.NewValue(newRevision(current))}
	for _, field := range []string{"voters", "learners"} {
		database := membershipDatabase{details: map[string]any{field: []string{"source-0", "removed"}}}
		_, err := NewAuthority(store, database).raiseClusterVersion(t.Context(), change, current)
		require.ErrorContains(t, err, field+" still include the removed member removed")
		database.details[field] = []string{"source-0"}
		raised, err := NewAuthority(store, database).raiseClusterVersion(t.Context(), change, current)
		require.NoError(t, err)
		require.Equal(t, version.Supported.Max, raised.GetClusterVersion())
	}
}

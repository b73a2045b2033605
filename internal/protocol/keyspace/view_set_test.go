package keyspace

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTableStatusHoldsWholeFingerprints(t *testing.T) {
	cause, views := ParseTableStatus(FormatTableStatus("loading", []string{"cd34", "ab12"}))
	require.Equal(t, "loading", cause)
	require.True(t, views.ContainsAll(NewViewSet("ab12", "cd34")))
	require.False(t, views.Contains("ab"))
	require.False(t, views.ContainsAll(NewViewSet("ab12", "ef56")))
	require.Equal(t, NewViewSet("ab12", "cd34", "ef56"), views.ComputeUnion(NewViewSet("ef56", "ab12")))

	_, views = ParseTableStatus(FormatTableStatus("", nil))
	require.Nil(t, views)
}

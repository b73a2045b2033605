package memory

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFullBudgetRefusesOnlyLargeReservationsOfOthers(t *testing.T) {
	var budget Budget
	large, other := Reservation{Budget: &budget}, Reservation{Budget: &budget}
	require.True(t, large.TryResize(MaxReplyBytes+UnchargedBytes))
	require.True(t, budget.IsUnderPressure())
	require.True(t, other.TryResize(UnchargedBytes))
	require.False(t, other.TryResize(UnchargedBytes+1))
	require.True(t, large.TryResize(MaxReplyBytes+2*UnchargedBytes))
	large.Resize(0)
	require.True(t, other.TryResize(UnchargedBytes+1))
	require.Equal(t, 1, budget.GetUsedBytes())
}

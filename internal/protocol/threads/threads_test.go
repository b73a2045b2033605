package threads

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestThreadsStayAfterExpand(t *testing.T) {
	const expandedCount = 3
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(expandedCount))
	for name, becomeBusy := range map[string]func(){
		"expand":    func() { require.Equal(t, expandedCount, Expand()) },
		"slow task": func() { ExpandIfSlow(time.Now().Add(-2 * maxLightDuration)) },
	} {
		synctest.Test(t, func(t *testing.T) {
			Expand()
			time.Sleep(minBusyDuration)
			Reduce()
			ExpandIfSlow(time.Now())
			require.Equal(t, 1, runtime.GOMAXPROCS(0), name)
			require.False(t, IsBusy(), name)

			becomeBusy()
			time.Sleep(minBusyDuration - 1)
			Reduce()
			require.Equal(t, expandedCount, runtime.GOMAXPROCS(0), name)
			require.True(t, IsBusy(), name)
		})
	}
}

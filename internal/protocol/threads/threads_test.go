package threads

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestThreadCountFollowsLoad(t *testing.T) {
	const expandedCount = 3
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(expandedCount))
	for name, becomeBusy := range map[string]func(){
		"load":      func() { RecordLoad(maxLightPercent+1, true) },
		"expand":    func() { require.Equal(t, expandedCount, Expand()) },
		"slow task": func() { ExpandIfSlow(time.Now().Add(-2 * maxLightDuration)) },
	} {
		synctest.Test(t, func(t *testing.T) {
			Expand()
			time.Sleep(minBusyDuration)
			RecordLoad(maxLightPercent, true)
			ExpandIfSlow(time.Now())
			require.Equal(t, 1, runtime.GOMAXPROCS(0), name)
			require.False(t, IsBusy(), name)

			becomeBusy()
			time.Sleep(minBusyDuration - 1)
			RecordLoad(0, true)
			require.Equal(t, expandedCount, runtime.GOMAXPROCS(0), name)
			require.True(t, IsBusy(), name)
		})
	}
}

package node

import (
	"context"
	"math"
	"runtime/debug"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/store/hostmemory"
)

func TestOnlyViewBuilderLimitsItsHeapToTheHost(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	getMemoryLimit := func(role topology.Role, variable string) int64 {
		t.Setenv("GOMEMLIMIT", variable)
		debug.SetMemoryLimit(math.MaxInt64)
		TuneGarbageCollector(ctx, topology.Node{Role: role}, 0)
		return debug.SetMemoryLimit(-1)
	}
	limitBytes := getMemoryLimit(topology.RoleView, "")
	require.Less(t, limitBytes, hostmemory.GetLimit())
	require.Greater(t, limitBytes, hostmemory.GetLimit()/10*9)
	require.EqualValues(t, math.MaxInt64, getMemoryLimit(topology.RoleView, "off"), "GOMEMLIMIT takes precedence")
	require.EqualValues(t, math.MaxInt64, getMemoryLimit(topology.RoleCache, ""), "a cache's entries are outside the heap")
}

func TestMemoryLimitLeavesRoomForMemoryOutsideTheHeap(t *testing.T) {
	usage := memoryUsage{offHeapBytes: 256 << 20, liveBytes: 120 << 20, overheadBytes: 20 << 20}
	require.EqualValues(t, 224<<20, computeMemoryLimit(480<<20, usage))
	require.EqualValues(t, 170<<20, computeMemoryLimit(300<<20, usage), "a quarter of the live heap remains for garbage")

	defer debug.SetMemoryLimit(debug.SetMemoryLimit(math.MaxInt64))
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	t.Setenv("GOMEMLIMIT", "")
	t.Setenv("GOGC", "")
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*gcTuningInterval)
		defer cancel()
		TuneGarbageCollector(ctx, topology.Node{Role: topology.RoleCache}, 0)
	})
	require.Less(t, debug.SetMemoryLimit(-1), hostmemory.GetLimit())
}

func TestStoreAllowsAQuarterOfItsHeapAsGarbage(t *testing.T) {
	for _, role := range []topology.Role{topology.RoleSource, topology.RoleReplica} {
		require.Equal(t, 25, computeGCPercent(role, 0, 1<<30, 0))
	}
}

func TestCacheAllowsHalfOfItsHeapAsGarbageOnlyWhileItAllocates(t *testing.T) {
	const cacheMemoryBytes, liveBytes = 40 << 20, 80 << 20
	require.Equal(t, 10, computeGCPercent(topology.RoleCache, cacheMemoryBytes, liveBytes, 0))
	require.Equal(t, 60, computeGCPercent(topology.RoleCache, cacheMemoryBytes, liveBytes, 1<<30))
}

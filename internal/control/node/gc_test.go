package node

import (
	"context"
	"math"
	"runtime/debug"
	"testing"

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

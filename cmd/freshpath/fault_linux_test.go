package main

import (
	"bytes"
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

// sampleRunningShare returns the share of 200 samples in which no signal has stopped the process.
func sampleRunningShare(t *testing.T, pid int) float64 {
	const sampleCount = 200
	runningCount := 0.0
	for range sampleCount {
		time.Sleep(time.Millisecond)
		content, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
		require.NoError(t, err)
		if !bytes.Contains(content, []byte(") T ")) {
			runningCount++
		}
	}
	return runningCount / sampleCount
}

func TestSlowdownComposesWithOtherFaults(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{Shape: smallShape})
	getPID := func() int { return c.GetManifest().SelectNodes(topology.RoleCache, "")[0].PID }
	for _, step := range []struct {
		action             string
		minShare, maxShare float64
	}{
		{"slow cache 0.3", 0.15, 0.45}, {"pause cache", 0, 0}, {"slow cache 0.7", 0, 0}, {"resume cache", 0.55, 0.85},
		{"kill cache", -1, -1}, {"slow cache 0.3", -1, -1}, {"restart cache", 0.15, 0.45}, {"slow cache 1", 1, 1},
		{"slow cache 0.3", 0.15, 0.45}, {"pause cache", 0, 0}, {"heal", 0, 0}, {"resume cache", 1, 1},
		{"restart cache", 1, 1}, {"slow cache 0.01 --period 1m", 0, 0},
	} {
		c.requireSuccess("fault " + step.action)
		poller.WaitUntil(t, "the expected running share after "+step.action, func() bool {
			share := -1.0
			if c.IsRunning("cache-r1-0") {
				share = sampleRunningShare(t, getPID())
			}
			return share >= step.minShare && share <= step.maxShare
		})
	}
	for _, fraction := range []string{"0", "1.5", "NaN"} {
		c.requireFailure("fault slow cache "+fraction, "fraction="+fraction)
	}
	c.requireFailure("fault slow cache 0.5 --period 1ms", "period=1ms")
	c.Stop()
	require.ErrorIs(t, syscall.Kill(getPID(), 0), syscall.ESRCH)
}

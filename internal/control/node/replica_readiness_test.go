package node

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestStalledReplicaFailsReadinessProbe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		var isStalled atomic.Bool
		defer isStalled.Store(false)
		options := c.newOptions("head")
		options.FileSystem = errorfs.Wrap(options.FileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			for isStalled.Load() && operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, "/log/v1-") {
				time.Sleep(100 * time.Millisecond)
			}
			return nil
		}))
		c.startNode("head", options)
		c.startNodes("source", "cache")
		waitForProbe := func(expected int) {
			t.Helper()
			require.Eventually(t, func() bool {
				statusCode, _ := c.fetchPage("head", "/readyz")
				return statusCode == expected
			}, time.Minute, 100*time.Millisecond, "expected status_code=%d", expected)
		}
		waitForProbe(http.StatusOK)
		isStalled.Store(true)
		c.applyChange(newBudgetChange("4s"))
		waitForProbe(http.StatusServiceUnavailable)
		isStalled.Store(false)
		waitForProbe(http.StatusOK)
		c.stopNodes("source")
		time.Sleep(time.Minute)
		waitForProbe(http.StatusOK)
	})
}

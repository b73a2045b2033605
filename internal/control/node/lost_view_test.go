package node

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/control/settings"
)

func TestDeclaredLossHidesViewWithoutBuilders(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := startLineageCluster(t)
		c.applyChange(settings.Change{ConfigText: new(strings.Replace(viewConfigText, "budget: 5s", "budget: 1h", 1))})
		c.commitValues("price:a", 1)
		c.stopNodes("source")
		oldDisk := c.copyDataDirectory("source")
		c.startNodes("source")
		c.commitValues("price:a", 5)
		c.requireValues(map[string]string{"copy:a": `[{"value":5}]`})
		c.stopNodes("source", "builder")
		c.disks["source"] = oldDisk
		c.startNodes("source")
		time.Sleep(10 * time.Second)
		c.declareLost("source")
		c.requireValues(map[string]string{"price:a": "1"})
		result, err := c.dialSession("cache").Get(t.Context(), "copy:a")
		require.ErrorIs(t, err, freshpath.ErrStale, "value=%s", result.Value)
		require.NotContains(t, err.Error(), "invalid")

		c.startNodes("builder")
		c.requireValues(map[string]string{"copy:a": `[{"value":1}]`})
	})
}

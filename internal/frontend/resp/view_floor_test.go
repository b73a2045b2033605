package resp

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/testing/fakecache"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

func TestSessionReadsItsWriteInViewDefinedLater(t *testing.T) {
	for _, isRedefined := range []bool{false, true} {
		runSimulated(t, func(t *testing.T, f *fixture, c *client) {
			if isRedefined {
				f.env.Config.Store(testenv.NewConfigWithView(t, "rec"))
			}
			f.cache.SetRows("copy:a", "placed")
			f.cache.SetBehavior(fakecache.Behavior{Lag: 2})
			requireScript(t, c, `SET order:a placed => OK`)
			f.env.Config.Store(testenv.NewConfigWithView(t, "order"))
			requireScript(t, c, `
				GET copy:a => placed
				FGET copy:a WROTE order 3 => [fresh placed 2 3 1 29999]
				FGET copy:a WROTE rec 3 WROTE removed 3 => [fresh nil 0 1 1 29999]`)
		})
	}
}

func TestDescribeIdentifiesAViewsDefinition(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, c *client) {
		// The last configuration reverts the second.
		for configVersion, input := range []string{"rec", "order", "rec"} {
			cfg, settings := testenv.NewConfigWithView(t, input), *f.env.GetSettings()
			settings.Config, settings.ConfigVersion = cfg, uint64(configVersion)
			f.env.Config.Store(cfg)
			f.env.Settings.Store(&settings)
			expected := fmt.Sprintf(`"definition":"%s.%d"`, cfg.FindTable([]byte("copy")).View.Fingerprint, configVersion)
			require.Contains(t, c.runCommand("FDESCRIBE"), expected)
		}
	})
}

// The GET is authorized at once, and read again after the SET has committed.
func TestRepeatedReadKeepsItsDefinition(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, c *client) {
		f.env.Config.Store(testenv.NewConfigWithView(t, "order"))
		f.cache.SetBehavior(fakecache.Behavior{GetCommitDelay: delayCommits(300 * time.Millisecond)})
		time.AfterFunc(100*time.Millisecond, func() {
			f.env.Config.Store(testenv.NewConfigWithView(t, "rec"))
			f.cache.SetRows("copy:a", "secret")
		})
		require.Regexp(t, "^-STALE unavailable the table's definition", c.runCommands("SET order:a 1", "GET copy:a")[1])
		require.Equal(t, "secret", c.runCommand("GET copy:a"))
	})
}

func TestWriteFloorOfPathCoversItsTables(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, c *client) {
		f.env.Config.Store(testenv.NewConfigWithView(t, "order"))
		f.cache.SetRows("copy:a", "placed")
		f.cache.SetBehavior(fakecache.Behavior{Lag: 1})
		requireScript(t, c, `
			FGET copy:a WROTE @order_status 2 => [fresh placed 2 2 1 29999]
			FGET copy:a WROTE @renamed 2 => [fresh placed 2 2 1 29999]
			FGET copy:a WROTE @recommendations 2 => [fresh nil 0 1 1 29999]`)
	})
}

func TestReadFloorFollowsTableToAnotherPath(t *testing.T) {
	for _, paths := range []string{"renamed: {tables: [order], budget: 2s}, other: {tables: [rec], budget: 2s}", "recommendations: {tables: [order, rec], budget: 2s}"} {
		runSimulated(t, func(t *testing.T, f *fixture, c *client) {
			f.cache.SetRows("order:a", "old")
			f.cache.SetRows("order:a", "new")
			require.Equal(t, "new", c.runCommand("GET order:a"))
			moved, err := config.Parse("moved.yaml", []byte("paths: {"+paths+"}"))
			require.NoError(t, err)
			f.env.Config.Store(moved)
			f.cache.SetBehavior(fakecache.Behavior{Lag: 1})
			require.Equal(t, "new", c.runCommand("GET order:a"), paths)
		})
	}
}

func TestFloorOfAnotherPathsVersionAppliesToEveryKey(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, c *client) {
		f.cache.SetRows("stock:a", "7")
		f.cache.SetBehavior(fakecache.Behavior{Lag: 1})
		requireScript(t, c, `
			FGET stock:a PATHS 0 FLOOR prices 2 => [fresh nil 0 1 1 29999]
			FGET stock:a PATHS 5 FLOOR prices 2 => [fresh 7 2 2 1 29999]
			FGET stock:a PATHS 5 FLOOR renamed 2 => [fresh 7 2 2 1 29999]`)
	})
}

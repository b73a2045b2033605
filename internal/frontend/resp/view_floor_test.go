package resp

import (
	"testing"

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

package resp

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/testing/fakecache"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

func TestRepliesAreRecordedAtTheirOwnTime(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, c *client) {
		getDelay := delayKeys(40*time.Millisecond, "miss")
		f.cache.SetBehavior(fakecache.Behavior{Age: 300 * time.Millisecond, GetReadDelay: getDelay})
		c.runCommands("CLIENT SETNAME shop", "GET price:a", "PING", "GET price:b",
			"MGET price:miss stock:a price:c", "GET stock:a")
		c.runCommands("MULTI", "GET price:a", "GET price:b", "EXEC")
		f.cache.SetBehavior(fakecache.Behavior{Age: time.Minute, GetReadDelay: getDelay})
		require.Contains(t, c.runCommand("GET stock:miss"), "-STALE")

		const latency, age = "freshpath_read_latency_seconds", "freshpath_served_age_seconds"
		require.Equal(t, map[string]int{"prices": 3}, testenv.CountSamples(t, f.env, latency, 0.025))
		require.Equal(t, map[string]int{"prices": 4, "stock_levels": 3}, testenv.CountSamples(t, f.env, latency, 0.05))
		require.Empty(t, testenv.CountSamples(t, f.env, age, 0.25))
		require.Equal(t, map[string]int{"prices": 6, "stock_levels": 2}, testenv.CountSamples(t, f.env, age, math.Inf(1)))
		require.Regexp(t, `^\[\[2 \d+ 40000 \[GET stock:miss \(paths=stock_levels status=refused age_ms=0 `+
			`refusal_code=budget_exceeded\)\] \S+ shop\] \[1 \d+ 40000 \[GET stock:a .*\] \[0 \d+ 40000 `+
			`\[MGET price:miss stock:a price:c \(paths=prices,stock_levels status=fresh age_ms=3\d\d\)\] \S+ shop\]\]$`,
			c.runCommand("SLOWLOG GET"))
	})
}

func TestSlowLogCommands(t *testing.T) {
	runSimulated(t, func(t *testing.T, _ *fixture, c *client) {
		requireScript(t, c, `
			CONFIG GET slowlog-* => [slowlog-log-slower-than 10000 slowlog-max-len 128]
			GET price:a => nil
			SLOWLOG GET -1 => []
			CONFIG SET slowlog-log-slower-than 0 => OK
			GET price:a => nil
			SLOWLOG LEN => 1
			SLOWLOG GET 0 => []
			CONFIG SET slowlog-log-slower-than -1 => OK
			GET price:a => nil
			SLOWLOG LEN => 1
			SLOWLOG RESET => OK
			SLOWLOG LEN => 0
			SLOWLOG GET all => -ERR count="all": expected a number of entries...
			CONFIG SET slowlog-log-slower-than 10ms => -ERR slowlog-log-slower-than="10ms": expected 0 to...
			SLOWLOG LEN 1 => -ERR unknown subcommand...`)
	})
}

package resp

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/testing/fakecache"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// requireScript runs lines of the form "command => reply". A reply that ends in "..." is a prefix.
func requireScript(t *testing.T, c *client, script string) {
	t.Helper()
	for line := range strings.Lines(strings.TrimSpace(script)) {
		command, expected, _ := strings.Cut(strings.TrimSpace(line), " => ")
		actual := c.runCommand(command)
		if prefix, isPrefix := strings.CutSuffix(expected, "..."); isPrefix && strings.HasPrefix(actual, prefix) {
			continue
		}
		require.Equal(t, expected, actual, "command=%q", command)
	}
}

func readCounter(t testing.TB, counter prometheus.Counter) int {
	var metric dto.Metric
	require.NoError(t, counter.Write(&metric))
	return int(metric.GetCounter().GetValue())
}

func TestDataCommands(t *testing.T) {
	for _, protocol := range []string{"2", "3"} {
		runSimulated(t, func(t *testing.T, _ *fixture, c *client) {
			require.Contains(t, c.runCommand("HELLO "+protocol), "proto "+protocol)
			requireScript(t, c, `
				GET price:a => nil
				SET price:a 1 => OK
				mset price:b 2 stock:c 3 => OK
				MGET price:a price:none stock:c => [1 nil 3]
				EXISTS price:a price:a price:none => 2
				TTL price:a => -1
				PTTL price:none => -2
				FGET price:a => [fresh 1 2 3 1 4999]
				FMGET 2 price:none stock:c => [[fresh nil 0 3 1 4999] [fresh 3 3 3 1 29999]]
				FGET price:a budget 1000 => [fresh 1 2 3 1 999]
				FGET price:a BUDGET 9223372036854775807 => [fresh 1 2 3 1 4999]
				SET price:a 9 NX => nil
				SETNX price:a 9 => 0
				SETNX price:d 4 => 1
				SET price:e 5 NX KEEPTTL => OK
				DEL price:d price:e price:none => 2
				FCOMMIT ID r1 IFVERSION price:a 2 IFVERSION order:o 0 SET order:o placed DEL price:b => 7
				FCOMMIT ID r1 IFVERSION price:a 2 IFVERSION order:o 0 SET order:o placed DEL price:b => 7
				FCOMMIT IFVERSION price:a 1 IFVERSION order:o 0 SET order:o twice => -CONFLICT price:a 2 order:o 7
				MGET order:o price:b => [placed nil]`)
		})
	}
}

func TestInvalidCommandsWriteNothing(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, c *client) {
		requireScript(t, c, `
			INCR price:a => -ERR unknown command "INCR"...
			GET => -ERR wrong number of arguments for 'get' command
			GET user:a => -ERR invalid key: unknown table "user"...
			MGET price:a a => -ERR invalid key...
			FMGET 2 price:a user:a => -ERR invalid key...
			FMGET 3 price:a price:b => -ERR numkeys="3"...
			FMGET 0 price:a => -ERR numkeys="0"...
			FMGET 1 price:a price:b => -ERR syntax error at "price:b"...
			FMGET 1 price:a FLOOR price 1 => -ERR FLOOR names the unknown path "price"
			FGET price:a AFTER -1 => -ERR AFTER="-1"...
			FGET price:a AFTER 9223372036854775808 => -ERR AFTER=...
			FGET price:a AFTER => -ERR syntax error...
			FGET price:a BUDGET 0 => -ERR BUDGET="0"...
			SET price:a 1 EX 10 => -ERR SET option EX is not supported...
			SET price:a 1 XX => -ERR SET option "XX" is not supported...
			SET card:a 1 => -ERR invalid transaction...
			MSET price:a 1 price:b => -ERR wrong number...
			MSET price:a 1 user:b 2 => -ERR invalid transaction...
			FCOMMIT => -ERR invalid transaction...
			FCOMMIT SET price:a 1 DEL => -ERR syntax error at "DEL"...
			FCOMMIT ID a ID b SET price:a 1 => -ERR syntax error...
			FCOMMIT IFVERSION card:a 0 SET price:a 1 => -ERR invalid transaction...
			FCOMMIT IFVERSION price:a x SET price:a 1 => -ERR IFVERSION="x"...`)
		require.Contains(t, c.runCommand("GET price:"+strings.Repeat("k", keyspace.MaxKeyBytes)), "exceeds the limit")
		require.Contains(t, c.runCommand("MGET"+strings.Repeat(" price:a", keyspace.MaxBatchKeys+1)), "exceeds the limit")
		require.Contains(t, c.runCommand("SET price:a "+strings.Repeat("v", keyspace.MaxValueBytes+1)), "exceeds the limit")
		require.EqualValues(t, 1, f.cache.GetIndex())
	})
}

func TestConnectionCommands(t *testing.T) {
	runSimulated(t, func(t *testing.T, _ *fixture, c *client) {
		first, second := computeNodeID("cache-0"), computeNodeID("cache-1")
		requireScript(t, c, fmt.Sprintf(`
			PING => PONG
			ECHO text => text
			SELECT 0 => OK
			SELECT 1 => -ERR DB index...
			HELLO 4 => -NOPROTO...
			CLIENT TRACKING ON => -ERR CLIENT TRACKING needs RESP3...
			HELLO 3 AUTH default secret SETNAME shop => [server freshpath...
			CLIENT GETNAME => shop
			CLIENT TRACKING ON BCAST => -ERR CLIENT TRACKING option "BCAST"...
			CLIENT REPLY OFF => -ERR unknown subcommand...
			RESET => RESET
			CLIENT GETNAME => nil
			CONFIG GET append* => [appendonly no]
			CONFIG SET save 1 => -ERR unknown subcommand...
			COMMAND INFO mset none => [[mset -3 [write] 1 -1 2 [] [] [] []] nil]
			COMMAND GETKEYS MSET a 1 b 2 => [a b]
			COMMAND GETKEYS FCOMMIT ID r SET a 1 DEL b => [a]
			COMMAND GETKEYS PING => -ERR the command 'ping' has no key arguments
			CLUSTER KEYSLOT 123456789 => 12739
			CLUSTER MYID => %[1]s
			CLUSTER SLOTS => [[0 8191 [cache-0 3 %[1]s []] [cache-1 3 %[2]s []]] [8192 16383 [cache-1 3 %[2]s []] [cache-0 3 %[1]s []]]]
			CLUSTER NODES => %[1]s cache-0:3@0 myself,master - 0 0 1 connected 0-8191...
			CLUSTER INFO => cluster_state:ok...`, first, second))
		require.Equal(t, "# Cluster\r\ncluster_enabled:1\r\n", c.runCommand("INFO cluster"))
		c.sendCommands("QUIT", "PING")
		require.Equal(t, []string{"OK"}, c.readReplies(1))
		c.requireClosed()
	})
}

func TestLabelsFollowAgeAndReserve(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, c *client) {
		f.cache.SetRows("price:a", "1", "stock:a", "2")
		f.cache.SetBehavior(fakecache.Behavior{Age: 4700 * time.Millisecond})
		requireScript(t, c, `FGET price:a => [fresh 1 2 2 4720 280]`)
		f.cache.SetBehavior(fakecache.Behavior{Age: 4800 * time.Millisecond})
		requireScript(t, c, `
			FGET price:a => [refused budget_exceeded freshness budget exceeded: age=4.82s budget=5s 0 0 0 0]
			GET price:a => -STALE budget_exceeded freshness budget exceeded: age=4.82s budget=5s key="price:a" path=prices
			FGET stock:a BUDGET 1000 => [degraded 2 2 2 4820 0]`)
		f.cache.SetBehavior(fakecache.Behavior{Age: time.Minute})
		requireScript(t, c, `
			FMGET 3 stock:a rec:a stock:a => [[degraded 2 2 2 60242 0] [fresh nil 0 2 60242 539758] [degraded 2 2 2 60242 0]]
			MGET rec:a stock:a => -STALE...
			EXISTS stock:a => -STALE...`)
		counts := map[string]int{}
		for _, status := range []string{"fresh", "degraded", "refused"} {
			counts[status] = readCounter(t, f.server.metrics.keys.WithLabelValues("stock_levels", status))
		}
		require.Equal(t, map[string]int{"fresh": 0, "degraded": 3, "refused": 2}, counts)
	})
}

func TestResultsIncludeMaxStaleOnRequest(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, c *client) {
		f.cache.SetRows("price:a", "1", "stock:a", "2")
		f.cache.SetBehavior(fakecache.Behavior{Age: 4700 * time.Millisecond})
		requireScript(t, c, `
			FMGET 2 price:a stock:a WITHMAXSTALE => [[fresh 1 2 2 4720 280 0] [fresh 2 2 2 4720 25280 3600000]]
			FGET price:a => [fresh 1 2 2 4720 280]
			FGET stock:a WITHMAXSTALE BUDGET 1000 => [degraded 2 2 2 4720 0 3600000]
			FGET price:a WITHMAXSTALE BUDGET 1000 => [refused budget_exceeded freshness budget exceeded: age=4.719s budget=1s 0 0 0 0]`)
		withMaxStale, plain := "[fresh 2 2 2 4720 25280 3600000]", "[fresh 2 2 2 4720 25280]"
		require.Equal(t, []string{withMaxStale, plain, withMaxStale},
			c.runCommands("FGET stock:a WITHMAXSTALE", "FGET stock:a", "FGET stock:a WITHMAXSTALE"))
	})
}

func TestRefusalsOfTheFrontEndAreCounted(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, c *client) {
		f.cache.SetBehavior(fakecache.Behavior{Age: time.Minute})
		requireScript(t, c, `
			FMGET 3 price:a stock:a rec:a => [[refused...
			MGET rec:a stock:a => -STALE...`)
		require.Equal(t, []string{"prices budget_exceeded", "stock_levels budget_exceeded"}, f.cache.ListRefusals())
	})
}

func TestFloorsApplyToTheirPaths(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, c *client) {
		f.cache.SetRows("price:a", "1", "stock:a", "2")
		f.cache.SetBehavior(fakecache.Behavior{Lag: 1})
		requireScript(t, c, `
			FMGET 2 price:a stock:a FLOOR stock_levels 2 => [[fresh nil 0 1 1 4999] [fresh 2 2 2 1 29999]]
			FMGET 2 price:a stock:a FLOOR prices 1 AFTER 2 => [[fresh 1 2 2 1 4999] [fresh 2 2 2 1 29999]]
			FMGET 1 stock:a BUDGET 30000 => [[fresh nil 0 1 1 29999]]
			FGET price:a AFTER 3 => [refused floor_not_reached as_of=2 is below the session's floor=3 0 0 0 0]`)
	})
}

func TestFailedCommitsHaveTheirCodes(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, c *client) {
		for outcome, expected := range map[commit.Outcome]string{commit.OutcomeUnavailable: "-UNAVAILABLE why", commit.OutcomeUnknown: "-UNKNOWN why"} {
			f.cache.SetBehavior(fakecache.Behavior{ForcedResult: &commit.Result{Outcome: outcome, Reason: "why"}})
			require.Equal(t, []string{expected, "OK", "QUEUED", expected}, c.runCommands("SET price:a 1", "MULTI", "SET price:a 1", "EXEC"))
		}
	})
}

func TestUserTextStaysInsideItsErrorReply(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, c *client) {
		text := "x\r\n+OK\r\n"
		replies := c.runCommands(text, "GET "+text, "CLIENT "+text, "FCOMMIT IFVERSION price:"+text+" 1 SET price:a 1", "PING")
		require.Equal(t, []string{`-CONFLICT "price:x\r\n+OK\r\n" 0`, "PONG"}, replies[3:])
		f.cache.SetBehavior(fakecache.Behavior{ForcedResult: &commit.Result{Reason: text}})
		require.Equal(t, []string{"-UNKNOWN x  +OK  ", "PONG"}, c.runCommands("SET price:a 1", "PING"))
	})
}

func TestTransactionCommitsAtOneIndex(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, c *client) {
		f.cache.SetRows("price:old", "0")
		require.Equal(t, "[OK 1 OK]", c.runCommands("MULTI", "SET price:a 1", "DEL price:old price:none", "MSET stock:a 2 price:a 3", "EXEC")[4])
		require.EqualValues(t, 3, f.cache.GetIndex())
		require.Equal(t, "[3 [2 nil]]", c.runCommands("MULTI", "GET price:a", "MGET stock:a price:old", "EXEC")[3])
		require.Equal(t, "-ERR invalid key: unknown table \"x\": no path lists it", c.runCommands("MULTI", "GET price:a", "MGET stock:a price:old", "GET x:a", "EXEC")[4])
		require.Equal(t, []string{"OK", "[]", "-ERR EXEC without MULTI"}, c.runCommands("MULTI", "EXEC", "EXEC"))
	})
}

func TestRejectedTransactionWritesNothing(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, c *client) {
		for _, rejected := range []string{"INCR price:a", "GET price:a", "SET price:b 1 EX 1", "SET price:b 1 NX", "DEL price:c", "MSET price:d 1", "MULTI", "SET price:b", "HELLO 3"} {
			replies := c.runCommands("MULTI", "SET price:a 1", "DEL price:d", rejected, "SET price:z 1", "EXEC")
			require.Regexp(t, "^-ERR ", replies[3], rejected)
			require.Regexp(t, "^-EXECABORT ", replies[5], rejected)
		}
		require.Regexp(t, "^-EXECABORT .*WATCH", c.runCommands("WATCH price:a", "MULTI", "SET price:a 1", "EXEC")[3])
		require.Regexp(t, "^-ERR invalid transaction", c.runCommands("MULTI", "SET price:a 1", "SET card:a 1", "EXEC")[3])
		require.Equal(t, "nil", c.runCommands("MULTI", "SET price:a 1", "DISCARD", "GET price:a")[3])
		require.EqualValues(t, 1, f.cache.GetIndex())
	})
}

func TestTrackedReadIsInvalidatedAtOnce(t *testing.T) {
	runSimulated(t, func(t *testing.T, _ *fixture, c *client) {
		const invalidation = "[invalidate [price:a]]"
		c.runCommands("HELLO 3", "SET price:a 1", "CLIENT TRACKING ON")
		c.sendCommands("GET price:a", "CLIENT TRACKING ON OPTIN", "GET price:a", "CLIENT CACHING YES", "MULTI", "PTTL price:a", "GET price:a", "EXEC", "PTTL price:a", "PING")
		const twoKeys = "[invalidate [price:a price:a]]"
		require.Equal(t, []string{invalidation, "1", invalidation, "OK", "1", "OK", "OK", "QUEUED", "QUEUED", twoKeys, "[0 1]", twoKeys, "-1", "PONG"}, c.readReplies(14))
	})
}

func TestTrackedTTLIsThatOfRedis(t *testing.T) {
	runSimulated(t, func(t *testing.T, _ *fixture, c *client) {
		c.runCommands("HELLO 3", "SET price:a 1", "CLIENT TRACKING ON")
		for command, expected := range map[string]string{"TTL price:a": "-1", "PTTL price:a": "-1", "TTL price:absent": "-2"} {
			c.sendCommands(command)
			require.Equal(t, expected, c.readReplies(3)[1], command)
		}
	})
}

func TestSessionSurvivesConfigurationChange(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, c *client) {
		f.cache.SetBehavior(fakecache.Behavior{Lag: 100})
		require.Equal(t, "OK", c.runCommand("SET stock:a 1"))
		changed, err := config.Parse("test.yaml", []byte("paths:\n  carts: {tables: [cart], budget: 1h, policy: refuse}\n  stock_levels: {tables: [stock], budget: 1s, policy: refuse}\n"))
		require.NoError(t, err)
		f.env.Config.Store(changed)
		requireScript(t, c, `
			GET stock:a => 1
			GET cart:a => nil
			GET price:a => -ERR invalid key...`)
	})
}

// FuzzServe checks that any input gets well-formed replies and that the connection ends with it.
func FuzzServe(f *testing.F) {
	f.Add("SET price:a 1\r\nGET price:a\r\nFMGET 1 price:a FLOOR prices 2 BUDGET 9000\r\n")
	f.Add("HELLO 3 SETNAME a\r\nCLIENT TRACKING ON\r\nMULTI\r\nPTTL price:a\r\nEXEC\r\nCOMMAND GETKEYS MSET a b c\r\n")
	f.Add("MULTI\r\nDEL price:a\r\nMSET price:b 1\r\nEXEC\r\nFCOMMIT ID a IFVERSION price:a 1 DEL price:a\r\nCONFIG GET *\r\nCLUSTER SHARDS\r\n")
	f.Fuzz(func(t *testing.T, input string) {
		input = input[:min(len(input), 4096)]
		c := newFixture(t, wire.TCP{}, 1, nil).dialClient()
		c.sendRaw("PING\r\n" + input)
		_ = c.socket.(interface{ CloseWrite() error }).CloseWrite()
		output, err := io.ReadAll(c.reader)
		if err != nil {
			require.ErrorIs(t, err, syscall.ECONNRESET, "only an HTTP request or an expired reply ends it otherwise")
			return
		}
		for reader := bufio.NewReaderSize(strings.NewReader(string(output)), 16); ; {
			if _, err := reader.Peek(1); err != nil {
				return
			}
			_, err := readReply(reader)
			require.NoError(t, err)
		}
	})
}

package resp

import (
	"bufio"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/testing/fakecache"
	"github.com/betterfield/freshpath/internal/testing/testenv"
	"github.com/betterfield/freshpath/internal/transport/admission"
)

func TestReadsOfOneSocketReadShareABatch(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, c *client) {
		c.runCommands("GET price:a", "PING", "MGET stock:a rec:a", "EXISTS order:a")
		c.runCommands("FGET price:a AFTER 1", "FMGET 2 stock:a rec:a", "FGET price:a BUDGET 100")
		require.Equal(t, []int{4, 3, 1}, f.cache.ListBatchSizes())
	})
}

func TestPipelinedCommandsOverlap(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, c *client) {
		f.cache.SetRows("rec:miss", "r", "stock:hit", "s")
		f.cache.SetBehavior(fakecache.Behavior{GetReadDelay: delayKeys(time.Second, "miss"), GetCommitDelay: delayCommits(time.Second)})
		start := time.Now()
		c.sendCommands("GET stock:hit", "GET rec:miss", "FCOMMIT SET price:a 1")
		require.Equal(t, []string{"s"}, c.readReplies(1))
		require.Zero(t, time.Since(start), "a hit does not wait for a later miss")
		for _, command := range []string{"FGET price:miss", "FCOMMIT SET price:other 2", "PING", "GET rec:miss", "FCOMMIT DEL price:a"} {
			c.sendCommands(command)
			synctest.Wait()
		}
		replies := c.readReplies(7)
		require.Equal(t, []string{"r", "3", "4", "PONG", "r", "5"}, slices.Delete(replies, 2, 3))
		require.Equal(t, time.Second, time.Since(start))
	})
}

func TestGetSeesEarlierSet(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, c *client) {
		f.cache.SetBehavior(fakecache.Behavior{Lag: 100, GetCommitDelay: delayCommits(time.Millisecond)})
		require.Equal(t, []string{"OK", "1", "3", "2"}, c.runCommands("SET price:a 1", "GET price:a", "FCOMMIT SET price:b 2", "GET price:b"))
		require.Equal(t, "nil", f.dialClient().runCommand("GET price:a"), "another connection is another session")

		f.cache.SetRows("card:a", "joined", "rec:a", "r", "order:a", "o")
		require.Equal(t, []string{"OK", "joined", "nil"}, c.runCommands("SET stock:a 1", "GET card:a", "GET rec:a"), "a write raises the floors of views over it")
		require.Equal(t, []string{"nil", "o"}, c.runCommands("SET order:a 1 NX", "GET order:a"))
	})
}

func TestGetDoesNotSeeLaterSet(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, c *client) {
		f.cache.SetRows("price:miss", "old")
		f.cache.SetBehavior(fakecache.Behavior{GetReadDelay: delayKeys(100*time.Millisecond, "miss")})
		require.Equal(t, []string{"old", "OK", "4", "new"}, c.runCommands("GET price:miss", "SET price:miss new", "FCOMMIT SET rec:a 1", "GET price:miss"))

		c.sendCommands("GET card:miss", "SET stock:other 1")
		synctest.Wait()
		require.EqualValues(t, 4, f.cache.GetIndex(), "the write of an input waits for the read of a view")
		require.Equal(t, []string{"nil", "OK"}, c.readReplies(2))
	})
}

func TestPipelinedGetsDoNotGoBackwards(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, c *client) {
		f.cache.SetRows("price:miss", "old", "price:hit", "old")
		f.cache.SetRows("price:miss", "new", "price:hit", "new")
		f.cache.SetBehavior(fakecache.Behavior{Lag: 1, GetReadDelay: delayKeys(time.Millisecond, "miss")})
		require.Equal(t, []string{"old", "new", "new"}, c.runCommands("GET price:hit", "GET price:miss", "GET price:hit"))
		require.Equal(t, []string{"RESET", "new"}, c.runCommands("RESET", "GET price:hit"))
	})
}

func TestQueuedAnswerIsLabeledWhenWritten(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, c *client) {
		f.cache.SetRows("order:a", "placed")
		f.cache.SetBehavior(fakecache.Behavior{GetCommitDelay: delayCommits(2 * time.Second)})
		require.Equal(t, []string{"OK", "[fresh nil 0 2 2009 2991]", "[fresh placed 2 3 1 1999]"}, c.runCommands("SET rec:a 1", "FGET price:a", "FGET order:a"),
			"the price has aged in the queue, and the order is read again")

		c.sendCommands("SET rec:a 2", "GET order:a")
		synctest.Wait()
		f.cache.SetBehavior(fakecache.Behavior{Age: 2 * time.Second})
		require.Regexp(t, "^-STALE ", c.readReplies(2)[1])
	})
}

func TestEveryCommandIsAnsweredInTime(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, c *client) {
		f.cache.SetBehavior(fakecache.Behavior{GetReadDelay: delayKeys(1900*time.Millisecond, "miss"), GetCommitDelay: delayCommits(2400 * time.Millisecond)})
		for _, test := range []struct{ commands, codes string }{
			{"SET price:miss 1,GET price:miss,SET price:miss 2,GET price:hit", "OK -STALE -UNAVAILABLE nil"},
			{"GET price:miss,SET price:miss 3,PING", "1 -UNKNOWN PONG"},
		} {
			start := time.Now()
			var codes []string
			for _, reply := range c.runCommands(strings.Split(test.commands, ",")...) {
				codes = append(codes, strings.Fields(reply)[0])
			}
			require.Equal(t, test.codes, strings.Join(codes, " "))
			require.Less(t, time.Since(start), 3*time.Second)
			time.Sleep(3 * time.Second)
		}
	})
}

func TestRandomPipelineMatchesSerialExecution(t *testing.T) {
	for seed := range uint64(60) {
		runSimulated(t, func(t *testing.T, f *fixture, c *client) {
			random, delays := rand.New(rand.NewPCG(seed, 0)), rand.New(rand.NewPCG(seed, 1))
			drawDelay := func() time.Duration { return time.Duration(max(0, delays.IntN(8)-4)) * time.Millisecond }
			f.cache.SetBehavior(fakecache.Behavior{
				Lag:            5,
				GetReadDelay:   func(string) time.Duration { return drawDelay() },
				GetCommitDelay: func(*commit.Request) time.Duration { return drawDelay() },
			})
			drawKey := func() string { return fmt.Sprint([]string{"price:sku88", "rec:"}[random.IntN(2)], random.IntN(4)) }
			model := map[string]string{}
			getValue := func(key string) string { return map[bool]string{true: model[key], false: "nil"}[model[key] != ""] }
			var input string
			var expected []string
			for step := range 200 {
				key, otherKey, value := drawKey(), drawKey(), fmt.Sprint("v", step)
				switch random.IntN(6) {
				case 0:
					input, expected, model[key] = input+encodeCommand("SET", key, value), append(expected, "OK"), value
				case 1:
					input, expected = input+"DEL "+key+"\r\n", append(expected, fmt.Sprint(min(1, len(model[key]))))
					delete(model, key)
				case 2:
					input, expected = input+encodeCommand("MGET", key, otherKey), append(expected, "["+getValue(key)+" "+getValue(otherKey)+"]")
				default:
					input, expected = input+encodeCommand("GET", key), append(expected, getValue(key))
				}
			}
			for input != "" {
				length := min(len(input), 1+random.IntN(300))
				c.sendRaw(input[:length])
				input = input[length:]
				time.Sleep(time.Duration(random.IntN(4)) * time.Millisecond)
			}
			require.Equal(t, expected, c.readReplies(len(expected)), "seed=%d", seed)
		})
	}
}

func TestPipelineOfLargeValuesIsNotLimitedAsOneRead(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, c *client) {
		value := strings.Repeat("v", keyspace.MaxValueBytes)
		f.cache.SetRows("rec:a", value)
		commandCount := keyspace.MaxReadBytes/len(value) + 2
		c.sendCommands(slices.Repeat([]string{"GET rec:a"}, commandCount)...)
		for i := range commandCount {
			require.True(t, value == c.readReplies(1)[0], "reply=%d", i)
		}
		require.Regexp(t, "^-STALE too_large the values of one read exceed", c.runCommand("MGET"+strings.Repeat(" rec:a", commandCount)))
	})
}

func TestQueuedValuesAreBounded(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, c *client) {
		value := strings.Repeat("v", keyspace.MaxValueBytes)
		f.cache.SetRows("rec:a", value)
		f.cache.SetBehavior(fakecache.Behavior{GetCommitDelay: delayCommits(time.Second)})
		c.sendCommands("SET price:a 1")
		retainedCount := maxQueuedValueBytes / len(value)
		for range retainedCount + 2 {
			c.sendCommands("GET rec:a")
			synctest.Wait()
		}
		for i, reply := range c.readReplies(retainedCount + 3)[1:] {
			require.True(t, value == reply, "reply=%d", i)
		}
		require.Equal(t, 2, readCounter(t, f.server.metrics.repeatedKeys))
	})
}

func TestFeedGetsBackPressure(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, c *client) {
		const commandCount = 12_000
		f.cache.SetBehavior(fakecache.Behavior{GetCommitDelay: delayCommits(time.Second)})
		go c.sendCommands(slices.Repeat([]string{"SET price:a 1"}, commandCount)...)
		time.Sleep(1500 * time.Millisecond)
		require.InDelta(t, 4096, int(f.cache.GetIndex()), 1100)
		require.Equal(t, []string{"OK"}, slices.Compact(c.readReplies(commandCount)))
	})
}

// The feed takes many times commit.MaxOrderingDelay, and most of it must wait in the client.
func TestLongFeedIsSlowedAtAnyCommitLatency(t *testing.T) {
	for _, delay := range []time.Duration{time.Second, 1400 * time.Millisecond, 2400 * time.Millisecond} {
		runSimulated(t, func(t *testing.T, f *fixture, c *client) {
			const commandCount = 80_000
			f.cache.SetBehavior(fakecache.Behavior{GetCommitDelay: delayCommits(delay)})
			startedAt := time.Now()
			go c.sendCommands(slices.Repeat([]string{"SET price:a 1"}, commandCount)...)
			require.Equal(t, []string{"OK"}, slices.Compact(c.readReplies(commandCount)), "delay=%v", delay)
			require.Greater(t, time.Since(startedAt), 10*time.Second)
		})
	}
}

func TestSheddingRefusesOnlyReads(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, _ *client) {
		serverSide, clientSide := net.Pipe()
		connection := f.newConnection(serverSide)
		var input string
		for _, command := range []string{"GET price:a", "GET price:b", "SET price:a 1", "MGET price:a price:b", "FGET price:a", "FMGET 2 price:a price:b", "PING"} {
			input += encodeCommand(strings.Split(command, " ")...)
		}
		const queueingDelay = 2 * admission.MaxOverloadDelay
		testenv.StartShedding(f.env, queueingDelay)
		go func() {
			_, err := connection.ConsumeInput(copy(connection.AcquireBuffer(), input), queueingDelay)
			assert.NoError(t, err)
			_, err = connection.ConsumeInput(copy(connection.AcquireBuffer(), encodeCommand("GET", "price:a")), 0)
			assert.NoError(t, err)
		}()
		const stale, refused = "-STALE overloaded " + admission.RefusalReason, "[refused overloaded 0 0 0 0]"
		replies := (&client{t: t, reader: bufio.NewReader(clientSide)}).readReplies(8)
		require.Equal(t, []string{stale, stale, "OK", stale, refused, "[" + refused + " " + refused + "]", "PONG", "1"}, replies)
		require.EqualValues(t, 7, testutil.ToFloat64(f.server.metrics.shedKeys))
	})
}

func TestSheddingRefusesLooseBudgetsFirst(t *testing.T) {
	runSimulated(t, func(t *testing.T, f *fixture, _ *client) {
		serverSide, clientSide := net.Pipe()
		connection := f.newConnection(serverSide)
		const queueingDelay = 2 * admission.MaxOverloadDelay
		orderRank, stockRank := f.env.FindShedRank([]byte("order")), f.env.FindShedRank([]byte("stock"))
		testenv.StartShedding(f.env, queueingDelay, orderRank, stockRank)
		input := encodeCommand("GET", "stock:a") + encodeCommand("EXISTS", "order:a") +
			encodeCommand("EXISTS", "stock:a", "order:a")
		go func() {
			_, err := connection.ConsumeInput(copy(connection.AcquireBuffer(), input), queueingDelay)
			assert.NoError(t, err)
		}()
		replies := (&client{t: t, reader: bufio.NewReader(clientSide)}).readReplies(3)
		require.Equal(t, []string{"-STALE overloaded " + admission.RefusalReason, "0", "0"}, replies)
	})
}

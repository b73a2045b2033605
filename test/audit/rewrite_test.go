package audit

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
)

const (
	firstValue, secondValue = "first", "second"
	// stockTimeout is that of a Redis client. The documents ask for more than 2 s.
	stockTimeout = 2500 * time.Millisecond
)

// rewriter is a caller whose write of firstValue through the victim fails, and which at once writes secondValue.
type rewriter struct {
	name string
	// sendFirst returns a function that waits as long as that kind of caller does.
	sendFirst func(key string) (waitForEnd func())
}

// rewriteCluster has two caches that callers use.
type rewriteCluster struct {
	*cluster
	victim, survivor node
}

func TestRewriteAfterFailedWriteSurvives(t *testing.T) {
	binary := buildBinary(t)
	for gatewayCount, upstreamRole := range []string{"source", "gateway"} {
		t.Run(fmt.Sprintf("gateways=%d", gatewayCount), func(t *testing.T) {
			t.Parallel()
			started := startCluster(t, binary, t.TempDir(), makeRandomConfig(rand.New(rand.NewPCG(1, 0)), false), 1, gatewayCount)
			c := &rewriteCluster{cluster: started, victim: started.caches[0], survivor: started.caches[len(started.caches)-1]}
			c.requireSecondValues(c.rewriteKeys(upstreamRole))
		})
	}
}

// rewriteKeys runs every rewriter. upstreamRole is that of the node to which the victim sends its writes.
func (c *rewriteCluster) rewriteKeys(upstreamRole string) []string {
	rewriters := []rewriter{c.newGoRewriter("cancellation", true), c.newGoRewriter("lost connection", false), c.newPipelineRewriter()}
	c.injectFault("delay %s %s 1s", c.victim.Name, upstreamRole)
	keys := c.runRewriters(rewriters[:2], func() {})
	c.injectFault("heal")

	c.injectFault("pause %s", c.victim.Name)
	keys = append(keys, c.runRewriters(rewriters[2:], func() {})...)
	c.injectFault("resume %s", c.victim.Name)

	// The victim has left its gateway during the faults, and returns to it within a second.
	time.Sleep(2 * time.Second)
	retrying := c.newRetryingRewriter()
	stallFault, recoveryFault := fmt.Sprintf("delay %s source 1s", c.victim.Name), "heal"
	if upstreamRole == "gateway" {
		// The survivor is in the other region, and uses the other gateway.
		gateway := c.selectNodes("gateway")[0]
		stallFault, recoveryFault = "pause "+gateway.Name, "resume "+gateway.Name
	}
	c.injectFault("%s", stallFault)
	defer c.injectFault("%s", recoveryFault)
	return append(keys, c.runRewriters([]rewriter{retrying}, func() { c.injectFault("kill %s", c.victim.Name) })...)
}

func (c *rewriteCluster) requireSecondValues(keys []string) {
	// No attempt takes a position later than this, so a longer wait would show nothing more.
	time.Sleep(3 * time.Second)
	t, session := c.t, c.dialCache(c.survivor).NewSession()
	for _, key := range keys {
		waitUntil(t, "the final value was read", func() bool {
			_, commitErr := session.Commit(t.Context(), freshpath.Set("price:barrier", nil))
			result, err := session.Get(t.Context(), key)
			if commitErr == nil && err == nil {
				assert.Equal(t, secondValue, string(result.Value), "key=%s", key)
			}
			return commitErr == nil && err == nil
		})
	}
}

// runRewriters calls injectFault once every first write is sent, and returns the keys once every second one is acknowledged.
func (c *rewriteCluster) runRewriters(rewriters []rewriter, injectFault func()) (keys []string) {
	var callers sync.WaitGroup
	defer callers.Wait()
	for _, caller := range rewriters {
		key := "price:" + caller.name
		waitForEnd := caller.sendFirst(key)
		keys = append(keys, key)
		callers.Go(func() {
			waitForEnd()
			c.setUntilAcknowledged(c.survivor, key, secondValue)
		})
	}
	injectFault()
	return keys
}

func (c *rewriteCluster) setUntilAcknowledged(cache node, key, value string) {
	assert.Eventually(c.t, func() bool {
		connection, err := dialRedis(cache)
		if err != nil {
			return false
		}
		defer func() { _ = connection.socket.Close() }()
		if connection.sendCommands([]string{"SET", key, value}) != nil {
			return false
		}
		reply, _ := connection.readReply()
		return reply == "OK"
	}, waitTimeout, time.Millisecond)
}

// dialCache returns a client that can reach no other cache.
func (c *rewriteCluster) dialCache(cache node) (client *freshpath.Client) {
	waitUntil(c.t, "a Go client committed", func() bool {
		var err error
		client, err = freshpath.Dial(c.t.Context(), freshpath.Options{Addresses: []string{cache.RESPAddress}, DialContext: func(ctx context.Context, address string) (net.Conn, error) {
			if address != cache.RESPAddress {
				return nil, fmt.Errorf("address=%s is not that of cache=%s", address, cache.Name)
			}
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}})
		if err == nil {
			connected := client
			c.t.Cleanup(func() { _ = connected.Close() })
			_, err = client.NewSession().Commit(c.t.Context(), freshpath.Set("price:barrier", nil))
		}
		return err == nil
	})
	return client
}

func (c *rewriteCluster) newGoRewriter(name string, cancelsOnly bool) rewriter {
	client := c.dialCache(c.victim)
	return rewriter{name: name, sendFirst: func(key string) func() {
		return func() {
			ctx, cancel := context.WithCancel(c.t.Context())
			defer cancel()
			time.AfterFunc(200*time.Millisecond, func() {
				if !cancelsOnly {
					_ = client.Close()
				}
				cancel()
			})
			_, _ = client.NewSession().Commit(ctx, freshpath.Set(key, []byte(firstValue)))
		}
	}}
}

func (c *rewriteCluster) dialVictim() *redisConnection {
	c.setUntilAcknowledged(c.victim, "price:barrier", "")
	connection, err := dialRedis(c.victim)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = connection.socket.Close() })
	return connection
}

// newPipelineRewriter times out and closes, while its write waits in its own kernel behind a large one.
func (c *rewriteCluster) newPipelineRewriter() rewriter {
	connection := c.dialVictim()
	return rewriter{name: "timeout of a pipeline", sendFirst: func(key string) func() {
		require.NoError(c.t, connection.socket.SetWriteBuffer(1<<20))
		require.NoError(c.t, connection.sendCommands([]string{"SET", "price:large", strings.Repeat("x", 300_000)}, []string{"SET", key, firstValue}))
		return func() {
			time.Sleep(stockTimeout)
			_ = connection.socket.Close()
		}
	}}
}

// newRetryingRewriter repeats its write on another cache as soon as the connection closes, as a library does.
func (c *rewriteCluster) newRetryingRewriter() rewriter {
	connection := c.dialVictim()
	return rewriter{name: "retry of a library", sendFirst: func(key string) func() {
		require.NoError(c.t, connection.sendCommands([]string{"SET", key, firstValue}))
		return func() {
			if reply, _ := connection.readReply(); reply != "OK" {
				c.setUntilAcknowledged(c.survivor, key, firstValue)
			}
		}
	}}
}

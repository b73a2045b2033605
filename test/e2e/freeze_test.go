package e2e

import (
	"net"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
)

// A pause at half the clock rate is one in which the clocks stand still for half of the time.
func TestReadsThatWaitInAFrozenCacheGetNoStaleAnswer(t *testing.T) {
	t.Parallel()
	const budget, frozenCount, socketsPerCache = 2 * time.Second, 3, 30
	c := startCaches(t, frozenCount+1, "paths:\n  orders: {tables: [order], budget: 2s, policy: escalate}\n")
	caches := c.listNodes("cache")
	writer := redis.NewClient(&redis.Options{Addr: caches[frozenCount].RESPAddress})
	defer func() { _ = writer.Close() }()
	writeValue := func(value string) {
		poller.WaitUntil(t, "the write was acknowledged", func() bool { return writer.Set(t.Context(), "order:a", value, 0).Err() == nil })
	}
	waitForCaches := func(expected string) {
		for _, cache := range caches {
			poller.WaitUntil(t, cache.Name+" had the value", func() bool {
				return fetchURL(t.Context(), "http://"+cache.HTTPAddress+"/v1/keys/order:a").body == expected
			})
		}
	}
	writeValue("old")
	var frozenNames []string
	var sockets []net.Conn
	for _, cache := range caches[:frozenCount] {
		frozenNames = append(frozenNames, cache.Name)
		for range socketsPerCache {
			sockets = append(sockets, dialSocket(t, cache.RESPAddress))
		}
	}
	waitForCaches("old")
	frozen := strings.Join(frozenNames, ",")
	c.injectFault("clock " + frozen + " --offset=0s --drift-ppm=-500000")
	c.injectFault("pause " + frozen)
	writeValue("newer")
	time.Sleep(budget + 100*time.Millisecond)
	for _, socket := range sockets {
		sendText(t, socket, "GET order:a\r\n")
	}
	c.injectFault("resume " + frozen)
	for _, socket := range sockets {
		require.Regexp(t, `^(\$5\r|-STALE )`, readLine(t, socket), "expected the length of the value \"newer\", or a refusal")
	}
	c.injectFault("heal")
	waitForCaches("newer")
}

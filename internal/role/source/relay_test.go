package source_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/fault"
	"github.com/betterfield/freshpath/internal/protocol/commit"
)

var relayNames = []string{"gateway-0", "gateway-1", "gateway-2", "gateway-3"}

func (c *cluster) delayLinks(senders, receivers []string, duration time.Duration) {
	c.DelayLinks(senders, receivers, fault.Delay{Duration: duration})
}

func (c *cluster) injectGatewayFault(random *rand.Rand) {
	name, delay := relayNames[random.IntN(len(relayNames)-1)], time.Duration(random.IntN(2500))*time.Millisecond
	switch random.IntN(5) {
	case 0:
		c.relayStops[name]()
		c.startRelay(name)
	case 1:
		c.PartitionNodes(name)
	case 2:
		c.delayLinks([]string{name}, memberNames, delay)
	case 3:
		c.delayLinks([]string{name}, []string{"cache-0", "cache-1"}, delay)
	case 4:
		c.delayLinks([]string{"cache-0", "cache-1"}, []string{name}, delay)
	}
}

func TestSequencesSurviveGatewayFaults(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c, random := startClusterWithRelays(t, relayNames, 30*time.Millisecond, 80*time.Millisecond), rand.New(rand.NewPCG(seed, 0))
				c.checkSequences(t, func() {
					c.injectRandomFaults(random, 3, func(duration time.Duration) {
						for range 3 {
							c.injectGatewayFault(random)
							time.Sleep(300*time.Millisecond + duration/3)
						}
					})
					c.HealFaults()
					time.Sleep(3 * time.Second)
				})
			})
		})
	}
}

// A write without an ID is held back somewhere while a later one commits through another cache.
func TestDelayedWriteNeverOverwritesLaterOne(t *testing.T) {
	for name, holdWrite := range map[string]func(*cluster){
		"link to the gateways": func(c *cluster) { c.delayLinks([]string{"cache-0"}, relayNames, 2900*time.Millisecond) },
		"link to the leader": func(c *cluster) {
			c.delayLinks([]string{"cache-0"}, relayNames[1:], time.Minute)
			c.delayLinks(relayNames[:1], memberNames, 2900*time.Millisecond)
		},
		"log of a deposed leader": func(c *cluster) {
			c.delayLinks([]string{c.waitForLeader()}, memberNames, 2900*time.Millisecond)
			c.delayLinks(relayNames, []string{"cache-0"}, 2900*time.Millisecond)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startClusterWithRelays(t, relayNames)
				time.Sleep(2 * time.Second)
				holdWrite(c)
				require.Equal(t, commit.OutcomeUnknown, commitRequest(c.caches[0], newSet("price:1", "200")).Outcome)
				later := commitRequest(c.caches[1], newSet("price:1", "300"))
				require.Equal(t, commit.OutcomeCommitted, later.Outcome)
				time.Sleep(time.Second)
				c.HealFaults()
				time.Sleep(5 * time.Second)
				guarded := newSet("price:2", "")
				guarded.Conditions = []commit.Condition{{Key: []byte("price:1"), Version: later.Index}}
				require.Equal(t, commit.OutcomeCommitted, commitRequest(c.caches[1], guarded).Outcome)
			})
		})
	}
}

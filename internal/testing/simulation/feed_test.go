package simulation

import (
	"context"
	"fmt"
	"maps"
	"os"
	"testing"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/testing/workload"
)

// feedScenario slows the processors of one role, so that a feed of offeredFeedRate saturates them.
type feedScenario struct {
	role         topology.Role
	slowdown     float64
	gatewayCount int
}

const offeredFeedRate, minFeedRate = 40_000, 4000

var feedScenarios = map[string]feedScenario{
	"source":  {topology.RoleSource, 2, 0},
	"gateway": {topology.RoleGateway, 3, 2},
	"cache":   {topology.RoleCache, 8, 0},
}

// TestFeedBeyondCapacity requires back-pressure on a feed that the log could commit, but the processors cannot carry.
func TestFeedBeyondCapacity(t *testing.T) {
	runChildScenarios(t, "TestFeedChild", maps.Keys(feedScenarios))
}

// TestFeedChild is the process that TestFeedBeyondCapacity starts.
func TestFeedChild(t *testing.T) {
	scenario, isSelected := feedScenarios[*childScenarioFlag]
	if !isSelected {
		t.Skip("TestFeedBeyondCapacity runs this test in child processes")
	}
	seed := max(1, *childFlag)
	runAndExit(t, seed, func(ctx context.Context) error {
		return runPlan(ctx, buildCapacityPlan(scenario.gatewayCount), seed, os.Stdout, func(c *cluster) (err error) {
			c.driver.RunDuring(ctx, func(context.Context) { err = c.runFeed(scenario) })
			return err
		})
	})
}

func (c *cluster) runFeed(scenario feedScenario) error {
	for _, m := range c.machines {
		m.slowdown.Store(new(0.1))
	}
	for _, m := range c.listRole(scenario.role) {
		m.slowdown.Store(&scenario.slowdown)
	}
	time.Sleep(time.Second)
	calm, rates := c.measurePhase("calm", time.Second), c.plan.rates
	rates.FeedRows = offeredFeedRate
	if err := c.driver.SetRates(rates); err != nil {
		return err
	}
	c.expectFreshReads(c.measurePhase("0-1 s of the feed", time.Second))
	feeding := c.measurePhase("1-4 s of the feed", 3*time.Second)
	c.expectFreshReads(feeding)
	c.expectRatio(feeding, "write p99", feeding.Writes.P99.Seconds(), calm.Writes.P99.Seconds(), 2)
	feedRate := feeding.ComputeRate(feeding.FindSeries(workload.SeriesFeed).KeyCount)
	fmt.Printf("%s%s: feed_rows_per_second=%.0f\n", phaseMarker, feeding.name, feedRate)
	if feedRate < minFeedRate {
		c.addFailure("%s: %.0f rows/s committed, expected at least %d", feeding.name, feedRate, minFeedRate)
	}
	return nil
}

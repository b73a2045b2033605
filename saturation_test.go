package freshpath_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/testing/simnet"
)

// saturatedLoad gives each cache 300 reads a second, of packetsPerRead each. Its processor is nearly idle.
const saturatedLoad, packetsPerRead = 0.12, 3

// limitPackets makes saturatedLoad use utilization of each cache's packet rate.
func (f *modelFleet) limitPackets(caches []*modelCache, utilization float64, maxQueueDelay time.Duration) {
	packetRate := saturatedLoad / ownReadCost.Seconds() * packetsPerRead / utilization
	for _, c := range caches {
		f.network.SetPacketLimit(c.env.Self.Name, simnet.PacketLimit{PacketsPerSecond: packetRate, MaxQueueDelay: maxQueueDelay})
	}
}

var sweepsSaturation = flag.Bool("saturation", false, "run every trigger of TestSaturationOfNetworkEndsWithItsCause with more limits")

type saturationCase struct {
	trigger       string
	utilization   float64
	maxQueueDelay time.Duration
}

func (c saturationCase) applyTrigger(f *modelFleet) {
	switch c.trigger {
	case "spike":
		f.offerLoadEverywhere(4*saturatedLoad, 5*time.Second)
	case "slow host":
		f.limitPackets(f.caches[:1], 4, c.maxQueueDelay)
		f.offerLoadEverywhere(saturatedLoad, 5*time.Second)
		f.limitPackets(f.caches[:1], c.utilization, c.maxQueueDelay)
	case "restart":
		f.caches[0].stop()
		f.offerLoadEverywhere(saturatedLoad, 3*time.Second)
		f.caches[0].startServer(f.t)
	}
}

func listSaturationCases() (cases []saturationCase) {
	if !*sweepsSaturation {
		return []saturationCase{{"spike", 0.5, 150 * time.Millisecond}, {"restart", 0.6, time.Second}}
	}
	for _, trigger := range []string{"spike", "slow host", "restart"} {
		for _, utilization := range []float64{0.5, 0.7} {
			for _, maxQueueDelay := range []time.Duration{20 * time.Millisecond, 150 * time.Millisecond, time.Second} {
				cases = append(cases, saturationCase{trigger, utilization, maxQueueDelay})
			}
		}
	}
	return cases
}

func TestSaturationOfNetworkEndsWithItsCause(t *testing.T) {
	t.Parallel()
	for _, testCase := range listSaturationCases() {
		t.Run(fmt.Sprintf("%s, utilization=%v, queue=%v", testCase.trigger, testCase.utilization, testCase.maxQueueDelay), func(t *testing.T) {
			t.Parallel()
			runWithRegions(t, modelShape{3, 2, 60}, config.Default(), func(t *testing.T, f *modelFleet) {
				for _, region := range f.regions {
					f.limitPackets(region.caches, testCase.utilization, testCase.maxQueueDelay)
				}
				require.GreaterOrEqual(t, f.offerLoadEverywhere(saturatedLoad, time.Second).answeredShare, 0.99)
				testCase.applyTrigger(f)
				f.offerLoadEverywhere(saturatedLoad, 10*time.Second)
				assert.GreaterOrEqual(t, f.offerLoadEverywhere(saturatedLoad, 5*time.Second).answeredShare, 0.999)
			})
		})
	}
}

func TestLastingSaturationOfNetworkKeepsGoodput(t *testing.T) {
	t.Parallel()
	runWithRegions(t, modelShape{1, 2, 40}, config.Default(), func(t *testing.T, f *modelFleet) {
		const utilization = 2
		f.limitPackets(f.caches, utilization, time.Second)
		f.offerLoad(saturatedLoad, 10*time.Second)
		assert.Greater(t, f.offerLoad(saturatedLoad, 20*time.Second).answeredShare, 0.5/utilization)
		f.limitPackets(f.caches, 0.5, time.Second)
		f.offerLoad(saturatedLoad, 5*time.Second)
		assert.EqualValues(t, 1, f.offerLoad(saturatedLoad, 2*time.Second).answeredShare)
	})
}

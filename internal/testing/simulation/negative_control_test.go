package simulation

import (
	"flag"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/negativecontrol"
)

var negativeControlsFlag = flag.Bool("negative-controls", false, "run TestNegativeControls, which compiles a second binary")

// maxControlSeed bounds the search for a seed that exposes a defect.
const maxControlSeed = 200

// TestNegativeControls requires, for each defect, a seed that breaks the expected promise with the defect
// and passes without it.
func TestNegativeControls(t *testing.T) {
	if !*negativeControlsFlag {
		t.Skip("pass -negative-controls")
	}
	binary := buildPatchedBinary(t, "negativecontrol")
	for control, violation := range map[negativecontrol.Control]string{
		negativecontrol.AgeFromWallClock:   "P2 bounded|P4 explicit",
		negativecontrol.AgeFromReceiveTime: "P2 bounded|P4 explicit",
		negativecontrol.UnguardedFills:     "true as-of",
		negativecontrol.NoEscalationCap:    "P5 capped",
		negativecontrol.TrustOldDisk:       "P1 durable",
		negativecontrol.StaleWindowFills:   "true as-of",
		negativecontrol.MixedSnapshots:     "P6 snapshot",
		negativecontrol.FalseAbsences:      "true as-of",
		negativecontrol.UnjoinedPartitions: "true as-of",
		negativecontrol.OmittedPageRows:    "true as-of",
		negativecontrol.DroppedWatchEvents: "true as-of",
	} {
		t.Run(string(control), func(t *testing.T) {
			t.Parallel()
			pattern := regexp.MustCompile("(" + violation + "): .{0,200}")
			for seed := uint64(1); seed <= maxControlSeed; seed++ {
				output, _, _ := runSeed(t.Context(), binary, seed, "FRESHPATH_NEGATIVE_CONTROL="+string(control))
				if found := pattern.FindString(summarizeFailure(output)); found != "" {
					t.Logf("seed=%d: %s", seed, found)
					output, _, err := runSeed(t.Context(), binary, seed, "FRESHPATH_NEGATIVE_CONTROL=")
					require.NoError(t, err, "seed=%d also fails without the defect: %s", seed, summarizeFailure(output))
					return
				}
			}
			t.Fatalf("none of %d seeds violates %q", maxControlSeed, violation)
		})
	}
}

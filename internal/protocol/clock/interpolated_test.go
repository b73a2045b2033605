package clock

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// simulatedKernel keeps the clocks as Linux does under slewing, steps and suspend.
type simulatedKernel struct {
	raw, monotonic, wall, suspended time.Duration
	// rawReadDelay is a preemption just before the next read of the raw clock.
	rawReadDelay time.Duration
}

func (k *simulatedKernel) readFast() (monotonic, wall time.Duration) { return k.monotonic, k.wall }
func (k *simulatedKernel) readSuspendedDuration() time.Duration      { return k.suspended }

func (k *simulatedKernel) readRaw() time.Duration {
	k.advanceClock(k.rawReadDelay, 0)
	k.rawReadDelay = 0
	return k.raw
}

func (k *simulatedKernel) advanceClock(duration time.Duration, slewPercent int) {
	slewed := duration + duration*time.Duration(slewPercent)/100
	k.raw, k.monotonic, k.wall = k.raw+duration, k.monotonic+slewed, k.wall+slewed
}

func TestClockCountsSuspendAndIgnoresSlewAndSteps(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		kernel := &simulatedKernel{raw: time.Hour, wall: 1e18}
		c := newInterpolatedClock(kernel)
		drawDuration := func(t *rapid.T) time.Duration { return time.Duration(rapid.Int64Range(0, 1e12).Draw(t, "duration")) }
		t.Repeat(map[string]func(*rapid.T){
			"slew": func(t *rapid.T) { kernel.advanceClock(drawDuration(t), rapid.IntRange(-10, 10).Draw(t, "slewPercent")) },
			"step": func(t *rapid.T) {
				kernel.wall += time.Duration(rapid.IntRange(-3600, 3600).Draw(t, "seconds")) * time.Second
			},
			"preempt": func(t *rapid.T) { kernel.rawReadDelay = drawDuration(t) },
			"suspend": func(t *rapid.T) {
				duration := drawDuration(t)
				kernel.suspended, kernel.wall = kernel.suspended+duration, kernel.wall+duration
			},
			"": func(t *rapid.T) {
				reading := c.Now()
				require.LessOrEqual(t, reading.Sub(Time(kernel.raw+kernel.suspended)).Abs(), MaxReadingError)
			},
		})
	})
}

func TestSystemClockMeasuresSleep(t *testing.T) {
	c := NewSystem()
	start := c.Now()
	time.Sleep(20 * time.Millisecond)
	require.Greater(t, c.Now().Sub(start), 17*time.Millisecond)
}

func BenchmarkSystemClock(b *testing.B) {
	c := NewSystem()
	for b.Loop() {
		c.Now()
	}
}

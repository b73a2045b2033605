package freshness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/betterfield/freshpath/internal/protocol/clock"
)

// driftingClock has any offset, a rate within MaxDrift and a reading error within MaxReadingError.
type driftingClock struct {
	t      *rapid.T
	offset clock.Time
	rate   float64
}

func drawClock(t *rapid.T) driftingClock {
	return driftingClock{
		t:      t,
		offset: clock.Time(rapid.Int64Range(-1e15, 1e15).Draw(t, "offset")),
		rate:   1 + MaxDrift*float64(rapid.IntRange(-4, 4).Draw(t, "drift"))/4,
	}
}

func (c driftingClock) readAt(trueTime time.Duration) clock.Time {
	readingError := (clock.MaxReadingError - time.Microsecond) * time.Duration(rapid.IntRange(-1, 1).Draw(c.t, "readingError"))
	return c.offset.Add(time.Duration(float64(trueTime)*c.rate) + readingError)
}

func drawDuration(t *rapid.T, label string) time.Duration {
	return time.Duration(rapid.Int64Range(0, int64(time.Minute)).Draw(t, label))
}

func TestAgeIsUpperBoundAcrossLayers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		upstream := drawClock(t)
		issuedAt := drawDuration(t, "issuedAt")
		moment, now := NewMoment(upstream.readAt(issuedAt)), issuedAt
		for range rapid.IntRange(1, 5).Draw(t, "layerCount") {
			downstream := drawClock(t)
			now += drawDuration(t, "residence")
			probeReceivedAt := now - drawDuration(t, "held")
			probeSentAt := probeReceivedAt - drawDuration(t, "probeTransit")
			reading := upstream.readAt(now)
			held := max(0, reading.Sub(upstream.readAt(probeReceivedAt)))
			moment = ConvertAge(downstream.readAt(probeSentAt), held, moment.ComputeAge(reading))
			now += drawDuration(t, "frameTransit")
			require.GreaterOrEqual(t, moment.ComputeAge(downstream.readAt(now)), now-issuedAt)
			upstream = downstream
		}
	})
}

func TestAgeStaysCloseToTrueAge(t *testing.T) {
	moment := NewMoment(0)
	for layer := range 4 {
		now := clock.Time(time.Duration(layer) * 100 * time.Millisecond)
		moment = ConvertAge(now.Add(-200*time.Millisecond), 200*time.Millisecond, moment.ComputeAge(now))
	}
	require.InDelta(t, time.Minute, moment.ComputeAge(clock.Time(time.Minute)), float64(300*time.Millisecond))
}

func TestUnknownAgeIsRefused(t *testing.T) {
	require.Equal(t, UnknownMoment, ConvertAge(0, 0, UnknownAge))
	age := UnknownMoment.ComputeAge(0)
	require.Equal(t, StatusRefused, Limits{Budget: time.Hour, MaxStale: 100 * 365 * 24 * time.Hour}.ClassifyAge(age, 0))
}

func TestRoundUpToMilliseconds(t *testing.T) {
	require.EqualValues(t, 1, RoundUpToMilliseconds(1))
	require.EqualValues(t, 1, RoundUpToMilliseconds(time.Millisecond))
	require.EqualValues(t, 2, RoundUpToMilliseconds(time.Millisecond+1))
}

func TestClassifyAge(t *testing.T) {
	const reserve = 250 * time.Millisecond
	strict, degrading := Limits{Budget: 2 * time.Second}, Limits{Budget: 30 * time.Second, MaxStale: time.Hour}
	for _, test := range []struct {
		limits       Limits
		age, reserve time.Duration
		expected     Status
	}{
		{strict, 2 * time.Second, 0, StatusFresh},
		{strict, 2*time.Second + 1, 0, StatusRefused},
		{strict, 1750 * time.Millisecond, reserve, StatusFresh},
		{strict, 1750*time.Millisecond + 1, reserve, StatusRefused},
		{strict.TightenBudget(100 * time.Millisecond), 75 * time.Millisecond, reserve, StatusFresh},
		{strict.TightenBudget(100 * time.Millisecond), 76 * time.Millisecond, reserve, StatusRefused},
		{strict.TightenBudget(time.Hour), 3 * time.Second, 0, StatusRefused},
		{degrading, 31 * time.Second, 0, StatusDegraded},
		{degrading, time.Hour + 1, 0, StatusRefused},
	} {
		require.Equal(t, test.expected, test.limits.ClassifyAge(test.age, test.reserve), "%+v", test)
	}
}

package freshness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/betterfield/freshpath/internal/protocol/clock"
)

func newWatermark(index CommitIndex, milliseconds int) Watermark {
	return Watermark{Index: index, Moment: NewMoment(clock.Time(milliseconds) * 1e6), ID: uint64(milliseconds)}
}

func TestHistoryWithholdsUnappliedWatermark(t *testing.T) {
	var history History
	history.AdvancePosition(5)
	history.AddWatermark(newWatermark(7, 100))
	history.AdvancePosition(6)
	require.Equal(t, UnknownMoment, history.GetProgress().Newest.Moment)
	history.AdvancePosition(7)
	require.Equal(t, newWatermark(7, 100), history.GetProgress().Newest)
}

func TestHistoryKeepsFirstEstimate(t *testing.T) {
	var history History
	history.AdvancePosition(1)
	first := newWatermark(1, 100)
	history.AddWatermark(first)
	history.AddWatermark(Watermark{Index: 1, Moment: first.Moment + Moment(time.Minute), ID: first.ID})
	require.Equal(t, first, history.GetProgress().Newest)
}

func TestSelectBaseHoldsBackOnlyWhileCheap(t *testing.T) {
	var history History
	for i := 1; i <= 50; i++ {
		history.AdvancePosition(CommitIndex(i))
		history.AddWatermark(newWatermark(CommitIndex(i), 20*i))
	}
	progress := history.GetProgress()
	require.Equal(t, newWatermark(45, 900), progress.SelectBase(clock.Time(time.Second), 2*time.Second))
	require.Equal(t, newWatermark(50, 1000), progress.SelectBase(clock.Time(1500*time.Millisecond), 2*time.Second))
}

func TestStampStaysInsideValidityInterval(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawIndex := func(label string) CommitIndex { return CommitIndex(rapid.IntRange(0, 30).Draw(t, label)) }
		var history History
		var issued []Watermark
		for range rapid.IntRange(0, 20).Draw(t, "stepCount") {
			watermark := newWatermark(drawIndex("watermarkIndex"), rapid.IntRange(1, 500).Draw(t, "milliseconds"))
			issued = append(issued, watermark)
			history.AddWatermark(watermark)
			history.AdvancePosition(drawIndex("position"))
		}
		progress, validFrom, floor := history.GetProgress(), drawIndex("validFrom"), drawIndex("floor")
		validThrough := max(validFrom, progress.Position)
		asOf, moment, ok := progress.ComputeStamp(progress.SelectBase(clock.Time(time.Second), time.Minute), validFrom, floor)
		require.Equal(t, floor <= validThrough, ok)
		if !ok {
			return
		}
		require.True(t, max(validFrom, floor) <= asOf && asOf <= validThrough, "as_of=%d", asOf)
		provenMoment := UnknownMoment
		for _, watermark := range issued {
			if watermark.Index <= asOf {
				provenMoment = max(provenMoment, watermark.Moment)
			}
		}
		require.LessOrEqual(t, moment, provenMoment)
	})
}

func TestHistoryKeepsUnverifiedWatermarkApart(t *testing.T) {
	var history History
	unverified := Watermark{Index: 5, Moment: NewMoment(200).MarkUnverified(), ID: 1}
	older, younger := Watermark{Index: 5, Moment: NewMoment(100), ID: 2},
		Watermark{Index: 5, Moment: NewMoment(300), ID: 3}
	history.AdvancePosition(5)
	for _, step := range []struct {
		added    Watermark
		expected Progress
	}{
		{unverified, Progress{Position: 5, Newest: unverified, HeldBack: unverified, Unverified: unverified}},
		{older, Progress{Position: 5, Newest: older, HeldBack: older, Unverified: unverified}},
		{younger, Progress{Position: 5, Newest: younger, HeldBack: older}},
		{unverified, Progress{Position: 5, Newest: younger, HeldBack: older}},
	} {
		history.AddWatermark(step.added)
		require.Equal(t, step.expected, history.GetProgress())
	}
	require.Equal(t, NewMoment(200).ComputeAge(1000), unverified.Moment.ComputeAge(1000))
}

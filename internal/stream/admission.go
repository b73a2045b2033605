package stream

import (
	"cmp"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// minUnverifiedAge is the age below which an unverified watermark is ignored. In a healthy cluster a verified one
// follows sooner, so no answer is labeled there. In an outage upstream repeats its last one.
const minUnverifiedAge = time.Second

// publishProgress advances the Tracker to position, with what the node may use of received.
func (f *Follower) publishProgress(position freshness.CommitIndex, received freshness.Watermark) {
	if received.Moment.IsUnverified() {
		now := f.host.Clock.Now()
		isVerifiedOneDue := received.Moment.ComputeAge(now) < minUnverifiedAge
		saved := f.confirmSavedWatermark(f.host.SavedWatermarks.Load(f.Request.Dataset), received)
		if !isVerifiedOneDue || saved.Moment.ComputeAge(now) < minUnverifiedAge {
			f.advanceTracker(position, saved)
		}
		if !isVerifiedOneDue && saved.Moment.IsVerified() {
			// saved takes effect at its index. Until a lagging upstream reaches that, an earlier one dates the state.
			sample := f.host.SavedWatermarks.findSample(f.Request.Dataset, max(position, received.Index))
			f.advanceTracker(position, f.confirmSavedWatermark(sample, received))
		}
		if received.Moment = f.limitByWallTime(received); isVerifiedOneDue {
			received = freshness.Watermark{}
		}
	}
	f.advanceTracker(position, received)
	if newest := f.Tracker.Load().Newest; newest.Moment.IsVerified() {
		f.host.SavedWatermarks.Store(f.Request.Dataset, newest)
	}
}

// advanceTracker ignores a watermark of settings that the node lacks. Upstream repeats its newest one.
func (f *Follower) advanceTracker(position freshness.CommitIndex, watermark freshness.Watermark) {
	if !f.host.HasSettings(watermark.Settings) {
		watermark = freshness.Watermark{}
	}
	f.Tracker.Advance(position, watermark)
}

// confirmSavedWatermark returns a verified watermark for a Tracker that has none, as after a restart, or zero. It
// states no more than either saved or unverified does, so a wrong file alone never lowers an age.
func (f *Follower) confirmSavedWatermark(saved, unverified freshness.Watermark) freshness.Watermark {
	if f.Tracker.Load().Newest.Moment.IsVerified() || !saved.Moment.IsVerified() || f.host.Validity.isVoid(&saved) {
		return freshness.Watermark{}
	}
	moment := min(saved.Moment, unverified.Moment.GetNominal())
	return freshness.Watermark{
		Index: max(saved.Index, unverified.Index), Moment: moment, WallTime: saved.WallTime - int64(saved.Moment-moment),
		ID: saved.ID, ProbedAt: unverified.ProbedAt, Settings: saved.Settings.Merge(unverified.Settings),
	}
}

// limitByWallTime returns the Moment of unverified, or the older one that its WallTime gives without the clocks of the
// nodes in between. A saved watermark relates the source's wall clock to the local elapsed time. Only a process that
// has none uses its own wall clock. The result is unverified too, because wall clocks can be off.
func (f *Follower) limitByWallTime(unverified freshness.Watermark) freshness.Moment {
	if unverified.WallTime == 0 {
		return unverified.Moment
	}
	saved, hostClock := f.host.SavedWatermarks, f.host.Clock
	reference := cmp.Or(saved.Load(f.Request.Dataset), saved.Load(BaseDataset), freshness.Watermark{
		Moment: freshness.NewMoment(hostClock.Now()), WallTime: hostClock.ReadWallTime().UnixNano(),
	})
	limit := reference.Moment + freshness.Moment(unverified.WallTime-reference.WallTime)
	return min(unverified.Moment.GetNominal(), limit).MarkUnverified()
}

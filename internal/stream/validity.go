package stream

import (
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/transport/freeze"
)

// Validity says which moments of a process still hold. A freeze of its clock and a revocation by the source each void
// the earlier ones. The zero value is ready for concurrent use.
type Validity struct {
	Freezes     freeze.Detector
	Revocations Revocations
}

// getCutoff returns the Moment of the last freeze or revocation, or freshness.UnknownMoment.
func (v *Validity) getCutoff() freshness.Moment {
	return max(v.Freezes.GetDetectionMoment(), v.Revocations.latest.Load())
}

// FilterMoment returns freshness.UnknownMoment for a moment that is void.
func (v *Validity) FilterMoment(moment freshness.Moment) freshness.Moment {
	if moment.GetNominal() <= v.getCutoff() {
		return freshness.UnknownMoment
	}
	return moment
}

// isVoid is false for an earlier watermark whose age has been measured again since the cutoff.
func (v *Validity) isVoid(watermark *freshness.Watermark) bool {
	return watermark.Moment != freshness.UnknownMoment &&
		max(watermark.Moment.GetNominal(), watermark.ProbedAt) <= v.getCutoff()
}

// FilterProgress returns progress without its void watermarks.
func (v *Validity) FilterProgress(progress *freshness.Progress) *freshness.Progress {
	switch {
	case v.getCutoff() == freshness.UnknownMoment:
	case v.isVoid(&progress.Newest):
		return &freshness.Progress{Position: progress.Position}
	case v.isVoid(&progress.HeldBack) || v.isVoid(&progress.Unverified):
		return &freshness.Progress{Position: progress.Position, Newest: progress.Newest, HeldBack: progress.Newest}
	}
	return progress
}

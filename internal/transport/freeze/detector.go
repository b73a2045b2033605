// Package freeze tells a node that its clock has stood still, as under a hypervisor pause.
//
// Such a clock shows no gap, so only frames that a peer has sent meanwhile reveal it. They wait in a socket,
// as the requests of that time do, and no request may be answered before them (journal/clock.md).
package freeze

import (
	"sync/atomic"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

// Detector holds what one node knows of freezes. The zero value is ready for concurrent use.
type Detector struct {
	// Upstream is the node of the latest subscription, which is the preferred sender of heartbeats.
	Upstream atomic.Pointer[topology.Node]
	// Heartbeats is nil without a connection that receives them.
	Heartbeats atomic.Pointer[Socket]
	Watermarks Watermarks
	// RevokedPosition is nonzero only on a source member that waits on a history which lacks a commit. Subscribers through
	// that commit index can hold watermarks of this history. freshness.MaxCommitIndex includes those without a position.
	RevokedPosition atomic.Uint64

	detectedAt, revokedAt atomic.Uint64
	// revoked is closed and replaced by each RevokeWatermarks. It is nil until it is watched.
	revoked atomic.Pointer[chan struct{}]
}

// WaitForHeartbeats returns once every heartbeat that has reached this host has passed CheckEcho. It belongs
// between the receipt of a group of requests and their ages, and usually takes one system call.
func (d *Detector) WaitForHeartbeats() {
	if socket := d.Heartbeats.Load(); socket != nil {
		socket.waitForReader()
	}
}

// CheckEcho records a freeze if echo, which was read at now, shows one.
func (d *Detector) CheckEcho(echo freshness.Echo, now clock.Time) {
	if echo.ShowsLocalFreeze(now) {
		d.invalidateThrough(now)
	}
}

// RevokeWatermarks has the effect of a freeze at now, on this node and on its subscribers. The source has issued
// their watermarks on a history that lacks acknowledged writes.
func (d *Detector) RevokeWatermarks(now clock.Time) {
	raiseMoment(&d.revokedAt, now)
	d.invalidateThrough(now)
	if revoked := d.revoked.Swap(nil); revoked != nil {
		close(*revoked)
	}
}

// WatchRevocation returns a channel that the next RevokeWatermarks closes.
func (d *Detector) WatchRevocation() <-chan struct{} {
	for {
		if revoked := d.revoked.Load(); revoked != nil {
			return *revoked
		}
		d.revoked.CompareAndSwap(nil, new(make(chan struct{})))
	}
}

// IsRevoked reports whether a watermark of moment can predate the last RevokeWatermarks. Unlike one from before a
// freeze, it is not valid with a newly measured age either.
func (d *Detector) IsRevoked(moment freshness.Moment) bool {
	return moment.GetNominal() <= freshness.Moment(d.revokedAt.Load())
}

func (d *Detector) invalidateThrough(now clock.Time) { raiseMoment(&d.detectedAt, now) }

func raiseMoment(moment *atomic.Uint64, now clock.Time) {
	for next := uint64(freshness.NewMoment(now)); ; {
		if previous := moment.Load(); previous >= next || moment.CompareAndSwap(previous, next) {
			return
		}
	}
}

// GetDetectionMoment returns when a freeze was last recorded, or freshness.UnknownMoment.
func (d *Detector) GetDetectionMoment() freshness.Moment {
	return freshness.Moment(d.detectedAt.Load())
}

// FilterMoment returns freshness.UnknownMoment for a moment whose age may omit a freeze.
func (d *Detector) FilterMoment(moment freshness.Moment) freshness.Moment {
	if moment.GetNominal() <= d.GetDetectionMoment() {
		return freshness.UnknownMoment
	}
	return moment
}

// IsInvalid reports whether the age of watermark may omit a freeze.
func (d *Detector) IsInvalid(watermark *freshness.Watermark) bool {
	return watermark.Moment != freshness.UnknownMoment && max(watermark.Moment.GetNominal(), watermark.ProbedAt) <= d.GetDetectionMoment()
}

// FilterProgress returns progress without its invalid watermarks.
func (d *Detector) FilterProgress(progress *freshness.Progress) *freshness.Progress {
	switch {
	case d.GetDetectionMoment() == freshness.UnknownMoment:
	case d.IsInvalid(&progress.Newest):
		return &freshness.Progress{Position: progress.Position}
	case d.IsInvalid(&progress.HeldBack) || d.IsInvalid(&progress.Unverified):
		return &freshness.Progress{Position: progress.Position, Newest: progress.Newest, HeldBack: progress.Newest}
	}
	return progress
}

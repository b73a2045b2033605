// Package freeze tells a node that its clock has stood still, as under a hypervisor pause.
//
// Such a clock shows no gap, so only frames that a peer has sent meanwhile reveal it. They wait in a socket,
// as the requests of that time do, and no request may be answered before them (journal/clock.md).
package freeze

import (
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

// Detector holds what one node knows of freezes. The zero value is ready for concurrent use.
type Detector struct {
	// Upstream is the node of the latest subscription, which is the preferred sender of heartbeats.
	Upstream atomic.Pointer[topology.Node]
	// DisplacedUntil is set before Upstream. Until then, only a lag of the replicas keeps the node on that source
	// member.
	DisplacedUntil atomic.Pointer[time.Time]
	// Heartbeats is nil without a connection that receives them.
	Heartbeats atomic.Pointer[Socket]

	detection freshness.Cutoff
	checks    SharedCheck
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
		d.detection.Raise(now)
	}
}

// GetDetectionMoment returns when a freeze was last recorded, or freshness.UnknownMoment.
func (d *Detector) GetDetectionMoment() freshness.Moment { return d.detection.Load() }

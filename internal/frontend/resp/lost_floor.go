package resp

import (
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

// floorJump is a rise of a session's highest floor that is large enough to cross into a new epoch. Reads no longer
// carry the earlier floor, so the session keeps it until the node knows whether its commit was lost.
type floorJump struct{ from, to freshness.CommitIndex }

// checkFloorJumps must precede each command that can raise the floors. It returns an empty reason unless the commit of
// an earlier floor was lost, or may have been.
func (w *replyWriter) checkFloorJumps() (code lookup.Code, reason string) {
	var highest freshness.CommitIndex
	for _, floor := range w.floors {
		highest = max(highest, floor)
	}
	if w.highestFloor != 0 && highest >= w.highestFloor+freshness.MinEpochJump {
		w.floorJumps = append(w.floorJumps, floorJump{from: w.highestFloor, to: highest})
	}
	for w.highestFloor = highest; len(w.floorJumps) > 0 && reason == ""; {
		if code, reason = w.server.service.FindRaisedFloorRefusal(w.floorJumps[0].from, w.floorJumps[0].to); reason == "" {
			w.floorJumps = slices.Delete(w.floorJumps, 0, 1)
		}
	}
	return code, reason
}

// refuseAfterLostFloor applies checkFloorJumps to the answered items of a session read.
func (w *replyWriter) refuseAfterLostFloor(items []lookup.Item) {
	code, reason := w.checkFloorJumps()
	for i := 0; reason != "" && i < len(items); i++ {
		if items[i].State == lookup.StateAnswered {
			items[i].RefuseWithCode(code, reason)
		}
	}
}

// Package negativecontrol names the deliberate defects that prove the fault tests can fail.
//
// They exist only in builds with the tag "negativecontrol". In any other build IsEnabled is the
// constant false and the compiler removes the defective branches.
package negativecontrol

// Control is one deliberate defect.
type Control string

// The defects. FRESHPATH_NEGATIVE_CONTROL selects one in a tagged build.
const (
	AgeFromWallClock   Control = "age-from-wall-clock"
	AgeFromReceiveTime Control = "age-from-receive-time"
	UnguardedFills     Control = "unguarded-fills"
	NoEscalationCap    Control = "no-escalation-cap"
	TrustOldDisk       Control = "trust-old-disk"
	StaleWindowFills   Control = "stale-window-fills"
	MixedSnapshots     Control = "mixed-snapshots"
	FalseAbsences      Control = "false-absences"
	UnjoinedPartitions Control = "unjoined-partitions"
	DroppedWatchEvents Control = "dropped-watch-events"
	OmittedPageRows    Control = "omitted-page-rows"
)

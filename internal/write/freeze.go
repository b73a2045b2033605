package write

import (
	"math"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/commit"
)

// freezeRetention exceeds the time from a probe to the deadline of an attempt that counts from it.
const freezeRetention = idlePingDelay + pingTimeout + commit.MaxOrderingDelay

type detectedFreeze struct {
	detectedAt clock.Time
	duration   time.Duration
}

// freezeLog has the recent times for which this node's clock has stood still, oldest first.
type freezeLog []detectedFreeze

func (l *freezeLog) addFreeze(duration time.Duration, now clock.Time) {
	isExpired := func(earlier detectedFreeze) bool { return now.Sub(earlier.detectedAt) > freezeRetention }
	*l = append(slices.DeleteFunc(*l, isExpired), detectedFreeze{now, duration})
}

// sumFreezesSince returns the time that the clock can have lost since it read probe.
func (l *freezeLog) sumFreezesSince(probe clock.Time) (total time.Duration) {
	for _, freeze := range slices.Backward(*l) {
		if freeze.detectedAt <= probe {
			break
		}
		total += freeze.duration
	}
	return total
}

// correctAttempt applies the freezes since the probe from which the times of received count.
func (l *freezeLog) correctAttempt(received *attempt) {
	received.moveEarlier(l.sumFreezesSince(received.echo))
}

// senderClock relates the last frame of one sender to the leader's clock.
type senderClock struct {
	clockID uint64
	probe   clock.Time
	// sentAfter is the least that the leader's clock would have read at probe, had it never stood still.
	sentAfter clock.Time
}

// leaderClock finds the freezes of a member's own clock in the frames of its caches and gateways: no frame arrives
// before it was sent. The frame of a commit thus reveals a freeze before that commit takes its position, and an attempt
// that had expired when it was sent cannot follow it. A freeze is underestimated by up to the sender's round trip.
type leaderClock struct {
	freezeLog
	// lostDuration is the sum of all freezes.
	lostDuration time.Duration
	// senders outlive their connections, which a long freeze closes. The key is a node's name.
	senders map[string]senderClock
}

// detectFreeze returns the duration of a freeze that no earlier frame has shown, or zero.
func (c *leaderClock) detectFreeze(senderName string, header *attemptsHeader, now clock.Time) time.Duration {
	previous, isKnown := c.senders[senderName]
	isKnown = isKnown && previous.clockID == header.clockID
	// The first frame of a connection echoes nothing, and one of a closed connection can be read late.
	if header.clockID == 0 || !isKnown && header.echo == 0 || isKnown && header.probe < previous.probe {
		return 0
	}
	current := senderClock{clockID: header.clockID, probe: header.probe, sentAfter: math.MinInt64}
	if header.echo != 0 {
		current.sentAfter = header.echo.Add(subtractDrift(header.held) + c.lostDuration - c.sumFreezesSince(header.echo))
	}
	if isKnown {
		current.sentAfter = max(current.sentAfter, previous.sentAfter.Add(subtractDrift(header.probe.Sub(previous.probe))))
	}
	c.senders[senderName] = current
	duration := current.sentAfter.Sub(now) - c.lostDuration
	if duration < minFreezeDuration {
		return 0
	}
	c.lostDuration += duration
	c.addFreeze(duration, now)
	return duration
}

package write

import (
	"errors"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	// A link is pinged after busyPingDelay without a frame if it has unanswered attempts, and otherwise after idlePingDelay.
	busyPingDelay = 100 * time.Millisecond
	idlePingDelay = 900 * time.Millisecond
	// pingTimeout closes a connection on which no frame at all arrives, because its retransmission timer may
	// have backed off for minutes. A node answers pings however slow its Database is.
	pingTimeout = 3 * time.Second
	// stallMargin beyond a round trip, without any frame after a ping, is a stall in which a client can time out.
	stallMargin = 250 * time.Millisecond
	// maxBacklogBytes of unsent output cancel further attempts.
	maxBacklogBytes = 32 << 20
)

var errPingTimeout = errors.New("no frame arrived within the ping timeout")

// link is one connection to a gateway or a member. The mutex of its uplink guards it.
type link struct {
	node   topology.Node
	conn   *wire.Conn
	status status
	// clockID is that of the uplink.
	clockID uint64
	// probe is a reading of the peer's clock from before probeReceivedAt.
	probe, probeReceivedAt         clock.Time
	sentAt, receivedAt, pingSentAt clock.Time
	// busySince is when unansweredCount rose from zero.
	busySince       clock.Time
	unansweredCount int
	// answerLatency is the round trip to the leader at answeredAt.
	answeredAt    clock.Time
	answerLatency time.Duration
	isPinging     bool
	roundTrip     time.Duration
	// maxProbeDelay bounds how long before probeReceivedAt the peer read probe.
	maxProbeDelay time.Duration
	congestion    congestionLimit
	// probeWallTime is the replyHeader.wallTime of probe.
	probeWallTime int64
	// needsLaterProbe says that the peer's clock has stood still, and that it may detect that only after probe. It would
	// then shorten every deadline that counts from probe.
	needsLaterProbe bool
}

// sendAttempts divides a long list into frames. The receiver answers no attempt before its whole frame has arrived.
func (l *link) sendAttempts(attempts []attempt, now clock.Time) {
	start, frameCost := 0, 0
	for i := range attempts {
		if frameCost >= maxFrameCost {
			l.sendFrame(attempts[start:i], now)
			start, frameCost = i, 0
		}
		frameCost += attempts[i].cost
	}
	l.sendFrame(attempts[start:], now)
}

// sendFrame closes a connection that cannot take the frame.
func (l *link) sendFrame(attempts []attempt, now clock.Time) {
	if l.unansweredCount == 0 {
		l.busySince = now
	}
	for i := range attempts {
		if !attempts[i].isConfirmation {
			l.unansweredCount++
		}
	}
	l.sentAt = max(l.sentAt+1, now)
	backlogBytes, frameBytes := l.conn.GetBacklogBytes(), 0
	if err := l.conn.SendInline(kindAttempts, func(buffer []byte) []byte {
		header := attemptsHeader{probe: l.sentAt, echo: l.probe, held: max(0, now.Sub(l.probeReceivedAt)), clockID: l.clockID}
		buffer = header.appendTo(buffer)
		for _, next := range attempts {
			if now >= next.deadline || backlogBytes+frameBytes >= maxBacklogBytes || !next.isConfirmation && !l.congestion.admitsAttempt(frameBytes) {
				next.cancel()
			}
			frameBytes += len(next.Requests)
			buffer = next.appendTo(buffer, l.probeReceivedAt)
		}
		return buffer
	}); err != nil {
		l.conn.CloseWithCause(err)
	}
	l.congestion.recordFrame(l.sentAt, frameBytes)
}

func (l *link) sendPing(now clock.Time) {
	if !l.isPinging {
		l.sendFrame(nil, now)
		l.isPinging, l.pingSentAt = true, l.sentAt
	}
}

// checkLiveness pings a silent link, and closes a dead one.
func (l *link) checkLiveness(now clock.Time, pauses *watch.PauseDetector) {
	switch {
	case l.isPinging && pauses.DiscountPauses(now.Sub(max(l.pingSentAt, l.receivedAt))) >= pingTimeout:
		l.conn.CloseWithCause(errPingTimeout)
	case now.Sub(l.receivedAt) >= idlePingDelay, l.unansweredCount > 0 && now.Sub(max(l.busySince, l.receivedAt)) >= busyPingDelay:
		l.sendPing(now)
	}
}

func (l *link) isStalled(now clock.Time) bool {
	return l.isPinging && now.Sub(max(l.pingSentAt, l.receivedAt)) >= l.roundTrip+stallMargin
}

func (l *link) computeResendCost() int {
	return answersPerResend * max(0, l.unansweredCount-freeResendCount)
}

func (l *link) recordFrame(header *replyHeader, replyCount int, now clock.Time) {
	if l.unansweredCount -= replyCount; l.unansweredCount < 0 || header.epoch != l.status.epoch {
		l.unansweredCount = 0
	}
	l.status, l.receivedAt, l.roundTrip = header.status, now, max(0, now.Sub(header.echo)-header.held)
	l.isPinging = l.isPinging && header.echo < l.pingSentAt
	l.congestion.recordEcho(header.echo, l.roundTrip)
	if replyCount > 0 {
		l.answeredAt, l.answerLatency = now, l.status.roundTrip+l.roundTrip
	}
	// A probe that was delayed would shorten every timeout by its delay, so the previous one stays. A delay
	// above the round trip is impossible: the peer's clock has stood still, and the previous probe is void.
	delay := subtractDrift(now.Sub(l.probeReceivedAt)) - header.probe.Sub(l.probe)
	followsFreeze := l.probe != 0 && delay-l.roundTrip >= minFreezeDuration
	if l.probe == 0 || delay <= 0 || delay > l.roundTrip || l.needsLaterProbe {
		l.probe, l.probeReceivedAt, l.maxProbeDelay, l.probeWallTime = header.probe, now, l.roundTrip, header.wallTime
	}
	l.needsLaterProbe = followsFreeze || l.needsLaterProbe && l.isPinging
}

// measureFreeze precedes recordFrame. It returns the least time for which this node's clock has stood still since the last probe.
func (l *link) measureFreeze(header *replyHeader, now clock.Time) time.Duration {
	if l.probe == 0 {
		return 0
	}
	return l.subtractProbeAge(header.probe.Sub(l.probe), now)
}

// measureFreezeSinceClose is measureFreeze for the first frame of a later connection to the same node, whose elapsed-time
// clock can have restarted. A step of its wall clock can pass for a freeze, which only refuses the pending attempts.
func (l *link) measureFreezeSinceClose(header *replyHeader, now clock.Time) time.Duration {
	return l.subtractProbeAge(time.Duration(header.wallTime-l.probeWallTime), now)
}

func (l *link) subtractProbeAge(peerDuration time.Duration, now clock.Time) time.Duration {
	return subtractDrift(peerDuration) - now.Sub(l.probeReceivedAt) - l.maxProbeDelay
}

// computeLatency returns the round trip to the leader. It grows while a ping on the way is unanswered.
func (l *link) computeLatency(now clock.Time) time.Duration {
	if l.isPinging {
		return l.status.roundTrip + max(l.roundTrip, now.Sub(l.pingSentAt))
	}
	return l.status.roundTrip + l.roundTrip
}

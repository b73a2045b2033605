package write

import (
	"math"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// The frames of wire.ServiceCommit. A clock reading in a frame is a probe: its receiver only echoes it.
// Each header, attempt and reply has a codec.Fields list. A Relay does not forward the fields that it does not know.
const (
	// kindAttempts goes toward the leader: an attemptsHeader, and attempts whose timeouts count
	// from the echoed probe. Without attempts it is a ping, which is answered at once.
	kindAttempts wire.Kind = iota + 1
	// kindReplies comes back: a replyHeader and replies.
	kindReplies
	lastKind = kindReplies
)

// attempt is one transmission of a Batch.
type attempt struct {
	Batch
	// ordinal distinguishes the replies to the attempts of one Batch.
	ordinal uint64
	cost    int
	// isConfirmation says that this only answers verdictChallenged, and gets no reply. Its one request lists each
	// closedClient of the Batch. Without it, the whole attempt is withdrawn.
	isConfirmation bool
	// needsChallenge says that another connection of its cache has overtaken a request whose own has not passed a probe.
	needsChallenge bool
	// precedesBacklog is the commit.Request.PrecedesBacklog of any request that had no unanswered one before it.
	precedesBacklog bool
	// deadline and sentAfter, the earliest commit.Request.SentAfter, are on the clock of the node that holds the attempt.
	deadline, sentAfter clock.Time
	// sentAt, on the same clock, is when the cache sent it. Its arrival follows that by a round trip.
	sentAt clock.Time
	// echo is the receiver's probe from which all three were converted.
	echo clock.Time
	// writeDelay and bulkPause are the longest in the environment.WriteDelay of the nodes that the attempt has passed.
	writeDelay, bulkPause time.Duration
	// roundTrip is the latest measurement of that between the cache and the leader.
	roundTrip time.Duration
	// origin is where a gateway or a member received the attempt, and nil once it is answered.
	origin    *downlink
	arrivedAt clock.Time
}

// tagBulkPause carries attempt.bulkPause.
const tagBulkPause codec.Tag = 1

// cancel removes the transactions. The empty Batch still takes its Number, so the session's later batches apply.
func (a *attempt) cancel() { a.Requests, a.Predecessor, a.cost, a.needsChallenge = nil, 0, 0, false }

// moveEarlier corrects the times of a for a freeze of its node's clock.
func (a *attempt) moveEarlier(duration time.Duration) {
	a.deadline, a.sentAfter, a.sentAt = a.deadline.Add(-duration), a.sentAfter.Add(-duration), a.sentAt.Add(-duration)
}

func (a *attempt) isCanceled() bool { return len(a.Requests) == 0 }

// appendTo takes the time at which the frame's echoed probe was received.
func (a *attempt) appendTo(buffer []byte, probeReceivedAt clock.Time) []byte {
	buffer = codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, a.ordinal), a.cost), a.writeDelay)
	buffer = codec.AppendUint(codec.AppendUint(buffer, a.roundTrip), a.sentAt.Sub(probeReceivedAt))
	// The offset can be negative, and the drift must only lower it.
	sentOffset := a.sentAfter.Sub(probeReceivedAt)
	buffer = codec.AppendUint(buffer, sentOffset-sentOffset.Abs()+subtractDrift(sentOffset.Abs()))
	buffer = codec.AppendBool(codec.AppendUint(buffer, subtractDrift(a.deadline.Sub(probeReceivedAt))), a.isConfirmation)
	buffer = codec.AppendBool(codec.AppendBool(buffer, a.needsChallenge), a.precedesBacklog)
	buffer = codec.EndFields(codec.AppendUintField(buffer, tagBulkPause, a.bulkPause))
	header := a.appendHeader(make([]byte, 0, 64))
	return append(append(codec.AppendUint(buffer, len(header)+len(a.Requests)), header...), a.Requests...)
}

// subtractDrift returns the least that another node's clock advances while this node's advances by duration.
func subtractDrift(duration time.Duration) time.Duration {
	return max(0, time.Duration((1-2*freshness.MaxDrift)*float64(duration)))
}

type attemptsHeader struct {
	// held is the time from the arrival of echo until probe.
	probe, echo clock.Time
	held        time.Duration
	// clockID is random for each process. It and held are zero in a frame of an earlier release.
	clockID uint64
}

// The fields of an attemptsHeader.
const (
	tagHeld codec.Tag = iota + 1
	tagClockID
)

func (h *attemptsHeader) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(buffer, h.probe), h.echo)
	return codec.EndFields(codec.AppendUintField(codec.AppendUintField(buffer, tagHeld, h.held), tagClockID, h.clockID))
}

// decodeAttempts returns attempts that alias payload.
func decodeAttempts(payload []byte) (header attemptsHeader, attempts []attempt, _ error) {
	decoder := codec.NewDecoder(payload)
	probe, echo := clock.Time(decoder.ReadUint()), clock.Time(decoder.ReadUint())
	fields := decoder.ReadFields()
	header = attemptsHeader{probe: probe, echo: echo, held: fields.GetDuration(tagHeld), clockID: fields.GetUint(tagClockID)}
	for len(decoder.GetRemaining()) > 0 {
		next := attempt{
			ordinal: decoder.ReadUint(), cost: int(decoder.ReadBoundedUint(wire.MaxPayloadBytes)), writeDelay: decoder.ReadDuration(), roundTrip: decoder.ReadDuration(),
			sentAt: echo.Add(time.Duration(decoder.ReadUint())),
			echo:   echo, sentAfter: echo.Add(time.Duration(decoder.ReadUint())), deadline: echo.Add(decoder.ReadDuration() - 4*clock.MaxReadingError), isConfirmation: decoder.ReadBool(),
			needsChallenge: decoder.ReadBool(), precedesBacklog: decoder.ReadBool(),
		}
		next.bulkPause = decoder.ReadFields().GetDuration(tagBulkPause)
		if next.Decode(decoder.ReadBytes()) != nil || next.cost < len(next.Requests) {
			decoder.MarkMalformed()
		}
		attempts = append(attempts, next)
	}
	return header, attempts, decoder.Finish()
}

// status describes the path from a gateway or a member to the leader.
type status struct {
	// term is the leader's, or zero without a path. epoch increases when attempts may have been lost on the path.
	term, epoch uint64
	roundTrip   time.Duration
	position    freshness.CommitIndex
	// groupingDelay is the least time between two frames of attempts.
	groupingDelay time.Duration
	// credits are the cost of unanswered batches at which a session stops sending, and sessionCount is the
	// number of interactive sessions. Gateways pass both on unchanged.
	credits      [laneCount]int
	sessionCount int
}

type replyHeader struct {
	status
	// held is the time from the arrival of echo until probe.
	probe, echo clock.Time
	held        time.Duration
	// wallTime is the calendar time of probe, in nanoseconds since 1970. It reveals only freezes of the receiver's clock.
	wallTime int64
}

func (h *replyHeader) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, h.probe), h.echo), h.held)
	buffer = codec.AppendUint(buffer, h.wallTime)
	buffer = codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, h.term), h.epoch), h.roundTrip)
	buffer = codec.AppendUint(codec.AppendUint(buffer, h.position), h.groupingDelay)
	buffer = codec.AppendUint(codec.AppendUint(buffer, h.credits[laneInteractive]), h.credits[laneBulk])
	return codec.EndFields(codec.AppendUint(buffer, h.sessionCount))
}

// attemptReply is a Reply with the attempt that it answers.
type attemptReply struct {
	Reply
	session, number, ordinal uint64
}

func (r *attemptReply) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, r.session), r.number), r.ordinal)
	return codec.EndFields(codec.AppendBytes(codec.AppendUint(buffer, r.Verdict), r.Results))
}

// decodeReplies returns replies that alias payload.
func decodeReplies(payload []byte) (header replyHeader, replies []attemptReply, _ error) {
	decoder := codec.NewDecoder(payload)
	header = replyHeader{probe: clock.Time(decoder.ReadUint()), echo: clock.Time(decoder.ReadUint()), held: decoder.ReadDuration(), wallTime: int64(decoder.ReadUint())}
	header.term, header.epoch, header.roundTrip = decoder.ReadUint(), decoder.ReadUint(), decoder.ReadDuration()
	header.position, header.groupingDelay = freshness.ReadIndex(&decoder), decoder.ReadDuration()
	for _, count := range []*int{&header.credits[laneInteractive], &header.credits[laneBulk], &header.sessionCount} {
		*count = int(decoder.ReadBoundedUint(math.MaxInt32))
	}
	decoder.SkipFields()
	for len(decoder.GetRemaining()) > 0 {
		next := attemptReply{session: decoder.ReadUint(), number: decoder.ReadUint(), ordinal: decoder.ReadUint()}
		next.Verdict, next.Results = Verdict(decoder.ReadBoundedUint(uint64(verdictChallenged))), decoder.ReadBytes()
		decoder.SkipFields()
		replies = append(replies, next)
	}
	return header, replies, decoder.Finish()
}

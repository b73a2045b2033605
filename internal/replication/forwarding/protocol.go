package forwarding

import (
	"iter"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// The methods of wire.ServiceCommit.
const (
	// methodCommitBatch carries a Batch and returns a Reply.
	methodCommitBatch = wire.FirstServiceMethod + iota
	// methodWatchLeadership carries the Leadership that the caller knows, and returns the member's as
	// soon as it differs, or after watchDuration.
	methodWatchLeadership
)

// Batch is a numbered list of transactions of one session. The Raft log stores its encoding.
type Batch struct {
	// Session is random and identifies one Forwarder.
	Session uint64
	// Number starts at 1 and is dense.
	Number uint64
	// FirstPending is the lowest Number whose Reply the session still waits for. A Batch applies only
	// if its Number is max(FirstPending, that of the session's last applied Batch + 1).
	FirstPending uint64
	// KnownIndex was committed before any attempt that can take effect was sent. A source that has
	// forgotten the session uses it to recognize a Batch that is old enough to have been applied already.
	KnownIndex freshness.CommitIndex
	// Requests is a list of encoded commit.Request values; see SplitList.
	Requests []byte
}

// AppendTo appends the encoding of b.
func (b *Batch) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(buffer, b.Session), b.Number)
	buffer = codec.AppendUint(codec.AppendUint(buffer, b.FirstPending), b.KnownIndex)
	return append(buffer, b.Requests...)
}

// Decode replaces the content of b. Requests aliases payload, and its elements are not checked.
func (b *Batch) Decode(payload []byte) error {
	decoder := codec.NewDecoder(payload)
	*b = Batch{Session: decoder.ReadUint(), Number: decoder.ReadUint(), FirstPending: decoder.ReadUint(), KnownIndex: readIndex(&decoder)}
	b.Requests = decoder.GetRemaining()
	for len(decoder.GetRemaining()) > 0 {
		decoder.ReadBytes()
	}
	if b.FirstPending == 0 || b.FirstPending > b.Number {
		decoder.MarkMalformed()
	}
	return decoder.Finish()
}

// SplitList yields the elements of a list of length-prefixed byte strings, up to a malformed one.
func SplitList(list []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for decoder := codec.NewDecoder(list); len(decoder.GetRemaining()) > 0; {
			if element := decoder.ReadBytes(); decoder.IsMalformed() || !yield(element) {
				return
			}
		}
	}
}

// Verdict says what became of one attempt to commit a Batch.
type Verdict uint8

// The verdicts. After any but VerdictApplied the Forwarder sends the Batch again.
const (
	// VerdictIndeterminate means that this attempt may or may not take effect.
	VerdictIndeterminate Verdict = iota
	// VerdictRejected means that this attempt never takes effect.
	VerdictRejected
	// VerdictApplied means that this or an earlier attempt took effect.
	VerdictApplied
)

// Reply answers one attempt to commit a Batch.
type Reply struct {
	Verdict Verdict
	// Results lists an encoded commit.Result for each request of an applied Batch; see SplitList.
	Results []byte
}

// appendTo appends the encoding of r with a recent position of the source, and with the time that the
// attempt spent there beyond the base latency.
func (r *Reply) appendTo(buffer []byte, position freshness.CommitIndex, queueing time.Duration) []byte {
	buffer = codec.AppendUint(codec.AppendUint(buffer, position), queueing)
	return append(codec.AppendUint(buffer, r.Verdict), r.Results...)
}

type receivedReply struct {
	position freshness.CommitIndex
	queueing time.Duration
	verdict  Verdict
	results  []commit.Result
}

func decodeReply(payload []byte, requestCount int) (receivedReply, error) {
	decoder := codec.NewDecoder(payload)
	reply := receivedReply{position: readIndex(&decoder), queueing: decoder.ReadDuration(), verdict: Verdict(decoder.ReadBoundedUint(uint64(VerdictApplied)))}
	if reply.verdict == VerdictApplied {
		reply.results = make([]commit.Result, requestCount)
	}
	for i := range reply.results {
		if err := reply.results[i].Decode(decoder.ReadBytes()); err != nil {
			return reply, err
		}
	}
	return reply, decoder.Finish()
}

// Leadership is a source member's own claim. Of two members that lead, the higher Term is right.
type Leadership struct {
	IsLeader bool
	Term     uint64
}

func (l Leadership) appendTo(buffer []byte) []byte {
	return codec.AppendUint(codec.AppendBool(buffer, l.IsLeader), l.Term)
}

func readLeadership(decoder *codec.Decoder) Leadership {
	return Leadership{IsLeader: decoder.ReadBool(), Term: decoder.ReadUint()}
}

func readIndex(decoder *codec.Decoder) freshness.CommitIndex {
	return freshness.CommitIndex(decoder.ReadBoundedUint(uint64(freshness.MaxCommitIndex)))
}

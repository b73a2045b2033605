package write

import (
	"iter"

	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// Batch is a numbered list of transactions of one session. The Raft log stores its encoding.
type Batch struct {
	// Term, unless it is zero, is the only Raft term in which the Batch applies. That term began before the
	// Batch's deadline, so no log can hold the Batch behind a write that was submitted after the deadline.
	Term uint64
	// Predecessor, unless it is zero, is a Number that the session GetInteractiveSession must have reached.
	Predecessor uint64
	// Session is random and identifies one lane of one Forwarder. Its lowest bit is the lane.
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

// GetInteractiveSession returns the Session of the interactive lane of the Forwarder that sent b.
func (b *Batch) GetInteractiveSession() uint64 { return b.Session &^ laneBulk }

func (b *Batch) getLane() uint64 { return b.Session & laneBulk }

// AppendTo appends the encoding of b.
func (b *Batch) AppendTo(buffer []byte) []byte { return append(b.appendHeader(buffer), b.Requests...) }

func (b *Batch) appendHeader(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(buffer, b.Term), b.Predecessor)
	buffer = codec.AppendUint(codec.AppendUint(buffer, b.Session), b.Number)
	return codec.AppendUint(codec.AppendUint(buffer, b.FirstPending), b.KnownIndex)
}

// Decode replaces the content of b. Requests aliases payload, and its elements are not checked.
func (b *Batch) Decode(payload []byte) error {
	decoder := codec.NewDecoder(payload)
	*b = Batch{
		Term: decoder.ReadUint(), Predecessor: decoder.ReadUint(),
		Session: decoder.ReadUint(), Number: decoder.ReadUint(), FirstPending: decoder.ReadUint(), KnownIndex: freshness.ReadIndex(&decoder),
	}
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

// The verdicts. After the first two the Forwarder sends the Batch again.
const (
	// VerdictIndeterminate means that this attempt may or may not take effect.
	VerdictIndeterminate Verdict = iota
	// VerdictRejected means that this attempt never takes effect.
	VerdictRejected
	// VerdictApplied means that this or an earlier attempt took effect.
	VerdictApplied
	// verdictExpired and verdictOverloaded mean that this attempt was canceled before it reached the Database.
	verdictExpired
	verdictOverloaded
	// verdictChallenged precedes another verdict. It asks for a confirmation.
	verdictChallenged
)

// Reply answers one attempt to commit a Batch.
type Reply struct {
	Verdict Verdict
	// Results lists an encoded commit.Result for each request of an applied Batch; see SplitList.
	Results []byte
}

package escalation

import (
	"math"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// The frames of wire.ServiceEscalation. A Client sends the first two.
const (
	// kindDemand carries a demandFrame, and is answered with kindStatus.
	kindDemand wire.Kind = iota + 1
	// kindRead carries a clock reading, a call ID and a lookup request. At a member it spends a token per key.
	kindRead
	// kindStatus carries a statusFrame. It is also sent when the health changes, and with a shortage.
	kindStatus
	// kindGrant carries a list of tokenCount values, and codec.Fields.
	kindGrant
	// kindRecall asks for a kindDemand that returns the idle tokens. Its payload is ignored.
	kindRecall
	// kindReply carries a call ID and a lookup response.
	kindReply
	lastKind = kindReply
)

// healthyAge is the age up to which a member counts as current. Above it, clients are told its age.
const healthyAge = 500 * time.Millisecond

// health is the part of a statusFrame whose change is announced.
type health struct{ isKnown, isCurrent, lacksQuorum bool }

func classifyAge(age time.Duration) health {
	return health{isKnown: age <= maxSettingsAge, isCurrent: age <= healthyAge}
}

// maxClassCount bounds the classes of one frame.
const maxClassCount = 4096

type tokenCount struct {
	class string
	count uint64
}

func appendCounts(buffer []byte, counts []tokenCount) []byte {
	buffer = codec.AppendUint(buffer, len(counts))
	for _, entry := range counts {
		buffer = codec.AppendUint(codec.AppendBytes(buffer, entry.class), entry.count)
	}
	return buffer
}

func readCounts(decoder *codec.Decoder) []tokenCount {
	var counts []tokenCount
	for count := decoder.ReadBoundedUint(maxClassCount); count > 0 && !decoder.IsMalformed(); count-- {
		counts = append(counts, tokenCount{class: decoder.ReadString(), count: decoder.ReadBoundedUint(math.MaxInt64)})
	}
	return counts
}

type demandFrame struct {
	sentAt        clock.Time
	returnedCount int
	// readSize is the least number of tokens that is of use in one grant.
	readSize int
	// limits are the cumulative numbers of tokens that the connection asks for.
	limits []tokenCount
	// isKeepAlive says that the sender expects no escalation soon.
	isKeepAlive bool
}

// tagKeepAlive carries demandFrame.isKeepAlive.
const tagKeepAlive codec.Tag = 1

func (d *demandFrame) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, d.sentAt), d.returnedCount), d.readSize)
	return codec.EndFields(codec.AppendBoolField(appendCounts(buffer, d.limits), tagKeepAlive, d.isKeepAlive))
}

func decodeDemand(payload []byte) (demandFrame, error) {
	decoder := codec.NewDecoder(payload)
	demand := demandFrame{sentAt: clock.Time(decoder.ReadUint()), returnedCount: int(decoder.ReadBoundedUint(math.MaxInt))}
	demand.readSize, demand.limits = int(decoder.ReadBoundedUint(keyspace.MaxBatchKeys)), readCounts(&decoder)
	demand.isKeepAlive = decoder.ReadFields().GetBool(tagKeepAlive)
	return demand, decoder.Finish()
}

type statusFrame struct {
	// isEcho says that the frame answers the demandFrame with demandSentAt.
	isEcho       bool
	demandSentAt clock.Time
	// age is freshness.UnknownAge while the sender serves nothing.
	age time.Duration
	// shortClasses are those for which a gateway has run out of tokens.
	shortClasses []string
	// lacksQuorum is a gateway's Client.LacksQuorum.
	lacksQuorum bool
}

// tagLacksQuorum carries statusFrame.lacksQuorum.
const tagLacksQuorum codec.Tag = 1

func (s statusFrame) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(codec.AppendBool(buffer, s.isEcho), s.demandSentAt), s.age)
	buffer = codec.AppendUint(buffer, len(s.shortClasses))
	for _, class := range s.shortClasses {
		buffer = codec.AppendBytes(buffer, class)
	}
	return codec.EndFields(codec.AppendBoolField(buffer, tagLacksQuorum, s.lacksQuorum))
}

func decodeStatus(payload []byte) (statusFrame, error) {
	decoder := codec.NewDecoder(payload)
	status := statusFrame{isEcho: decoder.ReadBool(), demandSentAt: clock.Time(decoder.ReadUint()), age: decoder.ReadDuration()}
	for range decoder.ReadBoundedUint(maxClassCount) {
		status.shortClasses = append(status.shortClasses, decoder.ReadString())
	}
	status.lacksQuorum = decoder.ReadFields().GetBool(tagLacksQuorum)
	return status, decoder.Finish()
}

// splitCallID returns the call ID that starts payload, and the rest.
func splitCallID(payload []byte) (id uint64, rest []byte, err error) {
	decoder := codec.NewDecoder(payload)
	id, rest = decoder.ReadUint(), decoder.ReadRemaining()
	return id, rest, decoder.Finish()
}

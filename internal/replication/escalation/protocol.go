package escalation

import (
	"math"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/replication/members"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// The frames of wire.ServiceEscalation.
const (
	// kindDemand carries a demandFrame to the member, which answers with kindStatus.
	kindDemand wire.Kind = iota + 1
	// kindRead carries a call ID and a lookup request, and spends a token per key.
	kindRead
	// kindTicket carries a call ID, and exchanges a token for a bypass ticket.
	kindTicket

	// kindStatus carries a statusFrame. The member also sends it when its health changes.
	kindStatus
	// kindGrant carries a list of tokenCount values.
	kindGrant
	// kindRecall asks for a kindDemand that returns the standing tokens.
	kindRecall
	// kindReply carries a call ID, and a lookup response or a ticket.
	kindReply
)

// healthyAge is the age up to which a member counts as current. Above it, clients are told its age.
const healthyAge = 500 * time.Millisecond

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
	// limits are the cumulative numbers of tokens that the connection asks for.
	limits []tokenCount
}

func (d *demandFrame) appendTo(buffer []byte) []byte {
	return appendCounts(codec.AppendUint(codec.AppendUint(buffer, d.sentAt), d.returnedCount), d.limits)
}

func decodeDemand(payload []byte) (demandFrame, error) {
	decoder := codec.NewDecoder(payload)
	demand := demandFrame{sentAt: clock.Time(decoder.ReadUint()), returnedCount: int(decoder.ReadBoundedUint(math.MaxInt)), limits: readCounts(&decoder)}
	return demand, decoder.Finish()
}

type statusFrame struct {
	// isEcho says that the frame answers the demandFrame with demandSentAt.
	isEcho       bool
	demandSentAt clock.Time
	// age is freshness.UnknownAge while the member serves nothing.
	age time.Duration
}

func (s statusFrame) appendTo(buffer []byte) []byte {
	return codec.AppendUint(codec.AppendUint(codec.AppendBool(buffer, s.isEcho), s.demandSentAt), s.age)
}

func decodeStatus(payload []byte) (statusFrame, error) {
	decoder := codec.NewDecoder(payload)
	status := statusFrame{isEcho: decoder.ReadBool(), demandSentAt: clock.Time(decoder.ReadUint()), age: decoder.ReadDuration()}
	return status, decoder.Finish()
}

// splitCallID returns the call ID that starts payload, and the rest.
func splitCallID(payload []byte) (id uint64, rest []byte, err error) {
	decoder := codec.NewDecoder(payload)
	id, rest = decoder.ReadUint(), decoder.ReadRemaining()
	return id, rest, decoder.Finish()
}

// computeShare returns the part of total that the member called name owns. The parts sum to total.
func computeShare(total int64, placement *topology.Map, name string) int64 {
	nodes := members.List(placement)
	if !slices.ContainsFunc(nodes, func(node topology.Node) bool { return node.Name == name }) {
		return 0
	}
	memberCount, rank := int64(len(nodes)), int64(0)
	for _, node := range nodes {
		if node.Name < name {
			rank++
		}
	}
	if rank < total%memberCount {
		return total/memberCount + 1
	}
	return total / memberCount
}

// isBypassEnabled needs a rate too, because a ticket costs a token.
func isBypassEnabled(cfg *config.Config) bool {
	return cfg.Escalation.MaxBypassBandwidth > 0 && cfg.Escalation.MaxRate > 0
}

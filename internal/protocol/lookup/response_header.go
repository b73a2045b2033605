package lookup

import (
	"time"

	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

// ExcessSteps is the denominator of NodeState.Excess.
const ExcessSteps = 128

// ExcessDecayInterval is how long a node without a standing queue takes to lower NodeState.Excess by one.
const ExcessDecayInterval = 50 * time.Millisecond

// NodeState is what callers compare between nodes. A healthy node has the zero value, which takes no bytes.
// No promise depends on it.
type NodeState struct {
	// QueueDelay is the recent mean wait of reads in sockets and for a processor, or the wait of misses during a
	// warm-up. It is zero unless a queue stands.
	QueueDelay time.Duration
	// Excess is the share of its reads, below ExcessSteps, that callers should send to a node with spare capacity.
	Excess uint8
	// IsShedding says that the node refuses reads for an overload.
	IsShedding bool
	// IsCatchingUp says that the node passes reads to a current peer, as after a start or a pause.
	IsCatchingUp bool
	// IsWarming says that the node is loading its hot keys, and that its misses are slow.
	IsWarming bool
}

// ResponseHeader is what a response says before its answers.
type ResponseHeader struct {
	// Held is the time from a clock reading taken after the request arrived until the ages were computed.
	// Zero is always safe.
	Held time.Duration
	// HasWaitedForFloor says that the read has waited for the node's stream to reach an index.
	HasWaitedForFloor bool
	NodeState
	// Reading is sent only to clients.
	Reading freshness.ClockReading
	// blockedViews is shared by the answered items, since one read has one index of its dataset.
	blockedViews *keyspace.ViewSet
	// outdatedThrough is the highest AsOf of an answer with IsOutdated, or zero. The other answers have a higher one.
	outdatedThrough freshness.CommitIndex
}

// The optional fields of a response.
const (
	tagBlockedViews codec.Tag = iota + 1
	tagFloorWait
	tagQueueDelay
	tagExcess
	tagCatchingUp
	tagShedding
	tagWarming
	tagClockReading
	tagOutdatedThrough
)

func (h *ResponseHeader) appendHeader(buffer []byte, items []Item) []byte {
	buffer = h.Reading.AppendField(codec.AppendUint(buffer, max(0, h.Held)), tagClockReading)
	for i := range items {
		if items[i].State == StateAnswered {
			if views := items[i].BlockedViews; views != nil {
				buffer = codec.AppendBytesField(buffer, tagBlockedViews, views.Encode())
			}
			buffer = codec.AppendBoolField(buffer, tagFloorWait, h.HasWaitedForFloor)
			break
		}
	}
	var outdatedThrough freshness.CommitIndex
	for i := range items {
		if items[i].IsOutdated {
			outdatedThrough = max(outdatedThrough, items[i].AsOf)
		}
	}
	buffer = codec.AppendUintField(buffer, tagOutdatedThrough, outdatedThrough)
	if h.NodeState != (NodeState{}) {
		buffer = codec.AppendUintField(buffer, tagQueueDelay, h.QueueDelay)
		buffer = codec.AppendUintField(buffer, tagExcess, h.Excess)
		buffer = codec.AppendBoolField(buffer, tagCatchingUp, h.IsCatchingUp)
		buffer = codec.AppendBoolField(buffer, tagShedding, h.IsShedding)
		buffer = codec.AppendBoolField(buffer, tagWarming, h.IsWarming)
	}
	return codec.EndFields(buffer)
}

// ReadResponseHeader decodes the start of a response. HasWaitedForFloor is set only if it has an answered key.
func ReadResponseHeader(decoder *codec.Decoder) ResponseHeader {
	header := ResponseHeader{Held: decoder.ReadDuration()}
	fields := decoder.ReadFields()
	if fields == nil {
		return header
	}
	// A healthy cache sends only the reading.
	header.Reading = freshness.GetClockReading(fields, tagClockReading)
	if header.Reading.ClockID == 0 || len(fields) > freshness.ClockFieldBytes {
		header.blockedViews = keyspace.DecodeViewSet(fields.GetString(tagBlockedViews))
		header.outdatedThrough = freshness.CommitIndex(fields.GetUint(tagOutdatedThrough))
		header.HasWaitedForFloor, header.IsCatchingUp = fields.GetBool(tagFloorWait), fields.GetBool(tagCatchingUp)
		header.QueueDelay = min(fields.GetDuration(tagQueueDelay), MaxDuration)
		header.IsShedding, header.IsWarming = fields.GetBool(tagShedding), fields.GetBool(tagWarming)
		header.Excess = uint8(min(fields.GetUint(tagExcess), ExcessSteps-1))
	}
	return header
}

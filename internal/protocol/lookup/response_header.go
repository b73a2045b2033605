package lookup

import (
	"time"

	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

// responseHeader is what a response says before its answers.
type responseHeader struct {
	// held is the time for which the responder had the request.
	held time.Duration
	// blockedViews is shared by the answered items, since one read has one index of its dataset.
	blockedViews *keyspace.ViewSet
}

func newResponseHeader(items []Item, held time.Duration) responseHeader {
	header := responseHeader{held: max(0, held)}
	for i := range items {
		if items[i].State == StateAnswered {
			header.blockedViews = items[i].BlockedViews
			break
		}
	}
	return header
}

// The optional fields of a response.
const (
	tagBlockedViews codec.Tag = iota + 1
)

func (h responseHeader) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(buffer, h.held)
	if h.blockedViews != nil {
		buffer = codec.AppendBytesField(buffer, tagBlockedViews, h.blockedViews.Encode())
	}
	return codec.EndFields(buffer)
}

func readResponseHeader(decoder *codec.Decoder) responseHeader {
	header := responseHeader{held: decoder.ReadDuration()}
	if fields := decoder.ReadFields(); fields != nil {
		header.blockedViews = keyspace.DecodeViewSet(fields.GetString(tagBlockedViews))
	}
	return header
}

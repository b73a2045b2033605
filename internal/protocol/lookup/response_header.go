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

func (h responseHeader) appendTo(buffer []byte) []byte {
	buffer = appendFlagged(buffer, uint64(h.held), h.blockedViews != nil)
	if fingerprints := h.blockedViews.ListFingerprints(); fingerprints != nil {
		buffer = codec.AppendUint(buffer, len(fingerprints))
		for _, fingerprint := range fingerprints {
			buffer = codec.AppendBytes(buffer, fingerprint)
		}
	}
	return buffer
}

func readResponseHeader(decoder *codec.Decoder) responseHeader {
	held, hasBlockedViews := readFlagged(decoder)
	header := responseHeader{held: time.Duration(held)}
	if hasBlockedViews {
		var fingerprints []string
		for range decoder.ReadCount() {
			fingerprints = append(fingerprints, decoder.ReadString())
		}
		header.blockedViews = keyspace.NewViewSet(fingerprints...)
	}
	return header
}

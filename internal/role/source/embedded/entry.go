package embedded

import (
	"fmt"

	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// entryVersion is the format of a log entry, including its batches and requests.
const entryVersion = 1

// entry is the data of one proposal.
type entry struct {
	// proposalID lets the proposer find the calls that wait for the entry.
	proposalID uint64
	// expireThrough says that request IDs and sessions last used at or below it may be forgotten.
	expireThrough freshness.CommitIndex
	// batches is a list of encoded forwarding.Batch values; see forwarding.SplitList.
	batches []byte
}

func (e *entry) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(append(buffer, entryVersion), e.proposalID), e.expireThrough)
	return append(buffer, e.batches...)
}

// decodeEntry returns an entry that aliases data. Empty data is an entry without effect.
func decodeEntry(data []byte) (entry, error) {
	if len(data) == 0 {
		return entry{}, nil
	}
	decoder := codec.NewDecoder(data)
	if version := decoder.ReadUint(); version != entryVersion {
		return entry{}, fmt.Errorf("log entry version=%d, expected %d", version, entryVersion)
	}
	decoded := entry{proposalID: decoder.ReadUint(), expireThrough: freshness.CommitIndex(decoder.ReadUint()), batches: decoder.ReadRemaining()}
	return decoded, decoder.Finish()
}

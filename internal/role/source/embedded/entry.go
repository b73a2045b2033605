package embedded

import (
	"fmt"

	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/write"
)

// entryVersion is the format of a log entry, including its batches and requests. The batches of
// version 1 lack the fields Term and Predecessor. Version 3 adds proposerID.
const entryVersion = 3

// entry is the data of one proposal.
type entry struct {
	// proposalID lets the proposer find the calls that wait for the entry.
	proposalID uint64
	// expireThrough says that request IDs and sessions last used at or below it may be forgotten.
	expireThrough freshness.CommitIndex
	// proposerID is random for each process (lineageTable).
	proposerID uint64
	// batches is a list of encoded write.Batch values; see write.SplitList.
	batches []byte
}

func (e *entry) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(append(buffer, entryVersion), e.proposalID), e.expireThrough)
	return append(codec.AppendUint(buffer, e.proposerID), e.batches...)
}

// decodeEntry returns an entry that aliases data. Empty data is an entry without effect.
func decodeEntry(data []byte) (entry, error) {
	if len(data) == 0 {
		return entry{}, nil
	}
	decoder := codec.NewDecoder(data)
	version := decoder.ReadUint()
	if version < 1 || version > entryVersion {
		return entry{}, fmt.Errorf("log entry version=%d, expected 1 to %d", version, entryVersion)
	}
	decoded := entry{proposalID: decoder.ReadUint(), expireThrough: freshness.CommitIndex(decoder.ReadUint())}
	if version >= 3 {
		decoded.proposerID = decoder.ReadUint()
	}
	if decoded.batches = decoder.ReadRemaining(); version == 1 {
		var batches []byte
		for batch := range write.SplitList(decoded.batches) {
			batches = codec.AppendBytes(batches, append([]byte{0, 0}, batch...))
		}
		decoded.batches = batches
	}
	return decoded, decoder.Finish()
}

package freshness

import "github.com/betterfield/freshpath/internal/protocol/codec"

// ReadIndex decodes a CommitIndex.
func ReadIndex(decoder *codec.Decoder) CommitIndex {
	return CommitIndex(decoder.ReadBoundedUint(uint64(MaxCommitIndex)))
}

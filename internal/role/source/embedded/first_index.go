package embedded

import (
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// FirstIndexKey as the key of a transaction's first write raises its commit index to the varint in the
// value. A restore skips the indexes of the original cluster with it. No client can write the key.
const FirstIndexKey = "_system:first_index"

// getFirstIndex returns the lowest commit index that request may have.
func getFirstIndex(request *commit.Request) freshness.CommitIndex {
	if len(request.Writes) == 0 || string(request.Writes[0].Key) != FirstIndexKey {
		return 0
	}
	decoder := codec.NewDecoder(request.Writes[0].Value)
	return freshness.CommitIndex(decoder.ReadBoundedUint(uint64(freshness.MaxCommitIndex / 2)))
}

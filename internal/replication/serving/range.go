package serving

import (
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

// OrderedDataset is a Dataset that can read rows in key order. A Reader answers range reads from it.
type OrderedDataset interface {
	// ScanRange passes the existing rows of otherKeys to visit, and then those within bounds in their order, until
	// visit returns false. It returns the index of all of them, which is no lower than the Tracker's position. The keys
	// within bounds are of one partition. key and value are valid during the call.
	ScanRange(
		bounds keyspace.Bounds, otherKeys [][]byte, visit func(key, value []byte, version freshness.CommitIndex) bool,
	) (freshness.CommitIndex, error)
}

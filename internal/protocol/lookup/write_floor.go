package lookup

import (
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// WriteFloor is the index of a session's last commit to a base table. The cache converts it into floors
// on the views over that table, because the client's description of the views can be out of date.
type WriteFloor struct {
	// Table is a table's name, or PathWritePrefix and the name of a path.
	Table string
	Index freshness.CommitIndex
}

// PathWritePrefix starts the name of a WriteFloor that stands for every table of a path. Alone, it
// stands for all tables. No table's name starts with it.
const PathWritePrefix = "@"

// MaxWriteFloors bounds the write floors of one request.
const MaxWriteFloors = 1024

// AppendWriteFloors extends an encoded request.
func AppendWriteFloors(buffer []byte, floors []WriteFloor) []byte {
	for _, floor := range floors {
		buffer = codec.AppendUint(codec.AppendBytes(buffer, floor.Table), floor.Index)
	}
	return buffer
}

// EncodedWriteFloors is the well-formed list of write floors that ends a request.
type EncodedWriteFloors []byte

// ReadWriteFloors reads the write floors that follow the keys of a request. The result aliases the decoder's input,
// and is valid only if decoder.Finish succeeds.
func ReadWriteFloors(decoder *codec.Decoder) EncodedWriteFloors {
	encoded := decoder.GetRemaining()
	for count := 0; count < MaxWriteFloors && len(decoder.GetRemaining()) > 0; count++ {
		decoder.ReadBytes()
		readIndex(decoder)
	}
	return encoded
}

// IterateFloors yields the Table and the Index of each WriteFloor.
func (e EncodedWriteFloors) IterateFloors(yield func([]byte, freshness.CommitIndex) bool) {
	for decoder := codec.NewDecoder(e); len(decoder.GetRemaining()) > 0; {
		if !yield(decoder.ReadBytes(), readIndex(&decoder)) {
			return
		}
	}
}

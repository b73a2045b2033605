package wire

import (
	"io"
	"runtime"
)

// yieldIntervalBytes is the input between two yields of a YieldingReader.
const yieldIntervalBytes = 128 << 10

// YieldingReader lets other goroutines run while a client's large request is read. A fast sender never lets Reader
// block, so hundreds of them would each take a whole time slice ahead of the node's heartbeats and commits.
type YieldingReader struct {
	Reader io.Reader
	// byteCount has been read since the last yield.
	byteCount int
}

// Read implements io.Reader.
func (r *YieldingReader) Read(buffer []byte) (int, error) {
	if r.byteCount == yieldIntervalBytes {
		r.byteCount = 0
		runtime.Gosched()
	}
	byteCount, err := r.Reader.Read(buffer[:min(len(buffer), yieldIntervalBytes-r.byteCount)])
	r.byteCount += byteCount
	return byteCount, err
}
